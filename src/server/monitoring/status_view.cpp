#include "server/monitoring/status_view.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace tierq::monitoring {
namespace {

// One more missing shard makes a stripe unreadable.
constexpr std::size_t kCriticalMissingCount = 3;

Json describe_disk(DiskId disk) { return {{"node", disk.node}, {"disk", disk.index}}; }

Json describe_disks(const std::vector<DiskId>& disks) {
  Json list = Json::array();
  for (const DiskId disk : disks) list.push_back(describe_disk(disk));
  return list;
}

Json describe_seconds(std::optional<Duration> duration) { return duration ? Json(to_seconds(*duration)) : Json(); }

}  // namespace

Health assess_health(const ClusterStatus& status) {
  std::vector<std::string> problems;
  const auto add_count = [&](std::size_t count, std::string_view noun, std::string_view condition) {
    if (count > 0) problems.push_back(fmt::format("{} {}{} {}", count, noun, count == 1 ? "" : "s", condition));
  };
  const auto count_groups = [&](std::size_t begin, std::size_t end) {
    return std::accumulate(status.groups_by_missing_count.begin() + begin, status.groups_by_missing_count.begin() + end,
                           std::size_t{0});
  };
  if (status.group_count == 0) problems.emplace_back("no groups until initial_nodes nodes are up");
  add_count(count_groups(kCriticalMissingCount + 1, kGroupSize + 1), "group", "with too few shards to read");
  add_count(count_groups(kCriticalMissingCount, kCriticalMissingCount + 1), "group", "without redundancy");
  add_count(status.incomplete_object_count, "object", "without a stripe or a part");
  if (status.gateway_count == 0) problems.emplace_back("no gateway is running");
  if (status.is_degraded) {
    std::string excess = fmt::format("{:.0f}% of the capacity", 100 * kMaxReservedFraction);
    if (std::ranges::count(status.scarce_resources, kNetwork) > 0) excess = "what the network can serve in time";
    if (std::ranges::count(status.scarce_resources, kBusiestDisks) > 0)
      excess = "what the disks with the most slots for their speed can serve";
    if (std::ranges::count(status.scarce_resources, kFilledDisks) > 0)
      excess = "what the disks can serve until the new ones hold their data";
    if (std::ranges::count(status.scarce_resources, kReconstruction) > 0)
      excess = "what the disks can serve while ranges are decoded from other shards";
    if (std::ranges::count(status.scarce_resources, kCpuTime) > 0)
      excess = "what the CPUs of the gateways or nodes can serve";
    problems.push_back(fmt::format("reservations exceed {}, shedding {}", excess, fmt::join(status.shedding, ", ")));
  }
  const bool is_critical = !problems.empty();
  if (!status.gateway_count) problems.emplace_back("no gateway has reported to the new leader yet");
  add_count(status.silent_node_count, "node", "not responding");
  add_count(status.down_node_count, "node", "down");
  add_count(status.out_node_count, "node", "out");
  add_count(count_groups(1, kCriticalMissingCount), "group", "with reduced redundancy");
  if (const std::optional<RackOutlook>& rack = status.outlook.rack; rack && rack->has_enough_racks)
    add_count(rack->unprotected_racks.size(), "rack", "unprotected");
  if (const std::optional<ZoneOutlook>& zone = status.outlook.zone; zone && zone->has_enough_zones)
    add_count(zone->unprotected_zones.size(), "zone", "unprotected");
  add_count(status.unchecked_slot_count, "group member", "catching up");
  add_count(status.unaudited_group_count, "group", "not yet checked for incomplete objects");
  if (status.is_repair_late) problems.emplace_back("repair_deadline cannot be met");
  add_count(status.failed_disks.size(), "disk", "failed");
  add_count(status.full_disks.size(), "disk", "full");
  add_count(status.slow_disks.size(), "disk", "slow");
  add_count(status.scrub_overdue_node_count, "node", "with shards not verified within scrub_interval");
  std::ranges::copy(status.unreachable_nodes, std::back_inserter(problems));
  if (!status.etcd_problem.empty()) problems.push_back(status.etcd_problem);
  std::ranges::copy(status.refused_volumes, std::back_inserter(problems));
  std::ranges::copy(status.ignored_settings, std::back_inserter(problems));
  return {is_critical ? "critical" : (problems.empty() ? "healthy" : "warning"), problems};
}

std::string format_health(const ClusterStatus& status) {
  const Health health = assess_health(status);
  return fmt::format("{}{}{}", health.level, health.problems.empty() ? "" : ": ", fmt::join(health.problems, "; "));
}

std::string_view explain_idle_repair(const ClusterStatus& status) {
  if (status.is_mass_failure) return "delayed until mass_failure_timeout, because many nodes are down";
  if (status.groups_by_missing_count[0] == status.group_count)
    return status.unchecked_slot_count == 0 ? "no backlog" : "checking for missing shards";
  if (status.down_node_count > 0) return "waits for the nodes that are down, until out_timeout";
  return status.moving_slot_count > 0 || status.out_node_count + status.failed_disks.size() == 0
             ? "listing the missing shards"
             : "waits for a node or disk that can take the missing shards";
}

Json describe_headroom(const ClusterStatus& status) {
  Json rack;
  if (const std::optional<RackOutlook>& outlook = status.outlook.rack) {
    rack = {{"rack", outlook->largest_rack},
            {"units_per_second", status.get_headroom(outlook->remaining_capacity)},
            {"unprotected_racks", outlook->unprotected_racks},
            {"worst_rack", outlook->worst_rack},
            {"groups_without_writes", outlook->blocked_group_count}};
  }
  return {{"now", status.get_headroom(status.capacity)},
          {"without_two_nodes", status.get_headroom(status.outlook.capacity_without_two_nodes)},
          {"without_largest_rack", rack},
          {"unprotected_zones", status.outlook.zone ? Json(status.outlook.zone->unprotected_zones) : Json()}};
}

std::string format_headroom(const ClusterStatus& status) {
  std::string text = fmt::format("{:.0f} units/s now, {:.0f} without two nodes", status.get_headroom(status.capacity),
                                 status.get_headroom(status.outlook.capacity_without_two_nodes));
  const auto add_warning = [&](std::string_view level, const std::vector<std::string>& labels) {
    if (labels.empty()) return;
    text += fmt::format("; WARNING: objects may not survive the loss of one of these unprotected {}: {:?}", level,
                        fmt::join(labels, ", "));
  };
  const std::optional<RackOutlook>& rack = status.outlook.rack;
  if (rack) {
    text +=
        fmt::format(", {:.0f} without rack {:?}", status.get_headroom(rack->remaining_capacity), rack->largest_rack);
    add_warning("racks", rack->unprotected_racks);
  }
  if (status.outlook.zone) add_warning("zones", status.outlook.zone->unprotected_zones);
  if (!rack || rack->blocked_group_count == 0) return text;
  return text + fmt::format(
                    "; WARNING: while rack {:?} is down, {:.0f}% of the keys take writes only with temporary members "
                    "(five racks avoid that)",
                    rack->worst_rack, std::ceil(100.0 * rack->blocked_group_count / status.group_count));
}

Json describe_rollout(const RolloutProgress& progress) {
  constexpr std::array<std::string_view, 3> kPhaseNames = {"running", "stopped", "finished"};
  return {{"phase", kPhaseNames.at(static_cast<std::size_t>(progress.phase))},
          {"finished_nodes", progress.finished_node_count},
          {"nodes", progress.node_count},
          {"domain", progress.domain},
          {"activity", progress.activity}};
}

std::string format_rollout(const RolloutProgress& progress) {
  return fmt::format("{} of {} nodes done; {}{}{}", progress.finished_node_count, progress.node_count, progress.domain,
                     progress.domain.empty() ? "" : ": ", progress.activity);
}

Json describe_storage(const std::optional<StorageUsage>& usage) {
  if (!usage) return nullptr;
  return {{"objects", usage->object_count}, {"bytes", usage->byte_count}, {"used_bytes", usage->shard_bytes}};
}

Json describe_status(const ClusterStatus& status) {
  Json storage = describe_storage(status.storage);
  if (status.storage) {
    storage["free_bytes"] = status.free_bytes;
    storage["growth_bytes_per_second"] = to_json_or_null(status.growth_bytes_per_second);
    storage["days_until_full"] = to_json_or_null(status.days_until_full);
  }
  Json slow_disks = Json::array();
  for (const SlowDisk& slow : status.slow_disks) {
    slow_disks.push_back(describe_disk(slow.disk));
    slow_disks.back()["relative_speed"] = slow.relative_speed;
  }
  const auto& [gold, silver, bronze] = status.tier_reservations;
  const Health health = assess_health(status);
  const UpgradeStatus upgrade = status.get_upgrade();
  return {
      {"state", status.get_state_name()},
      {"health", health.level},
      {"problems", health.problems},
      {"shedding", status.shedding},
      {"upgrade", {{"finalized", upgrade.is_finalized}, {"blockers", upgrade.blockers}}},
      {"scarce_resources", status.scarce_resources},
      {"serving", status.is_serving},
      {"settled", status.is_settled},
      {"leader", status.leader_address},
      {"epoch", status.epoch},
      {"tenants", status.tenant_count},
      {"gateways", to_json_or_null(status.gateway_count)},
      {"capacity",
       {{"effective", status.capacity},
        {"measured", status.unmeasured_node_count == 0 ? Json(status.capacity) : Json()},
        {"deliverable", status.capacity * status.deliverable_fraction},
        {"nominal", status.nominal_capacity}}},
      {"headroom", describe_headroom(status)},
      {"storage", storage},
      {"reservations", {{"total", status.total_reservation}, {"gold", gold}, {"silver", silver}, {"bronze", bronze}}},
      {"nodes",
       {{"up", status.up_node_count},
        {"down", status.down_node_count},
        {"out", status.out_node_count},
        {"draining", status.draining_node_count},
        {"mass_failure", status.is_mass_failure}}},
      {"groups",
       {{"total", status.group_count},
        {"by_missing_shards", status.groups_by_missing_count},
        {"moving_slots", status.moving_slot_count}}},
      {"repair",
       {{"backlog_bytes", status.repair_backlog_bytes},
        {"bytes_per_second", to_json_or_null(status.repair_bytes_per_second)},
        {"idle_reason", status.repair_backlog_bytes == 0 ? Json(explain_idle_repair(status)) : Json()},
        {"late", status.is_repair_late},
        {"eta_seconds", describe_seconds(status.repair_eta)}}},
      {"rebalance",
       {{"backlog_bytes", status.rebalance_backlog_bytes},
        {"bytes_per_second", to_json_or_null(status.rebalance_bytes_per_second)},
        {"paused", status.is_rebalance_paused},
        {"eta_seconds", describe_seconds(status.rebalance_eta)}}},
      {"scrub",
       {{"oldest_verification_seconds", describe_seconds(status.verification_age)},
        {"overdue_nodes", status.scrub_overdue_node_count}}},
      {"rollout", status.rollout ? describe_rollout(*status.rollout) : Json()},
      {"slow_disks", slow_disks},
      {"full_disks", describe_disks(status.full_disks)},
      {"failed_disks", describe_disks(status.failed_disks)}};
}

}  // namespace tierq::monitoring
