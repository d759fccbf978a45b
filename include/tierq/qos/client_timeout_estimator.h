#pragma once

#include <optional>

#include "tierq/qos/units.h"

namespace tierq::qos {

// Estimates the timeouts that the clients of one queue do not announce, from the ages at which they cancel requests.
// The estimates cover one period, so a single sample has no lasting effect.
class ClientTimeoutEstimator {
 public:
  // A client has cancelled a queued request of `age`.
  void record_cancellation(Duration age, TimePoint now);

  // A request has outlived all estimates, so the clients have no common timeout.
  void record_longer_wait(TimePoint now);

  // No value before the first cancellation.
  [[nodiscard]] std::optional<Duration> get_min_timeout() const { return min_timeout_; }

  // Whether the client of a request of `age` has a longer timeout than those that cancel.
  [[nodiscard]] bool exceeds_timeouts(Duration age) const { return age > max_timeout_ + (max_timeout_ / 4); }

  // The age at which a request that arrives at `now` gets its refusal before its client cancels it. It has a value for
  // one window after cancellations that went on for a while, except for a few requests, which test the estimate.
  std::optional<Duration> select_refusal_age(TimePoint now);

 private:
  std::optional<Duration> min_timeout_;
  Duration max_timeout_{};
  TimePoint period_start_ = TimePoint::min();
  TimePoint refusal_end_ = TimePoint::min();
  unsigned arrival_count_ = 0;
};

}  // namespace tierq::qos
