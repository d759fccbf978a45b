#pragma once

#include <algorithm>

#include "base/types.h"

namespace tierq::rpc {

// Measures how long a connection's frames take from their first to their last byte. That is next to nothing on a fast
// link, and it does not include the time that the server takes or is paused.
class TransferMeter {
 public:
  // Call when a part of a frame has crossed the link.
  void record_progress(TimePoint now) {
    start_time_ = std::min(start_time_, now);
    const Duration duration = std::min(now - start_time_, kMaxDuration);
    if (2 * duration < get_recent_duration(now)) return;
    duration_ = std::max(duration, get_recent_duration(now));
    expiry_ = now + kLifetime;
  }

  // Call when a frame is complete, or its connection has ended.
  void finish_frame() { start_time_ = kNever; }

  // Between the longest recent duration and twice that.
  [[nodiscard]] Duration get_recent_duration(TimePoint now) const { return now < expiry_ ? duration_ : Duration{}; }

 private:
  static constexpr Duration kMaxDuration = 2s;
  static constexpr Duration kLifetime = 2 * kMaxDuration;

  TimePoint start_time_ = kNever;
  Duration duration_{};
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace tierq::rpc
