#include "cli/commands/activity_table.h"

#include <fmt/format.h>

#include "server/monitoring/overview_view.h"

namespace tierq::cli {
namespace {

std::string format_rate(double rate) { return fmt::format("{:.{}f}", rate, rate > 0 && rate < 10 ? 1 : 0); }

std::vector<Row> tabulate_classes(const Overview& overview) {
  std::vector<Row> rows = {{"CLASS", "DISK TIME", "UNITS/S", "RESERVED", "OPS/S", "READ P50", "READ P99", "WRITE P99"}};
  for (std::size_t index = 0; index < qos::kIoClassCount; ++index) {
    Row& row = rows.emplace_back(
        Row{std::string(kIoClassNames[index]), fmt::format("{:.1f}%", 100 * overview.disk_fractions[index])});
    if (index >= qos::kTierCount) continue;
    const Traffic& tier = overview.traffic.tiers[index];
    row.insert(row.end(), {format_rate(tier.service_rate), format_rate(overview.status.tier_reservations[index]),
                           format_rate(tier.operation_rate), format_latency(tier.read_latency.p50),
                           format_latency(tier.read_latency.p99), format_latency(tier.write_latency.p99)});
  }
  return rows;
}

std::string format_mean_latency(const ClassAmounts& rates) {
  return rates.completed_count > 0 ? format_latency(from_seconds(rates.latency_seconds / rates.completed_count)) : "-";
}

std::vector<Row> tabulate_tenants(const Overview& overview) {
  std::vector<Row> rows = {
      {"TENANT", "TIER", "UNITS/S", "RESERVED", "LIMIT", "OPS/S", "BUSY/S", "QUEUED", "LATENCY", "STORED", "THROTTLE"}};
  for (const auto& [name, policy, activity, cause, totals, storage, quota_bytes] : overview.tenants) {
    rows.push_back({name, std::string(monitoring::get_tier_name(policy.tier)), format_rate(activity.service_rate),
                    format_rate(policy.reservation), policy.limit ? format_rate(*policy.limit) : "-",
                    format_rate(activity.operation_rate), format_rate(activity.busy_rate),
                    std::to_string(activity.queued_count),
                    activity.operation_rate > 0 ? format_latency(activity.mean_latency) : "-",
                    storage ? format_byte_count(storage->byte_count) : "-",
                    cause == ThrottleCause::kNone ? "-" : std::string(monitoring::get_cause_name(cause))});
    for (const ClassOverview& entry : list_class_overviews(policy, activity, totals)) {
      rows.push_back({"  " + entry.name, "", format_rate(entry.rates.service), format_rate(entry.policy.reservation),
                      entry.policy.limit ? format_rate(*entry.policy.limit) : "-",
                      format_rate(entry.rates.completed_count), format_rate(entry.rates.busy_count),
                      fmt::format("{:.0f}", entry.rates.queued_count), format_mean_latency(entry.rates)});
    }
  }
  return rows;
}

}  // namespace

std::string format_latency(std::optional<Duration> latency) {
  if (!latency) return "-";
  const double seconds = to_seconds(*latency);
  return seconds < 1 ? fmt::format("{:.1f} ms", 1000 * seconds) : fmt::format("{:.2f} s", seconds);
}

void print_overview(const Overview& overview) {
  const auto& [ok_rate, busy_rate, client_error_rate, server_error_rate] = overview.traffic.request_rates;
  print_table({{"Health", monitoring::format_health(overview.status)},
               {"Requests", fmt::format("{}/s ok, {}/s busy, {}/s failed; gateways: {}; window: {:.0f} s",
                                        format_rate(ok_rate), format_rate(busy_rate), format_rate(server_error_rate),
                                        overview.traffic.gateway_count, to_seconds(overview.window))},
               {"Tenants", fmt::format("{} of {} shown, {} throttled", overview.tenants.size(),
                                       overview.matching_tenant_count, overview.throttled_tenant_count)}});
  fmt::print("\n");
  print_table(tabulate_classes(overview));
  fmt::print("\n");
  print_table(tabulate_tenants(overview));
}

std::vector<Row> tabulate_activity(const TenantOverview& tenant) {
  const TenantActivity& activity = tenant.activity;
  std::vector<Row> rows = {
      {"rate", fmt::format("{} units/s, {} operations/s", format_rate(activity.service_rate),
                           format_rate(activity.operation_rate))},
      {"admission", fmt::format("{} queued, backlogged {:.0f}% of the time, {} busy replies/s", activity.queued_count,
                                100 * activity.backlog_fraction, format_rate(activity.busy_rate))}};
  if (activity.operation_rate > 0) {
    rows.push_back({"latency", fmt::format("{} mean, {} max", format_latency(activity.mean_latency),
                                           format_latency(activity.max_latency))});
  }
  for (const ClassOverview& entry : list_class_overviews(tenant.policy, activity, tenant.totals)) {
    rows.push_back({"class " + entry.name,
                    fmt::format("{} units/s, {:.0f} queued, mean latency {}; reservation {}, weight {:.8g}, limit {}",
                                format_rate(entry.rates.service), entry.rates.queued_count,
                                format_mean_latency(entry.rates), format_rate(entry.policy.reservation),
                                entry.policy.weight, entry.policy.limit ? format_rate(*entry.policy.limit) : "none")});
  }
  if (tenant.storage) {
    rows.push_back({"stored", fmt::format("{} in {} objects", format_byte_count(tenant.storage->byte_count),
                                          tenant.storage->object_count)});
  }
  rows.push_back({"throttle", fmt::format("{}: {}", monitoring::get_cause_name(tenant.cause),
                                          monitoring::explain_throttling(tenant))});
  return rows;
}

}  // namespace tierq::cli
