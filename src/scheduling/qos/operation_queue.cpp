#include "tierq/qos/operation_queue.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

namespace tierq::qos {
namespace {

// Operations that have waited this long overtake transfers, which keep this many times their service.
constexpr Duration kOvertakingDelay = std::chrono::seconds(2);
constexpr int kTransferShare = 4;

// An overloaded queue starts a request in this first part of its timeout.
constexpr int kMaxWaitDivisor = 4;

constexpr int kMaxSearchCount = 64;
constexpr int kMaxExpirySearchCount = 8;
constexpr int kMaxExactPriceSearchCount = 1024;

bool is_begun(const Operation& operation) { return operation.is_continuation && !operation.is_transfer_start; }

}  // namespace

Operation* OperationQueue::get_first() const {
  if (Operation* operation = continuations_.get_first()) return operation;
  if (Operation* operation = transfer_starts_.operations.get_first()) return operation;
  return others_.operations.get_first();
}

OperationQueue::ArrivalList& OperationQueue::get_arrival_list(const Operation& operation) {
  return operation.is_continuation ? transfer_starts_ : others_;
}

void OperationQueue::insert_operation(Operation& operation, Rate limit, TimePoint now) {
  operation.time = now;
  if (is_begun(operation) && operation.is_requeued) {
    requeue_operation(operation);
    return;
  }
  if (is_begun(operation)) {
    continuations_.push_back(operation);
    return;
  }
  // A short request of a throttled tenant overtakes those that the limit takes longer to pay for.
  if (!operation.is_continuation && limit > Rate{}) operation.time += get_accrual_time(operation.price, limit);
  LinkedList<Operation>& list = get_arrival_list(operation).operations;
  Operation* previous = list.get_last();
  while (previous != nullptr && previous->time > operation.time) previous = previous->previous;
  list.insert_after(previous, operation);
}

void OperationQueue::requeue_operation(Operation& operation) {
  if (!operation.is_continuation) {
    others_.last_late = nullptr;
    others_.operations.insert_after(nullptr, operation);
    return;
  }
  operation.is_transfer_start = false;
  operation.is_requeued = true;
  Operation* previous = nullptr;
  for (Operation* next = continuations_.get_first(); next != nullptr && next->is_requeued; next = next->next)
    previous = next;
  continuations_.insert_after(previous, operation);
}

void OperationQueue::erase_operation(Operation& operation) {
  if (is_begun(operation)) {
    continuations_.erase(operation);
    return;
  }
  ArrivalList& list = get_arrival_list(operation);
  if (list.last_late == &operation) list.last_late = operation.previous;
  list.operations.erase(operation);
}

// The refusals of an overload prolong it, but begin none: a queue whose released requests all finish wastes nothing.
void OperationQueue::record_failure(const Operation& operation, bool is_cancelled, TimePoint now) {
  is_cancelled = is_cancelled && operation.client_deadline == kNever;
  if (!is_overloaded(now)) {
    if (!is_cancelled && !is_begun(operation)) return;
    timeouts_ = {};
  }
  overload_end_ = now + kPromiseWindow;
  if (is_cancelled) timeouts_.record_cancellation(now - operation.request_time, now);
}

// `kNever` if it is unknown, or if the request has outlived the estimate.
TimePoint OperationQueue::estimate_client_deadline(const Operation& operation, TimePoint now) const {
  const std::optional<Duration> timeout = timeouts_.get_min_timeout();
  if (operation.client_deadline != kNever || !is_overloaded(now) || !timeout) return operation.client_deadline;
  return timeouts_.exceeds_timeouts(now - operation.request_time) ? kNever : operation.request_time + *timeout;
}

bool OperationQueue::is_late(const Operation& operation, TimePoint min_expiry, TimePoint now) const {
  if (operation.expiry <= min_expiry) return true;
  if (!is_overloaded(now)) return false;
  const TimePoint deadline = estimate_client_deadline(operation, now);
  return deadline != kNever && now - operation.request_time > (deadline - operation.request_time) / kMaxWaitDivisor;
}

// The oldest operation that has enough time left, or else the newest. Work on any other would be wasted.
Operation& OperationQueue::select_arrival(ArrivalList& list, bool is_limited, TimePoint min_expiry, TimePoint now) {
  const auto has_time = [&](const Operation* operation) { return !is_late(*operation, min_expiry, now); };
  Operation* operation = list.operations.get_first();
  if (has_time(operation)) return *operation;
  // The time that is required varies, so the search goes in both directions.
  if (list.last_late != nullptr) operation = list.last_late;
  while (has_time(operation)) operation = operation->previous;
  while (operation->next != nullptr && !has_time(operation)) operation = (list.last_late = operation)->next;
  if (has_time(operation) || !is_limited) return *operation;
  // A limited tenant's queue ends with its dearest requests, which are the likeliest to fail and keep the others late.
  Operation* newest = operation;
  for (int count = 0; count < kMaxSearchCount && operation != nullptr; ++count, operation = operation->previous) {
    if (operation->expiry > newest->expiry) newest = operation;
  }
  return *newest;
}

std::optional<std::pair<TimePoint, TimePoint>> OperationQueue::find_expiry_range(TimePoint min_expiry, TimePoint now) {
  if (get_first() == nullptr || get_first()->is_continuation || is_overloaded(now)) return std::nullopt;
  // A write expires before the reads that arrived just ahead of it.
  TimePoint expiry = kNever;
  const Operation* operation = &select_arrival(others_, /*is_limited=*/false, min_expiry, now);
  for (int count = 0; count < kMaxExpirySearchCount && operation != nullptr; ++count, operation = operation->next) {
    if (operation->expiry > min_expiry) expiry = std::min(expiry, operation->expiry);
  }
  if (expiry == kNever) return std::nullopt;
  return std::pair(expiry, std::max(expiry, others_.operations.get_last()->expiry));
}

// The earliest time at which the client of a queued continuation leaves.
TimePoint OperationQueue::find_continuation_deadline(TimePoint now) const {
  TimePoint deadline = kNever;
  const Operation* operation = continuations_.get_first();
  for (int count = 0; count < kMaxSearchCount && operation != nullptr; ++count, operation = operation->next)
    deadline = std::min(deadline, estimate_client_deadline(*operation, now));
  return deadline;
}

// Whether the request of `operation` can wait for a continuation whose client leaves at `deadline`.
bool OperationQueue::delays_continuation(const Operation& operation, TimePoint deadline, TimePoint now) const {
  const TimePoint own_deadline = estimate_client_deadline(operation, now);
  return deadline != kNever && (own_deadline != kNever ? own_deadline : operation.expiry) >= deadline;
}

Operation& OperationQueue::select_transfer(TimePoint min_expiry, TimePoint now) {
  Operation* continuation = continuations_.get_first();
  if (const Operation* first = transfer_starts_.operations.get_first()) {
    // A long transfer takes turns with the starts, but must not wait as long as those that are passed over.
    const bool is_due =
        continuation != nullptr &&
        (continuation->is_requeued || continuation->time <= first->time ||
         (is_overloaded(now) && now - continuation->time > timeouts_.get_min_timeout().value_or(Duration::max()) / 2));
    if (!is_due) {
      Operation& start = select_arrival(transfer_starts_, /*is_limited=*/false, min_expiry, now);
      if (!delays_continuation(start, find_continuation_deadline(now), now)) return start;
    }
  }
  // Earliest deadline first, so that transfers finish one after another. One without a deadline keeps its position.
  Operation* operation = continuation;
  for (int count = 0; count < kMaxSearchCount && operation != nullptr; ++count, operation = operation->next) {
    const TimePoint deadline = estimate_client_deadline(*operation, now);
    if (deadline == kNever) break;
    if (deadline < estimate_client_deadline(*continuation, now)) continuation = operation;
  }
  return *continuation;
}

// A GET of a multipart object passes the queue at the estimated price of its manifest, so a cheap request would expire
// as often as those GETs. After each, waiting operations with an exact price go first, for the price of one stripe.
Operation& OperationQueue::apply_exact_price_credit(Operation& default_operation, TimePoint min_expiry, TimePoint now) {
  const Cost credit = std::exchange(exact_price_credit_, Cost{});
  Operation* operation = others_.operations.get_first();
  for (int count = 0; credit > Cost{} && count < kMaxExactPriceSearchCount; ++count, operation = operation->next) {
    if (operation == nullptr || now - operation->time < kOvertakingDelay) break;
    if (operation->is_price_estimated || is_late(*operation, min_expiry, now)) continue;
    exact_price_credit_ = credit - operation->price;
    return *operation;
  }
  return default_operation;
}

// A transfer always has an operation queued, and would starve the tenant's other requests.
Operation* OperationQueue::select_overtaking(bool is_limited, TimePoint min_expiry, TimePoint now) {
  Operation* operation = others_.operations.get_first();
  if (operation == nullptr || overtaking_debt_ > Cost{}) return nullptr;
  const bool is_passed_over = is_overloaded(now) && is_late(*operation, min_expiry, now);
  if (!is_passed_over && now - operation->time < kOvertakingDelay) return nullptr;
  if (is_passed_over) operation = &select_arrival(others_, is_limited, min_expiry, now);
  // A fifth of the service for first stripes would start more transfers than the rest can finish.
  const TimePoint deadline = find_continuation_deadline(now);
  for (int count = 0; operation->has_more_stripes && delays_continuation(*operation, deadline, now); ++count) {
    operation = operation->next;
    if (operation == nullptr || count == kMaxSearchCount) return nullptr;
  }
  operation = &apply_exact_price_credit(*operation, min_expiry, now);
  operation->has_overtaken = delays_continuation(*operation, deadline, now);
  return operation;
}

Operation& OperationQueue::select_operation(bool is_limited, TimePoint min_expiry, TimePoint now) {
  if (!get_first()->is_continuation) {
    Operation& operation =
        apply_exact_price_credit(select_arrival(others_, is_limited, min_expiry, now), min_expiry, now);
    operation.has_overtaken = false;
    return operation;
  }
  if (Operation* operation = select_overtaking(is_limited, min_expiry, now)) {
    overtaking_debt_ = operation->price * kTransferShare;
    return *operation;
  }
  Operation& operation = select_transfer(min_expiry, now);
  // If the rest of an overtaking request repaid the debt, such requests would starve the transfers.
  overtaking_debt_ = operation.is_overtaking ? std::max(overtaking_debt_, operation.price * kTransferShare)
                                             : std::max(overtaking_debt_ - operation.price, Cost{});
  if (operation.is_overtaking) exact_price_credit_ = operation.price;
  return operation;
}

}  // namespace tierq::qos
