#pragma once

#include "runtime/runtime.h"

namespace tierq {

// Bounds how long a frame waited in its socket because this process did not run. Requests carry relative timeouts, so
// those that were sent during a pause would otherwise look fresh after it.
class PauseDetector {
 public:
  explicit PauseDetector(Runtime& runtime, Duration tick_interval = 250ms)
      : runtime_(runtime),
        tick_interval_(tick_interval),
        tick_time_(runtime.now()),
        timer_(runtime.get_timers(), [this] { record_tick(); }) {
    timer_.start_at(runtime.get_next_tick(tick_interval_));
  }

  // The length of a pause that has just ended, less up to `tick_interval`, or zero.
  [[nodiscard]] Duration get_recent_pause() const {
    const TimePoint now = runtime_.now();
    return std::max(measure_pause(now), now < tick_time_ + kDrainTime ? last_pause_ : Duration::zero());
  }

 private:
  // The time to read the sockets, including those that have to be accepted first.
  static constexpr Duration kDrainTime = 20ms;

  [[nodiscard]] Duration measure_pause(TimePoint now) const { return now - tick_time_ - tick_interval_; }

  void record_tick() {
    const TimePoint now = runtime_.now();
    last_pause_ = measure_pause(now);
    tick_time_ = now;
    timer_.start_at(runtime_.get_next_tick(tick_interval_));
  }

  Runtime& runtime_;
  Duration tick_interval_;
  TimePoint tick_time_;
  Duration last_pause_{};
  Timer timer_;
};

}  // namespace tierq
