#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "control/client/feed.h"
#include "control/placement/cluster_map.h"

namespace tierq {

struct DiskReport {
  DiskInfo info;
  bool full = false;

  // Nominal cost divided by measured service time over recent I/O: 1 at nominal speed, 0.1 if ten times slower.
  double relative_speed = 1;

  // `relative_speed` times the part of the disk's time that the tenants' recent load would leave to repair.
  float background_speed = 1;

  bool unused = false;  // Release 0.6.0 sends a value in this position.

  // The node has lost its index, but this disk has kept its shards. Only until the node serves.
  bool has_retained_shards = false;

  std::uint64_t size_bytes = 0;  // As `DiskWeight::size_bytes`, at the start of the process.
};

// Of all disks of a node together. For monitoring only.
struct DiskActivity {
  Duration uptime{};  // When the counters were read.
  std::array<Duration, qos::kIoClassCount> service_time{};
  std::uint32_t queued_count = 0;
};

// What a node's storage durably holds of the tenants.
struct StoredTenants {
  FeedCursor cursor;           // Of its copy of the table.
  TenantId max_tenant_id = 0;  // Of its records, when it last found a leader.
};

// A member that has examined every key whose shard it lacks, and can restore none of them now.
struct StalledGroup {
  GroupId group = 0;
  std::uint8_t max_missing_count = 0;  // Of the shards of one stripe, counting those on substitutes as present.
  bool has_only_lost_keys = false;     // No disk that is up has a shard that the member lacks.

  friend bool operator==(const StalledGroup&, const StalledGroup&) = default;
};

// A member that may lack a shard which a failure domain needs, although it may report the group as complete.
struct UncertainSlot {
  GroupId group = 0;
  std::uint8_t slot = 0;
};

// A node's state, sent with every heartbeat.
struct NodeReport {
  Epoch map_epoch = 0;  // The lists below describe the node's groups in this epoch.
  std::vector<DiskReport> disks;
  std::vector<GroupId> unsynced_groups;    // The node does not vote in these yet.
  std::vector<GroupId> incomplete_groups;  // The node may lack records or shards of these. Includes the unsynced.
  std::vector<GroupId> unchecked_groups;   // The incomplete groups in which the node knows of no missing shard.
  std::vector<GroupId>
      unlisted_groups;  // The incomplete groups in which the node may lack shards that it does not know of.
  std::vector<NodeId> substitute_nodes;    // Where the writers stored the shards that the node knows it lacks.
  std::uint64_t repair_backlog_bytes = 0;  // Modeled bytes of the shards that the node has to rebuild.
  std::uint64_t rebalance_backlog_bytes = 0;
  std::uint64_t repaired_bytes = 0;  // Since the process started.

  // In each of its groups, the node has merged the records of all nine members after they refused the writes from
  // before this epoch.
  Epoch swept_epoch = 0;

  DiskActivity activity;
  std::uint64_t rebalanced_bytes = 0;  // Since the process started.
  bool is_speed_measured = true;       // False if a disk has served no read from its device yet.

  // Set once the process has been full: how many further slots rebalancing may give it.
  std::optional<std::uint32_t> free_slot_count;

  Duration loop_lateness{};

  std::vector<Duration> repair_times;  // Each disk's service time for repair, as of `activity.uptime`.

  std::optional<StoredTenants> stored_tenants;  // Without a value, the node is taken to follow the table without delay.

  // A member that votes or has a live source has not finished a merge that a change up to `map_epoch` or another member
  // has required, or the node waits for another member to acknowledge such a request.
  bool has_pending_merges = false;

  std::vector<StalledGroup> stalled_groups;  // Examined since the last change of any node up to `map_epoch`.
  std::vector<GroupId> lagging_groups;       // The node lacks shards that were written since it took over the slot.

  // The node lacks only shards that it never had, of writes that began after the last change of any node. Such a stripe
  // still has all shards but one.
  std::vector<GroupId> substituted_groups;

  // Only version 0.6.0 uses these two.
  bool has_returned_store = true;
  Epoch last_commit_epoch = std::numeric_limits<Epoch>::max();

  // The batches that are durable in the node's storage. A copy with a lower count lacks some of them.
  std::uint64_t write_count = 0;

  std::optional<Epoch> stored_map_epoch;  // Of the durable copy of the map. Without a value, `map_epoch` stands in.

  // The real device completes no I/O. The node soon stops its heartbeats until it does, and is then down like a paused
  // one.
  bool is_device_hung = false;

  std::vector<GroupId>
      restarted_groups;  // The unsynced groups in which the node has caught up in its current membership interval.

  // Of the node's last `PreparedIncarnation`.
  std::uint64_t prepared_version = 0;
  std::uint64_t prepared_incarnation_id = 0;

  std::optional<Duration> verification_age;  // No shard of the node has gone unread for longer.
  bool is_scrub_overdue = false;             // That age exceeds the node's `scrub_interval`.

  std::vector<UncertainSlot> uncertain_slots;  // Of any member of the node's groups.

  bool is_ready_for_split = false;  // The node has prepared the split that is pending in `map_epoch`.

  // Of the groups that the node's `ReferenceAuditor` is responsible for.
  std::uint32_t incomplete_object_count = 0;
  std::uint32_t unaudited_group_count = 0;  // Since the last abandonment.
};

}  // namespace tierq
