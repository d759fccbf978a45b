#include "server/controller/recovery/older_copy_table.h"

#include <fmt/format.h>

#include <ranges>
#include <vector>

#include "control/placement/group_quorum.h"
#include "control/placement/salvage.h"
#include "server/controller/membership/volume_validation.h"
#include "server/controller/recovery/volume_history.h"

namespace tierq {

void OlderCopyTable::record_heartbeat(const control::Heartbeat& heartbeat, const ReportTable& reports) {
  const NodeIdentity& identity = heartbeat.identity;
  // A process at another address may be a clone that runs beside the node.
  if (identity.id >= map_.nodes.size() ||
      (identity.address != map_.nodes[identity.id].address && !identity.store.is_declared_moved)) {
    return;
  }
  if (map_.nodes[identity.id].process_id != heartbeat.process_id && is_rolled_back_store(map_, reports, heartbeat)) {
    entries_[identity.id] = {heartbeat.process_id, runtime_.now()};
  } else {
    entries_.erase(identity.id);
  }
}

bool OlderCopyTable::is_waiting(NodeId node) const {
  const auto entry = entries_.find(node);
  return entry != entries_.end() && entry->second.heartbeat_time >= runtime_.now() - kRefusalRetention &&
         map_.nodes[node].process_id != entry->second.process_id;
}

std::set<NodeId> OlderCopyTable::list_restored_nodes() const {
  std::set<NodeId> nodes;
  if (entries_.size() < kGroupMajority) return nodes;
  for (const Group& group : map_.groups) {
    if (count_members(group, [&](NodeId node) { return is_waiting(node); }) < kGroupMajority) continue;
    for (const DiskId disk : group.disks) {
      if (is_waiting(disk.node)) nodes.insert(disk.node);
    }
  }
  return nodes;
}

bool OlderCopyTable::is_cluster_restored() const {
  return entries_.size() >= kGroupMajority &&
         count_slots(map_, [&](NodeId node) { return !is_waiting(node); }) < map_.groups.size() * kMinSurvivorCount;
}

std::optional<std::string> OlderCopyTable::describe_copies() const {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(std::views::keys(entries_), std::back_inserter(nodes),
                       [&](NodeId node) { return is_waiting(node); });
  if (nodes.empty()) return std::nullopt;
  return fmt::format("nodes {} hold older copies of their volumes, and wait. Mount their current volumes, or {}",
                     fmt::join(nodes, ", "),
                     list_restored_nodes().empty()
                         ? "start the other nodes"
                         : "run `tierq recover` to give up the writes that only those volumes have");
}

}  // namespace tierq
