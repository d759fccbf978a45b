#pragma once

#include "control/placement/cluster_map.h"

namespace tierq {

// Whether the eligible disks have so few slots on average that the groups should split.
bool needs_split(const ClusterMap& map, std::uint32_t groups_per_disk);

// Whether a split would leave no disk with more than twice `groups_per_disk` slots.
bool has_room_for_split(const ClusterMap& map, std::uint32_t groups_per_disk);

// Doubles the groups. Both halves keep the members, join epochs and migration sources, and get `epoch` as their group
// epoch.
void split_groups(ClusterMap& map, Epoch epoch);

}  // namespace tierq
