#include "server/controller/membership/lost_groups.h"

#include <fmt/format.h>

#include "control/placement/salvage.h"

namespace tierq {
namespace {

std::optional<LostGroup> describe_lost_group(const ClusterMap& map, const MemberReports& reports, GroupId id) {
  const std::size_t survivor_count = count_survivors(map, reports, id);
  if (survivor_count >= kMinSurvivorCount) return std::nullopt;
  LostGroup group{.id = id,
                  .survivor_count = static_cast<std::uint8_t>(survivor_count),
                  .is_abandoned = is_abandoned(map.groups[id])};
  for (const DiskId disk : map.groups[id].disks) {
    const NodeInfo& node = map.nodes[disk.node];
    if (!map.is_disk_up(disk) && !(node.up ? node.draining : node.is_declared_lost))
      group.awaited_nodes.push_back(disk.node);
  }
  std::ranges::sort(group.awaited_nodes);
  return group;
}

Status check_abandonable(const ClusterMap& map, const MemberReports& reports, GroupId id) {
  if (id >= map.groups.size())
    return absl::NotFoundError(fmt::format("group {} does not exist: the cluster has {}", id, map.groups.size()));
  const std::optional<LostGroup> group = describe_lost_group(map, reports, id);
  if (!group) {
    return absl::FailedPreconditionError(
        fmt::format("group {} is not lost: it has {} survivors, and {} suffice to restore its records", id,
                    count_survivors(map, reports, id), kMinSurvivorCount));
  }
  if (group->awaited_nodes.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("group {} awaits its members on nodes {}: start them, replace their disks, or run `tierq node "
                  "declare-lost` on each",
                  id, fmt::join(group->awaited_nodes, ", ")));
}

}  // namespace

std::vector<LostGroup> list_lost_groups(const ClusterMap& map, const MemberReports& reports) {
  std::vector<LostGroup> groups;
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    if (std::optional<LostGroup> group = describe_lost_group(map, reports, id)) groups.push_back(std::move(*group));
  }
  return groups;
}

Status abandon_groups(MapEditor& editor, const MemberReports& reports, const std::vector<GroupId>& ids) {
  const ClusterMap& map = editor.get_map();
  // Without `abandonment_epoch`, the gateways would apply the revoked configurations that survivors have.
  if (!map.is_upgrade_finalized())
    return absl::FailedPreconditionError("no group can be abandoned yet: run `tierq upgrade finalize` first");
  for (const GroupId id : ids) {
    if (Status status = check_abandonable(map, reports, id); !status.ok()) return status;
  }
  for (const GroupId id : ids) {
    Group& group = editor.edit_group(id);
    for (std::uint8_t slot = 0; slot < kGroupSize; ++slot) {
      if (!map.is_disk_up(group.disks[slot]) && !group.has_backfill(slot))
        group.backfills.push_back({.slot = slot, .source = group.disks[slot]});
    }
    for (Backfill& backfill : group.backfills) backfill.is_abandoned = true;
    group.abandonment_epoch = editor.get_next_epoch();
    group.abandoned_tombstone_epoch = map.tombstone_epoch;
  }
  return absl::OkStatus();
}

void end_abandonments(MapEditor& editor, const MemberReports& reports) {
  const ClusterMap& map = editor.get_map();
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    if (!is_abandoned(map.groups[id]) || count_survivors(map, reports, id) < kMinSurvivorCount) continue;
    for (Backfill& backfill : editor.edit_group(id).backfills) backfill.is_abandoned = false;
  }
}

}  // namespace tierq
