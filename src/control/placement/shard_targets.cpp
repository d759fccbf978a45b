#include "control/placement/shard_targets.h"

#include <cstdint>

namespace tierq {

absl::InlinedVector<DiskId, 16> list_shard_targets(const ClusterMap& map, NodeId node, DiskFilter is_available) {
  absl::InlinedVector<DiskId, 16> targets;
  for (std::size_t index = 0; index < map.nodes[node].disks.size(); ++index) {
    const DiskId disk{node, static_cast<std::uint8_t>(index)};
    if (is_shard_target(map, disk, is_available)) targets.push_back(disk);
  }
  return targets;
}

std::size_t count_target_nodes(const ClusterMap& map, DiskFilter is_available) {
  std::size_t node_count = 0;
  for (std::size_t node = 0; node < map.nodes.size(); ++node)
    node_count += list_shard_targets(map, static_cast<NodeId>(node), is_available).empty() ? 0 : 1;
  return node_count;
}

}  // namespace tierq
