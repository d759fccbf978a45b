#include "tierq/qos/client_window.h"

#include <algorithm>

#include "tierq/qos/invariant.h"

namespace tierq::qos {
namespace {

// An operation is stuck after this multiple of the mean latency, plus the longest deadline. No sample of the mean
// exceeds that, so a stall hardly raises it.
constexpr int kStuckLatencyFactor = 4;

}  // namespace

Cost ClientWindow::get_base_window() const {
  return unit_cost_ * kMaxDeadlineIoCount * cluster.disk_count / (2 * std::max(cluster.client_count, 1U));
}

bool ClientWindow::is_stuck(const Operation& operation, TimePoint now) const {
  return now - operation.time > (kStuckLatencyFactor * latency_) + (kMaxDeadlineIoCount * unit_cost_);
}

LinkedList<Operation>& ClientWindow::get_resuming_queue(const Operation& operation) {
  return operation.feedback.is_reserved ? resuming_reserved_ : resuming_spare_;
}

void ClientWindow::add_price(const Operation& operation, Cost price) {
  in_flight_ += price;
  *operation.flow_in_flight += price;
  if (operation.is_resumed) resumed_price_ += price;
  check_invariant(*operation.flow_in_flight >= Cost{} && *operation.flow_in_flight <= in_flight_,
                  "a flow has a negative cost in flight, or more than its client");
}

void ClientWindow::start_operation(Operation& operation, TimePoint now) {
  operation.state = Operation::State::kActive;
  operation.time = now;
  active_.push_back(operation);
  add_price(operation, operation.price);
}

void ClientWindow::set_price(Operation& operation, Cost price) {
  if (operation.state == Operation::State::kActive) add_price(operation, price - operation.price);
  operation.price = price;
}

void ClientWindow::suspend_operation(Operation& operation) {
  if (operation.state == Operation::State::kActive) {
    active_.erase(operation);
    add_price(operation, -operation.price);
  } else if (operation.state == Operation::State::kResuming) {
    get_resuming_queue(operation).erase(operation);
    --resuming_count_;
  }
  operation.state = Operation::State::kSuspended;
}

bool ClientWindow::try_resume(Operation& operation, TimePoint now) {
  const bool is_late = now - operation.time > reserved_latency_ + (get_latency_allowance(unit_cost_) / 2);
  if (operation.state == Operation::State::kActive && !is_late) return true;
  suspend_operation(operation);
  operation.state = Operation::State::kResuming;
  get_resuming_queue(operation).push_back(operation);
  ++resuming_count_;
  return false;
}

Operation* ClientWindow::dequeue_resumed(TimePoint now) {
  Operation* operation = resuming_reserved_.get_first();
  if (operation == nullptr) operation = resuming_spare_.get_first();
  if (operation == nullptr || (resumed_price_ >= get_base_window() / 4 && in_flight_ >= get_base_window()))
    return nullptr;
  suspend_operation(*operation);
  operation->is_resumed = true;
  start_operation(*operation, now);
  return operation;
}

void ClientWindow::finish_operation(Operation& operation, bool is_completed, TimePoint now) {
  if (is_completed || (operation.state == Operation::State::kActive && now >= operation.expiry)) {
    const auto add_sample = [&](Duration& mean) {
      mean += (std::min(now - operation.time, kStuckLatencyFactor * mean) - mean) /
              (kStuckLatencyFactor * kMaxDeadlineIoCount);
    };
    add_sample(latency_);
    if (operation.feedback.is_reserved) add_sample(reserved_latency_);
  }
  suspend_operation(operation);
  operation.state = Operation::State::kFinished;
  // While nothing completes, nothing leaves the window, and so no spare work piles up behind a stall.
  while (is_completed && active_.get_first() != nullptr && is_stuck(*active_.get_first(), now)) {
    suspend_operation(*active_.get_first());
  }
}

void ClientWindow::record_receipt(Cost cost, const Receipt& receipt, Duration client_lateness, TimePoint now) {
  const ReceiptTotals previous = receipts_;
  receipts_.add_receipt(cost, receipt, client_lateness);
  meter_.record_receipts(previous, receipts_, to_double(in_flight_),
                         std::max(1.0, static_cast<double>(cluster.disk_count) / std::max(cluster.client_count, 1U)),
                         now);
}

}  // namespace tierq::qos
