#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"
#include "tierq/qos/limit_bucket.h"

namespace tierq::share {

// What a tenant may complete in the window that ends now, in I/O units. A raised limit applies only to the part of the
// window after the change, so the amount then grows for one window. A lowered one scales the limit's whole history,
// as it does the past completions, so a tenant within the old limit goes on at the new one.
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
    std::erase_if(increases_, [&](const Increase& increase) { return increase.end_time <= now || rate_units == 0; });
    if (rate_units > 0 && rate_units < rate_units_) {
      // The unused fraction of the window must shrink with the limit, even if the burst allowance does not. A later
      // raise adds no burst, because the past one is scaled down.
      max_burst_units_ = get_burst_units(now) * rate_units / rate_units_;
      decrease_end_ = now + qos::kPromiseWindow;
      for (Increase& increase : increases_) increase.rate *= rate_units / rate_units_;
    } else if (is_limited() && rate_units > rate_units_) {
      increases_.push_back({(rate_units - rate_units_) / to_seconds(qos::kPromiseWindow), now + qos::kPromiseWindow});
    }
    rate_units_ = rate_units;
    burst_units_ = burst_units;
  }

  // For a raise that preceded the first `set_limit`: the amount without the burst is at most `rate_units` at `now`, and
  // grows for `remaining_time`.
  void resume_increase(double rate_units, Duration remaining_time, TimePoint now) {
    if (!is_limited() || remaining_time <= Duration{} || !(rate_units > 0) || rate_units >= get_rate_units(now)) return;
    const TimePoint end_time = std::max(get_increase_end(), now + std::min(remaining_time, qos::kPromiseWindow));
    increases_ = {{(rate_units_ - rate_units) / to_seconds(end_time - now), end_time}};
  }

  [[nodiscard]] bool is_limited() const { return rate_units_ > 0; }
  [[nodiscard]] double get_units(TimePoint now) const { return get_rate_units(now) + get_burst_units(now); }
  [[nodiscard]] double get_rate_units(TimePoint now) const { return get_recent_units(qos::kPromiseWindow, now); }

  [[nodiscard]] TimePoint get_increase_end() const {
    return increases_.empty() ? TimePoint::min() : increases_.back().end_time;
  }

  // The bounds on the profile of all gateways together, as fractions of `get_units`. Completions before `history_start`
  // may be missing from the claims. They count as the most that these bounds allow, which leaves no burst.
  [[nodiscard]] qos::LimitShareProfile compute_capacities(TimePoint history_start, TimePoint now) const {
    qos::LimitShareProfile capacities{};
    const double scale = qos::kWholeLimitShare / get_units(now);
    for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
      const Duration duration = qos::get_step_duration(step);
      const double units =
          now - duration < history_start
              ? get_recent_units(std::max(duration - qos::kProfileStep, now - history_start) - (2 * qos::kProfileStep),
                                 now)
              : get_recent_units(duration + qos::kProfileStep, now) + get_burst_units(now);
      capacities[step] = std::min(static_cast<qos::LimitShare>(units * scale), qos::kWholeLimitShare);
    }
    return capacities;
  }

 private:
  // A raise by `rate` I/O units per second, which covers a whole window at `end_time`.
  struct Increase {
    double rate = 0;
    TimePoint end_time;
  };

  [[nodiscard]] double get_burst_units(TimePoint now) const {
    return now < decrease_end_ ? std::min(burst_units_, max_burst_units_) : burst_units_;
  }

  // The integral of the limit over the `duration` before `now`.
  [[nodiscard]] double get_recent_units(Duration duration, TimePoint now) const {
    double units = rate_units_ * (to_seconds(duration) / to_seconds(qos::kPromiseWindow));
    for (const auto& [rate, end_time] : increases_)
      units -=
          rate * std::max(0.0, to_seconds(std::min(duration - qos::kPromiseWindow, Duration{}) + (end_time - now)));
    return std::max(0.0, units);
  }

  double rate_units_ = 0;
  double burst_units_ = 0;
  double max_burst_units_ = 0;  // Until `decrease_end_`.
  TimePoint decrease_end_ = TimePoint::min();
  std::vector<Increase> increases_;  // In order of `end_time`.
};

}  // namespace tierq::share
