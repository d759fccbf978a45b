#pragma once

#include <set>
#include <vector>

#include "control/client/messages.h"
#include "server/controller/report_table.h"

// What happens when a node starts with other storage than the map records.
namespace tierq {

// Whether the heartbeat reports a store that `node` records.
bool is_same_store(const NodeInfo& node, const control::Heartbeat& heartbeat);

// Whether the heartbeat reports a copy of the node's current store that lacks some of its writes, and that no operator
// has declared. Such a copy takes its slots like a replacement.
bool is_rolled_back_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat);

// The nodes that have presented other storage than the map records.
struct PendingStores {
  std::set<NodeId> swapped_nodes;  // These will have it in the next epoch.
  std::set<NodeId> waiting_nodes;  // `check_store` has failed for these with kFailedPrecondition.
};

// Decides whether the heartbeat's storage may serve as its node, whose id must be in `map`.
// - kPermissionDenied: the storage is a removed node's, or it is undeclared and neither the current one nor one that
//   the current one replaced. A failed mount presents such storage. At a new address, it must also be the latest copy
//   of the current one.
// - kFailedPrecondition: earlier storage or an older copy returns, but a group cannot do without the current one yet.
Status check_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat,
                   const PendingStores& pending);

// Whether a group of `node`, which is down, has no majority that votes, although at most `kMaxFaultCount` members are
// down. Its restarted members then wait for those until they are lost; see docs/protocol.md, "Catching up".
bool blocks_catching_up(const ClusterMap& map, const ReportTable& reports, NodeId node);

// Gives storage that returns after its replacement its `earlier_tenures` back, in the groups that cannot catch up
// without it. It then counts as a member that has restarted. `changed_disks` have a new store id in this epoch.
void resume_tenures(MapEditor& editor, const ReportTable& reports, const std::set<DiskId>& changed_disks,
                    const std::vector<StoreState::Tenure>& earlier_tenures);

// Lists storage that returns after its replacement as an earlier holder of those of its `slots` that are incomplete.
// The drain of the replacement has taken the node off that list, and readers would not look there.
void restore_backfills(MapEditor& editor, const ReportTable& reports, const std::vector<StoreState::Slot>& slots);

}  // namespace tierq
