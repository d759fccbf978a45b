#pragma once

#include <set>

#include "control/client/messages.h"
#include "control/placement/map_editor.h"
#include "server/controller/health/report_table.h"

// Which storage may serve as a node; see docs/developers/control-plane.md, "Volumes".
namespace tierq {

// Whether the heartbeat reports a store that `node` records.
bool is_same_store(const NodeInfo& node, const control::Heartbeat& heartbeat);

// Whether the heartbeat reports a copy of the node's current store that is known to lack some of its writes. Such a
// copy takes its slots like a replacement.
bool is_rolled_back_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat);

// Sets `NodeInfo::lost_write_count` for the node's current storage, which goes out or is about to be replaced.
void record_lost_store(MapEditor& editor, const ReportTable& reports, NodeId id);

// Decides whether the heartbeat's storage may serve as its node, whose id must be in `map`. `swapped_nodes` will have
// other or rolled-back storage in the next epoch.
// - kPermissionDenied: the storage was replaced or removed, or it is empty or at a new address without a declaration.
// - kFailedPrecondition: it was rolled back, and a group cannot catch up without the current storage.
Status check_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat,
                   std::set<NodeId> swapped_nodes);

}  // namespace tierq
