#pragma once

#include <array>

#include "tierq/qos/feedback_history.h"
#include "tierq/qos/linked_list.h"
#include "tierq/qos/request.h"
#include "tierq/qos/tag_heap.h"
#include "tierq/qos/tenant_table.h"

namespace tierq::qos {

// The tenants' requests at one disk, ordered by their limit, reservation and weight tags.
//
// A request is limited until its limit tag, then spare until its reservation tag, and then reserved. Spare requests are
// ordered by start-time fair queueing over all tiers. No tag of a tenant outlives its queued requests. A request
// without feedback is preferred if the `FeedbackHistory` suggests that its tenant is inside its reservation. Otherwise
// it is spare, for a bounded time if most of the tenant's requests were reserved.
class TagQueue {
 public:
  // `io_time` is the cost of a small I/O. Nothing allocates while at most `capacity` requests are queued.
  TagQueue(Duration io_time, std::size_t capacity);

  // Requires a foreground class.
  void push(Request& request, TimePoint now);

  void erase(Request& request);

  // Erases `request` in order to serve it, and sets the tag-related fields of its receipt.
  void start_request(Request& request, TimePoint now);

  // Moves every request whose tag has passed to its next phase.
  void advance_to(TimePoint now) {
    if (get_next_tag_time() <= now) promote_requests(now);
  }

  // The earliest time at which `advance_to` has an effect.
  [[nodiscard]] TimePoint get_next_tag_time() const {
    return timers_.empty() ? kNever : to_time(timers_.get_first_tag());
  }

  // The next reserved request, or null: the earliest tag less its advance. It is of the highest tier if the clients
  // shed a tier, if reservations do not fit and that request has no priority, or if the disk is overloaded and that
  // request is not far ahead.
  [[nodiscard]] Request* find_reserved(TimePoint now) const;

  // That or the first preferred request, by their tags.
  [[nodiscard]] Request* find_due(TimePoint now) const;

  // Whether clients hold spare requests back or cannot tell the disk so, or the queue hardly ever drains.
  [[nodiscard]] bool is_saturated(TimePoint now) const;

  // The spare or reserved request that has waited longest if the disk is uncongested, and null otherwise. A disk whose
  // queue often drains meets every tag in any order, and the order of arrival gives the shortest tail.
  [[nodiscard]] Request* find_uncontended(TimePoint now) const;

  [[nodiscard]] bool has_spare(std::size_t tier) const { return !spare_[tier].empty(); }

  // Both require `has_spare(tier)`.
  [[nodiscard]] Request& get_spare(std::size_t tier) const { return spare_[tier].get_first(); }
  [[nodiscard]] VirtualTime get_spare_tag(std::size_t tier) const { return spare_[tier].get_first_tag(); }

  // The total cost of the spare and reserved requests.
  [[nodiscard]] Cost get_backlog() const { return backlog_; }

  // The part of that with `Feedback::has_priority`.
  [[nodiscard]] Cost get_priority_backlog() const { return priority_backlog_; }

 private:
  using RequestHeap = TagHeap<Request, &Request::queue_index>;

  struct ClientTime {
    VirtualTime value = 0;
    TimePoint expiry = TimePoint::min();
  };

  [[nodiscard]] bool are_clients_congested(TimePoint now) const;
  void promote_requests(TimePoint now);
  void push_eligible(Request& request, TimePoint now);
  void push_without_feedback(Request& request, TimePoint now);
  void push_tagged(Request& request, TimePoint now);
  void erase_tagged(Request& request);
  void measure_load(Receipt& receipt, TimePoint now);
  VirtualTime assign_weight_tag(const Request& request, TimePoint now);

  Duration io_time_;
  TagHeap<Request, &Request::timer_index> timers_;
  std::array<RequestHeap, kTierCount> reserved_;
  std::array<RequestHeap, kTierCount> spare_;
  RequestHeap preferred_;
  FeedbackHistory history_;
  TimePoint feedback_loss_expiry_ = TimePoint::min();
  TenantTable tenants_;
  double total_weight_ = 0;
  VirtualTime virtual_time_ = 0;
  LinkedList<Request> eligible_;  // The spare and reserved requests.
  std::size_t eligible_count_ = 0;
  Cost backlog_{};
  Cost priority_backlog_{};
  std::array<std::size_t, kLevelCount> level_counts_{};

  // See `Receipt`.
  std::array<float, kLevelCount> mean_lengths_{};
  float drain_fraction_ = 1;
  TimePoint measurement_time_;

  // The last two values of `Feedback::virtual_time` at each level, the latest first.
  std::array<std::array<ClientTime, 2>, kLevelCount> client_times_{};
  TimePoint overcommit_expiry_ = TimePoint::min();  // Of the last `Feedback::shedding_level`.
  TimePoint shedding_start_;
  TimePoint shedding_end_ = TimePoint::min();
};

}  // namespace tierq::qos
