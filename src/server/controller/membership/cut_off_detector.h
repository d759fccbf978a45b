#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

// Finds the nodes that are up, but fail to call three others or to answer them. With at most two faulty nodes, these
// are faulty. If there are more than two, the network is partitioned and the reports do not show which side is at
// fault, so none is listed.
class CutOffDetector {
 public:
  // Takes the `MapClient::list_failing_nodes` of `caller`, in place of its last one.
  void record_failures(NodeId caller, std::vector<NodeId> nodes);

  // Returns whether any node is cut off, or was until now.
  bool advance_time(const ClusterMap& map, Duration elapsed);

  [[nodiscard]] std::set<NodeId> list_nodes(Duration min_duration) const;

 private:
  std::map<NodeId, std::vector<NodeId>> failures_;  // By caller. No list is empty.
  std::map<NodeId, Duration> durations_;            // Of the nodes that are cut off.
};

}  // namespace tierq
