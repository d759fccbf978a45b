// The part of `SlotPlanner` that keeps groups writable while more than two members are down. See
// docs/developers/protocol.md, "Temporary members", and spec/temporary_member.pml.

#include "control/placement/slot_planner.h"

namespace tierq {

// The slot that costs least when its member has to copy the records again. One that has never caught up is no source
// of a merge when it returns, and a member in maintenance is about to return.
std::optional<std::size_t> SlotPlanner::select_temporary_slot(GroupId id, const std::set<NodeId>& absent_nodes) const {
  const Group& group = map_.groups[id];
  std::size_t absent_count = 0;
  std::optional<std::tuple<bool, bool, bool, bool, std::uint32_t, std::size_t>> best;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    const DiskId disk = group.disks[slot];
    if (!map_.is_disk_lost(disk) && !absent_nodes.contains(disk.node)) continue;
    ++absent_count;
    const std::tuple rank(has_source(map_, reports_, id, slot), !group.is_temporary(slot), !group.has_backfill(slot),
                          maintenance_nodes_.contains(disk.node), loads_[disk.node][disk.index].outgoing_count, slot);
    if (!map_.is_disk_lost(disk) && (!best || rank < *best)) best = rank;
  }
  if (absent_count <= kMaxAbsentMemberCount || !best) return std::nullopt;
  return std::get<std::size_t>(*best);
}

bool SlotPlanner::appoint_group_members(GroupId id, const std::set<NodeId>& absent_nodes) {
  while (const std::optional<std::size_t> slot = select_temporary_slot(id, absent_nodes)) {
    if (is_epoch_full() || !can_replace_member(id, *slot)) break;
    const std::optional<DiskId> destination = select_destination(id, *slot);
    if (!destination) return false;
    const DiskId member = map_.groups[id].disks[*slot];
    const bool was_temporary = map_.groups[id].is_temporary(*slot);
    move_slot(id, *slot, *destination);
    if (was_temporary) continue;
    for (Backfill& backfill : editor_.edit_group(id).backfills)
      backfill.is_absent_member |= backfill.slot == *slot && backfill.source == member;
    transfer_excess(*destination, member);
  }
  return true;
}

void SlotPlanner::appoint_temporary_members(const std::set<NodeId>& absent_nodes) {
  std::vector<GroupId> unplaced_groups;
  for (GroupId id = 0; id < map_.groups.size() && !absent_nodes.empty() && !is_epoch_full(); ++id) {
    if (!appoint_group_members(id, absent_nodes)) unplaced_groups.push_back(id);
  }
  if (unplaced_groups.empty()) return;
  use_last_resort_destinations([&] {
    for (const GroupId id : unplaced_groups) appoint_group_members(id, absent_nodes);
  });
}

// The group then has the votes of the others while the returning member catches up.
bool SlotPlanner::can_return_member(GroupId id, std::size_t slot) const {
  const Group& group = map_.groups[id];
  for (std::size_t other = 0; other < kGroupSize; ++other) {
    const DiskId disk = group.disks[other];
    const bool is_ready =
        map_.is_disk_up(disk) ? reports_.is_synced(id, other) : map_.is_disk_lost(disk) || group.is_temporary(other);
    if (other != slot && !is_ready) return false;
  }
  return can_replace_member(id, slot);
}

void SlotPlanner::release_temporary_members() {
  for (GroupId id = 0; id < map_.groups.size() && !is_epoch_full(); ++id) {
    const Group& group = map_.groups[id];
    for (std::size_t index = 0; index < group.backfills.size(); ++index) {
      const Backfill backfill = group.backfills[index];
      if (!backfill.is_absent_member) continue;
      const DiskId member = backfill.source;
      const bool is_up = map_.is_disk_up(member);
      if (map_.is_disk_lost(member) ||
          (is_up && (map_.is_disk_draining(member) || group.find_slot(member.node).has_value()))) {
        editor_.edit_group(id).backfills[index].is_absent_member = false;
        transfer_excess(member, group.disks[backfill.slot]);
      } else if (is_up && get_load(member).incoming_count < max_moves_per_disk_ &&
                 can_return_member(id, backfill.slot)) {
        move_slot(id, backfill.slot, member);
      }
    }
  }
}

}  // namespace tierq
