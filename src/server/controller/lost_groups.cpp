#include "server/controller/lost_groups.h"

#include <algorithm>

#include "control/placement/salvage.h"

namespace tierq {
namespace {

// A slot whose member is known to be joining has its records only on its earlier holders. An emptied disk counts only
// if its node is drained too, because a volume that was declared empty by mistake can return.
bool is_slot_given_up(const ClusterMap& map, const ReportTable& reports, const std::set<NodeId>& given_up_nodes,
                      GroupId id, std::size_t slot) {
  const Group& group = map.groups[id];
  if (is_disk_given_up(map, given_up_nodes, group.disks[slot])) return true;
  if (!map.is_disk_up(group.disks[slot]) || reports.find_tenure_report(id, slot) == nullptr ||
      has_source(map, reports, id, slot))
    return false;
  return std::ranges::all_of(group.backfills, [&](const Backfill& backfill) {
    const DiskId source = backfill.source;
    return backfill.slot != slot || is_disk_given_up(map, given_up_nodes, source) ||
           (map.nodes[source.node].draining && map.is_disk_up(source) && !backfill.is_source_complete);
  });
}

}  // namespace

std::vector<GroupId> list_lost_groups(const ClusterMap& map, const ReportTable& reports,
                                      const std::set<NodeId>& given_up_nodes) {
  std::vector<GroupId> groups;
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    std::size_t survivor_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize && survivor_count < kMinSurvivorCount; ++slot)
      survivor_count += is_slot_given_up(map, reports, given_up_nodes, id, slot) ? 0 : 1;
    if (survivor_count < kMinSurvivorCount) groups.push_back(id);
  }
  return groups;
}

}  // namespace tierq
