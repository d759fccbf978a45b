#pragma once

#include "base/result.h"
#include "control/client/group_messages.h"
#include "control/placement/map_editor.h"
#include "control/placement/slot_planner.h"

// A group is *lost* while it has fewer than `kMinSurvivorCount` survivors. It waits for its other members, unless the
// operator *abandons* it, which lets it be salvaged from any number of them. See docs/operators/recovery.md.
namespace tierq {

// In order of id.
std::vector<LostGroup> list_lost_groups(const ClusterMap& map, const MemberReports& reports);

// Changes nothing unless all of `ids` are lost, and await no node.
Status abandon_groups(MapEditor& editor, const MemberReports& reports, const std::vector<GroupId>& ids);

// Clears `Backfill::is_abandoned` in the groups that have enough survivors again, so that it covers no later loss.
void end_abandonments(MapEditor& editor, const MemberReports& reports);

}  // namespace tierq
