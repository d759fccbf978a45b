#include "server/controller/membership/volume_validation.h"

#include <fmt/format.h>

#include "control/placement/salvage.h"
#include "control/placement/store_id.h"

namespace tierq {
namespace {

// Whether the node's last process ran on another copy of `store`.
bool lacks_last_process(const NodeInfo& node, const StoreState& store) {
  // Storage that only version 0.5.0 has used lists no processes, so one that stored no map has left no trace in it.
  // A witness's count of any process shows that a later version has used the node's storage.
  if (store.map_cursor.term_id == 0 || (store.write_count.value_or(0) == 0 && store.newer_process_ids.empty()))
    return false;
  // A recovered map can lack the last registrations.
  if (!store.is_superseded && store.boot_epoch > node.boot_epoch) return false;
  // A process that another leader has registered sends no ids.
  if (store.process_ids.empty()) return store.map_cursor.version < node.boot_epoch;
  return !has_process_tag(store.process_ids, node.process_id);
}

// The slots of the group whose records are on a node that is up and not in `swapped_nodes`. A node that this leader has
// not heard may be up only in a restored map.
std::size_t count_sources(const ClusterMap& map, const ReportTable& reports, GroupId id,
                          const std::set<NodeId>& swapped_nodes) {
  const Group& group = map.groups[id];
  std::size_t count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    const DiskId disk = group.disks[slot];
    if (!map.is_disk_up(disk) || swapped_nodes.contains(disk.node) || reports.find_report(disk.node) == nullptr)
      continue;
    const auto is_source = [&](const Backfill& backfill) {
      return backfill.slot == slot && can_represent_slot(map, group, backfill) &&
             !swapped_nodes.contains(backfill.source.node);
    };
    if (!group.has_backfill(slot) || reports.has_caught_up(id, slot) || std::ranges::any_of(group.backfills, is_source))
      ++count;
  }
  return count;
}

// The admission ends the node's membership intervals, so that its current storage could no longer help a group to catch
// up.
Status check_rollback(const ClusterMap& map, const ReportTable& reports, NodeId node, std::set<NodeId> swapped_nodes) {
  swapped_nodes.insert(node);
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    if (!map.groups[id].find_slot(node) || 2 * count_sources(map, reports, id, swapped_nodes) > kGroupSize) continue;
    return absl::FailedPreconditionError(fmt::format(
        "the data_directory of node {} holds an older copy of its storage, and waits until five other members of group "
        "{} have their records. Start those, or mount the node's current volume. If that is lost for good, start the "
        "node with --empty-disk on another directory, and add this one with `tierq node import`",
        node, id));
  }
  return absl::OkStatus();
}

}  // namespace

bool is_same_store(const NodeInfo& node, const control::Heartbeat& heartbeat) {
  return std::ranges::any_of(heartbeat.report.disks,
                             [&](const DiskReport& disk) { return has_store_id(node, disk.info.store_id); });
}

bool is_rolled_back_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat) {
  const NodeIdentity& identity = heartbeat.identity;
  if (identity.id >= map.nodes.size() || map.groups.empty()) return false;
  const NodeInfo& node = map.nodes[identity.id];
  const std::optional<std::uint64_t> write_count = identity.store.write_count;
  return is_same_store(node, heartbeat) && (lacks_last_process(node, identity.store) ||
                                            std::ranges::count(identity.store.newer_process_ids, node.process_id) > 0 ||
                                            (write_count && *write_count < reports.get_write_count(identity.id)));
}

void record_lost_store(MapEditor& editor, const ReportTable& reports, NodeId id) {
  const NodeInfo& node = editor.get_map().nodes[id];
  const std::uint64_t write_count = reports.get_write_count(id);
  if (!editor.get_map().is_upgrade_finalized() || write_count == 0 ||
      (node.lost_process_id == node.process_id && node.lost_write_count >= write_count))
    return;
  NodeInfo& edited_node = editor.edit_node(id);
  edited_node.lost_process_id = edited_node.process_id;
  edited_node.lost_write_count = write_count;
}

Status check_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat,
                   std::set<NodeId> swapped_nodes) {
  const NodeId id = heartbeat.identity.id;
  const NodeInfo& node = map.nodes[id];
  const StoreState& store = heartbeat.identity.store;
  const bool is_used = store.map_cursor.cluster_id != 0;
  if (node.is_removed() && is_used) {
    return absl::PermissionDeniedError(
        fmt::format("node {} was removed; to add a node with this id, start it with an empty data_directory. If this "
                    "one has shards of lost objects, add them with `tierq node import`",
                    id));
  }
  if (node.disks.empty() || map.groups.empty()) return absl::OkStatus();
  if (is_same_store(node, heartbeat)) {
    if (node.address != heartbeat.identity.address && !store.is_declared_moved) {
      return absl::PermissionDeniedError(
          fmt::format("node {} is registered at {}, so its data_directory at {} may be a clone. If the node has moved, "
                      "create the file moved-disk in that directory",
                      id, node.address, heartbeat.identity.address));
    }
    if (!is_rolled_back_store(map, reports, heartbeat)) return absl::OkStatus();
    return check_rollback(map, reports, id, std::move(swapped_nodes));
  }
  if (!is_used) {
    if (store.is_declared_empty) return absl::OkStatus();
    return absl::PermissionDeniedError(
        fmt::format("node {} has stored data before, but its data_directory is empty. Mount its volume, or, if that is "
                    "lost for good, start the node with --empty-disk",
                    id));
  }
  // A recovered map can lack the registration of the node's latest storage.
  if (!store.is_superseded && store.map_cursor.version >= node.boot_epoch) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format(
      "the data_directory of node {} holds storage that was replaced, or whose node was removed, after epoch {}. "
      "Mount the node's current volume, and add this one with `tierq node import`",
      id, store.map_cursor.version));
}

}  // namespace tierq
