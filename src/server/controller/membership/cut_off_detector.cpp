#include "server/controller/membership/cut_off_detector.h"

#include <algorithm>
#include <iterator>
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
  const std::set<NodeId> earlier_minority = std::exchange(minority_, {});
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
      minority_ = find_minority(map);
      break;
    }
  }
  for (auto& [node, duration] : durations_) {
    if (earlier_durations.contains(node)) duration = earlier_durations.at(node) + elapsed;
  }
  return !durations_.empty() || !earlier_durations.empty() || minority_ != earlier_minority;
}

// Greedily takes the node with the most remaining failures. Returns none if that takes over a third of the nodes.
std::set<NodeId> CutOffDetector::find_minority(const ClusterMap& map) const {
  const auto is_up = [&](NodeId node) { return node < map.nodes.size() && map.nodes[node].up; };
  std::vector<std::vector<NodeId>> peers(map.nodes.size());
  for (const auto& [caller, nodes] : failures_) {
    for (const NodeId node : nodes) {
      if (!is_up(caller) || !is_up(node)) continue;
      peers[caller].push_back(node);
      peers[node].push_back(caller);
    }
  }
  std::vector<std::size_t> counts;
  std::ranges::transform(peers, std::back_inserter(counts), std::ranges::size);
  const auto up_count = static_cast<std::size_t>(std::ranges::count(map.nodes, true, &NodeInfo::up));
  std::set<NodeId> minority;
  while (3 * minority.size() <= up_count) {
    const auto worst = std::ranges::max_element(counts);
    if (*worst <= kMaxAbsentMemberCount) return minority;
    const auto node = static_cast<NodeId>(worst - counts.begin());
    minority.insert(node);
    *worst = 0;
    for (const NodeId peer : peers[node]) counts[peer] -= std::min<std::size_t>(counts[peer], 1);
  }
  return {};
}

std::set<NodeId> CutOffDetector::list_nodes(Duration min_duration) const {
  std::set<NodeId> nodes;
  for (const auto& [node, duration] : durations_) {
    if (duration >= min_duration) nodes.insert(node);
  }
  return nodes;
}

}  // namespace tierq
