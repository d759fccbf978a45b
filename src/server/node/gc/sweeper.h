#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/node/catch_up/group_merger.h"
#include "server/node/gc/dirty_key_checker.h"
#include "server/node/repair/shard_inventory.h"

namespace tierq {

// Decides when a node merges all its groups, and when it collects the garbage that no write notice has named. It is the
// fallback for every lost notice. Both read metadata only, so they take no modeled disk time.
class Sweeper {
 public:
  // `on_merged` runs when the merges that a change of the map calls for have finished.
  Sweeper(NodeState node, GroupMerger& merger, Collector& collector, const ShardInventory& inventory, Auditor& auditor,
          std::function<void()> on_merged);

  void request_sweep() { sweep_signal_.notify(); }
  void request_collection() { collection_signal_.notify(); }

  // Call after raising a `Membership::required_merge_epoch`.
  void request_required_merges() { merge_signal_.notify(); }

  // Collects garbage before the next sweep if the node has started, was listed as down or has handed over a group. It
  // has then lost releases, or holds shards for which none is sent.
  //
  // Also starts the merges that the change requires.
  void handle_map_change(const MapChanges& changes);

 private:
  Task<> run_sweeps();
  Task<> run_early_collections();
  void update_holder_count(GroupId group_id);
  Task<> run_early_merges();
  Task<> merge_groups(std::vector<MembershipPtr> memberships);
  Task<Status> merge_if_synced(MembershipPtr membership);
  Task<> collect_garbage();

  NodeState node_;
  GroupMerger& merger_;
  const ShardInventory& inventory_;
  Auditor& auditor_;
  std::function<void()> on_merged_;
  DirtyKeyChecker dirty_key_checker_;
  bool is_collecting_ = false;

  // By group: how often the map names a disk of this node, as a member or as a migration source of a slot.
  absl::flat_hash_map<GroupId, std::size_t> holder_counts_;

  Signal sweep_signal_;
  Signal collection_signal_;
  Signal merge_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
