#include "tierq/qos/client_timeout_estimator.h"

#include <algorithm>
#include <chrono>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// Allows for a late cancellation. A request with a longer timeout waits this much more, which must fit its deadline.
constexpr Duration kMaxTimeoutMargin = std::chrono::milliseconds(250);

// The read timeout of the AWS clients. An older request is a long transfer that was interrupted.
constexpr Duration kMaxTimeout = std::chrono::seconds(60);

}  // namespace

void ClientTimeoutEstimator::record_cancellation(Duration age, TimePoint now) {
  age = std::min(age, kMaxTimeout);
  if (period_start_ < now - kPromiseWindow) {
    period_start_ = now;
    min_timeout_ = max_timeout_ = age;
  }
  min_timeout_ = std::min(min_timeout_.value_or(age), age);
  max_timeout_ = std::max(max_timeout_, age);
}

bool ClientTimeoutEstimator::exceeds_timeouts(Duration age) const {
  return age > max_timeout_ + std::min(max_timeout_ / 4, kMaxTimeoutMargin);
}

}  // namespace tierq::qos
