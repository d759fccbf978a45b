#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace tierq {

// A timer runs only if input was collected no earlier than this before its expiry.
inline constexpr Duration kMaxInputAge = 1ms;

// Measures the passes of one event loop. A pass delivers the input that has arrived, then runs the expired timers.
class LoopMeter {
 public:
  // A pause of the process counts as this much, so that it is forgotten after a few passes.
  static constexpr Duration kMaxLateness = 100ms;

  // `lateness` is the longest time for which an event of the pass may have waited. The loop had nothing to do for
  // `idle_duration` before the pass.
  void record_pass(Duration lateness, Duration idle_duration) {
    ++pass_count_;
    lateness_ = std::max(Duration::zero(), lateness_ - idle_duration);
    lateness_ += (std::min(lateness, kMaxLateness) - lateness_) / kSmoothing;
  }

  // A moving average of how long events wait for the loop, because it is busy or because the process has no CPU.
  [[nodiscard]] Duration get_lateness() const { return lateness_; }

  // The number of finished passes.
  [[nodiscard]] std::uint64_t get_pass_count() const { return pass_count_; }

  // The least time from the start of one pass to the start of the next, while the loop batches its events.
  [[nodiscard]] Duration get_batch_interval() const { return batch_interval_; }
  void set_batch_interval(Duration interval) { batch_interval_ = interval; }

 private:
  static constexpr int kSmoothing = 8;

  std::uint64_t pass_count_ = 0;
  Duration lateness_{};
  Duration batch_interval_{};
};

}  // namespace tierq
