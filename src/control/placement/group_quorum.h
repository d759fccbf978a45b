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

// Counts the groups of which at least `quorum` members satisfy `is_counted`.
template <typename Predicate>
std::size_t count_groups_with_quorum(const ClusterMap& map, std::size_t quorum, const Predicate& is_counted) {
  return std::ranges::count_if(map.groups,
                               [&](const Group& group) { return count_members(group, is_counted) >= quorum; });
}

}  // namespace tierq
