#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/node/auditor.h"
#include "server/node/collector.h"
#include "server/node/group_merger.h"
#include "server/node/shard_inventory.h"
#include "storage/protocol/notice_sender.h"
#include "storage/protocol/record_reader.h"

namespace tierq {

// Periodically merges every group, and erases the garbage that no write notice has named: records of groups that the
// node has left, and shards that are overwritten, abandoned or no longer needed here. It is the fallback for every lost
// notice. It looks only at the keys in the review queue, and reads metadata only, so it takes no modeled disk time.
class Sweeper {
 public:
  Sweeper(NodeState node, GroupMerger& merger, Collector& collector, const ShardInventory& inventory, Auditor& auditor);

  void request_sweep() { sweep_signal_.notify(); }
  void request_collection() { collection_signal_.notify(); }

  // Collects garbage before the next sweep if the node has started, was listed as down or has handed over a group. It
  // has then lost releases, or holds shards for which none is sent.
  void handle_map_change(const MapChanges& changes);

 private:
  enum class ShardAction : std::uint8_t { kKeep, kErase, kRelease };

  Task<> run_sweeps();
  Task<> run_early_collections();
  void update_holder_count(GroupId group_id);
  [[nodiscard]] bool is_catching_up() const;
  Task<> merge_groups();
  Task<Status> merge_if_synced(MembershipPtr membership);
  Task<> collect_garbage();
  Task<> erase_ended_tenures();
  Task<> erase_tenure(Tenure tenure);
  Task<> review_keys();

  // Yields false if `key` needs another review.
  Task<bool> review_key(std::uint8_t disk_index, const Bytes& key);
  bool has_own_shards(std::uint8_t disk_index, const Bytes& key);
  Task<ShardAction> choose_action(std::uint8_t disk_index, const ShardId& id);
  void notify_lacking_member(const ShardId& id, const Lookup& lookup);

  NodeState node_;
  GroupMerger& merger_;
  Collector& collector_;
  const ShardInventory& inventory_;
  Auditor& auditor_;
  NoticeSender notices_;
  bool is_collecting_ = false;

  // By group: how often the map names a disk of this node, as a member or as an earlier holder of a slot.
  absl::flat_hash_map<GroupId, std::size_t> holder_counts_;

  Signal sweep_signal_;
  Signal collection_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
