#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

// Compares a process's monotonic clock with those of the nodes, to notice that it has stood still.
class ClockMonitor {
 public:
  // Shorter stalls go unnoticed, so whoever waits out a lease must wait this much longer.
  static constexpr Duration kTolerance = 10ms;

  // Takes `node_time` from a reply of the process that `node` has had since `boot_epoch`. Returns true if the own clock
  // may have stalled since that process's previous reply, as it always does for the first one.
  [[nodiscard]] bool detect_stall(NodeId node, Epoch boot_epoch, Duration node_time, TimePoint now) {
    if (node >= samples_.size()) samples_.resize(node + 1);
    std::optional<Sample>& sample = samples_[node];
    const Duration offset = node_time - now.time_since_epoch();
    if (!sample || sample->boot_epoch != boot_epoch) {
      sample = {boot_epoch, offset, now};
      return true;
    }
    const Duration expected_offset = sample->offset - ((now - sample->time) / kDriftDivisor);
    sample = {boot_epoch, std::max(offset, expected_offset), now};
    return offset > expected_offset + kTolerance;
  }

 private:
  static constexpr int kDriftDivisor = 5000;  // The rates of two clocks differ by at most 200 ppm.

  struct Sample {
    Epoch boot_epoch = 0;
    Duration offset{};  // A lower bound of the node's clock minus the own one, since a reply takes time.
    TimePoint time;
  };

  std::vector<std::optional<Sample>> samples_;  // By node.
};

}  // namespace tierq
