#pragma once

#include <algorithm>

#include "base/types.h"
#include "tierq/qos/tags.h"

namespace tierq::share {

// What a tenant may complete in the window that ends now, in I/O units. A raised limit applies only to the part of the
// window after the change, so the amount then grows for one window. A lowered one applies at once.
class WindowLimit {
 public:
  WindowLimit() = default;

  // Starts from a constant limit whose integral over a window is `rate_units`.
  explicit WindowLimit(double rate_units) : rate_units_(rate_units) {}

  // `limit` is in I/O units per second, and 0 for none.
  void set_limit(double limit, double burst_units, TimePoint now) {
    const double rate_units = limit * to_seconds(qos::kPromiseWindow);
    if (rate_units != rate_units_) {
      increase_units_ = is_limited() ? std::max(0.0, rate_units - get_rate_units(now)) : 0;
      increase_duration_ = qos::kPromiseWindow;
      increase_end_ = increase_units_ > 0 ? now + increase_duration_ : TimePoint::min();
      rate_units_ = rate_units;
    }
    burst_units_ = burst_units;
  }

  // For a raise that preceded the first `set_limit`: the amount without the burst is at most `rate_units` at `now`, and
  // grows for `remaining_time`.
  void resume_increase(double rate_units, Duration remaining_time, TimePoint now) {
    if (!is_limited() || remaining_time <= Duration{} || !(rate_units > 0) || rate_units >= get_rate_units(now)) return;
    increase_units_ = rate_units_ - rate_units;
    increase_end_ = std::max(increase_end_, now + std::min(remaining_time, qos::kPromiseWindow));
    increase_duration_ = increase_end_ - now;
  }

  [[nodiscard]] bool is_limited() const { return rate_units_ > 0; }
  [[nodiscard]] double get_units(TimePoint now) const { return get_rate_units(now) + burst_units_; }
  [[nodiscard]] TimePoint get_increase_end() const { return increase_end_; }

  [[nodiscard]] double get_rate_units(TimePoint now) const {
    if (now >= increase_end_) return rate_units_;
    return rate_units_ - (increase_units_ * to_seconds(increase_end_ - now) / to_seconds(increase_duration_));
  }

 private:
  double rate_units_ = 0;
  double burst_units_ = 0;
  double increase_units_ = 0;
  Duration increase_duration_{};
  TimePoint increase_end_ = TimePoint::min();
};

}  // namespace tierq::share
