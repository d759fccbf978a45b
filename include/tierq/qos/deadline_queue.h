#pragma once

#include <array>

#include "tierq/qos/linked_list.h"
#include "tierq/qos/tag_heap.h"
#include "tierq/qos/tenant_table.h"

namespace tierq::qos {

// The tenants' requests at one disk, under the three tags of their feedback:
//
//   limit         arrival + limit_delay                       not served before it
//   reservation   arrival + deadline                          orders reserved requests, and any that are nearly due
//   weight        max(virtual time, the tenant's last tag)    orders the others
//                 + cost / weight
class DeadlineQueue {
 public:
  DeadlineQueue(Cost unit_cost, std::size_t capacity);

  // Whether few enough requests would go ahead of a new one, on a disk of `relative_speed`.
  [[nodiscard]] bool has_space(const Feedback& feedback, double relative_speed) const;

  void push(Request& request, double relative_speed, TimePoint now);
  void erase(Request& request);

  // Erases `request` in order to serve it, and completes its receipt.
  void start_request(Request& request);

  // Applies the limit tags that have passed. Call before the methods below.
  void advance_to(TimePoint now);

  // The oldest request, if the queue is too short for its order to matter. That order gives the shortest tail.
  [[nodiscard]] Request* find_uncontended() const;

  // The request with the earliest deadline, whether that has passed, and whether it is near.
  [[nodiscard]] Request* find_earliest() const { return deadlines_.empty() ? nullptr : &deadlines_.get_first(); }
  [[nodiscard]] bool is_due(TimePoint now) const;
  [[nodiscard]] bool is_urgent(TimePoint now) const { return is_due(now + (kAllowanceIoCount * io_time_ / 2)); }

  // The reserved request with the earliest deadline.
  [[nodiscard]] Request* find_reserved() const { return reserved_.empty() ? nullptr : &reserved_.get_first(); }

  // A spare request that has waited for 32 I/O times, or for a quarter of its timeout.
  [[nodiscard]] Request* find_aged(TimePoint now) const;

  // The tier's spare requests. The other two methods require one.
  [[nodiscard]] bool has_spare(std::size_t tier) const { return !spare_[tier].empty(); }
  [[nodiscard]] Request& get_spare(std::size_t tier) const { return spare_[tier].get_first(); }
  [[nodiscard]] VirtualTime get_spare_tag(std::size_t tier) const { return spare_[tier].get_first_tag(); }

  // Whether the queue has hardly ever been empty of late.
  [[nodiscard]] bool is_saturated() const { return busy_count_ >= kMaxDeadlineIoCount; }

  [[nodiscard]] TimePoint get_wakeup_time() const {
    return limited_.empty() ? kNever : to_time(limited_.get_first_tag());
  }
  [[nodiscard]] Cost get_backlog() const { return backlog_; }
  [[nodiscard]] Cost get_priority_backlog() const { return priority_backlog_; }

 private:
  // What a tenant's latest feedback said. It stands in for feedback that is lost.
  struct Hint {
    TenantId tenant = 0;
    bool is_reserved = false;
    bool has_priority = false;
    Duration deadline{};
    TimePoint arrival_time;  // Of the tenant's latest request, with or without feedback.
  };

  void push_eligible(Request& request, TimePoint now);

  Cost unit_cost_;
  TagHeap<Request, &Request::timer_index> limited_;
  TagHeap<Request, &Request::timer_index> deadlines_;
  TagHeap<Request, &Request::age_index> ages_;
  TagHeap<Request, &Request::queue_index> reserved_;
  std::array<TagHeap<Request, &Request::queue_index>, kTierCount> spare_;
  LinkedList<Request> arrivals_;
  TenantTable tenants_;
  VirtualTime virtual_time_ = 0;
  Duration io_time_{};  // At the disk's speed.
  Cost backlog_{};
  Cost priority_backlog_{};
  std::int64_t busy_count_ = 0;  // Of the requests that started since the queue was last empty.
  std::array<Hint, 512> hints_{};
};

}  // namespace tierq::qos
