#include "server/controller/recovery/restored_volumes.h"

#include <algorithm>

#include "control/placement/group_quorum.h"
#include "control/placement/salvage.h"

namespace tierq {

// An epoch that only the leader had shows nothing, since it also advances while all nodes are down. Once one volume is
// known to be restored, any that lacks an epoch which some node has stored may be so too.
RestoredVolumes::RestoredVolumes(const NodeSurvey::Replies& members, const StateHistory& backup,
                                 const std::set<NodeId>& older_copies) {
  std::uint64_t latest_epoch = backup.map_lineage.served_version;
  for (const Epoch epoch : backup.stored_epochs) latest_epoch = std::max<std::uint64_t>(latest_epoch, epoch);
  std::uint64_t max_member_epoch = 0;
  bool has_lost_epoch = false;
  for (const auto& [node, replicas] : members) {
    const std::uint64_t epoch = replicas.store.map_cursor.version;
    max_member_epoch = std::max(max_member_epoch, epoch);
    if (older_copies.contains(node)) accepted_nodes_.insert(node);
    if (epoch == 0) continue;
    has_lost_epoch |= node < backup.stored_epochs.size() && epoch < backup.stored_epochs[node];
    (epoch >= latest_epoch && !older_copies.contains(node) ? current_nodes_ : suspect_nodes_).insert(node);
  }
  if (!has_lost_epoch && max_member_epoch >= backup.map_lineage.served_version) {
    // Without evidence of a restore, a node that lacks an epoch was merely down.
    if (accepted_nodes_.empty()) current_nodes_.merge(suspect_nodes_);
    suspect_nodes_ = accepted_nodes_;
  } else if (max_member_epoch < latest_epoch) {
    accepted_nodes_ = suspect_nodes_;
  }
}

void RestoredVolumes::add_suspect_node(NodeId node) {
  current_nodes_.erase(node);
  suspect_nodes_.insert(node);
}

// Any `kMinSurvivorCount` current members have every acknowledged record. One that is joining may have none yet.
bool RestoredVolumes::may_have_earlier_records(const Group& group) const {
  std::size_t current_count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot)
    current_count += current_nodes_.contains(group.disks[slot].node) && !group.has_backfill(slot) ? 1 : 0;
  return count_members(group, [&](NodeId node) { return suspect_nodes_.contains(node); }) > 0 &&
         current_count < kMinSurvivorCount;
}

}  // namespace tierq
