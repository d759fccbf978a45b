#include <fmt/format.h>

#include "cli/commands/admin_command.h"
#include "cli/commands/output.h"
#include "server/monitoring/status_view.h"

namespace tierq::cli {
namespace {

std::string format_redundancy(const ClusterStatus& status) {
  std::string text = fmt::format("{} of {} groups complete", status.groups_by_missing_count[0], status.group_count);
  for (std::size_t missing = 1; missing < status.groups_by_missing_count.size(); ++missing) {
    const std::uint32_t count = status.groups_by_missing_count.at(missing);
    if (count > 0) text += fmt::format(", {} missing {} of {} shards", count, missing, kGroupSize);
  }
  return text;
}

std::string format_progress(std::uint64_t backlog_bytes, std::optional<double> rate, std::optional<Duration> eta) {
  return fmt::format("{} left{}{}", format_byte_count(backlog_bytes),
                     rate ? fmt::format(" at {}/s", format_byte_count(*rate)) : "",
                     eta ? ", done in " + format_interval(*eta) : "");
}

std::string format_repair(const ClusterStatus& status) {
  if (status.repair_backlog_bytes == 0) return std::string(monitoring::explain_idle_repair(status));
  return format_progress(status.repair_backlog_bytes, status.repair_bytes_per_second, status.repair_eta) +
         (status.is_repair_late ? "; repair_deadline cannot be met" : "");
}

std::string format_rebalance(const ClusterStatus& status) {
  std::string text = status.moving_slot_count > 0 && !status.storage ? "not known yet" : "no backlog";
  if (status.rebalance_backlog_bytes > 0) {
    text = format_progress(status.rebalance_backlog_bytes, status.rebalance_bytes_per_second, status.rebalance_eta);
  }
  return status.is_rebalance_paused ? text + "; paused" : text;
}

std::string format_scrub(const ClusterStatus& status) {
  if (!status.verification_age) return "not known yet";
  return "every shard was written or verified in the last " + format_interval(*status.verification_age);
}

std::string format_capacity(const ClusterStatus& status) {
  if (status.unmeasured_node_count == 0) {
    return fmt::format("{:.0f} units/s measured, {:.0f} nominal", status.capacity, status.nominal_capacity);
  }
  return fmt::format("{:.0f} units/s assumed, not measured: {} nodes have not read from a device", status.capacity,
                     status.unmeasured_node_count);
}

std::string format_storage(const ClusterStatus& status) {
  if (!status.storage) return "not known until most nodes have reported";
  return fmt::format("{} in {} objects; {} used, {} free", format_byte_count(status.storage->byte_count),
                     status.storage->object_count, format_byte_count(status.storage->shard_bytes),
                     format_byte_count(status.free_bytes));
}

std::string format_growth(const ClusterStatus& status) {
  if (!status.growth_bytes_per_second) return "not known until the leader has measured for 10 min";
  if (!status.days_until_full) return "none";
  return fmt::format("{} per day; the first node is full in {:.{}f} days",
                     format_byte_count(*status.growth_bytes_per_second * to_seconds(24h)), *status.days_until_full,
                     *status.days_until_full < 10 ? 1 : 0);
}

std::string format_reservations(const ClusterStatus& status) {
  const auto& [gold, silver, bronze] = status.tier_reservations;
  return fmt::format(
      "{:.0f} units/s, {:.1f}% of the capacity ({:.0f}% allowed): gold {:.0f}, silver {:.0f}, bronze {:.0f}",
      status.total_reservation, 100 * status.total_reservation / std::max(status.capacity, 1.0),
      100 * kMaxReservedFraction, gold, silver, bronze);
}

std::string format_upgrade(const UpgradeStatus& upgrade) {
  const char* state = upgrade.is_finalized ? "finalized" : "not finalized";
  if (!upgrade.blockers.empty()) return fmt::format("{}: {}", state, fmt::join(upgrade.blockers, "; "));
  return upgrade.is_finalized ? state : "not finalized: ready for `tierq upgrade finalize`";
}

std::string format_disk(DiskId disk) { return fmt::format("node {} disk {}", disk.node, disk.index); }

std::string format_disk(const SlowDisk& slow) {
  return fmt::format("{} at {:.0f}% speed", format_disk(slow.disk), 100 * slow.relative_speed);
}

template <typename Disk>
void add_disk_row(std::vector<Row>& rows, const char* label, const std::vector<Disk>& disks) {
  constexpr std::size_t kMaxListedCount = 8;
  std::vector<std::string> names;
  for (std::size_t index = 0; index < std::min(disks.size(), kMaxListedCount); ++index) {
    names.push_back(format_disk(disks[index]));
  }
  if (disks.size() > names.size()) names.push_back(fmt::format("and {} more", disks.size() - names.size()));
  if (!names.empty()) rows.push_back({label, fmt::format("{}", fmt::join(names, ", "))});
}

std::vector<Row> tabulate_status(const ClusterStatus& status) {
  std::vector<Row> rows = {
      {"Health", monitoring::format_health(status)},
      {"State", fmt::format("{}{}", status.get_state_name(), status.is_serving ? "" : " (not all groups serve yet)")},
      {"Shedding", status.shedding.empty() ? "nothing" : fmt::format("{}", fmt::join(status.shedding, ", "))},
      {"Nodes", fmt::format("{} up, {} down, {} out, {} draining", status.up_node_count, status.down_node_count,
                            status.out_node_count, status.draining_node_count)},
      {"Gateways", status.gateway_count ? std::to_string(*status.gateway_count) : "not known yet"},
      {"Capacity", format_capacity(status)},
      {"Reserved", format_reservations(status)},
      {"Headroom", monitoring::format_headroom(status)},
      {"Tenants", std::to_string(status.tenant_count)},
      {"Storage", format_storage(status)},
      {"Growth", format_growth(status)},
      {"Redundancy", format_redundancy(status)},
      {"Repair", format_repair(status)},
      {"Rebalance", format_rebalance(status)},
      {"Upgrade", format_upgrade(status.get_upgrade())},
      {"Scrub", format_scrub(status)},
      {"Leader", fmt::format("{}, epoch {}", status.leader_address, status.epoch)}};
  if (status.rollout) rows.push_back({"Rollout", monitoring::format_rollout(*status.rollout)});
  add_disk_row(rows, "Slow disks", status.slow_disks);
  add_disk_row(rows, "Full disks", status.full_disks);
  add_disk_row(rows, "Failed disks", status.failed_disks);
  return rows;
}

Task<Status> print_status(AdminClient& admin, bool json, bool check) {
  Result<ClusterStatus> status = co_await admin.get_status();
  if (status.ok() && monitoring::assess_health(*status).problems.empty())
    status = co_await admin.get_confirmed_status();
  if (!status.ok()) co_return status.status();
  json ? print_json(monitoring::describe_status(*status)) : print_table(tabulate_status(*status));
  if (!check || monitoring::assess_health(*status).problems.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError("the cluster is not healthy");
}

}  // namespace

void add_status_command(CLI::App& program) {
  const auto check = std::make_shared<bool>();
  CLI::App& command = *program.add_subcommand("status", "Show health, capacity, redundancy and repair");
  command.add_flag("--check", *check, "Exit with code 1 unless the cluster is healthy");
  set_admin_action(command, [check](AdminClient& admin, bool json) { return print_status(admin, json, *check); });
}

}  // namespace tierq::cli
