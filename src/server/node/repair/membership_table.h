#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "control/client/map_client.h"
#include "control/client/node_report.h"
#include "server/node/disks/disk_array.h"
#include "storage/protocol/messages.h"
#include "storage/store/key_location.h"
#include "storage/store/record_store.h"

namespace tierq {

// What repair has found out about keys whose shards it cannot restore now.
struct Shortage {
  Epoch epoch = 0;                     // Of the map when the first of these keys was examined.
  std::uint8_t max_missing_count = 0;  // Of the shards of one stripe, counting those on substitutes as present.
  bool may_have_copies = false;        // Unless set, no disk that is up has the member's shard of any of these keys.
  bool is_disk_full = false;

  void add_shortage(const Shortage& other) {
    epoch = std::min(epoch, other.epoch);
    max_missing_count = std::max(max_missing_count, other.max_missing_count);
    may_have_copies = may_have_copies || other.may_have_copies;
    is_disk_full = is_disk_full || other.is_disk_full;
  }
};

// The keys that repair has taken off the list of missing shards, so that any number of them holds up no other key. A
// new inventory lists them again.
struct PostponedKeys {
  Shortage shortage;
  std::uint64_t byte_count = 0;
  TimePoint start_time;                 // Of the inventory that listed them again, or else of the first postponement.
  TimePoint retry_time = kNever;        // Set once every record has been checked.
  bool is_examined = false;             // Every missing key has been restored or postponed.
  bool has_failed_keys = false;         // Some were postponed for an error, not for a known shortage.
  bool has_unexamined_stripes = false;  // They wait only for the small objects.
};

// A key whose missing shards are being restored. Several workers can take its stripes.
struct KeyRepair {
  Bytes key;
  Record record;
  std::vector<std::uint32_t> unclaimed_stripes;
  std::size_t worker_count = 0;
  TimePoint start_time;
  Status status;  // The first error.
  std::optional<Shortage> shortage;
};

// The node's state as a member of one group. Tasks share ownership, and check `is_current` after every suspension.
struct Membership {
  static constexpr std::size_t kMaxMissingCount = 4096;

  MembershipInterval membership_interval;
  std::uint8_t slot = 0;
  std::uint8_t disk_index = 0;
  bool is_current = true;

  // From the map.
  Epoch group_epoch = 0;
  bool has_live_source = false;      // A migration source of the slot is up, so missing shards can be copied.
  bool has_displaced_voter = false;  // The slot was taken from another disk that is still up.
  bool is_temporary = false;         // See `Group::is_temporary`.
  std::size_t lost_slot_count = 0;   // Slots of the group that are down or being rebuilt.

  MemberState state = MemberState::kJoining;
  TimePoint start_time;            // Of this membership interval, or of the process if that is later.
  TimePoint quorum_time = kNever;  // Since when a read quorum has answered this member's merges.
  bool needs_merge = false;
  bool is_merging = false;
  std::size_t requested_merge_count = 0;  // Merges for `needs_merge` that have not finished.
  TimePoint merge_failure_time = kNever;  // Since when those merges have failed.

  // The member may have missed many commits, and is about to merge them. The others wait for that instead of scanning.
  bool is_catching_up = false;
  TimePoint catch_up_failure_time = kNever;  // Since when its merges have failed meanwhile.

  // The keys of the commits with `is_last_vote` since the running merge began.
  absl::btree_set<Bytes> voted_keys;
  bool has_set_fence = false;

  // Set while a joining member copies one other member's records, ahead of its first merge: the next key.
  std::optional<Bytes> copy_cursor;
  std::uint64_t uncopied_bytes = 0;  // An estimate of the shards that the records from `copy_cursor` on will add.
  Epoch purged_epoch = 0;            // The tombstones from before this epoch were erased.

  // The member has every record from before this epoch that any of the nine has.
  Epoch swept_epoch = 0;

  // The member knows of every write that was acknowledged before its map had this epoch.
  Epoch merged_epoch = 0;

  // Counts the changes that may have cost the group shards of commits that the member has missed, and those of them
  // that preceded the start of a successful merge.
  std::uint32_t required_merge_count = 0;
  std::uint32_t served_merge_count = 0;
  std::uint32_t uncertain_merge_count = 0;  // `required_merge_count` after the last request of another member.

  // The slots for which the member has voted for a record that places their shard on a substitute or nowhere, and whose
  // members may lack that record.
  std::bitset<kGroupSize> substituted_slots;
  std::bitset<kGroupSize> unprotected_slots;  // Those of them without which the record has a deficit.

  // Every commit that the member misses has a voter with a `SubstituteTracker`.
  bool has_tracking_voters = false;

  // Modeled bytes by key, for the records whose shard the disk lacks. Exhaustive only if `is_inventory_complete`.
  absl::btree_map<Bytes, std::uint64_t> missing;
  std::uint64_t missing_bytes = 0;
  std::uint64_t unlisted_bytes = 0;       // Missing too, but beyond the bound of `missing`.
  bool needs_inventory = false;           // The records that the member started with have not been checked.
  std::optional<Bytes> inventory_cursor;  // `missing` may lack any key from this one on.
  bool has_unread_record = false;         // At or after `inventory_cursor`.
  bool is_inventory_complete = false;
  std::optional<PostponedKeys> postponed;
  std::optional<TimePoint> relisting_time;      // When an inventory last began to list postponed keys again.
  std::optional<PostponedKeys> last_postponed;  // As of the last time that they were the only missing keys.

  // Spent since `relisting_time` on scans and on keys with a shortage. Concurrent examinations add up.
  Duration examination_duration{};
  int failed_pass_count = 0;  // Consecutive passes that ended with `PostponedKeys::has_failed_keys`.

  // While the slot moves: the missing keys that were written since the member joined. No migration source has their
  // shards, so they are repaired ahead of the move, and have a bound of their own in `missing`.
  absl::btree_set<Bytes> new_keys;
  bool has_other_new_keys = false;  // Beyond that bound, or postponed.

  // The versions of up to `kMaxMissingCount` keys that repair has found lost: no disk that is up has their shard.
  absl::btree_map<Bytes, Version> lost_versions;

  // The `substitute_nodes` of the last pass, if it ended with only lost keys. That result stays valid while the next
  // pass examines the same keys, and is reset by any other finding (journal/1836-drain-beside-lost-objects.md).
  std::optional<absl::btree_set<NodeId>> lost_key_substitutes;

  // The keys that `check_orphaned_stripe` has accepted, and when. They do not count as missing, but stay in the
  // dirty-key queue, because an import may restore their objects.
  absl::btree_map<Bytes, TimePoint> orphaned_keys;

  // Draining nodes and substitutes that have answered for every postponed key that they lack its shard.
  absl::btree_set<NodeId> unneeded_nodes;

  // Where the writers stored the shards that have been missing since `missing` was last empty and exhaustive.
  absl::btree_set<NodeId> substitute_nodes;
  std::optional<Epoch> min_missing_epoch;  // Of the writes of those shards, or 0 if the disk has had one of them.

  // The repairer's progress.
  Bytes repair_cursor;
  std::list<KeyRepair> keys_in_repair;  // Only the last can have unclaimed stripes.
  std::size_t repair_worker_count = 0;
  bool has_repair_failed = false;  // In the cursor's current pass.
  TimePoint repair_retry_time = TimePoint::min();
  Bytes failed_new_key;
  TimePoint new_key_retry_time = TimePoint::min();

  [[nodiscard]] bool is_synced() const { return state == MemberState::kSynced; }

  [[nodiscard]] bool has_merged() const {
    return merged_epoch >= group_epoch && served_merge_count == required_merge_count;
  }

  // Whether the member may have missed a commit whose shard is now lost, and counts as whole all the same.
  [[nodiscard]] bool is_merge_pending() const {
    return (is_synced() || has_live_source) && served_merge_count != required_merge_count;
  }

  // A restarted member is not replaced, a move must not leave a healthy group a vote short, and a group that lacks
  // another member too has no vote to spare.
  [[nodiscard]] bool is_vote_urgent() const {
    return state == MemberState::kRestarted || (!is_synced() && (has_displaced_voter || lost_slot_count > 1));
  }

  // The list is refilled before it is empty, so that the repair never waits for it.
  [[nodiscard]] bool needs_refill() const { return inventory_cursor && missing.size() <= kMaxMissingCount / 2; }

  // Leaves `key` to the next refill.
  void defer_key(const Bytes& key) {
    if (!inventory_cursor || key < *inventory_cursor) inventory_cursor = key;
    is_inventory_complete = false;
  }

  void update_inventory_state() {
    is_inventory_complete = !needs_inventory && !inventory_cursor && !postponed;
    if (needs_inventory || inventory_cursor) return;
    unlisted_bytes = 0;
    has_unread_record = false;
  }

  [[nodiscard]] bool has_current_records() const {
    return is_synced() && !needs_merge && requested_merge_count == 0 && !has_unread_record;
  }

  // Whether every record has been compared with the catalog, so that `substitute_nodes` is exhaustive.
  [[nodiscard]] bool has_checked_records() const { return has_current_records() && !needs_inventory; }

  // Whether any shard that the member lacks is postponed.
  [[nodiscard]] bool is_repair_idle() const { return has_checked_records() && !inventory_cursor && missing.empty(); }

  [[nodiscard]] bool is_complete() const { return is_repair_idle() && is_inventory_complete; }

  // Whether the member has no work, and adds nothing to the node's report.
  [[nodiscard]] bool is_settled() const { return is_complete() && has_merged() && unprotected_slots.none(); }

  // Postponed keys keep counting while a new inventory lists them again.
  [[nodiscard]] std::uint64_t get_backlog_bytes() const {
    return std::max(missing_bytes + unlisted_bytes + uncopied_bytes + (postponed ? postponed->byte_count : 0),
                    last_postponed ? last_postponed->byte_count : 0);
  }
};

using MembershipPtr = std::shared_ptr<Membership>;

// Which groups the node is a member of, and which of their shards it lacks.
class MembershipTable {
 public:
  struct Handlers {
    std::function<void(const MembershipPtr&)> on_merge_needed;
    std::function<void()> on_shard_missing;
    std::function<void()> on_inventory_needed;

    // The shard of `key` is absent, but is not listed as missing because it is being written.
    std::function<void(const Membership&, const Bytes& key)> on_shard_pending;
  };

  MembershipTable(NodeId self, MapClient& maps, RecordStore& records, DiskArray& disks, Handlers handlers);

  // Follows the current map. A disk takes part only if it works and the map has its entry of `store_ids`.
  void update_memberships(const MapChanges& changes, const std::vector<std::uint64_t>& store_ids);

  // Whether the disk works, and the map has its store id.
  [[nodiscard]] bool is_disk_ready(std::uint8_t disk_index) const;

  // Null if the node is not a member.
  [[nodiscard]] Membership* find_membership(GroupId group) const;

  // Fails with kFailedPrecondition if the node's map has another group epoch.
  [[nodiscard]] Result<Membership*> find_member(GroupId group, Epoch group_epoch) const;

  // A copy in group order, for a loop that suspends.
  [[nodiscard]] std::vector<MembershipPtr> list_memberships() const;
  [[nodiscard]] const absl::btree_map<GroupId, MembershipPtr>& get_memberships() const { return memberships_; }
  [[nodiscard]] const std::vector<MembershipPtr>& get_disk_memberships(std::uint8_t disk_index) const {
    return by_disk_[disk_index];
  }

  // The groups in which the node is a member that cannot vote.
  [[nodiscard]] const absl::btree_set<GroupId>& get_unsynced_groups() const { return unsynced_groups_; }
  void mark_synced(Membership& membership);

  // A copy in group order of the memberships that may not be settled. Reports and map changes visit only these, so only
  // this class may end `Membership::is_settled`.
  [[nodiscard]] std::vector<MembershipPtr> list_unsettled_memberships() const;

  // Takes the settled ones off that list, and verifies for a few others that they are still settled.
  void prune_unsettled_memberships();

  // The least `Membership::swept_epoch`, if the node has any membership.
  [[nodiscard]] std::optional<Epoch> get_min_swept_epoch() const;
  void raise_swept_epoch(Membership& membership, Epoch epoch);

  // The groups that may have missing or postponed keys, or state of their repair. Periodic work visits only these.
  [[nodiscard]] const absl::btree_set<GroupId>& get_repair_groups() const { return repair_groups_; }
  void add_repair_group(GroupId group) { repair_groups_.insert(group); }
  void remove_repair_group(GroupId group) { repair_groups_.erase(group); }

  [[nodiscard]] std::size_t count_missing_keys(std::uint8_t disk_index) const;

  [[nodiscard]] KeyLocation locate_key(std::string_view key) const { return {key, maps_.get_map().groups.size()}; }

  void request_merge(GroupId group);

  // Increments `Membership::required_merge_count`.
  void require_merge(Membership& membership);

  // Call once the vote of `membership` is durable for a record that places the shards of `slots` elsewhere or nowhere.
  void mark_substituted_slots(Membership& membership, std::bitset<kGroupSize> slots, bool has_deficit);

  // The groups that have gained `Membership::unprotected_slots` since the last call.
  absl::btree_set<GroupId> take_unprotected_groups() { return std::exchange(unprotected_groups_, {}); }

  // The last epoch that may have changed where the shards of the group of `membership` are.
  [[nodiscard]] Epoch get_change_epoch(const Membership& membership) const {
    return std::max(node_change_epoch_, membership.group_epoch);
  }

  // Adds the state of `membership` to the lists and backlogs of `report`.
  void describe_membership(const Membership& membership, NodeReport& report) const;

  // Compares the durable record of `key` with the disk's catalog, and updates the missing list.
  void check_key(const Bytes& key);

  // The same for a caller that already has that record.
  void check_record(Membership& membership, const Bytes& key, const Record& record);

  // The same for a record that was checked before, so its shard may already count as unlisted. Returns true if the
  // shard is absent.
  bool recheck_record(Membership& membership, const Bytes& key, const Record& record);

  // Takes `key`, which must be listed, off the missing list until the next inventory. `version` is that of its record.
  void postpone_key(Membership& membership, const Bytes& key, Version version, const Shortage& shortage) const;

  // Call after an import. Makes the `Membership::orphaned_keys` of all groups count as missing again.
  void record_import();
  [[nodiscard]] std::uint64_t get_import_count() const { return import_count_; }

  // Whether the map assigns shard `id` to the node's disk `disk_index`.
  [[nodiscard]] bool is_assigned_disk(std::uint8_t disk_index, const ShardId& id) const;

  // Whether it does, and the member's latest record has the shard's version.
  bool is_current_shard(std::uint8_t disk_index, const ShardId& id);

  // Fails the disk of `membership_interval`, one of whose records is unreadable. The controller then replaces it at
  // once.
  void fail_disk(MembershipInterval membership_interval, const Status& cause);

  // The stripes of `record` for which the member should have a shard but has none.
  std::vector<std::uint32_t> find_missing_stripes(const Membership& membership, const Bytes& key, const Record& record);

 private:
  // By node: whether `changes` may have cost it shards. Only the return of an otherwise unchanged node cannot have.
  std::vector<bool> find_suspect_nodes(const MapChanges& changes);

  // Replaces each membership by one for each half of its group. Returns the missing keys, which must be checked again.
  std::vector<Bytes> split_memberships();

  void add_postponed_bytes(Membership& membership, std::uint64_t byte_count, const Shortage& shortage) const;
  void add_membership(const MembershipPtr& membership);
  void remove_membership(GroupId group);
  void update_membership(GroupId group_id);
  MembershipPtr make_membership(MembershipInterval membership_interval, std::size_t slot, std::uint8_t disk_index);
  void read_group_state(Membership& membership);
  void mark_unsettled(const Membership& membership);
  void uncount_swept_epoch(Epoch epoch);

  NodeId self_;
  MapClient& maps_;
  RecordStore& records_;
  DiskArray& disks_;
  Handlers handlers_;
  std::vector<std::uint64_t> store_ids_;  // By disk.
  Epoch node_change_epoch_ = 0;           // Any change of a node can cost a substitute its shards.
  absl::btree_map<NodeId, NodeInfo> down_nodes_;
  absl::btree_map<GroupId, MembershipPtr> memberships_;
  absl::btree_map<GroupId, MembershipPtr> unsettled_memberships_;
  GroupId next_verified_group_ = 0;
  std::uint64_t import_count_ = 0;
  absl::btree_map<Epoch, std::size_t> counts_by_swept_epoch_;
  absl::btree_set<GroupId> unsynced_groups_;
  absl::btree_set<GroupId> repair_groups_;
  absl::btree_set<GroupId> unprotected_groups_;
  std::vector<Membership*> by_group_;
  std::vector<std::vector<MembershipPtr>> by_disk_;
};

}  // namespace tierq
