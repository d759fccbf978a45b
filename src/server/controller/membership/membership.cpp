#include "server/controller/membership/membership.h"

#include <fmt/format.h>

#include <map>

#include "control/placement/failure_domains.h"
#include "control/placement/group_creation.h"

namespace tierq {
namespace {

void invalidate_migration_sources(MapEditor& editor, const std::set<DiskId>& emptied_disks) {
  const ClusterMap& map = editor.get_map();
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const Group& group = map.groups[id];
    for (std::size_t index = 0; index < group.backfills.size(); ++index) {
      // Only the member had the shards that were written since the move.
      const Backfill& backfill = group.backfills[index];
      if (backfill.is_absent_member && emptied_disks.contains(backfill.source))
        editor.edit_group(id).backfills[index].is_absent_member = false;
      if (backfill.is_source_complete &&
          (emptied_disks.contains(backfill.source) || emptied_disks.contains(group.disks[backfill.slot]))) {
        editor.edit_group(id).backfills[index].is_source_complete = false;
      }
    }
  }
}

void restart_membership_intervals(MapEditor& editor, const std::set<DiskId>& emptied_disks) {
  invalidate_migration_sources(editor, emptied_disks);
  for (GroupId id = 0; id < editor.get_map().groups.size(); ++id) {
    const Group& group = editor.get_map().groups[id];
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (emptied_disks.contains(group.disks[slot])) editor.assign_slot(id, slot, group.disks[slot]);
    }
  }
}

std::uint32_t count_dependent_members(const ReportTable& reports, GroupId group, NodeId node) {
  std::uint32_t count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) count += reports.may_depend_on(group, slot, node) ? 1 : 0;
  return count;
}

Status drain_node(MapEditor& editor, NodeId id) {
  if (Status status = check_node_dispensable(editor.get_map(), id); !status.ok()) return status;
  editor.edit_node(id).draining = true;
  return absl::OkStatus();
}

Status declare_node_lost(MapEditor& editor, NodeId id) {
  if (!editor.get_map().has_format4())
    return absl::FailedPreconditionError("no node can be declared lost yet: run `tierq upgrade finalize` first");
  if (editor.get_map().nodes[id].up)
    return absl::FailedPreconditionError(fmt::format("node {} is up, so it is not lost: drain it instead", id));
  if (Status status = drain_node(editor, id); !status.ok()) return status;
  editor.edit_node(id).is_declared_lost = true;
  return absl::OkStatus();
}

Status remove_node(MapEditor& editor, const ReportTable& reports, NodeId id) {
  const ClusterMap& map = editor.get_map();
  if (const std::uint32_t slot_count = count_node_slots(map)[id]; slot_count > 0) {
    return absl::FailedPreconditionError(
        fmt::format("node {} still holds {} slots: drain it and wait until it holds none", id, slot_count));
  }
  if (const std::uint32_t slot_count = count_dependent_slots(map, reports, id); slot_count > 0) {
    return absl::FailedPreconditionError(
        fmt::format("node {} may hold shards of {} slots whose own disks are full, down or being repaired: keep it "
                    "running, and wait until they have their shards or have moved to nodes with free space",
                    id, slot_count));
  }
  if (map.nodes[id].up) return absl::FailedPreconditionError(fmt::format("node {} is up: stop it first", id));
  if (const std::uint32_t slot_count = count_unmerged_slots(map, reports); slot_count > 0) {
    return absl::UnavailableError(
        fmt::format("the members of {} slots are still checking whether node {} has their shards", slot_count, id));
  }
  // The boot epoch keeps a delayed heartbeat from registering the old process again.
  editor.edit_node(id) = {.boot_epoch = editor.get_next_epoch()};
  return absl::OkStatus();
}

}  // namespace

void register_process(MapEditor& editor, const control::Heartbeat& heartbeat) {
  NodeInfo& node = editor.edit_node(heartbeat.identity.id);
  if (node.address.empty()) node.cell = select_cell(editor.get_map());
  node.address = heartbeat.identity.address;
  node.rack = heartbeat.identity.rack;
  node.process_id = heartbeat.process_id;
  node.boot_epoch = editor.get_next_epoch();
  node.up = true;
  node.out = false;
  node.is_declared_lost = false;
}

// A failed disk keeps its store id: if it recovers with its data, it has not been emptied.
std::vector<DiskInfo> get_reported_disks(const NodeInfo& node, const NodeReport& report) {
  std::vector<DiskInfo> disks = node.disks;
  disks.resize(std::max(disks.size(), report.disks.size()));
  for (std::size_t index = 0; index < disks.size(); ++index) {
    disks[index].failed = index >= report.disks.size() || report.disks[index].info.failed;
    if (disks[index].failed) continue;
    const DiskInfo& reported = report.disks[index].info;
    // The drain of a volume ends with its replacement.
    disks[index].draining &=
        disks[index].store_id == reported.store_id && disks[index].replacement_tag == reported.replacement_tag;
    disks[index].store_id = reported.store_id;
    disks[index].replacement_tag = reported.replacement_tag;
  }
  return disks;
}

std::set<DiskId> update_disks(MapEditor& editor, const ReportTable& reports, std::set<DiskId> emptied_disks) {
  for (std::size_t node_index = 0; node_index < editor.get_map().nodes.size(); ++node_index) {
    const auto id = static_cast<NodeId>(node_index);
    const NodeReport* report = reports.find_report(id);
    if (report == nullptr) continue;
    const NodeInfo& node = editor.get_map().nodes[id];
    std::vector<DiskInfo> disks = get_reported_disks(node, *report);
    if (disks == node.disks) continue;
    for (std::size_t index = 0; index < node.disks.size(); ++index) {
      const DiskId disk{id, static_cast<std::uint8_t>(index)};
      if (disks[index].store_id != node.disks[index].store_id) emptied_disks.insert(disk);
      if (disks[index].replacement_tag != node.disks[index].replacement_tag)
        invalidate_migration_sources(editor, {disk});
    }
    editor.edit_node(id).disks = std::move(disks);
  }
  if (!emptied_disks.empty()) restart_membership_intervals(editor, emptied_disks);
  std::erase_if(emptied_disks, [&](DiskId disk) {
    const NodeReport* report = reports.find_report(disk.node);
    return report != nullptr && disk.index < report->disks.size() && report->disks[disk.index].has_retained_shards;
  });
  return emptied_disks;
}

// A draining node counts while it has slots, because their groups may still be protected.
void update_zone_protection(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  if (std::ranges::all_of(map.nodes, [](const NodeInfo& node) { return node.zone.empty() && !node.is_zone_protected; }))
    return;
  const std::vector<std::uint32_t> slot_counts = count_node_slots(map);
  std::map<std::uint16_t, bool> cells;  // Whether each can protect its zones.
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const NodeInfo& node = map.nodes[id];
    const auto [cell, is_new] = cells.try_emplace(node.cell);
    const auto is_counted = [&](const NodeInfo& other) {
      return other.cell == node.cell &&
             (is_node_eligible(other) || (other.draining && !other.out && slot_counts[&other - map.nodes.data()] > 0));
    };
    if (is_new) cell->second = can_protect_domains(map, DomainLevel::kZone, is_counted);
    const bool is_protected = cell->second && !node.zone.empty();
    if (is_protected != node.is_zone_protected)
      editor.edit_node(static_cast<NodeId>(id)).is_zone_protected = is_protected;
  }
}

void clear_finished_backfills(MapEditor& editor, const ReportTable& reports) {
  const ClusterMap& map = editor.get_map();
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const auto is_finished = [&](const Backfill& backfill) {
      // The last report of an abandoned member that is down still calls it complete.
      if (backfill.is_abandoned || map.groups[id].is_temporary(backfill.slot)) return false;
      const NodeId holder = map.groups[id].disks[backfill.slot].node;
      // A source that is down may still have shards of the lost objects.
      const bool is_drained = backfill.source != map.groups[id].disks[backfill.slot] &&
                              map.is_disk_draining(backfill.source) && map.is_disk_up(backfill.source) &&
                              reports.lacks_only_lost_shards(id, backfill.slot);
      if (!is_drained && !reports.is_complete(id, backfill.slot)) return false;
      // While the new holder is also needed for another slot's shards, its loss would cost a stripe two shards.
      return backfill.source.node == holder || map.is_disk_lost(backfill.source) ||
             count_dependent_members(reports, id, holder) == 0;
    };
    if (std::ranges::any_of(map.groups[id].backfills, is_finished)) {
      std::erase_if(editor.edit_group(id).backfills, is_finished);
    }
  }
}

void advance_tombstone_epoch(MapEditor& editor, const ReportTable& reports) {
  const ClusterMap& map = editor.get_map();
  Epoch epoch = map.min_write_epoch;
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const NodeReport* report = reports.find_membership_report(id, slot);
      epoch = report == nullptr ? 0 : std::min(epoch, report->swept_epoch);
      if (epoch <= map.tombstone_epoch) return;
    }
  }
  if (epoch > map.tombstone_epoch) editor.edit_header().tombstone_epoch = epoch;
}

std::vector<std::uint32_t> count_node_slots(const ClusterMap& map) {
  std::vector<std::uint32_t> counts(map.nodes.size());
  for (const Group& group : map.groups) {
    for (const DiskId disk : group.disks) ++counts[disk.node];
    for (const Backfill& backfill : group.backfills) {
      if (backfill.source != group.disks[backfill.slot]) ++counts[backfill.source.node];
    }
  }
  return counts;
}

std::uint32_t count_dependent_slots(const ClusterMap& map, const ReportTable& reports, NodeId node) {
  std::uint32_t count = 0;
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (!reports.may_depend_on(id, slot, node) && reports.is_complete(id, slot)) continue;
      // A member that also stands in for `slot` has two shards of a stripe, and `node` may have the only other copy of
      // one.
      const auto is_needed = [&](DiskId disk) {
        return reports.may_depend_on(id, slot, disk == map.groups[id].disks[slot] ? node : disk.node);
      };
      count += std::ranges::any_of(map.groups[id].disks, is_needed) ? 1 : 0;
    }
  }
  return count;
}

std::uint32_t count_unmerged_slots(const ClusterMap& map, const ReportTable& reports) {
  std::uint32_t count = 0;
  for (const Group& group : map.groups) {
    for (const DiskId disk : group.disks) count += reports.has_merged(disk.node) ? 0 : 1;
  }
  return count;
}

Status check_node_exists(const ClusterMap& map, NodeId id) {
  if (id < map.nodes.size() && !map.nodes[id].address.empty()) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("node {} does not exist", id));
}

Status check_node_dispensable(const ClusterMap& map, NodeId id) {
  const std::size_t remaining_count =
      std::ranges::count_if(map.nodes, is_node_eligible) - (is_node_eligible(map.nodes[id]) ? 1 : 0);
  if (remaining_count >= kGroupSize) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("draining node {} would leave {} nodes, and a stripe needs {}", id, remaining_count, kGroupSize));
}

Status apply_node_action(MapEditor& editor, const ReportTable& reports, NodeId id, NodeAction action) {
  if (Status status = check_node_exists(editor.get_map(), id); !status.ok()) return status;
  if (action == NodeAction::kDrain) return drain_node(editor, id);
  if (action == NodeAction::kRemove) return remove_node(editor, reports, id);
  if (action == NodeAction::kDeclareLost) return declare_node_lost(editor, id);
  NodeInfo& node = editor.edit_node(id);
  node.draining = node.is_declared_lost = false;
  return absl::OkStatus();
}

}  // namespace tierq
