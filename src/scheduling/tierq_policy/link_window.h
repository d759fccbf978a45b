#pragma once

#include <optional>

#include "base/types.h"

namespace tierq {

// Bounds a gateway's cost in flight while the network queues its packets, so that the excess waits at the gateway,
// which can order and refuse it. Without a standing queue there is no bound, however long a round trip takes.
//
// It judges one period at a time by its fastest lookup, which neither a slow node nor a short stall delays. If less
// work in flight does not shorten that lookup, the delay is distance or the traffic of others, and becomes the new
// baseline.
class LinkWindow {
 public:
  // `max_delay` is the longest queueing delay that needs no bound.
  LinkWindow(Duration max_delay, Cost min_size) : max_delay_(max_delay), min_size_(min_size) {}

  // Call when a lookup that took `duration` has succeeded.
  void record_lookup(Duration duration, Cost in_flight, TimePoint now);

  [[nodiscard]] bool is_bounded() const { return size_.has_value(); }
  [[nodiscard]] bool has_room(Cost in_flight) const { return !size_ || in_flight < *size_; }

  // Requires `is_bounded`.
  [[nodiscard]] TimePoint get_bound_time() const { return bound_time_; }

  // How long a reply may wait in the network's queues. Zero while the fastest lookups are fast.
  [[nodiscard]] Duration get_reply_delay() const { return reply_delay_; }

 private:
  struct Period {
    TimePoint start_time = TimePoint::min();
    TimePoint end_time = kNever;  // The earliest.
    Duration min_duration = Duration::max();
    Duration max_duration{};
    int lookup_count = 0;
    Cost max_in_flight{};
  };

  void resize_window();

  Duration max_delay_;
  Cost min_size_;
  Duration base_duration_ = Duration::max();
  std::optional<Cost> size_;
  TimePoint bound_time_;  // Since when `size_` has had a value.
  Duration reply_delay_{};
  Period period_;
  std::optional<Period> worst_period_;  // The slowest of the latest run of periods with a long delay.
};

}  // namespace tierq
