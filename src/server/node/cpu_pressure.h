#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace tierq {

// Tells a node's background work how much of its speed it may keep, because idle disk time is free only while CPU time
// is. A short pass proves no idle CPU: lookups may wait for later passes, or their gateway may share the machine.
class CpuPressure {
 public:
  explicit CpuPressure(Runtime& runtime) : runtime_(runtime) {}

  // A gateway's passes are longer than a node's at the same load.
  void record_lookup(Duration queue_wait, Duration gateway_lateness) {
    lookup_delay_ +=
        (std::clamp(gateway_lateness / 2, queue_wait, std::max(queue_wait, kSampleLifetime)) - lookup_delay_) /
        kSmoothing;
    lookup_time_ = runtime_.now();
  }

  // In (0, 1].
  [[nodiscard]] double get_background_fraction() const {
    const Duration lookup_delay = lookup_time_ > runtime_.now() - kSampleLifetime ? lookup_delay_ : Duration::zero();
    const Duration delay = std::max({runtime_.get_loop_meter().get_lateness(), lookup_delay, kMaxFreeDelay});
    const double ratio = to_seconds(kMaxFreeDelay) / to_seconds(delay);
    return ratio * ratio;
  }

  // Between two items of background work that each take a few round trips. Zero unless CPU time is short.
  [[nodiscard]] Duration get_background_pause() const {
    return std::min(from_seconds(to_seconds(kPauseUnit) * ((1 / get_background_fraction()) - 1)), kMaxPause);
  }

 private:
  // Background work begins to yield here, and has done so by the time that the tenants' windows shrink.
  static constexpr Duration kMaxFreeDelay = 2ms;

  static constexpr Duration kPauseUnit = 10ms;
  static constexpr Duration kMaxPause = 200ms;
  static constexpr Duration kSampleLifetime = 100ms;
  static constexpr int kSmoothing = 64;

  Runtime& runtime_;
  Duration lookup_delay_{};
  TimePoint lookup_time_ = TimePoint::min();
};

}  // namespace tierq
