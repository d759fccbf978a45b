#pragma once

#include <set>
#include <vector>

#include "control/client/messages.h"
#include "server/controller/report_table.h"

// What happens when a node starts with other storage than the map records.
namespace tierq {

// Fails with kPermissionDenied for unused storage that nobody declared as a replacement, as a failed mount presents it,
// and for the storage of a removed node. Requires the heartbeat's node id to be in `map`.
Status check_store(const ClusterMap& map, const control::Heartbeat& heartbeat);

// Gives storage that returns after its replacement its `earlier_tenures` back, in the groups that cannot catch up
// without it. It then counts as a member that has restarted. `changed_disks` have a new store id in this epoch.
void resume_tenures(MapEditor& editor, const ReportTable& reports, const std::set<DiskId>& changed_disks,
                    const std::vector<StoreState::Tenure>& earlier_tenures);

}  // namespace tierq
