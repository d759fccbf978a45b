#include "tierq/qos/client_window.h"

#include <algorithm>

namespace tierq::qos {
namespace {

// An operation is stuck after this multiple of the mean latency, plus the longest deadline. No sample of the mean
// exceeds that, so a stall hardly raises it.
constexpr int kStuckLatencyFactor = 4;

}  // namespace

Cost ClientWindow::get_base_window() const {
  return unit_cost_ * kMaxDeadlineIoCount * cluster.disk_count / (2 * std::max(cluster.client_count, 1U));
}

bool ClientWindow::is_stuck(const Work& operation, TimePoint now) const {
  return now - operation.time > (kStuckLatencyFactor * latency_) + (kMaxDeadlineIoCount * unit_cost_);
}

void ClientWindow::add_price(const Work& operation, Cost price) {
  in_flight_ += price;
  operation.load->total += price;
  if (!operation.feedback.reserved) operation.load->spare += price;
  if (operation.is_resumed) resumed_price_ += price;
}

void ClientWindow::start_operation(Work& operation, TimePoint now) {
  operation.state = Work::State::kActive;
  operation.time = now;
  active_.push_back(operation);
  add_price(operation, operation.price);
}

void ClientWindow::set_price(Work& operation, Cost price) {
  if (operation.state == Work::State::kActive) add_price(operation, price - operation.price);
  operation.price = price;
}

void ClientWindow::suspend_operation(Work& operation) {
  if (operation.state == Work::State::kActive) {
    active_.erase(operation);
    add_price(operation, -operation.price);
  } else if (operation.state == Work::State::kResuming) {
    resuming_.erase(operation);
    --resuming_count_;
  }
  operation.state = Work::State::kSuspended;
}

bool ClientWindow::try_resume(Work& operation, TimePoint now) {
  if (operation.state == Work::State::kActive && !is_stuck(operation, now)) return true;
  suspend_operation(operation);
  operation.state = Work::State::kResuming;
  resuming_.push_back(operation);
  ++resuming_count_;
  return false;
}

Work* ClientWindow::dequeue_resumed(TimePoint now) {
  Work* operation = resuming_.get_first();
  if (operation == nullptr || resumed_price_ >= 2 * get_base_window()) return nullptr;
  suspend_operation(*operation);
  operation->is_resumed = true;
  start_operation(*operation, now);
  return operation;
}

void ClientWindow::finish_operation(Work& operation, bool is_completed, TimePoint now) {
  if (is_completed) {
    latency_ += (std::min(now - operation.time, kStuckLatencyFactor * latency_) - latency_) /
                (kStuckLatencyFactor * kMaxDeadlineIoCount);
  }
  suspend_operation(operation);
  operation.state = Work::State::kFinished;
  // While nothing completes, nothing leaves the window, and so no spare work piles up behind a stall.
  while (is_completed && active_.get_first() != nullptr && is_stuck(*active_.get_first(), now)) {
    suspend_operation(*active_.get_first());
  }
}

void ClientWindow::record_receipt(Cost cost, const Receipt& receipt, Duration client_lateness) {
  const ReceiptTotals previous = receipts_;
  receipts_.add_receipt(cost, receipt, client_lateness);
  meter_.record_receipts(previous, receipts_, to_double(in_flight_),
                         std::max(1.0, static_cast<double>(cluster.disk_count) / std::max(cluster.client_count, 1U)));
}

}  // namespace tierq::qos
