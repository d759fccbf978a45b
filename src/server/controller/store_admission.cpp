#include "server/controller/store_admission.h"

#include <fmt/format.h>

#include "control/placement/salvage.h"

namespace tierq {
namespace {

// Whether the group's joining members find the sources that docs/protocol.md, "Catching up", requires.
bool can_catch_up(const ClusterMap& map, const ReportTable& reports, GroupId id) {
  const Group& group = map.groups[id];
  std::size_t source_count = 0;
  std::size_t replacement_count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (map.is_disk_lost(group.disks[slot])) continue;
    ++(!group.has_backfill(slot) || reports.is_synced(id, slot) ? source_count : replacement_count);
  }
  return 2 * source_count > kGroupSize || is_group_salvageable(source_count, replacement_count);
}

}  // namespace

Status check_store(const ClusterMap& map, const control::Heartbeat& heartbeat) {
  const NodeId id = heartbeat.identity.id;
  const NodeInfo& node = map.nodes[id];
  const StoreState& store = heartbeat.identity.store;
  const bool is_used = store.map_cursor.cluster_id != 0;
  if (node.is_removed() && is_used) {
    return absl::PermissionDeniedError(
        fmt::format("node {} was removed; to add a node with this id, start it with an empty data_directory", id));
  }
  const bool is_same_store = std::ranges::any_of(heartbeat.report.disks, [&](const DiskReport& disk) {
    return std::ranges::count(node.disks, disk.info.store_id, &DiskInfo::store_id) > 0;
  });
  if (is_used || is_same_store || store.is_declared_empty || node.disks.empty() || map.groups.empty()) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(
      fmt::format("node {} has stored data before, but its data_directory is empty. Mount its volume, or, if that is "
                  "lost for good, "
                  "start the node with --empty-disk",
                  id));
}

void resume_tenures(MapEditor& editor, const ReportTable& reports, const std::set<DiskId>& changed_disks,
                    const std::vector<StoreState::Tenure>& earlier_tenures) {
  const ClusterMap& map = editor.get_map();
  for (const auto& [id, disk, join_epoch] : earlier_tenures) {
    if (!changed_disks.contains(disk) || id >= map.groups.size()) continue;
    const std::optional<std::size_t> slot = map.groups[id].find_slot(disk.node);
    if (slot && map.groups[id].disks[*slot] == disk && !can_catch_up(map, reports, id)) {
      editor.edit_group(id).join_epochs[*slot] = join_epoch;
    }
  }
}

}  // namespace tierq
