#include "server/controller/membership/maintenance.h"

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

}  // namespace tierq
