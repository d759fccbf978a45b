#pragma once

#include "control/placement/cluster_map.h"

// A group with too few members to catch up waits for them to return, unless the operator has given them up: by
// draining their nodes, or by declaring their disks empty. See docs/protocol.md, "Catching up".
namespace tierq {

// Any this many members include one of the seven that hold an acknowledged record.
inline constexpr std::size_t kMinSurvivorCount = 3;

inline bool is_disk_given_up(const ClusterMap& map, DiskId disk) {
  return map.is_disk_lost(disk) && map.nodes[disk.node].draining;
}

// Whether a group catches up from `source_count` members, beside `replacement_count` that are joining in place of
// earlier holders. No earlier holder of a slot that has moved can become a source, so nothing is left to wait for. The
// planner leaves five sources, so there are fewer only after the operator has given up a member.
inline bool is_group_salvageable(std::size_t source_count, std::size_t replacement_count) {
  return source_count >= kMinSurvivorCount && source_count + replacement_count == kGroupSize;
}

}  // namespace tierq
