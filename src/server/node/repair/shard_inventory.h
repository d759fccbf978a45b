#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/signal.h"
#include "server/node/node_state.h"

namespace tierq {

// Finds the shards that the node's members lack, and keeps that knowledge across restarts.
//
// A membership interval is durably marked as inventoried once it has all its shards. From then on the dirty-key queue
// names every key whose shard can be missing, so a restart checks only those. Any other membership interval has all its
// records checked.
class ShardInventory {
 public:
  // Call before the membership table has entries.
  explicit ShardInventory(NodeState node);

  // Call after the membership table was updated.
  void handle_map_change(const MapChanges& changes);

  // Marks the membership intervals that have become complete, and lists postponed keys again when they are due.
  void run_maintenance();

  // Checks the records from the membership's `inventory_cursor`, in the background.
  void request_scan() { signal_.notify(); }

  // Marks `key` as dirty if the change from `previous` to `record` affects the member's shards.
  void stage_dirty_key(WriteBatch& batch, MembershipInterval membership_interval, std::string_view key,
                       const Record& previous, const Record& record);

  // Queues `key`, whose shard is being written, if `stage_dirty_key` may have left it out.
  void queue_pending_shard(const Membership& membership, const Bytes& key);

  // Until then, no entry may be removed from the dirty-key queue.
  [[nodiscard]] bool has_replayed_queue() const { return has_replayed_queue_; }

 private:
  void check_postponed_keys(Membership& membership);
  Task<> run_inventories();
  Task<Status> replay_queue();
  Task<> scan_records(Membership& membership);

  NodeState node_;
  absl::flat_hash_map<GroupId, std::uint64_t>
      marks_;  // The slots and join epochs of the inventoried membership intervals.
  bool has_replayed_queue_ = false;
  Signal signal_;
  TaskScope tasks_;
};

}  // namespace tierq
