#include "server/controller/store_admission.h"

#include <fmt/format.h>

#include <functional>

#include "control/client/process_list.h"
#include "control/placement/salvage.h"
#include "control/placement/store_id.h"
#include "storage/protocol/abandoned_write.h"

namespace tierq {
namespace {

// Whether the group's joining members find the sources that docs/protocol.md, "Catching up", requires.
bool can_catch_up(const ClusterMap& map, const ReportTable& reports, GroupId id) {
  const Group& group = map.groups[id];
  std::size_t source_count = 0;
  std::size_t replacement_count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (map.is_disk_lost(group.disks[slot])) continue;
    ++(has_source(map, reports, id, slot) ? source_count : replacement_count);
  }
  return 2 * source_count > kGroupSize || is_group_salvageable(source_count, replacement_count);
}

// Whether the node's last process ran on another copy of `store`. One that ended before it stored a map has stored its
// id. A superseded process stores the map that registers its successor, which is at another address.
bool lacks_last_process(const NodeInfo& node, const NodeIdentity& identity) {
  const StoreState& store = identity.store;
  // Storage that only version 0.5.0 has used lists no processes, so one that stored no map has left no trace in it.
  // A witness's count of any process shows that a later version has used the node's storage.
  if (node.address == identity.address && store.write_count.value_or(0) == 0 && store.newer_process_ids.empty())
    return false;
  const bool is_superseded = store.is_superseded && node.address != identity.address;
  // An epoch above `boot_epoch` may be of another history, so it counts only without a list that reaches back to that
  // registration. Version 0.5.0 keeps none, and a process that has registered sends none. A recovery erases the
  // `process_id` of a node whose store is foreign.
  const bool has_process_list = store.write_count.value_or(0) > 0 && !store.process_ids.empty() &&
                                (node.process_id == 0 || covers_boot_epoch(store.process_ids, node.boot_epoch));
  return store.map_cursor.term_id != 0 &&
         (has_process_list || is_superseded || store.map_cursor.version < node.boot_epoch) &&
         std::ranges::count(store.process_ids, node.process_id) == 0;
}

bool is_predecessor_store(const NodeInfo& node, const NodeReport& report) {
  for (std::size_t index = 0; index < std::min(node.disks.size(), report.disks.size()); ++index) {
    if (is_successor_store_id(node.disks[index].store_id, report.disks[index].info.store_id)) return true;
  }
  return false;
}

// Whether `predicate` holds for the node of the holder of `slot`, or of an earlier one.
template <typename Predicate>
bool has_holder(const Group& group, std::size_t slot, const Predicate& predicate) {
  return predicate(group.disks[slot].node) || std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
           return backfill.slot == slot && predicate(backfill.source.node);
         });
}

// Storage that returns lacks all that was written to its replacement, so its admission is the loss of a node's disks.
class ReturnCheck {
 public:
  ReturnCheck(const ClusterMap& map, const ReportTable& reports, const NodeIdentity& identity,
              const PendingStores& pending)
      : map_(map), reports_(reports), id_(identity.id), store_(identity.store), pending_(pending) {}

  // Whether no group then lacks over `kMaxFaultCount` shards of an object. If the repair waits for this storage, the
  // other replacements do not count: they lack only shards that are older than they are.
  [[nodiscard]] bool is_return_safe() const {
    const bool is_needed = std::ranges::any_of(store_.tenures, std::bind_front(&ReturnCheck::is_tenure_needed, this));
    for (GroupId id = 0; id < map_.groups.size(); ++id) {
      if (lacks_redundancy(map_.groups[id], /*is_returned_only=*/is_needed) &&
          (!is_needed || may_have_newer_writes(id)))
        return false;
    }
    return true;
  }

  // The same for an older copy of the current storage. It may lack writes of any age, so every other slot counts.
  [[nodiscard]] bool is_rollback_safe() const {
    return std::ranges::none_of(
        map_.groups, [&](const Group& group) { return lacks_redundancy(group, /*is_returned_only=*/false); });
  }

 private:
  // Whether the node holds shards of `group`, and the group cannot lose them.
  [[nodiscard]] bool lacks_redundancy(const Group& group, bool is_returned_only) const {
    const auto is_source = [&](const Backfill& backfill) { return backfill.source.node == id_; };
    return (group.find_slot(id_) || std::ranges::any_of(group.backfills, is_source)) &&
           count_incomplete_slots(group, is_returned_only) >= kMaxFaultCount;
  }

  // The slots of other nodes that lack shards.
  [[nodiscard]] std::size_t count_incomplete_slots(const Group& group, bool is_returned_only) const {
    // A node that is up may have returned under an earlier leader. It counts until it reports, waits or goes down.
    const auto has_returned = [&](NodeId node) {
      const NodeReport* report = reports_.find_report(node);
      if (pending_.swapped_nodes.contains(node)) return true;
      return report != nullptr ? report->has_returned_store
                               : map_.nodes[node].up && !pending_.waiting_nodes.contains(node);
    };
    std::size_t count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (has_holder(group, slot, [&](NodeId node) { return node == id_; })) continue;
      const bool is_incomplete =
          map_.is_rebuilding(group, slot) || pending_.swapped_nodes.contains(group.disks[slot].node);
      count += is_incomplete && (!is_returned_only || has_holder(group, slot, has_returned)) ? 1 : 0;
    }
    return count;
  }

  // Whether the slot has not been rebuilt since the replacement, in a group that may be unable to do so. A slot that
  // moved after the replacement's registration lacks the replacement's shards instead.
  [[nodiscard]] bool is_tenure_needed(const StoreState::Tenure& tenure) const {
    if (tenure.group >= map_.groups.size()) return false;
    const Group& group = map_.groups[tenure.group];
    const auto is_unfinished = [&](const Backfill& backfill) {
      return backfill.source == tenure.disk && group.join_epochs[backfill.slot] <= map_.nodes[id_].boot_epoch;
    };
    return std::ranges::any_of(group.backfills, is_unfinished) &&
           count_incomplete_slots(group, /*is_returned_only=*/false) >= kMaxFaultCount;
  }

  // False if the replacements could not vote, or if `kMinSurvivorCount` members have stored no commit since the
  // returning storage's last map.
  [[nodiscard]] bool may_have_newer_writes(GroupId id) const {
    const Group& group = map_.groups[id];
    std::size_t unchanged_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const NodeReport* report = reports_.find_tenure_report(id, slot);
      if (report == nullptr || !map_.is_disk_up(group.disks[slot])) continue;
      unchanged_count +=
          std::max(group.join_epochs[slot], report->last_commit_epoch) <= store_.map_cursor.version ? 1 : 0;
    }
    return unchanged_count < kMinSurvivorCount && can_catch_up(map_, reports_, id);
  }

  const ClusterMap& map_;
  const ReportTable& reports_;
  NodeId id_;
  const StoreState& store_;
  const PendingStores& pending_;
};

}  // namespace

bool is_same_store(const NodeInfo& node, const control::Heartbeat& heartbeat) {
  return std::ranges::any_of(heartbeat.report.disks,
                             [&](const DiskReport& disk) { return has_store_id(node, disk.info.store_id); });
}

bool is_rolled_back_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat) {
  const NodeIdentity& identity = heartbeat.identity;
  if (identity.id >= map.nodes.size() || map.groups.empty() || identity.store.is_declared_returning) return false;
  const NodeInfo& node = map.nodes[identity.id];
  const std::optional<std::uint64_t> write_count = identity.store.write_count;
  return is_same_store(node, heartbeat) && (lacks_last_process(node, identity) ||
                                            std::ranges::count(identity.store.newer_process_ids, node.process_id) > 0 ||
                                            (write_count && *write_count < reports.get_write_count(identity.id)));
}

Status check_store(const ClusterMap& map, const ReportTable& reports, const control::Heartbeat& heartbeat,
                   const PendingStores& pending) {
  const NodeId id = heartbeat.identity.id;
  const NodeInfo& node = map.nodes[id];
  const StoreState& store = heartbeat.identity.store;
  const bool is_used = store.map_cursor.cluster_id != 0;
  if (node.is_removed() && is_used && !store.is_declared_returning) {
    return absl::PermissionDeniedError(
        fmt::format("node {} was removed; to add a node with this id, start it with an empty data_directory. If this "
                    "one has shards of lost objects, create the file returning-disk in it instead",
                    id));
  }
  if (node.disks.empty() || map.groups.empty()) return absl::OkStatus();
  const bool is_same_address = node.address == heartbeat.identity.address;
  if (is_same_store(node, heartbeat)) {
    if (!is_rolled_back_store(map, reports, heartbeat)) return absl::OkStatus();
    if (is_same_address) {
      if (ReturnCheck(map, reports, heartbeat.identity, pending).is_rollback_safe()) return absl::OkStatus();
      return absl::FailedPreconditionError(fmt::format(
          "the data_directory of node {} holds an older copy of its storage, and the current one may hold the last "
          "shards of newer objects. The node waits until its groups are repaired. If that does not end, start it with "
          "its current volume, or, to give that up, create the file returning-disk in its data_directory",
          id));
    }
    return absl::PermissionDeniedError(
        fmt::format("the data_directory of node {} holds a copy from epoch {}, but the node has run at {} since the "
                    "copy was made. To use this copy in its place, create the file returning-disk in it",
                    id, store.map_cursor.version, node.address));
  }
  if (!is_used) {
    if (store.is_declared_empty) return absl::OkStatus();
    return absl::PermissionDeniedError(
        fmt::format("node {} has stored data before, but its data_directory is empty. Mount its volume, or, if that is "
                    "lost for good, start the node with --empty-disk",
                    id));
  }
  // A recovered map can lack the registration of the node's latest storage.
  const bool is_latest_store = !store.is_superseded && store.map_cursor.version >= node.boot_epoch;
  if (is_latest_store || store.is_declared_returning) return absl::OkStatus();
  // At another address, it is a replaced machine that has started again.
  if (!is_same_address || !is_predecessor_store(node, heartbeat.report)) {
    return absl::PermissionDeniedError(fmt::format(
        "the data_directory of node {} holds storage that was replaced, or whose node was removed, after epoch {}. "
        "Mount the node's current volume. To use this storage in its place, create the file returning-disk in it",
        id, store.map_cursor.version));
  }
  if (ReturnCheck(map, reports, heartbeat.identity, pending).is_return_safe()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "node {} has its earlier storage, but the storage that replaced it may hold the last shards of newer objects. "
      "The node waits until its groups are repaired. If that does not end, start it with the replacement again, or, to "
      "give the replacement up, create the file returning-disk in its data_directory",
      id));
}

bool blocks_catching_up(const ClusterMap& map, const ReportTable& reports, NodeId node) {
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const Group& group = map.groups[id];
    if (!group.find_slot(node)) continue;
    std::size_t up_count = 0;
    std::size_t synced_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (!map.is_disk_up(group.disks[slot]) || reports.find_tenure_report(id, slot) == nullptr) continue;
      ++up_count;
      synced_count += reports.is_synced(id, slot) ? 1 : 0;
    }
    if (up_count + kMaxFaultCount >= kGroupSize && 2 * synced_count < kGroupSize) return true;
  }
  return false;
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

void restore_backfills(MapEditor& editor, const ReportTable& reports, const std::vector<StoreState::Slot>& slots) {
  const ClusterMap& map = editor.get_map();
  for (const StoreState::Slot& slot : slots) {
    if (slot.group >= map.groups.size() || slot.index >= kGroupSize || !map.has_disk(slot.disk)) continue;
    const Group& group = map.groups[slot.group];
    const auto is_listed = [&](const Backfill& backfill) {
      return backfill.slot == slot.index && backfill.source == slot.disk;
    };
    if (group.disks[slot.index] != slot.disk && std::ranges::none_of(group.backfills, is_listed) &&
        !reports.is_complete(slot.group, slot.index)) {
      editor.edit_group(slot.group).backfills.push_back({.slot = slot.index, .source = slot.disk});
    }
  }
}

}  // namespace tierq
