#include "server/monitoring/status_view.h"

#include <fmt/format.h>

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
  if (status.is_degraded) {
    problems.push_back(fmt::format("reservations exceed {:.0f}% of the capacity, shedding {}",
                                   100 * kMaxReservedFraction, fmt::join(status.shedding, ", ")));
  }
  const bool is_critical = !problems.empty();
  add_count(status.down_node_count, "node", "down");
  add_count(status.out_node_count, "node", "out");
  add_count(count_groups(1, kCriticalMissingCount), "group", "with reduced redundancy");
  add_count(status.unchecked_slot_count, "group member", "catching up");
  if (status.is_repair_late) problems.emplace_back("repair_deadline cannot be met");
  add_count(status.failed_disks.size(), "disk", "failed");
  add_count(status.full_disks.size(), "disk", "full");
  add_count(status.slow_disks.size(), "disk", "slow");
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

Json describe_status(const ClusterStatus& status) {
  Json slow_disks = Json::array();
  for (const SlowDisk& slow : status.slow_disks) {
    slow_disks.push_back(describe_disk(slow.disk));
    slow_disks.back()["relative_speed"] = slow.relative_speed;
  }
  const auto& [gold, silver, bronze] = status.tier_reservations;
  const Health health = assess_health(status);
  return {
      {"state", status.get_state_name()},
      {"health", health.level},
      {"problems", health.problems},
      {"shedding", status.shedding},
      {"serving", status.is_serving},
      {"settled", status.is_settled},
      {"leader", status.leader_address},
      {"epoch", status.epoch},
      {"tenants", status.tenant_count},
      {"capacity", {{"measured", status.capacity}, {"nominal", status.nominal_capacity}}},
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
        {"bytes_per_second", status.repair_bytes_per_second},
        {"idle_reason", status.repair_backlog_bytes == 0 ? Json(explain_idle_repair(status)) : Json()},
        {"late", status.is_repair_late},
        {"eta_seconds", status.repair_eta ? Json(to_seconds(*status.repair_eta)) : Json()}}},
      {"rebalance", {{"backlog_bytes", status.rebalance_backlog_bytes}}},
      {"slow_disks", slow_disks},
      {"full_disks", describe_disks(status.full_disks)},
      {"failed_disks", describe_disks(status.failed_disks)}};
}

}  // namespace tierq::monitoring
