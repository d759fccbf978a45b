#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/client/settings.h"
#include "control/metering/storage_usage.h"
#include "control/placement/cluster_map.h"
#include "tierq/qos/shedding.h"

namespace tierq {

// Reservations are guaranteed, and accepted, up to this fraction of the capacity.
using qos::kMaxReservedFraction;

// The order in which a degraded cluster sheds work. The last three are the reservations of those tiers.
inline constexpr std::array<std::string_view, 6> kSheddingOrder = {"scrub",  "rebalance", "unreserved",
                                                                   "bronze", "silver",    "gold"};

inline constexpr std::string_view kDiskTime = "disk_time";  // The reservations exceed `kMaxReservedFraction` of it.
inline constexpr std::string_view kCpuTime = "cpu_time";    // Of gateways or of nodes.
inline constexpr std::string_view kNetwork = "network";     // Between gateways and nodes.
inline constexpr std::string_view kFilledDisks = "filled_disks";       // The time of the disks that hold the data.
inline constexpr std::string_view kReconstruction = "reconstruction";  // The disk time that decoded ranges leave.
inline constexpr std::string_view kBusiestDisks = "busiest_disks";     // Those with the most slots for their speed.

struct SlowDisk {
  DiskId disk;
  double relative_speed = 0;
};

struct RackOutlook {
  std::string largest_rack;
  double remaining_capacity = 0;  // Without that rack.
  std::string worst_rack;
  std::uint32_t blocked_group_count = 0;  // Groups that need a temporary member while that rack is down.

  std::vector<std::string> unprotected_racks;  // Some group has fewer than six complete, live members outside each.
  bool has_enough_racks = false;               // The nodes would allow to protect every rack if all of them were up.
};

// As the same fields of `RackOutlook`.
struct ZoneOutlook {
  std::vector<std::string> unprotected_zones;
  bool has_enough_zones = false;
};

struct FailureOutlook {
  double capacity_without_two_nodes = 0;  // The two largest.
  std::optional<RackOutlook> rack;        // No value without rack labels.
  std::optional<ZoneOutlook> zone;        // No value without zone labels.
};

struct UpgradeStatus {
  bool is_finalized = false;
  std::vector<std::string> blockers;  // Each names a running process that a finalized cluster would refuse, and why.
  bool knows_format6 = false;         // False from a leader of release 0.7.0, whose other fields describe format 4.
};

enum class RolloutPhase : std::uint8_t { kRunning, kStopped, kFinished, kMaxValue = kFinished };

struct RolloutProgress {
  static constexpr Duration kReportInterval = 1s;

  RolloutPhase phase = RolloutPhase::kRunning;
  std::uint32_t finished_node_count = 0;
  std::uint32_t node_count = 0;
  std::string domain;    // Such as `rack "r3"`. Empty before the first and after the last.
  std::string activity;  // What the rollout does or waits for, or why it has stopped.

  friend bool operator==(const RolloutProgress&, const RolloutProgress&) = default;
};

// Rates are in I/O units per second, and byte counts are modeled bytes.
struct ClusterStatus {
  std::string leader_address;
  std::uint64_t cluster_id = 0;
  Epoch epoch = 0;
  Epoch min_node_epoch = 0;  // The oldest map among the nodes that are up.
  DiskProfile disk_profile;

  // The groups exist, and every node that is up has reported that it votes in all its groups.
  bool is_serving = false;

  bool is_degraded = false;           // See `scarce_resources`.
  std::vector<std::string> shedding;  // A prefix of `kSheddingOrder`.
  double capacity = 0;                // Measured, of the live disks.
  double nominal_capacity = 0;        // Of the same disks at nominal speed.
  double total_reservation = 0;
  std::array<double, 3> tier_reservations{};  // Indexed by `Tier`.
  std::uint32_t tenant_count = 0;

  std::uint32_t up_node_count = 0;
  std::uint32_t down_node_count = 0;  // Excludes the nodes that are out.
  std::uint32_t out_node_count = 0;
  std::uint32_t draining_node_count = 0;
  bool is_mass_failure = false;  // So many nodes are down that their repair waits for `mass_failure_timeout`.

  std::uint32_t group_count = 0;
  std::uint32_t unchecked_slot_count = 0;  // Of members that are catching up and know of no missing shard.
  std::uint32_t unsynced_slot_count = 0;   // Of members that are up and do not vote yet.
  // Element i counts the groups in which i slots may lack a live copy of their shards. Element 0 is full redundancy.
  std::array<std::uint32_t, kGroupSize + 1> groups_by_missing_count{};
  std::uint32_t moving_slot_count = 0;  // Slots with a `Backfill` entry, for repair or rebalancing.
  bool is_settled = false;              // Every group has nine complete, live members, and no move is planned.

  // Slots that no member has listed yet count with the mean size.
  std::uint64_t repair_backlog_bytes = 0;
  std::uint64_t rebalance_backlog_bytes = 0;
  std::optional<double> repair_bytes_per_second;  // No value just after an election, like the next.
  std::optional<double> rebalance_bytes_per_second;
  std::optional<Duration> rebalance_eta;
  bool is_rebalance_paused = false;
  std::optional<Duration> repair_eta;  // No value if there is no backlog or no progress.
  bool is_repair_late = false;  // The unreserved capacity does not suffice for `repair_deadline`, or it has passed.

  std::vector<SlowDisk> slow_disks;  // Below half of the median speed.
  std::vector<DiskId> full_disks;
  std::vector<DiskId> failed_disks;

  std::uint32_t unmeasured_node_count = 0;     // Nodes whose disks count with their nominal speed in `capacity`.
  std::optional<std::uint32_t> gateway_count;  // No value while a new leader waits for the first report.
  std::optional<StorageUsage> storage;         // No value until most nodes have reported.
  std::uint64_t free_bytes = 0;                // Summed over the live nodes' file systems.
  FailureOutlook outlook;
  RepairSettings repair_settings;
  std::vector<std::string> ignored_settings;  // Each says which of the leader's settings has no effect, and why.

  std::vector<std::string> scarce_resources;  // Why the cluster is degraded: `kDiskTime` and the names after it.

  std::uint32_t silent_node_count = 0;  // Of a confirmed status: nodes that are listed as up, but sent no heartbeat.

  std::vector<std::string>
      unreachable_nodes;  // Each names nodes that send heartbeats, but that a process cannot reach.

  std::optional<UpgradeStatus> upgrade;      // No value from a leader of release 0.6.0.
  std::string etcd_problem;                  // Empty if there is none.
  std::optional<Duration> verification_age;  // No shard of a live node has gone unread for longer.
  std::uint32_t scrub_overdue_node_count = 0;

  // What can still be reserved at `remaining_capacity`. Negative if too much is reserved.
  [[nodiscard]] double get_headroom(double remaining_capacity) const {
    return (kMaxReservedFraction * deliverable_fraction * remaining_capacity) - total_reservation;
  }

  [[nodiscard]] UpgradeStatus get_upgrade() const {
    if (upgrade && upgrade->knows_format6) return *upgrade;
    return {.blockers = {"the controller at " + leader_address + (upgrade ? " runs 0.7.0" : " runs 0.6.0")}};
  }

  [[nodiscard]] std::string_view get_state_name() const { return is_degraded ? "degraded" : "ok"; }

  std::vector<std::string> refused_volumes;  // Each names a node whose volume is of another history.

  std::optional<RolloutProgress> rollout;  // Of one that runs, or has ended recently.

  // Of the shards, by the samples of this leader. No value during its first minutes.
  std::optional<double> growth_bytes_per_second;
  std::optional<double> days_until_full;  // Of the first node to fill up. No value without growth.
  double deliverable_fraction = 1;        // Of `capacity`, with the slots where they are now.

  std::uint64_t incomplete_object_count = 0;  // Objects that have lost the record of a tail stripe or a part.
  std::uint32_t unaudited_group_count = 0;    // Groups that may have further ones, after an abandonment.
};

struct NodeStatus {
  NodeId id = 0;
  NodeInfo info;
  std::optional<Duration> max_downtime;  // Has a value while the node is in maintenance.
  std::uint32_t slot_count = 0;          // Slots that the node holds or still serves as a migration source.
  double capacity = 0;
  std::uint64_t repair_backlog_bytes = 0;
  std::uint64_t rebalance_backlog_bytes = 0;
  std::optional<std::uint64_t> used_bytes;  // Of its slots' shards. No value without a report, like the next.
  std::optional<std::uint64_t> free_bytes;
};

}  // namespace tierq
