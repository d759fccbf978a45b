#include "control/placement/map_editor.h"

namespace tierq {

NodeInfo& MapEditor::edit_node(NodeId id) {
  if (id >= map_.nodes.size()) map_.nodes.resize(id + 1);
  edited_nodes_.insert(id);
  return map_.nodes[id];
}

Group& MapEditor::edit_group(GroupId id) {
  if (id >= map_.groups.size()) map_.groups.resize(id + 1);
  edited_groups_.insert(edited_groups_.end(), id);
  return map_.groups[id];
}

ClusterMap& MapEditor::edit_header() {
  is_header_edited_ = true;
  return map_;
}

void MapEditor::assign_slot(GroupId id, std::size_t slot, DiskId disk) {
  Group& group = edit_group(id);
  const DiskId holder = group.disks[slot];
  auto entry = std::ranges::find_if(
      group.backfills, [&](const Backfill& backfill) { return backfill.slot == slot && backfill.source == holder; });
  if (entry == group.backfills.end()) {
    entry = group.backfills.insert(entry, {.slot = static_cast<std::uint8_t>(slot),
                                           .source = holder,
                                           .is_source_complete = holder != disk && !group.has_backfill(slot)});
  }
  if (map_.is_upgrade_finalized()) entry->source_join_epoch = group.join_epochs[slot];
  group.disks[slot] = disk;
  group.join_epochs[slot] = get_next_epoch();
}

std::optional<MapDelta> MapEditor::take_delta() {
  if (!is_header_edited_ && edited_nodes_.empty() && edited_groups_.empty()) return std::nullopt;
  ++map_.epoch;
  MapDelta delta = make_empty_delta(map_);
  for (const NodeId id : edited_nodes_) delta.nodes.push_back({id, map_.nodes[id]});
  for (const GroupId id : edited_groups_) delta.groups.push_back({id, map_.groups[id]});
  edited_nodes_.clear();
  edited_groups_.clear();
  is_header_edited_ = false;
  return delta;
}

}  // namespace tierq
