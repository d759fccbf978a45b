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

// Whether the member at `slot` succeeds only holders that were given up.
inline bool are_earlier_holders_given_up(const ClusterMap& map, const Group& group, std::size_t slot) {
  return group.has_backfill(slot) && std::ranges::all_of(group.backfills, [&](const Backfill& backfill) {
           return backfill.slot != slot || backfill.source == group.disks[slot] ||
                  is_disk_given_up(map, backfill.source);
         });
}

}  // namespace tierq
