#pragma once

#include <algorithm>

#include "base/types.h"

namespace tierq {

// The least time between the passes of a loaded event loop. A longer one serves more messages with the same wake-ups
// and packets, and delays each. So it grows only while CPU time is scarce, and only by what is small beside a delay
// that requests have anyway: the wait for a CPU, or the disks' I/O time. See journal/302-batch-interval.md.
class BatchInterval {
 public:
  // Batching is off until this is called.
  void set_minimum(Duration minimum) {
    minimum_ = minimum;
    is_enabled_ = true;
  }

  void set_io_time(Duration io_time) { io_bound_ = std::min(io_time / 2, kMaxInterval); }

  // `delay` is how long the loop waited for a CPU after its sleep had ended.
  void record_wakeup(Duration delay) { add_sample(wakeup_delay_, std::min(delay, kMaxContentionInterval)); }

  void record_pass(Duration duration) { add_sample(pass_duration_, std::min(duration, io_bound_)); }

  [[nodiscard]] Duration get_interval() const {
    if (!is_enabled_) return {};
    const Duration contention_interval = std::min(kContentionFactor * wakeup_delay_, kMaxContentionInterval);
    const Duration slack_interval = std::max(kSlackFactor * wakeup_delay_, 2 * pass_duration_);
    return std::max({minimum_, contention_interval, std::min(slack_interval, io_bound_)});
  }

 private:
  static constexpr int kSmoothing = 16;
  static constexpr int kContentionFactor = 3;
  static constexpr Duration kMaxContentionInterval = 2ms;

  // Where the disks are slow enough, the interval grows long before the CPUs saturate.
  static constexpr int kSlackFactor = 16;
  static constexpr Duration kMaxInterval = 15ms;

  static void add_sample(Duration& mean, Duration sample) { mean += (sample - mean) / kSmoothing; }

  bool is_enabled_ = false;
  Duration minimum_{};
  Duration io_bound_{};
  Duration wakeup_delay_{};
  Duration pass_duration_{};
};

}  // namespace tierq
