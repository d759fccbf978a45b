#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

// Finds the nodes that are up, but fail to call three others or to answer them. With at most two faulty nodes, these
// are faulty. If there are more than two, the network is partitioned or a machine's link is congested. The reports then
// do not prove which side is at fault, so none is listed.
class CutOffDetector {
 public:
  // Takes the `MapClient::list_failing_nodes` of `caller`, in place of its last one.
  void record_failures(NodeId caller, std::vector<NodeId> nodes);

  // Returns whether any node is cut off or was until now, or the minority has changed.
  bool advance_time(const ClusterMap& map, Duration elapsed);

  [[nodiscard]] std::set<NodeId> list_nodes(Duration min_duration) const;

  // The much smaller side of a partition, if there is one. It could not fetch the shards of new slots.
  [[nodiscard]] const std::set<NodeId>& get_minority() const { return minority_; }

 private:
  [[nodiscard]] std::set<NodeId> find_minority(const ClusterMap& map) const;

  std::map<NodeId, std::vector<NodeId>> failures_;  // By caller. No list is empty.
  std::map<NodeId, Duration> durations_;            // Of the nodes that are cut off.
  std::set<NodeId> minority_;                       // Empty unless too many nodes seem cut off.
};

}  // namespace tierq
