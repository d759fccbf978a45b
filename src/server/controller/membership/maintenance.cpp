#include "server/controller/membership/maintenance.h"

#include <fmt/format.h>

#include "control/placement/slot_planner.h"

namespace tierq {

std::optional<Duration> MaintenanceTable::find_max_downtime(NodeId node) const {
  const auto entry = std::ranges::find(entries, node, &Entry::node);
  return entry == entries.end() ? std::nullopt : std::optional(entry->max_downtime);
}

MaintenanceTable MaintenanceTable::replace_entry(NodeId node, std::optional<Duration> max_downtime) const {
  MaintenanceTable table = *this;
  std::erase_if(table.entries, [&](const Entry& entry) { return entry.node == node; });
  if (max_downtime) table.entries.push_back({node, *max_downtime});
  return table;
}

void MaintenanceTable::erase_drain_entries() {
  std::erase_if(entries, [](const Entry& entry) { return entry.max_downtime < 0s; });
}

Status MaintenanceTable::check_quorums(const ClusterMap& map, NodeId node) const {
  for (const Group& group : map.groups) {
    if (!group.find_slot(node)) continue;
    std::vector<NodeId> absent_nodes;
    for (const DiskId disk : group.disks) {
      if (disk.node != node && (!map.nodes[disk.node].up || find_max_downtime(disk.node)))
        absent_nodes.push_back(disk.node);
    }
    if (absent_nodes.size() < kMaxAbsentMemberCount) continue;
    std::ranges::sort(absent_nodes);
    return absl::FailedPreconditionError(fmt::format(
        "node {} shares a group with nodes {}, which are down or in maintenance; writes stop if more than {} "
        "members are down",
        node, fmt::join(absent_nodes, ", "), kMaxAbsentMemberCount));
  }
  return absl::OkStatus();
}

}  // namespace tierq
