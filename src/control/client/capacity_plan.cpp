#include "control/client/capacity_plan.h"

#include <numeric>

#include "control/client/sample_messages.h"
#include "control/placement/quorums.h"
#include "control/placement/shard_targets.h"
#include "control/placement/slot_planner.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

// The tenants' load is the mean over this period.
constexpr Duration kLoadWindow = 1min;

// A new leader gets the nodes' reports within this time.
constexpr Duration kReportTimeout = 1min;

// In records. A sample that reaches the maximum covers only the first keys of a group.
constexpr double kMinSampleSize = 5000;
constexpr double kMaxSampleSize = 1'000'000;
constexpr std::size_t kMaxSampledGroupCount = 500;

// The controllers keep the mean load of a repair about this far above the floor, so that every window has the floor.
constexpr double kMinRepairLoad = 1.19 * kRepairFloor;

// Repair aims to end at this fraction of its deadline.
constexpr double kDeadlineFraction = 0.9;

// Describes members that have caught up, on the disks as they are measured now.
class AssumedReports final : public MemberReports {
 public:
  explicit AssumedReports(const ClusterSnapshot& cluster) {
    for (const NodeInfo& node : cluster.map.nodes) disks_.emplace_back(node.disks.size());
    for (const NodeOverview& node : cluster.overview.nodes) {
      if (node.id < disks_.size() && node.disks.size() == disks_[node.id].size()) disks_[node.id] = node.disks;
    }
  }

  [[nodiscard]] bool is_synced(GroupId /*group*/, std::size_t /*slot*/) const override { return true; }
  [[nodiscard]] bool is_complete(GroupId /*group*/, std::size_t /*slot*/) const override { return true; }
  [[nodiscard]] bool is_full(DiskId disk) const override { return disks_[disk.node][disk.index].is_full; }
  [[nodiscard]] double get_relative_speed(DiskId disk) const override {
    return disks_[disk.node][disk.index].relative_speed;
  }

 private:
  std::vector<std::vector<DiskOverview>> disks_;
};

// Keys are spread over the groups by their hash, so a whole group is a random sample.
Task<Result<SlotCost>> sample_slot_cost(AdminClient& admin, std::size_t group_count, const StorageUsage& usage) {
  SlotCost sum;
  double shard_bytes = 0;
  for (GroupId group = 0; group < std::min(group_count, kMaxSampledGroupCount) && sum.record_count < kMinSampleSize;
       ++group) {
    for (std::optional<Bytes> begin = Bytes(); begin && sum.record_count < kMaxSampleSize;) {
      Result<RecordSample> sample = co_await admin.sample_records(group, std::move(*begin));
      if (!sample.ok()) co_return sample.status();
      sum.stripe_seconds += to_seconds(sample->stripe_cost);
      sum.copy_seconds += to_seconds(sample->small_object_cost) * kSmallObjectCopyCount / kGroupSize;
      sum.record_count += static_cast<double>(sample->record_count);
      shard_bytes += static_cast<double>(sample->shard_bytes);
      begin = std::move(sample->next_key);
    }
  }
  const double scale =
      static_cast<double>(usage.shard_bytes) / static_cast<double>(group_count) / std::max(shard_bytes, 1.0);
  co_return SlotCost{scale * sum.stripe_seconds, scale * sum.copy_seconds, scale * sum.record_count};
}

// Of the time of the disks that are up.
double get_tenant_load(const Overview& overview) {
  double sum = 0;
  double count = 0;
  for (const HistorySample& sample : overview.history) {
    if (sample.age > kLoadWindow) continue;
    sum += std::reduce(sample.disk_fractions.begin(), sample.disk_fractions.begin() + qos::kTierCount);
    ++count;
  }
  return sum / std::max(count, 1.0);
}

std::vector<std::string> list_shed_classes(const ClusterStatus& status, double capacity) {
  const qos::Shedding shedding = qos::plan_shedding(status.tier_reservations, capacity);
  if (!shedding.is_degraded()) return {};
  return {kSheddingOrder.begin(), kSheddingOrder.end() - std::ranges::count(shedding.fitting_fractions, 1.0)};
}

void count_blocked_groups(const ClusterMap& map, const MemberReports& reports, std::size_t added_node_count,
                          CapacityPlan& plan) {
  const bool lacks_nodes =
      count_target_nodes(map, [&](DiskId disk) { return !reports.is_full(disk); }) + added_node_count <
      kMinWriteNodeCount;
  // Temporary members need a read quorum to catch up from.
  const std::size_t max_absent_count = map.has_format4() ? kGroupSize - kReadQuorum : kMaxAbsentMemberCount;
  for (const Group& group : map.groups) {
    std::size_t absent_count = 0;
    std::size_t shard_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const bool is_up = map.is_disk_up(group.disks[slot]);
      absent_count += is_up ? 0 : 1;
      shard_count += (is_up || group.has_backfill(slot)) && !map.is_rebuilding(group, slot) ? 1 : 0;
    }
    if (lacks_nodes || absent_count > max_absent_count) {
      ++plan.unwritable_group_count;
    } else if (absent_count > kMaxAbsentMemberCount) {
      ++plan.interrupted_group_count;
    }
    plan.unreadable_group_count += shard_count < kDataShardCount ? 1 : 0;
  }
}

// By the controllers' own planner, although with other random choices.
ClusterMap place_lost_slots(ClusterMap map, const MemberReports& reports) {
  MapEditor editor(std::move(map));
  Random random(1);
  for (std::size_t move_count = 1; move_count > 0;) {
    SlotPlanner planner(editor, reports, /*max_moves_per_disk=*/1, random);
    planner.replace_lost_members({});
    move_count = planner.get_move_count();
  }
  return editor.get_map();
}

DiskRates list_disk_speeds(const ClusterMap& map, const MemberReports& reports) {
  DiskRates speeds;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    speeds.emplace_back();
    for (std::size_t index = 0; index < map.nodes[node].disks.size(); ++index) {
      const DiskId disk{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      speeds.back().push_back(map.is_disk_up(disk) ? reports.get_relative_speed(disk) : 0);
    }
  }
  return speeds;
}

// `idle_seconds` is the duration on disks that do nothing else. Repair gets the time that the tenants leave, and at
// least its share.
double apply_repair_share(double idle_seconds, const ClusterSnapshot& cluster, double capacity) {
  const ClusterStatus& status = cluster.overview.status;
  const auto [deadline, rate, ceiling] = status.repair_settings;
  const double unreserved_fraction = 1 - (status.total_reservation / capacity);
  const double required_share = deadline > 0s ? idle_seconds / (kDeadlineFraction * to_seconds(deadline)) : 0;
  const double spare_fraction = 1 - (get_tenant_load(cluster.overview) * status.capacity / capacity);
  const double share = std::min(std::max(rate, required_share), unreserved_fraction);
  return idle_seconds / std::min(std::max({kMinRepairLoad, share, spare_fraction}), ceiling);
}

}  // namespace

Task<Result<ClusterSnapshot>> fetch_snapshot(AdminClient& admin) {
  Runtime& runtime = admin.get_runtime();
  for (const TimePoint deadline = runtime.now() + kReportTimeout; runtime.now() < deadline;
       co_await sleep_for(runtime, 1s)) {
    Result<ClusterMap> map = co_await admin.fetch_map();
    if (!map.ok()) co_return map.status();
    if (map->groups.empty()) co_return absl::FailedPreconditionError("the cluster has no groups yet");
    Result<Overview> overview = co_await admin.get_overview({.with_nodes_and_history = true});
    if (!overview.ok()) co_return overview.status();
    const std::optional<StorageUsage> usage = overview->status.storage;
    if (!usage || overview->status.capacity <= 0) continue;
    const Result<SlotCost> cost = co_await sample_slot_cost(admin, map->groups.size(), *usage);
    if (!cost.ok()) co_return cost.status();
    co_return ClusterSnapshot{std::move(*map), std::move(*overview), *cost};
  }
  co_return absl::UnavailableError("most nodes have not reported what they store");
}

CapacityPlan plan_loss(const ClusterSnapshot& cluster, const std::set<NodeId>& lost_nodes) {
  const ClusterStatus& status = cluster.overview.status;
  const StorageUsage usage = status.storage.value_or(StorageUsage{});
  const AssumedReports reports(cluster);
  ClusterMap map = cluster.map;
  for (const NodeId node : lost_nodes) {
    map.nodes.at(node).up = false;
    map.nodes.at(node).out = true;
  }
  CapacityPlan plan;
  count_blocked_groups(map, reports, /*added_node_count=*/0, plan);
  const DiskRates speeds = list_disk_speeds(map, reports);
  for (const std::vector<double>& node_speeds : speeds)
    plan.capacity += std::reduce(node_speeds.begin(), node_speeds.end()) / to_seconds(map.disk_profile.get_unit_cost());
  plan.shedding = list_shed_classes(status, plan.capacity);

  map = place_lost_slots(std::move(map), reports);
  std::uint64_t rebuilt_slot_count = 0;
  for (const Group& group : map.groups) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const bool is_lost = map.is_disk_lost(group.disks[slot]);
      plan.unplaced_slot_count += is_lost ? 1 : 0;
      rebuilt_slot_count += !is_lost && map.is_rebuilding(group, slot) ? 1 : 0;
    }
  }
  plan.moved_bytes = rebuilt_slot_count * (usage.shard_bytes / (map.groups.size() * kGroupSize));
  plan.free_bytes = -static_cast<std::int64_t>(plan.moved_bytes);
  for (const NodeOverview& node : cluster.overview.nodes)
    plan.free_bytes += lost_nodes.contains(node.id) ? 0 : static_cast<std::int64_t>(node.free_bytes.value_or(0));
  if (plan.capacity > 0) {
    const double idle_seconds = estimate_repair_seconds(map, cluster.slot_cost, speeds);
    plan.duration = from_seconds(apply_repair_share(idle_seconds, cluster, plan.capacity));
  }
  return plan;
}

// A move is one read and one write, which take only the time that the tenants leave.
CapacityPlan plan_addition(const ClusterSnapshot& cluster, std::size_t node_count) {
  const ClusterStatus& status = cluster.overview.status;
  const StorageUsage usage = status.storage.value_or(StorageUsage{});
  const double growth = static_cast<double>(node_count) / status.up_node_count;
  const double moved_fraction = growth / (1 + growth);
  const auto free_bytes = static_cast<double>(status.free_bytes);
  CapacityPlan plan{
      .capacity = status.capacity * (1 + growth),
      .moved_bytes = static_cast<std::uint64_t>(moved_fraction * static_cast<double>(usage.shard_bytes)),
      .free_bytes = std::llround(free_bytes + (growth * (free_bytes + static_cast<double>(usage.shard_bytes))))};
  plan.shedding = list_shed_classes(status, plan.capacity);
  count_blocked_groups(cluster.map, AssumedReports(cluster), node_count, plan);

  const SlotCost& cost = cluster.slot_cost;
  const double io_seconds = moved_fraction * static_cast<double>(cluster.map.groups.size() * kGroupSize) *
                            (cost.stripe_seconds + cost.copy_seconds);
  const double disk_count = status.capacity * to_seconds(cluster.map.disk_profile.get_unit_cost());
  // The load spreads to the new disks while they fill, so each side has about the mean of its first and last.
  const double final_load = get_tenant_load(cluster.overview) / (1 + growth);
  const double source_rate = disk_count * (1 - ((get_tenant_load(cluster.overview) + final_load) / 2));
  const double target_rate = growth * disk_count * (1 - (final_load / 2));
  plan.duration = from_seconds(io_seconds / std::min(source_rate, target_rate));
  return plan;
}

}  // namespace tierq
