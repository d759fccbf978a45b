#pragma once

#include <algorithm>

#include "control/placement/cluster_map.h"

namespace tierq {

inline constexpr std::size_t kGroupMajority = (kGroupSize / 2) + 1;

// Counts the members of `group` whose node id satisfies `is_counted`.
template <typename Predicate>
std::size_t count_members(const Group& group, const Predicate& is_counted) {
  return std::ranges::count_if(group.disks, is_counted, &DiskId::node);
}

// The same over all groups.
std::size_t count_slots(const ClusterMap& map, const auto& is_counted) {
  std::size_t count = 0;
  for (const Group& group : map.groups) count += count_members(group, is_counted);
  return count;
}

inline std::size_t count_up_slots(const ClusterMap& map) {
  return count_slots(map, [&](NodeId node) { return map.nodes[node].up; });
}

// Whether the nodes that are up hold a majority of all slots.
inline bool has_slot_majority(const ClusterMap& map) {
  return 2 * count_up_slots(map) > map.groups.size() * kGroupSize;
}

// Counts the groups of which at least `quorum` members satisfy `is_counted`.
template <typename Predicate>
std::size_t count_groups_with_quorum(const ClusterMap& map, std::size_t quorum, const Predicate& is_counted) {
  return std::ranges::count_if(map.groups,
                               [&](const Group& group) { return count_members(group, is_counted) >= quorum; });
}

}  // namespace tierq
