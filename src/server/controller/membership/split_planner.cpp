#include "server/controller/membership/split_planner.h"

#include "control/placement/group_split.h"

namespace tierq {
namespace {

// A node that is not prepared is still correct, but blocks while it counts its records.
bool are_nodes_prepared(const ClusterMap& map, const ReportTable& reports) {
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const NodeInfo& node = map.nodes[id];
    if (node.address.empty() || node.out) continue;
    const NodeReport* report = reports.find_report(static_cast<NodeId>(id));
    if (!node.up || report == nullptr || !report->is_ready_for_split || report->map_epoch < map.split.epoch)
      return false;
  }
  return true;
}

}  // namespace

bool plan_split(MapEditor& editor, const ReportTable& reports, std::uint32_t groups_per_disk) {
  const ClusterMap& map = editor.get_map();
  if (const bool is_needed = needs_split(map, groups_per_disk); is_needed != map.split.is_pending) {
    editor.edit_header().split.is_pending = is_needed;
    return false;
  }
  if (!map.split.is_pending || !are_nodes_prepared(map, reports) || !has_room_for_split(map, groups_per_disk))
    return false;
  split_groups(editor.edit_header(), editor.get_next_epoch());
  for (auto id = static_cast<GroupId>(map.groups.size() / 2); id < map.groups.size(); ++id) editor.edit_group(id);
  return true;
}

}  // namespace tierq
