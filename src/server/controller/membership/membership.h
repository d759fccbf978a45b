#pragma once

#include <set>

#include "control/client/messages.h"
#include "server/controller/health/report_table.h"

// The edits that turn what nodes and operators say into the next epoch.
namespace tierq {

// Makes the heartbeat's process the node's current one.
void register_process(MapEditor& editor, const control::Heartbeat& heartbeat);

// Returns the node's disks as `report` describes them. A disk that the report omits has failed.
std::vector<DiskInfo> get_reported_disks(const NodeInfo& node, const NodeReport& report);

// Records the reported disks, and starts a new membership interval for every slot of a disk whose store id changed, or
// that is in `emptied_disks`. Returns those of these disks that have not retained their shards.
std::set<DiskId> update_disks(MapEditor& editor, const ReportTable& reports, std::set<DiskId> emptied_disks = {});

// Sets `NodeInfo::is_zone_protected`.
void update_zone_protection(MapEditor& editor);

void clear_finished_backfills(MapEditor& editor, const ReportTable& reports);

void advance_tombstone_epoch(MapEditor& editor, const ReportTable& reports);

// Returns, per node, the slots that it holds or is a backfill source of.
std::vector<std::uint32_t> count_node_slots(const ClusterMap& map);

// The slots for which `node` may hold shards as a substitute.
std::uint32_t count_dependent_slots(const ClusterMap& map, const ReportTable& reports, NodeId node);

// The slots whose members may not know yet on which substitutes they depend.
std::uint32_t count_unmerged_slots(const ClusterMap& map, const ReportTable& reports);

Status check_node_exists(const ClusterMap& map, NodeId id);

// Fails unless the other nodes can hold the slots of node `id`.
Status check_node_dispensable(const ClusterMap& map, NodeId id);

// Edits nothing if it fails.
Status apply_node_action(MapEditor& editor, const ReportTable& reports, NodeId id, NodeAction action);

}  // namespace tierq
