#include "server/controller/membership/maintenance.h"

namespace tierq {

std::optional<Duration> MaintenanceTable::find_max_downtime(NodeId node) const {
  std::optional<Duration> max_downtime;
  for (const Entry& entry : entries) {
    if (entry.node == node) max_downtime = std::max(max_downtime, std::optional(entry.max_downtime));
  }
  return max_downtime;
}

MaintenanceTable MaintenanceTable::replace_entry(NodeId node, std::optional<Duration> max_downtime,
                                                 std::uint64_t owner_id) const {
  MaintenanceTable table = *this;
  const bool covers_all_owners = owner_id == 0 && !max_downtime;
  std::erase_if(table.entries, [&](const Entry& entry) {
    return entry.node == node && (covers_all_owners || entry.owner_id == owner_id);
  });
  if (max_downtime) table.entries.push_back({.node = node, .max_downtime = *max_downtime, .owner_id = owner_id});
  return table;
}

void MaintenanceTable::erase_drain_entries() {
  std::erase_if(entries, [](const Entry& entry) { return entry.max_downtime < 0s; });
}

}  // namespace tierq
