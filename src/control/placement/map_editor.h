#pragma once

#include <optional>
#include <set>

#include "control/placement/map_delta.h"

namespace tierq {

// A private copy of the map that records its changes as the delta of the next epoch.
class MapEditor {
 public:
  explicit MapEditor(ClusterMap map) : map_(std::move(map)) {}

  // Includes the changes that have not been taken yet. Its epoch is still the earlier one.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] Epoch get_next_epoch() const { return map_.epoch + 1; }

  // These append the node or group if `id` is past the end.
  [[nodiscard]] bool has_edited_nodes() const { return !edited_nodes_.empty(); }

  NodeInfo& edit_node(NodeId id);
  Group& edit_group(GroupId id);

  // For the scalar fields other than `epoch`.
  ClusterMap& edit_header();

  // Starts a new membership interval of `slot` on `disk`, which may be its holder, and keeps the holder as a backfill
  // source.
  void assign_slot(GroupId id, std::size_t slot, DiskId disk);

  // Advances the epoch. Returns no value if nothing was edited.
  std::optional<MapDelta> take_delta();

 private:
  ClusterMap map_;
  std::set<NodeId> edited_nodes_;
  std::set<GroupId> edited_groups_;
  bool is_header_edited_ = false;
};

}  // namespace tierq
