#include "server/controller/membership/cut_off_detector.h"

#include <utility>

#include "control/placement/slot_planner.h"

namespace tierq {

void CutOffDetector::record_failures(NodeId caller, std::vector<NodeId> nodes) {
  failures_.erase(caller);
  if (!nodes.empty()) failures_.emplace(caller, std::move(nodes));
}

bool CutOffDetector::advance_time(const ClusterMap& map, Duration elapsed) {
  const auto is_up = [&](NodeId node) { return node < map.nodes.size() && map.nodes[node].up; };
  const std::map<NodeId, Duration> earlier_durations = std::exchange(durations_, {});
  std::map<NodeId, std::size_t> caller_counts;
  for (const auto& [caller, nodes] : failures_) {
    std::size_t node_count = 0;
    for (const NodeId node : nodes) {
      if (!is_up(caller) || !is_up(node)) continue;
      if (++node_count > kMaxAbsentMemberCount) durations_.try_emplace(caller);
      if (++caller_counts[node] > kMaxAbsentMemberCount) durations_.try_emplace(node);
    }
    if (durations_.size() > kMaxAbsentMemberCount) {
      durations_.clear();
      break;
    }
  }
  for (auto& [node, duration] : durations_) {
    if (earlier_durations.contains(node)) duration = earlier_durations.at(node) + elapsed;
  }
  return !durations_.empty() || !earlier_durations.empty();
}

std::set<NodeId> CutOffDetector::list_nodes(Duration min_duration) const {
  std::set<NodeId> nodes;
  for (const auto& [node, duration] : durations_) {
    if (duration >= min_duration) nodes.insert(node);
  }
  return nodes;
}

}  // namespace tierq
