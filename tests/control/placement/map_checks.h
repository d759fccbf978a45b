#pragma once

#include <map>
#include <set>

#include "control/placement/topology.h"

namespace tierq {

// Slots per disk, for every working disk of an eligible node and every other disk that holds any.
inline std::map<DiskId, int> count_disk_slots(const ClusterMap& map) {
  std::map<DiskId, int> counts;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    for (std::size_t index = 0; index < map.nodes[node].disks.size(); ++index) {
      if (is_node_eligible(map.nodes[node]) && !map.nodes[node].disks[index].failed) {
        counts[{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}] = 0;
      }
    }
  }
  for (const Group& group : map.groups) {
    for (const DiskId disk : group.disks) ++counts[disk];
  }
  return counts;
}

// The difference between the highest and the lowest count.
inline int get_spread(const std::map<DiskId, int>& counts) {
  const auto [lowest, highest] = std::ranges::minmax_element(counts, {}, &std::pair<const DiskId, int>::second);
  return highest->second - lowest->second;
}

inline std::size_t count_slots_on_node(const ClusterMap& map, NodeId node) {
  std::size_t count = 0;
  for (const Group& group : map.groups) count += std::ranges::count(group.disks, node, &DiskId::node);
  return count;
}

inline bool has_distinct_nodes(const ClusterMap& map) {
  return std::ranges::all_of(map.groups, [](Group group) {
    std::ranges::sort(group.disks);
    return std::ranges::adjacent_find(group.disks, {}, &DiskId::node) == group.disks.end();
  });
}

}  // namespace tierq
