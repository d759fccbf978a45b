#pragma once

#include <absl/container/inlined_vector.h>

#include "control/placement/cluster_map.h"

namespace tierq {

// The median of the wall clocks of the last five nodes that have replied. It advances with the own monotonic clock, so
// a jump of the own wall clock does not move it.
class NodeWallClock {
 public:
  // `wall_time` is since the Unix epoch, from the reply at `reply_time` to a call that began at `call_time`.
  void record_sample(NodeId node, Duration wall_time, TimePoint call_time, TimePoint reply_time);

  // Returns `own_time` unless it is seconds from the median. It is finer, and never steps back with a new sample.
  [[nodiscard]] Duration correct_time(Duration own_time, TimePoint now) const;

 private:
  static constexpr std::size_t kSampleCount = 5;

  struct Sample {
    NodeId node = 0;
    Duration offset{};  // The node's wall clock minus the own monotonic one.
  };

  absl::InlinedVector<Sample, kSampleCount> samples_;  // Of distinct nodes, the oldest first.
};

}  // namespace tierq
