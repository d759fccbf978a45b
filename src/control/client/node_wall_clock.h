#pragma once

#include <absl/container/inlined_vector.h>

#include "base/clock_error.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// The wall clocks of the last nine nodes that have replied. They advance with the own monotonic clock, so a jump of the
// own wall clock does not move them.
class NodeWallClock {
 public:
  // `wall_time` is since the Unix epoch, from the reply at `reply_time` to a call that began at `call_time`.
  void record_sample(NodeId node, Duration wall_time, TimePoint call_time, TimePoint reply_time);

  // Returns `own_time`, unless most nodes' clocks are seconds from it in one direction, and no single rack or machine
  // explains that. It then returns the median of those.
  [[nodiscard]] Duration correct_time(const ClusterMap& map, Duration own_time, TimePoint now) const;

  // How far `time`, a result of `correct_time`, may be wrong. Several nodes that disagree with it may be right, unless
  // nodes of two racks agree with it.
  [[nodiscard]] ClockError estimate_error(const ClusterMap& map, Duration time, TimePoint now) const;

 private:
  static constexpr std::size_t kSampleCount = kGroupSize;

  struct Sample {
    NodeId node = 0;
    Duration offset{};  // The node's wall clock minus the own monotonic one.
  };

  absl::InlinedVector<Sample, kSampleCount> samples_;  // Of distinct nodes, the oldest first.
};

}  // namespace tierq
