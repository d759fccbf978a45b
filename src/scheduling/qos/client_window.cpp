#include "tierq/qos/client_window.h"

#include <algorithm>
#include <utility>

#include "tierq/qos/invariant.h"

namespace tierq::qos {
namespace {

// An operation is stuck after this multiple of the mean latency, plus the longest deadline.
constexpr int kStuckLatencyFactor = 4;

}  // namespace

void Latency::add_sample(Duration latency, TimePoint now) {
  const Duration error = std::min(latency, (kStuckLatencyFactor * mean) + get_latency_allowance(Duration{})) - mean;
  // Rare samples weigh more, so that a client with little load adapts within a few seconds too.
  const double gain = std::clamp(to_double(now - std::exchange(time, now)) / to_double(kRefreshInterval),
                                 1.0 / (kStuckLatencyFactor * kMaxDeadlineIoCount), 1.0 / kStuckLatencyFactor);
  mean += std::chrono::duration_cast<Duration>(gain * error);
  deviation += std::chrono::duration_cast<Duration>(gain * (abs(error) - deviation));
}

Cost ClientWindow::get_base_window() const {
  return unit_cost_ * kMaxDeadlineIoCount * cluster.disk_count / (2 * std::max(cluster.client_count, 1U));
}

bool ClientWindow::is_stuck(const Operation& operation, TimePoint now) const {
  return now - operation.time > (kStuckLatencyFactor * latency_.mean) + (kMaxDeadlineIoCount * unit_cost_);
}

bool ClientWindow::is_stalled(TimePoint start_time, TimePoint now) const {
  return now - start_time > reserved_latency_.get_bound() + get_latency_allowance(unit_cost_);
}

LinkedList<Operation>& ClientWindow::get_resuming_queue(const Operation& operation) {
  return operation.feedback.is_reserved ? resuming_reserved_ : resuming_spare_;
}

void ClientWindow::add_price(const Operation& operation, Cost price) {
  in_flight_ += price;
  operation.flow_load->in_flight += price;
  if (operation.feedback.has_priority) priority_price_ += price;
  if (operation.is_resumed) resumed_price_ += price;
  check_invariant(operation.flow_load->in_flight >= Cost{} && operation.flow_load->in_flight <= in_flight_,
                  "a flow has a negative cost in flight, or more than its client");
}

void ClientWindow::start_operation(Operation& operation, TimePoint now) {
  operation.state = Operation::State::kActive;
  operation.time = now;
  if (!operation.is_resumed) operation.release_time = now;
  active_.push_back(operation);
  add_price(operation, operation.price);
}

void ClientWindow::set_price(Operation& operation, Cost price) {
  if (operation.state == Operation::State::kActive) add_price(operation, price - operation.price);
  operation.price = price;
}

void ClientWindow::raise_priority(Operation& operation) {
  if (!std::exchange(operation.feedback.has_priority, true)) priority_price_ += operation.price;
}

void ClientWindow::suspend_operation(Operation& operation) {
  if (operation.state == Operation::State::kActive) {
    active_.erase(operation);
    add_price(operation, -operation.price);
  } else if (operation.state == Operation::State::kResuming) {
    get_resuming_queue(operation).erase(operation);
    --resuming_count_;
    --operation.flow_load->resuming_count;
  }
  operation.state = Operation::State::kSuspended;
}

void ClientWindow::suspend_blocked_operations(TimePoint silence_end, TimePoint now) {
  if (!is_stalled(std::max(completion_time_, silence_end), now)) return;
  for (Operation* next = active_.get_first(); next != nullptr && is_stuck(*next, now);) {
    Operation& operation = *std::exchange(next, next->next);
    if (operation.is_blocked && is_stalled(operation.time, now)) suspend_operation(operation);
  }
}

bool ClientWindow::try_resume(Operation& operation, TimePoint now) {
  if (operation.state == Operation::State::kActive && !is_stalled(operation.time, now)) return true;
  defer_operation(operation);
  return false;
}

void ClientWindow::defer_operation(Operation& operation) {
  suspend_operation(operation);
  operation.state = Operation::State::kResuming;
  get_resuming_queue(operation).push_back(operation);
  ++resuming_count_;
  ++operation.flow_load->resuming_count;
}

Operation* ClientWindow::dequeue_resumed(TimePoint now) {
  Operation* operation = resuming_reserved_.get_first();
  if (operation == nullptr) operation = resuming_spare_.get_first();
  const Cost window = std::max(get_base_window(), get_size());
  if (operation == nullptr || (resumed_price_ >= window / 4 && in_flight_ >= window)) return nullptr;
  suspend_operation(*operation);
  operation->is_resumed = true;
  start_operation(*operation, now);
  return operation;
}

void ClientWindow::finish_operation(Operation& operation, bool is_completed, TimePoint now) {
  if (is_completed && is_stalled(std::exchange(completion_time_, now), now) && is_stalled(operation.release_time, now))
    stall_end_ = now;
  if (operation.release_time >= stall_end_ &&
      (is_completed || (operation.state == Operation::State::kActive && now >= operation.expiry))) {
    latency_.add_sample(now - operation.release_time, now);
    if (operation.feedback.is_reserved) reserved_latency_.add_sample(now - operation.release_time, now);
  }
  suspend_operation(operation);
  operation.state = Operation::State::kFinished;
  // While nothing completes, only blocked operations leave the window, so no spare work piles up behind a stall.
  while (is_completed && active_.get_first() != nullptr && is_stuck(*active_.get_first(), now)) {
    suspend_operation(*active_.get_first());
  }
}

void ClientWindow::record_receipt(Cost cost, const Receipt& receipt, Duration client_lateness, TimePoint now) {
  const ReceiptTotals previous = receipts_;
  receipts_.shared_cost += to_double(std::exchange(shared_price_, Cost{}));
  receipts_.add_receipt(cost, receipt, client_lateness);
  meter_.record_receipts(previous, receipts_, to_double(in_flight_),
                         std::max(1.0, static_cast<double>(cluster.disk_count) / std::max(cluster.client_count, 1U)),
                         now);
}

}  // namespace tierq::qos
