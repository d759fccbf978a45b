#include "tierq/qos/disk_scheduler.h"

#include <algorithm>

namespace tierq::qos {

DiskScheduler::DiskScheduler(const DiskSchedulerConfig& config)
    : tree_(config.tree, config.longest_cost), foreground_(config.unit_cost, config.capacity) {
  limited_background_.reserve(config.capacity);
}

BackgroundQueue& DiskScheduler::get_background_queue(IoClass io_class) {
  return background_[static_cast<std::size_t>(io_class) - kTierCount];
}

void DiskScheduler::advance_tree(TimePoint now) {
  tree_.advance_to(now, is_serving_repair_ || !background_[0].empty());
}

void DiskScheduler::enqueue(Request& request, TimePoint now) {
  request.arrival_time = now;
  if (request.feedback.class_rate > 0) tree_.set_class_rate(request.io_class, request.feedback.class_rate);
  if (!is_background(request.io_class)) {
    if (request.feedback.deadline) tree_.set_degraded(request.feedback.is_degraded);
    queued_foreground_cost_ += request.cost;
    foreground_.push(request, tree_.get_relative_speed(), now);
    return;
  }
  advance_tree(now);
  queued_background_cost_ += request.cost + request.later_cost;
  request.is_limited = request.feedback.limit_delay > Duration{};
  request.is_limited ? limited_background_.push(request, to_tag(request.get_eligible_time(now)))
                     : get_background_queue(request.io_class).push(request);
}

void DiskScheduler::cancel(Request& request) {
  if (!is_background(request.io_class)) {
    queued_foreground_cost_ -= request.cost;
    foreground_.erase(request);
    return;
  }
  queued_background_cost_ -= request.cost + request.later_cost;
  request.is_limited ? limited_background_.erase(request) : get_background_queue(request.io_class).erase(request);
}

ClassTree::ClassSet DiskScheduler::get_waiting_classes() const {
  ClassTree::ClassSet waiting;
  for (std::size_t tier = 0; tier < kTierCount; ++tier) waiting[tier] = foreground_.has_spare(tier);
  for (std::size_t index = 0; index < background_.size(); ++index) {
    waiting[kTierCount + index] = !background_[index].empty();
  }
  return waiting;
}

bool DiskScheduler::is_repair_forced() const { return !background_[0].empty() && tree_.is_floor_at_risk(); }

// Returns null instead of a spare request whose tier is at its ceiling.
Request* DiskScheduler::apply_ceiling(Request* request) const {
  return request == nullptr || request->feedback.is_reserved || !tree_.is_at_ceiling(request->io_class) ? request
                                                                                                        : nullptr;
}

Request* DiskScheduler::select_request(TimePoint now) const {
  Request* earliest = apply_ceiling(foreground_.find_earliest());
  if (is_repair_forced()) {
    // The floor's bucket keeps filling through one more I/O, so a request with priority costs repair nothing.
    const bool can_defer = earliest != nullptr && earliest->feedback.has_priority && !has_deferred_repair_;
    return can_defer && tree_.can_defer_repair() ? earliest : &background_[0].select_request(now);
  }
  Request* oldest = foreground_.find_uncontended();
  if (oldest != nullptr && tree_.is_at_ceiling(oldest->io_class)) oldest = nullptr;
  Request* reserved = foreground_.find_reserved();
  Request* due = earliest != nullptr && foreground_.is_due(now) ? earliest : reserved;
  const bool is_spare_due = oldest == nullptr && due != nullptr && !due->feedback.is_reserved;
  if (is_spare_due && !was_repair_last_ && !background_[0].empty() && tree_.is_repair_behind())
    return &background_[0].select_request(now);
  const ClassTree::ClassSet selected = tree_.select_classes(get_waiting_classes());
  for (std::size_t index = 0; index < background_.size(); ++index) {
    if (!selected[kTierCount + index]) continue;
    if (due == nullptr) return &background_[index].select_request(now);
    return oldest != nullptr ? oldest : due;
  }
  if (oldest != nullptr) return oldest;
  if (earliest != nullptr && foreground_.is_urgent(now)) return earliest;
  if (reserved != nullptr) return reserved;
  if (Request* aged = apply_ceiling(foreground_.find_aged(now))) return aged;
  Request* best = nullptr;
  VirtualTime best_tag = 0;
  for (std::size_t tier = 0; tier < kTierCount; ++tier) {
    if (selected[tier] && foreground_.has_spare(tier) &&
        (best == nullptr || get_distance(foreground_.get_spare_tag(tier), best_tag) < 0)) {
      best = &foreground_.get_spare(tier);
      best_tag = foreground_.get_spare_tag(tier);
    }
  }
  return best;
}

// Repair's deficit has no credit for earlier service, so a short queue that is refilled would stay overdue for ever.
// Only the backlog with which the forced service began overtakes, and later I/O only while repair is behind its floor.
bool DiskScheduler::must_repair_overtake(const Request& request) const {
  const BackgroundQueue& repair = background_[0];
  if (request.io_class == IoClass::kRepair || repair.empty()) return false;
  if (forced_backlog_ && *forced_backlog_ <= Cost{} && !tree_.has_floor_deficit()) return false;
  return tree_.is_backlog_overdue(repair.get_backlog(), request.cost);
}

Request* DiskScheduler::dequeue(TimePoint now) {
  advance_tree(now);
  foreground_.advance_to(now);
  while (get_background_wakeup_time() <= now) {
    Request& eligible = limited_background_.get_first();
    limited_background_.erase(eligible);
    eligible.is_limited = false;
    get_background_queue(eligible.io_class).push(eligible);
  }
  Request* request = select_request(now);
  if (request == nullptr) return nullptr;
  const BackgroundQueue& repair = background_[0];
  const bool is_overtaken = must_repair_overtake(*request);
  if (is_overtaken) request = &repair.select_request(now);
  if (request->io_class == IoClass::kRepair && (is_overtaken || is_repair_forced())) {
    forced_backlog_ = forced_backlog_.value_or(repair.get_backlog()) - request->cost;
  } else {
    forced_backlog_.reset();
  }
  request->receipt = {.relative_speed = static_cast<float>(tree_.get_relative_speed())};
  was_repair_last_ = is_serving_repair_ = request->io_class == IoClass::kRepair;
  has_deferred_repair_ = !is_serving_repair_ && is_repair_forced();
  if (is_background(request->io_class)) {
    cancel(*request);
  } else {
    queued_foreground_cost_ -= request->cost;
    foreground_.start_request(*request);
  }
  return request;
}

void DiskScheduler::complete(const Request& request, Duration service_time, TimePoint now) {
  advance_tree(now);
  is_serving_repair_ = false;
  tree_.charge_service(request, service_time);
}

TimePoint DiskScheduler::get_background_wakeup_time() const {
  return limited_background_.empty() ? kNever : to_time(limited_background_.get_first_tag());
}

TimePoint DiskScheduler::get_wakeup_time() const {
  return std::min(
      {foreground_.get_wakeup_time(), get_background_wakeup_time(), tree_.get_ceiling_time(get_waiting_classes())});
}

Cost DiskScheduler::estimate_backlog(IoClass io_class) const {
  if (foreground_.get_backlog() == Cost{} && !is_repair_forced() && !is_background(io_class) &&
      tree_.select_classes(get_waiting_classes()).none()) {
    return {};  // No other request may start.
  }
  const Cost max_background_cost =
      is_background(io_class) ? Cost::max() : tree_.estimate_background_service(queued_foreground_cost_);
  return queued_foreground_cost_ + std::min(queued_background_cost_, max_background_cost);
}

Cost DiskScheduler::estimate_reserved_backlog() const {
  return foreground_.get_backlog() + (is_repair_forced() ? background_[0].get_slice_cost() : Cost{});
}

}  // namespace tierq::qos
