#include "control/client/node_wall_clock.h"

#include <algorithm>

namespace tierq {
namespace {

// A sample is too early by as much as its reply was delayed.
constexpr Duration kMaxRoundTrip = 1s;
constexpr Duration kTolerance = 5s;

// The median of fewer may be a single wrong clock.
constexpr std::size_t kMinSampleCount = 3;

}  // namespace

void NodeWallClock::record_sample(NodeId node, Duration wall_time, TimePoint call_time, TimePoint reply_time) {
  if (reply_time - call_time > kMaxRoundTrip) return;
  if (const auto* const earlier = std::ranges::find(samples_, node, &Sample::node); earlier != samples_.end()) {
    samples_.erase(earlier);
  } else if (samples_.size() == kSampleCount) {
    samples_.erase(samples_.begin());
  }
  samples_.push_back({node, wall_time - reply_time.time_since_epoch()});
}

Duration NodeWallClock::correct_time(Duration own_time, TimePoint now) const {
  if (samples_.size() < kMinSampleCount) return own_time;
  auto samples = samples_;
  std::ranges::sort(samples, {}, &Sample::offset);
  const Duration median = now.time_since_epoch() + samples[samples.size() / 2].offset;
  return std::chrono::abs(own_time - median) > kTolerance ? median : own_time;
}

}  // namespace tierq
