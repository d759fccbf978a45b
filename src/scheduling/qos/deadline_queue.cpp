#include "tierq/qos/deadline_queue.h"

#include <algorithm>
#include <utility>

namespace tierq::qos {
namespace {

// No request waits longer for being served in order of arrival. On a slow disk that covers the arrivals during a slice.
Cost get_max_uncontended_backlog(Cost unit_cost) { return std::max<Cost>(std::chrono::milliseconds(8), 4 * unit_cost); }

// A request with priority overtakes all others, unless they are overdue by about this many I/O times.
constexpr int kPriorityIoCount = 1024;

}  // namespace

DeadlineQueue::DeadlineQueue(Cost unit_cost, std::size_t capacity) : unit_cost_(unit_cost), tenants_(capacity) {
  limited_.reserve(capacity);
  deadlines_.reserve(capacity);
  ages_.reserve(capacity);
  reserved_.reserve(capacity);
  for (auto& heap : spare_) heap.reserve(capacity);
}

bool DeadlineQueue::has_space(const Feedback& feedback, double relative_speed) const {
  if (feedback.has_priority) return true;
  const bool may_be_reserved = feedback.is_reserved || !feedback.deadline;
  const std::size_t count = may_be_reserved ? reserved_.size() : deadlines_.size();
  // The bound falls only so far with the speed, because all disks may be slow.
  return static_cast<double>(count) < (may_be_reserved ? 4 : 2) * kMaxDeadlineIoCount * std::max(relative_speed, 0.25);
}

void DeadlineQueue::push(Request& request, double relative_speed, TimePoint now) {
  io_time_ = Duration(static_cast<std::int64_t>(to_double(unit_cost_) / std::clamp(relative_speed, 1e-2, 1.0)));
  Feedback& feedback = request.feedback;
  Hint& hint = hints_[feedback.tenant % hints_.size()];
  if (feedback.deadline) {
    feedback.deadline = std::clamp(*feedback.deadline, -kPromiseWindow, kPromiseWindow);
    hint = {feedback.tenant, feedback.is_reserved, feedback.has_priority, *feedback.deadline, now};
  } else {
    // A spare deadline is when the reservation will have served the tenant's earlier work. After an idle time of that
    // length, the hint no longer shows that the tenant is above its reservation.
    const bool has_hint =
        hint.tenant == feedback.tenant && (hint.is_reserved || now - hint.arrival_time <= hint.deadline);
    feedback.is_reserved = !has_hint || hint.is_reserved;
    feedback.has_priority = has_hint && hint.has_priority;
    feedback.deadline = has_hint ? hint.deadline : Duration{};
    if (has_hint) {
      // The work behind a reserved deadline drains while the tenant sends nothing.
      const Duration idle_time = now - std::exchange(hint.arrival_time, now);
      if (hint.is_reserved && hint.deadline > Duration{})
        feedback.deadline = std::max(hint.deadline - idle_time, Duration{});
    }
  }
  if (feedback.has_priority)
    *feedback.deadline =
        std::min(*feedback.deadline, kMaxDeadlineIoCount * unit_cost_) - (kPriorityIoCount * unit_cost_);
  request.is_limited = feedback.limit_delay > Duration{};
  request.is_limited ? limited_.push(request, to_tag(request.get_eligible_time(now))) : push_eligible(request, now);
}

void DeadlineQueue::push_eligible(Request& request, TimePoint now) {
  const Feedback& feedback = request.feedback;
  const Duration deadline = feedback.deadline.value_or(Duration{});
  deadlines_.push(request, to_tag(now + deadline));
  request.order_time = now - std::clamp(feedback.head_start, Duration{}, get_max_uncontended_backlog(unit_cost_));
  Request* previous = arrivals_.get_last();
  while (previous != nullptr && previous->order_time > request.order_time) previous = previous->previous;
  arrivals_.insert_after(previous, request);
  backlog_ += request.cost;
  if (feedback.has_priority) priority_backlog_ += request.cost;
  if (feedback.is_reserved) {
    reserved_.push(request, to_tag(now + deadline));
    return;
  }

  if (request.expiry != kNever)
    ages_.push(request, to_tag(now + std::min(2 * kMaxDeadlineIoCount * io_time_, (request.expiry - now) / 4)));
  ++virtual_time_;  // Orders otherwise equal tags by arrival.
  TenantTable::Entry& tenant = tenants_.add_request(feedback.tenant);
  const VirtualTime tag = tenant.request_count == 1 ? virtual_time_ : get_later(virtual_time_, tenant.finish_tag);
  // The clients have released the requests by weight already, so only a disk that holds more than its part orders them
  // by weight again.
  const bool is_long = deadlines_.size() > kMaxDeadlineIoCount;
  tenant.finish_tag = is_long ? tag + get_virtual_duration(request.cost, clamp_weight(feedback.weight)) : virtual_time_;
  spare_[static_cast<std::size_t>(request.io_class)].push(request, tenant.finish_tag);
}

void DeadlineQueue::erase(Request& request) {
  if (request.is_limited) {
    limited_.erase(request);
    return;
  }
  deadlines_.erase(request);
  ages_.erase(request);
  arrivals_.erase(request);
  backlog_ -= request.cost;
  if (request.feedback.has_priority) priority_backlog_ -= request.cost;
  if (request.feedback.is_reserved) {
    reserved_.erase(request);
    return;
  }
  tenants_.remove_request(request.feedback.tenant);
  spare_[static_cast<std::size_t>(request.io_class)].erase(request);
}

void DeadlineQueue::start_request(Request& request) {
  const auto tier = static_cast<std::size_t>(request.io_class);
  if (has_spare(tier) && &get_spare(tier) == &request) virtual_time_ = get_later(virtual_time_, get_spare_tag(tier));
  erase(request);
  request.receipt.is_reserved = request.feedback.is_reserved;
  request.receipt.queue_length = static_cast<std::uint32_t>(deadlines_.size());
  busy_count_ = deadlines_.empty() ? 0 : busy_count_ + 1;
}

void DeadlineQueue::advance_to(TimePoint now) {
  while (get_wakeup_time() <= now) {
    Request& request = limited_.get_first();
    limited_.erase(request);
    request.is_limited = false;
    push_eligible(request, now);
  }
}

Request* DeadlineQueue::find_uncontended() const {
  const bool is_short = backlog_ <= get_max_uncontended_backlog(unit_cost_) && !is_saturated();
  return is_short && !deadlines_.empty() && !deadlines_.get_first().feedback.is_congested ? arrivals_.get_first()
                                                                                          : nullptr;
}

Request* DeadlineQueue::find_aged(TimePoint now) const {
  return !ages_.empty() && to_time(ages_.get_first_tag()) <= now ? &ages_.get_first() : nullptr;
}

bool DeadlineQueue::is_due(TimePoint now) const {
  return !deadlines_.empty() && to_time(deadlines_.get_first_tag()) <= now;
}

}  // namespace tierq::qos
