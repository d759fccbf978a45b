#pragma once

#include <algorithm>

#include "base/types.h"
#include "tierq/qos/limit_bucket.h"

namespace tierq::share {

// What a tenant may complete in the window that ends now, in I/O units. A raised limit applies only to the part of the
// window after the change, so the amount then grows for one window. A lowered one applies at once.
//
// A lowering can come at any time, so shorter intervals have bounds too. They allow the limit for one `kProfileStep`
// more than their length, which is at most two steps more for an interval of any length.
class WindowLimit {
 public:
  WindowLimit() = default;

  // Starts from a constant limit whose integral over a window is `rate_units`.
  explicit WindowLimit(double rate_units) : rate_units_(rate_units) {}

  // `limit` is in I/O units per second, and 0 for none.
  void set_limit(double limit, double burst_units, TimePoint now) {
    const double rate_units = limit * to_seconds(qos::kPromiseWindow);
    if (rate_units > 0 && rate_units < rate_units_) {
      // The unused fraction of the window must shrink with the limit, even if the burst allowance does not.
      max_burst_fraction_ = get_burst_units(now) / rate_units_;
      decrease_end_ = now + qos::kPromiseWindow;
    }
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
  [[nodiscard]] double get_units(TimePoint now) const { return get_rate_units(now) + get_burst_units(now); }
  [[nodiscard]] TimePoint get_increase_end() const { return increase_end_; }

  [[nodiscard]] double get_rate_units(TimePoint now) const {
    if (now >= increase_end_) return rate_units_;
    return rate_units_ - (increase_units_ * to_seconds(increase_end_ - now) / to_seconds(increase_duration_));
  }

  // The bounds on the profile of all gateways together, as fractions of `get_units`. Completions before `history_start`
  // may be missing from the claims. They count as the most that these bounds allow, which leaves no burst.
  [[nodiscard]] qos::QuotaProfile compute_capacities(TimePoint history_start, TimePoint now) const {
    qos::QuotaProfile capacities{};
    const double scale = qos::kWholeQuota / get_units(now);
    for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
      const Duration duration = qos::get_step_duration(step);
      const double units =
          now - duration < history_start
              ? get_recent_units(std::max(duration - qos::kProfileStep, now - history_start) - (2 * qos::kProfileStep),
                                 now)
              : get_recent_units(duration + qos::kProfileStep, now) + get_burst_units(now);
      capacities[step] = std::min(static_cast<qos::Quota>(units * scale), qos::kWholeQuota);
    }
    return capacities;
  }

 private:
  [[nodiscard]] double get_burst_units(TimePoint now) const {
    return now < decrease_end_ ? std::min(burst_units_, max_burst_fraction_ * rate_units_) : burst_units_;
  }

  // The integral of the limit over the `duration` before `now`.
  [[nodiscard]] double get_recent_units(Duration duration, TimePoint now) const {
    const double units = rate_units_ * to_seconds(std::max(duration, Duration{})) / to_seconds(qos::kPromiseWindow);
    if (now >= increase_end_) return units;
    const Duration earlier_duration =
        std::max(std::min(duration - qos::kPromiseWindow, Duration{}) + (increase_end_ - now), Duration{});
    return std::max(0.0, units - (increase_units_ * to_seconds(earlier_duration) / to_seconds(increase_duration_)));
  }

  double rate_units_ = 0;
  double burst_units_ = 0;
  double increase_units_ = 0;
  double max_burst_fraction_ = 0;  // Of `rate_units_`, until `decrease_end_`.
  TimePoint decrease_end_ = TimePoint::min();
  Duration increase_duration_{};
  TimePoint increase_end_ = TimePoint::min();
};

}  // namespace tierq::share
