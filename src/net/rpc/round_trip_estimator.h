#pragma once

#include <algorithm>

#include "base/types.h"

namespace tierq::rpc {

// The network's round trip to one server: the least recent time to a reply, since every reply takes at least that long.
class RoundTripEstimator {
 public:
  void record_reply(TimePoint send_time, TimePoint now) {
    if (now >= period_start_ + kPeriod) {
      previous_minimum_ = now < period_start_ + (2 * kPeriod) ? minimum_ : kMaxDelay;
      minimum_ = kMaxDelay;
      period_start_ = now;
    }
    minimum_ = std::min(minimum_, now - send_time);
  }

  // Zero before the first reply.
  [[nodiscard]] Duration get_estimate() const { return std::min({minimum_, previous_minimum_, kMaxEstimate}); }

  // The same without the bound of `kMaxEstimate`, for as long as the last reply is recent.
  [[nodiscard]] Duration get_recent_delay(TimePoint now) const {
    return now < period_start_ + (2 * kMaxDelay) ? std::min(minimum_, previous_minimum_) : Duration{};
  }

 private:
  static constexpr Duration kPeriod = 250ms;
  static constexpr Duration kMaxDelay = 4s;

  // A reply that a pause has delayed must not hide the next failure for long.
  static constexpr Duration kMaxEstimate = 100ms;

  TimePoint period_start_ = TimePoint::min();
  Duration minimum_{};
  Duration previous_minimum_{};
};

}  // namespace tierq::rpc
