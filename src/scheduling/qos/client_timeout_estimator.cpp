#include "tierq/qos/client_timeout_estimator.h"

#include <algorithm>
#include <chrono>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// A program that is interrupted cancels all its requests at once, and one that hedges cancels them early. Neither
// causes refusals.
constexpr Duration kMinCancellationSpan = std::chrono::seconds(1);
constexpr Duration kMinRefusalAge = std::chrono::milliseconds(750);

// One in this many requests is not refused early.
constexpr unsigned kProbeInterval = 16;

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
  if (now - period_start_ >= kMinCancellationSpan) refusal_end_ = now + kPromiseWindow;
}

void ClientTimeoutEstimator::record_longer_wait(TimePoint now) { refusal_end_ = now; }

std::optional<Duration> ClientTimeoutEstimator::select_refusal_age(TimePoint now) {
  if (now >= refusal_end_ || ++arrival_count_ % kProbeInterval == 0) return std::nullopt;
  return std::max(max_timeout_ * 3 / 4, kMinRefusalAge);
}

}  // namespace tierq::qos
