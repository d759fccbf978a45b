#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"
#include "tierq/qos/request.h"

namespace tierq::baseline {

// The background I/O of one disk, released at a fixed share of the disk's time. Repair goes first.
class BackgroundQueue {
 public:
  explicit BackgroundQueue(double share) : share_(share) {}

  void push(qos::Request& request, TimePoint now) {
    // One period of credit, so that a slice that a foreground I/O delayed does not lower the rate.
    if (requests_.empty()) tag_ = std::max(tag_, now - period_);
    requests_.insert(std::ranges::upper_bound(requests_, request.io_class, {}, &qos::Request::io_class), &request);
  }

  // Returns false if `request` is not queued here.
  bool erase(qos::Request& request) { return std::erase(requests_, &request) > 0; }

  // When the first request is due, or `kNever` if there is none.
  [[nodiscard]] TimePoint get_tag() const { return requests_.empty() ? kNever : tag_; }

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }

  // The time in which the share accrues `cost`.
  [[nodiscard]] Duration get_period(Cost cost) const { return from_seconds(to_seconds(cost) / share_); }

  // These require a request.
  [[nodiscard]] Cost get_first_cost() const { return requests_.front()->cost; }
  qos::Request& pop_first() {
    period_ = get_period(get_first_cost());
    tag_ += period_;
    return pop_first_uncharged();
  }

  // Serves a request before it is due. It counts against the share until the tag is `max_credit` ahead of `now`.
  qos::Request& pop_first_early(TimePoint now, Duration max_credit) {
    tag_ = std::max(tag_, std::min(tag_ + get_period(get_first_cost()), now + max_credit));
    return pop_first_uncharged();
  }

 private:
  qos::Request& pop_first_uncharged() {
    qos::Request& request = *requests_.front();
    requests_.pop_front();
    return request;
  }

  double share_;
  std::deque<qos::Request*> requests_;
  TimePoint tag_ = TimePoint::min();
  Duration period_{};
};

}  // namespace tierq::baseline
