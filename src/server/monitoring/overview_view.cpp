#include "server/monitoring/overview_view.h"

#include <fmt/format.h>

#include <cmath>

namespace tierq::monitoring {
namespace {

// Six decimal places resolve a microsecond, and halve the size of the history.
double round_number(double value) { return std::round(value * 1e6) / 1e6; }

Json describe_seconds(std::optional<Duration> duration) {
  return duration ? Json(round_number(to_seconds(*duration))) : Json();
}

Json describe_quantiles(const LatencyQuantiles& latency) {
  return {{"p50", describe_seconds(latency.p50)},
          {"p99", describe_seconds(latency.p99)},
          {"p999", describe_seconds(latency.p999)}};
}

Json describe_traffic(const Traffic& traffic) {
  return {{"units_per_second", round_number(traffic.service_rate)},
          {"operations_per_second", round_number(traffic.operation_rate)},
          {"read_seconds", describe_quantiles(traffic.read_latency)},
          {"write_seconds", describe_quantiles(traffic.write_latency)}};
}

template <std::size_t kSize>
Json describe_values(const std::array<std::string_view, kSize>& names, const std::array<double, kSize>& values) {
  Json result;
  for (std::size_t index = 0; index < kSize; ++index) result[std::string(names[index])] = round_number(values[index]);
  return result;
}

Json describe_class(const ClassOverview& entry) {
  const ClassAmounts& rates = entry.rates;
  Json result = describe_rates(entry.name, entry.policy);
  result["activity"] = {
      {"units_per_second", round_number(rates.service)},
      {"operations_per_second", round_number(rates.completed_count)},
      {"busy_replies_per_second", round_number(rates.busy_count)},
      {"queued", std::llround(rates.queued_count)},
      {"mean_seconds",
       rates.completed_count > 0 ? Json(round_number(rates.latency_seconds / rates.completed_count)) : Json()}};
  return result;
}

std::string_view get_disk_state(const DiskOverview& disk) {
  if (disk.is_failed) return "failed";
  if (disk.is_full) return "full";
  return disk.is_slow ? "slow" : "ok";
}

Json describe_node(const NodeOverview& node) {
  Json disks = Json::array();
  for (const DiskOverview& disk : node.disks)
    disks.push_back({{"state", get_disk_state(disk)}, {"speed", std::round(100.0 * disk.relative_speed) / 100}});
  return {{"id", node.id},
          {"state", node.is_up ? (node.is_draining ? "draining" : "up") : (node.is_out ? "out" : "down")},
          {"rack", node.rack},
          {"zone", node.zone},
          {"maintenance", node.is_in_maintenance},
          {"disks", disks},
          {"disk_time", describe_values(kIoClassNames, node.disk_fractions)},
          {"queued", node.queued_count},
          {"impaired_disks", node.impaired_disk_count},
          {"repair_backlog_bytes", node.repair_backlog_bytes},
          {"used_bytes", to_json_or_null(node.used_bytes)},
          {"free_bytes", to_json_or_null(node.free_bytes)}};
}

// One array for each series, which is a fraction of the size of one object for each sample.
Json describe_history(const std::vector<HistorySample>& samples) {
  Json history;
  for (const HistorySample& sample : samples) {
    history["age_seconds"].push_back(describe_seconds(sample.age));
    history["repair_backlog_bytes"].push_back(sample.repair_backlog_bytes);
    for (std::size_t index = 0; index < qos::kIoClassCount; ++index) {
      const std::string name(kIoClassNames[index]);
      history["disk_time"][name].push_back(round_number(sample.disk_fractions[index]));
      if (index >= qos::kTierCount) continue;
      const Traffic& tier = sample.tiers[index];
      history["read_p50_seconds"][name].push_back(describe_seconds(tier.read_latency.p50));
      history["read_p99_seconds"][name].push_back(describe_seconds(tier.read_latency.p99));
      history["read_p999_seconds"][name].push_back(describe_seconds(tier.read_latency.p999));
      history["write_p99_seconds"][name].push_back(describe_seconds(tier.write_latency.p99));
    }
  }
  return history;
}

template <typename T>
Json describe_list(const std::vector<T>& elements, Json (*describe)(const T&)) {
  Json list = Json::array();
  std::ranges::transform(elements, std::back_inserter(list), describe);
  return list;
}

}  // namespace

Json describe_rates(const std::string& name, const TenantPolicy& rates) {
  return {{"name", name},
          {"reservation", rates.reservation},
          {"weight", rates.weight},
          {"limit", to_json_or_null(rates.limit)}};
}

Json describe_tenant_overview(const TenantOverview& tenant) {
  Json result = {{"name", tenant.name}, {"tier", get_tier_name(tenant.policy.tier)}};
  result.update(describe_rates(tenant.name, tenant.policy));
  result.update(describe_activity(tenant));
  return result;
}

std::string_view get_cause_name(ThrottleCause cause) {
  constexpr std::array<std::string_view, 9> kNames = {
      "none", "spare_capacity", "cpu", "memory", "connections", "limit", "shed", "below_reservation", "class_limit"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::optional<TenantOrder> parse_tenant_order(std::string_view name) {
  const auto* const position = std::ranges::find(kTenantOrderNames, name);
  if (position == kTenantOrderNames.end()) return std::nullopt;
  return static_cast<TenantOrder>(position - kTenantOrderNames.begin());
}

std::string explain_throttling(const TenantOverview& tenant) {
  const TenantPolicy& policy = tenant.policy;
  const double rate = tenant.activity.service_rate;
  switch (tenant.cause) {
    case ThrottleCause::kNone:
      break;
    case ThrottleCause::kSpareCapacity:
      return fmt::format(
          "The disks are congested, and demand beyond the reservation of {:.8g} units/s shares the spare capacity at "
          "weight {:.8g}. Raise --reservation or --weight, or add nodes.",
          policy.reservation, policy.weight);
    case ThrottleCause::kCpu:
      return "Requests wait for the tenant's share of CPU time. Raise --reservation or --weight, or use "
             "more "
             "gateways.";
    case ThrottleCause::kMemory:
      return "Transfers hold the tenant's whole share of a gateway's buffers. Run fewer at once, use more gateways, or "
             "raise their buffer_memory.";
    case ThrottleCause::kConnections:
      return "Requests hold the tenant's whole share of a gateway's connections. Send fewer at once, use more "
             "gateways, "
             "or raise their s3.max_connections.";
    case ThrottleCause::kLimit:
      return fmt::format(
          "Requests wait for tokens of the limit of {:.8g} units/s. Raise --limit, or --burst for short peaks.",
          policy.limit.value_or(0));
    case ThrottleCause::kClassLimit:
      return "Requests wait for the limit of their traffic class. Raise that class's --limit.";
    case ThrottleCause::kShed:
      return fmt::format("The cluster is degraded and sheds {}. Restore capacity, or lower other reservations.",
                         rate < policy.reservation ? fmt::format("{} reservations", get_tier_name(policy.tier))
                                                   : "traffic beyond the reservations");
    case ThrottleCause::kBelowReservation:
      return fmt::format(
          "Backlogged at {:.0f} of the reserved {:.8g} units/s, although the tier is not shed. Check the gateways' "
          "CPU, "
          "and `tierq status` for nodes that are down.",
          rate, policy.reservation);
  }
  return tenant.activity.gateway_count == 0 ? "The tenant sends no requests." : "Requests are admitted as they arrive.";
}

Json describe_activity(const TenantOverview& tenant) {
  const TenantActivity& activity = tenant.activity;
  const auto describe_latency = [&](Duration latency) {
    return activity.operation_rate > 0 ? describe_seconds(latency) : Json();
  };
  return {{"activity",
           {{"units_per_second", round_number(activity.service_rate)},
            {"operations_per_second", round_number(activity.operation_rate)},
            {"busy_replies_per_second", round_number(activity.busy_rate)},
            {"queued", activity.queued_count},
            {"backlog_fraction", round_number(activity.backlog_fraction)},
            {"mean_seconds", describe_latency(activity.mean_latency)},
            {"max_seconds", describe_latency(activity.max_latency)},
            {"gateways", activity.gateway_count}}},
          {"classes", describe_list(list_class_overviews(tenant.policy, activity, tenant.totals), describe_class)},
          {"storage", describe_storage(tenant.storage)},
          {"throttle", {{"cause", get_cause_name(tenant.cause)}, {"explanation", explain_throttling(tenant)}}}};
}

Json describe_overview(const Overview& overview) {
  Json tiers;
  for (std::size_t tier = 0; tier < qos::kTierCount; ++tier) {
    tiers[std::string(kIoClassNames[tier])] = describe_traffic(overview.traffic.tiers[tier]);
  }
  Json result = {{"status", describe_status(overview.status)},
                 {"window_seconds", describe_seconds(overview.window)},
                 {"gateways", overview.traffic.gateway_count},
                 {"requests_per_second", describe_values(kOutcomeNames, overview.traffic.request_rates)},
                 {"traffic", describe_traffic(overview.traffic.total)},
                 {"tiers", tiers},
                 {"disk_time", describe_values(kIoClassNames, overview.disk_fractions)},
                 {"repaired_bytes", overview.repaired_bytes},
                 {"matching_tenants", overview.matching_tenant_count},
                 {"throttled_tenants", overview.throttled_tenant_count},
                 {"tenants", describe_list(overview.tenants, describe_tenant_overview)}};
  if (!overview.history.empty()) {
    result["nodes"] = describe_list(overview.nodes, describe_node);
    result["history"] = describe_history(overview.history);
  }
  return result;
}

}  // namespace tierq::monitoring
