#pragma once

#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

enum class ClockComparison : std::uint8_t {
  kConsistent,
  kFirstSample,  // Nothing is known about earlier stalls.
  kStalled,      // The own clock may have stalled since the last result that was not `kConsistent`.
};

// Compares a process's monotonic clock with those of the nodes, to detect that it has stalled.
class ClockMonitor {
 public:
  // Stalls that total at most this much are not reported, so whoever waits out a lease must wait this much longer.
  static constexpr Duration kTolerance = 10ms;

  // Takes `node_time` from a reply of the process that `node` has had since `boot_epoch`.
  [[nodiscard]] ClockComparison compare_clocks(NodeId node, Epoch boot_epoch, Duration node_time, TimePoint now);

 private:
  struct Sample {
    Epoch boot_epoch = 0;
    Duration offset{};           // A lower bound of the node's clock minus the own one, since a reply takes time.
    Duration unreported_rise{};  // The part of `offset` that neither drift nor a reported stall explains.
    TimePoint time;
  };

  std::vector<std::optional<Sample>> samples_;  // By node.
};

}  // namespace tierq
