#pragma once

#include <bitset>
#include <cstddef>
#include <map>

#include "server/controller/health/report_table.h"

namespace tierq {

// The slots whose members may lack a shard that they do not know of, according to any node that is up.
inline std::map<GroupId, std::bitset<kGroupSize>> collect_uncertain_slots(const ClusterMap& map,
                                                                          const ReportTable& reports) {
  std::map<GroupId, std::bitset<kGroupSize>> slots;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    const NodeReport* report = reports.find_report(static_cast<NodeId>(node));
    if (report == nullptr || !map.nodes[node].up) continue;
    for (const auto& [group, slot] : report->uncertain_slots) {
      if (group < map.groups.size() && slot < kGroupSize) slots[group].set(slot);
    }
  }
  return slots;
}

}  // namespace tierq
