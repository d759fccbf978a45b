#pragma once

#include <set>

#include "control/placement/cluster_map.h"

// A group with too few members to catch up waits for them to return, unless the operator has given them up: by
// declaring their nodes lost or their disks empty. See docs/developers/protocol.md, "Catching up".
namespace tierq {

// Any this many members include one of the seven that hold an acknowledged record.
inline constexpr std::size_t kMinSurvivorCount = 3;

// A read quorum need not include a survivor. So a member counts towards it only while it has a membership lease from
// the leader, and a node is given up only once it has been down for `kLeaseWaitTime`. See spec/membership_lease.pml.
inline constexpr Duration kLeaseDuration = 5s;
inline constexpr Duration kLeaseWaitTime = kLeaseDuration * 11 / 10;  // Clocks may run at different rates.

// `declared_lost_nodes` are declared lost, and their leases have expired. A node that is up has reported the failure of
// `disk` itself, so its drain suffices.
inline bool is_disk_declared_lost(const ClusterMap& map, const std::set<NodeId>& declared_lost_nodes, DiskId disk) {
  const NodeInfo& node = map.nodes[disk.node];
  return map.is_disk_lost(disk) && node.draining && (node.up || declared_lost_nodes.contains(disk.node));
}

// Whether the source of `backfill` can stand for its slot in a merge, provided that the slot's member has never caught
// up. It has then missed only commits for which the slot has not voted.
inline bool can_represent_slot(const ClusterMap& map, const Group& group, const Backfill& backfill) {
  return backfill.is_source_complete && map.is_disk_up(backfill.source) && !group.find_slot(backfill.source.node);
}

inline bool is_abandoned(const Group& group) { return std::ranges::any_of(group.backfills, &Backfill::is_abandoned); }

inline std::size_t get_min_survivor_count(const Group& group) { return is_abandoned(group) ? 0 : kMinSurvivorCount; }

// Whether `group` catches up from `source_count` members, beside `replacement_count` that are joining in place of
// migration sources. A migration source that can represent its slot counts as a source, and no other can become one.
// The planner leaves five sources, so there are fewer only after the operator has given up a member.
inline bool is_group_salvageable(const Group& group, std::size_t source_count, std::size_t replacement_count) {
  return source_count >= get_min_survivor_count(group) && source_count + replacement_count == kGroupSize;
}

}  // namespace tierq
