#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/clock_error.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// The wall clocks of the last nine nodes that have replied. They advance with the own monotonic clock, so a jump of the
// own wall clock does not move them.
class NodeWallClock {
 public:
  // `own_time` is the own wall clock at `now`, since the Unix epoch.
  NodeWallClock(Duration own_time, TimePoint now) : start_offset_(own_time - now.time_since_epoch()) {}

  // `wall_time` is since the Unix epoch, from the reply at `reply_time` to a call that began at `call_time`.
  void record_sample(NodeId node, Duration wall_time, TimePoint call_time, TimePoint reply_time);

  // Returns `own_time`, unless most nodes' clocks are seconds from it in one direction, and no single rack or machine
  // explains that. It then returns the median of those.
  [[nodiscard]] Duration correct_time(const ClusterMap& map, Duration own_time, TimePoint now) const;

  // How far the result of `correct_time` may be wrong. Several clocks that disagree with it may be right, and so may an
  // earlier result from which it has jumped back.
  ClockError estimate_error(const ClusterMap& map, Duration own_time, TimePoint now);

 private:
  static constexpr std::size_t kSampleCount = kGroupSize;

  struct Sample {
    NodeId node = 0;
    Duration offset{};  // The node's wall clock minus the own monotonic one.
  };

  // Yields how far `offset`, that of the corrected time, is below its recent maximum.
  Duration measure_backward_jump(Duration offset, Duration own_offset, TimePoint now);

  std::optional<Duration> start_offset_;  // Of the own clock. It stands for the corrected time until that is measured.
  Duration max_offset_ = Duration::min();
  std::optional<TimePoint> jump_time_;  // Since when the corrected time is known to be below `max_offset_`.
  absl::InlinedVector<Sample, kSampleCount> samples_;  // Of distinct nodes, the oldest first.
};

}  // namespace tierq
