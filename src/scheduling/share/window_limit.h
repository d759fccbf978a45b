#pragma once

#include <algorithm>

#include "base/types.h"
#include "tierq/qos/tags.h"

namespace tierq::share {

// What a tenant may complete in the window that ends now, in I/O units. A raised limit applies only to the part of the
// window after the change, so the amount then grows for one window. A lowered one applies at once.
class WindowLimit {
 public:
  // `limit` is in I/O units per second, and 0 for none.
  void set_limit(double limit, double burst_units, TimePoint now) {
    const double rate_units = limit * to_seconds(qos::kPromiseWindow);
    if (rate_units != rate_units_) {
      increase_units_ = is_limited() ? std::max(0.0, rate_units - get_rate_units(now)) : 0;
      increase_end_ = now + qos::kPromiseWindow;
      rate_units_ = rate_units;
    }
    burst_units_ = burst_units;
  }

  [[nodiscard]] bool is_limited() const { return rate_units_ > 0; }
  [[nodiscard]] double get_units(TimePoint now) const { return get_rate_units(now) + burst_units_; }

 private:
  [[nodiscard]] double get_rate_units(TimePoint now) const {
    if (now >= increase_end_) return rate_units_;
    return rate_units_ - (increase_units_ * to_seconds(increase_end_ - now) / to_seconds(qos::kPromiseWindow));
  }

  double rate_units_ = 0;
  double burst_units_ = 0;
  double increase_units_ = 0;
  TimePoint increase_end_ = TimePoint::min();
};

}  // namespace tierq::share
