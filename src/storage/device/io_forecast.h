#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace tierq {

// The I/O that record lookups have announced to one disk and that is probably still on its way. Without it, all the
// gateways that ask within one round trip see the same short queue and choose the same disk.
class IoForecast {
 public:
  // `lead_time` is the expected time until the I/O arrives, and must be positive.
  void add_io(Cost cost, Duration lead_time, TimePoint now) {
    cost_ = get_cost(now) + cost;
    lead_time_ = lead_time;
    update_time_ = now;
    if (cost > Cost{}) arrival_bound_ = std::max(arrival_bound_, now + (lead_time * 5 / 2));
  }

  // Whether announced I/O may still arrive. That of a slow lookup takes two and a half lead times.
  [[nodiscard]] bool is_expecting_io(TimePoint now) const { return now < arrival_bound_; }

  // An announcement is not matched with its I/O, which may never come. It decays with the lead time instead.
  [[nodiscard]] Cost get_cost(TimePoint now) const {
    if (cost_ == Cost{} || now <= update_time_) return cost_;
    return from_seconds(to_seconds(cost_) * std::exp(-to_seconds(now - update_time_) / to_seconds(lead_time_)));
  }

  // Of the last announcement, or zero.
  [[nodiscard]] Duration get_lead_time() const { return lead_time_; }

 private:
  Cost cost_{};
  Duration lead_time_{};
  TimePoint update_time_;
  TimePoint arrival_bound_ = TimePoint::min();
};

}  // namespace tierq
