#pragma once

#include <optional>

#include "tierq/qos/units.h"

namespace tierq::qos {

// Estimates the timeouts that the clients of one queue do not announce, from the ages at which they cancel requests.
// The estimates cover one period, so a single sample has no lasting effect. They may order requests but never
// refuse one, because the queue cannot tell which client has sent it.
class ClientTimeoutEstimator {
 public:
  // A client has cancelled a queued request of `age`.
  void record_cancellation(Duration age, TimePoint now);

  // No value before the first cancellation.
  [[nodiscard]] std::optional<Duration> get_min_timeout() const { return min_timeout_; }

  // Whether the client of a request of `age` has a longer timeout than those that cancel.
  [[nodiscard]] bool exceeds_timeouts(Duration age) const;

 private:
  std::optional<Duration> min_timeout_;
  Duration max_timeout_{};
  TimePoint period_start_ = TimePoint::min();
};

}  // namespace tierq::qos
