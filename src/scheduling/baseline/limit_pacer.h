#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace tierq::baseline {

// A token bucket for one gateway's part of a tenant's limit, in the form of a schedule: requests start in order of
// arrival. It starts empty, so a restart adds no burst.
class LimitPacer {
 public:
  explicit LimitPacer(TimePoint now) : empty_time_(now) {}

  // `rate` is disk time per second, and zero means no limit. The bucket holds `burst_time` of it.
  void set_rate(double rate, Duration burst_time) {
    rate_ = rate;
    burst_time_ = burst_time;
  }

  // Takes the tokens for `price` and returns when they will have accrued, unless that is after `latest_start`.
  std::optional<TimePoint> reserve_tokens(Cost price, TimePoint now, TimePoint latest_start) {
    if (rate_ <= 0) return now;
    const double seconds = std::min(to_seconds(price) / rate_, 1e6);

    // A request that is larger than the bucket pays for the excess within one window of the limit's promise.
    const double excess = std::clamp(seconds - to_seconds(burst_time_), 0.0, kWindowSeconds / 2);
    const Duration accrual_time = from_seconds(seconds * kWindowSeconds / (kWindowSeconds - excess));
    const TimePoint start_time = std::max(empty_time_, now - std::max(burst_time_, accrual_time)) + accrual_time;
    if (start_time > std::max(now, latest_start)) return std::nullopt;
    empty_time_ = start_time;
    return std::max(now, start_time);
  }

 private:
  static constexpr double kWindowSeconds = 10;

  double rate_ = 0;
  Duration burst_time_{};
  TimePoint empty_time_;  // When the bucket was or will be empty, had it no bound.
};

}  // namespace tierq::baseline
