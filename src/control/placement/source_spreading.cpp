#include "control/placement/source_spreading.h"

#include <algorithm>
#include <limits>
#include <span>

namespace tierq {
namespace {

struct SlotRef {
  GroupId group = 0;
  std::uint32_t slot = 0;
};

// Gives each of one node's slots to the disk that so far shares the fewest groups with the slot's eight other nodes.
void assign_disks(ClusterMap& map, std::size_t disk_count, std::span<const SlotRef> slots) {
  std::vector<std::uint32_t> remaining_counts(disk_count);
  for (const auto [group, slot] : slots) ++remaining_counts[map.groups[group].disks[slot].index];
  std::vector<std::uint32_t> shared_counts(map.nodes.size() * disk_count);  // By other node, then disk.
  for (const auto [group_id, slot] : slots) {
    Group& group = map.groups[group_id];
    std::size_t best_index = 0;
    std::uint32_t best_cost = std::numeric_limits<std::uint32_t>::max();
    for (std::size_t index = 0; index < disk_count; ++index) {
      if (remaining_counts[index] == 0) continue;
      std::uint32_t cost = 0;
      for (const DiskId member : group.disks) cost += shared_counts[(member.node * disk_count) + index];
      if (cost < best_cost || (cost == best_cost && remaining_counts[index] > remaining_counts[best_index])) {
        best_index = index;
        best_cost = cost;
      }
    }
    --remaining_counts[best_index];
    group.disks[slot].index = static_cast<std::uint8_t>(best_index);
    for (const DiskId member : group.disks) {
      if (member.node != group.disks[slot].node) ++shared_counts[(member.node * disk_count) + best_index];
    }
  }
}

}  // namespace

void spread_repair_sources(ClusterMap& map) {
  std::vector<std::vector<SlotRef>> slots_by_node(map.nodes.size());
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    for (std::uint32_t slot = 0; slot < kGroupSize; ++slot) {
      slots_by_node[map.groups[group].disks[slot].node].push_back({.group = group, .slot = slot});
    }
  }
  for (std::size_t node = 0; node < slots_by_node.size(); ++node) {
    assign_disks(map, map.nodes[node].disks.size(), slots_by_node[node]);
  }
}

}  // namespace tierq
