#include "bench/report/json.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "bench/report/format.h"

namespace tierq::report {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<const char*, kRequestKindCount> kLatencyKeys = {"stripe_read_ms", "small_read_ms", "large_read_ms",
                                                                     "write_ms"};

template <typename T>
Json encode_optional(const std::optional<T>& value) {
  return value ? Json(*value) : Json(nullptr);
}

Json encode_percentile(double value) {
  return std::isnan(value) ? Json(nullptr) : Json(std::min(value, std::numeric_limits<double>::max()));
}

Json encode_interval(history::Interval interval) {
  return {{"begin_s", to_seconds(interval.begin)},
          {"end_s", interval.end < history::kForever ? Json(to_seconds(interval.end)) : Json(nullptr)}};
}

Json encode_latency(const LatencySummary& summary) {
  return {{"p50", encode_percentile(summary.p50)},   {"p99", encode_percentile(summary.p99)},
          {"p999", encode_percentile(summary.p999)}, {"worst_window_p99", encode_percentile(summary.worst_window_p99)},
          {"requests", summary.request_count},       {"failed_requests", summary.failed_count}};
}

Json encode_verdict(const check::Verdict& verdict) {
  Json json = {{"status", get_status_name(verdict.status)},
               {"worst_window", verdict.worst_window ? encode_interval(*verdict.worst_window) : Json(nullptr)},
               {"margin", encode_optional(verdict.margin)},
               {"excused_fraction", verdict.excused_fraction},
               {"message", verdict.message},
               {"broken_windows", Json::array()},
               {"broken_tenants", Json::array()}};
  for (const history::Interval window : check::merge_intervals(verdict.broken_windows)) {
    json["broken_windows"].push_back(encode_interval(window));
  }
  for (const auto& [name, tenant] : verdict.broken_tenants) {
    json["broken_tenants"].push_back({{"name", name},
                                      {"tier", check::get_tier_name(static_cast<std::size_t>(tenant.tier))},
                                      {"margin", tenant.margin},
                                      {"worst_window", encode_interval(tenant.worst_window)}});
  }
  if (verdict.uncorrected_margin) json["margin_without_work_in_flight"] = *verdict.uncorrected_margin;
  return json;
}

Json encode_report(const RunReport& report) {
  const history::RunMetadata& metadata = report.metadata;
  Json json = {{"scenario", metadata.scenario},
               {"runtime", metadata.runtime},
               {"policy", metadata.policy},
               {"seed", metadata.seed},
               {"size_scale", metadata.size_scale},
               {"cold_size_scale", encode_optional(metadata.cold_size_scale)},
               {"protocol", metadata.uses_s3 ? "s3" : "native"},
               {"signed_payloads", metadata.uses_s3 && metadata.signs_payloads},
               {"encrypted", metadata.is_encrypted},
               {"trace_hash", metadata.trace_hash ? Json(fmt::format("{:016x}", *metadata.trace_hash)) : Json(nullptr)},
               {"file_system", metadata.file_system},
               {"startup_s", encode_optional(metadata.startup_seconds)},
               {"max_node_resident_bytes", encode_optional(metadata.max_node_resident_bytes)},
               {"duration_s", to_seconds(report.duration)},
               {"nodes", report.node_count},
               {"disks_per_node", report.disks_per_node},
               {"gateways", report.gateway_count},
               {"tenants", report.tenant_count},
               {"faults", Json::array()},
               {"refusals", Json::array()}};
  if (const std::optional<history::DeviceActivity>& activity = metadata.device_activity) {
    json["devices"] = {{"busy_s", to_seconds(activity->busy_time)},
                       {"reads", activity->read_count},
                       {"writes", activity->write_count}};
  }
  for (const FaultMark& fault : report.faults) {
    json["faults"].emplace_back(encode_interval(fault.interval))["description"] = fault.label;
  }
  for (const history::Refusal& refusal : report.refusals) {
    json["refusals"].push_back({{"time_s", to_seconds(refusal.time)}, {"message", refusal.message}});
  }
  for (const check::Verdict& verdict : report.promises) json["promises"][verdict.promise] = encode_verdict(verdict);
  for (std::size_t kind = 0; kind < kRequestKindCount; ++kind) {
    json[kLatencyKeys[kind]] = {{"before_fault", encode_latency(report.latencies[kind].before_fault)},
                                {"during_repair", encode_latency(report.latencies[kind].during_repair)}};
  }
  const RepairSummary& repair = report.repair;
  json["repair"] = {{"disk_share", repair.disk_share},
                    {"modeled_bytes_per_second", repair.modeled_bytes_per_second},
                    {"seconds_to_full_redundancy", encode_optional(repair.seconds_to_full_redundancy)},
                    {"projected_seconds", encode_optional(repair.projected_seconds)},
                    {"cold_sample_fraction", metadata.cold_sample_fraction},
                    {"seconds_under_load", repair.pending_seconds},
                    {"restored_bytes", repair.restored_bytes},
                    {"restored_bytes_per_second", repair.restored_bytes_per_second},
                    {"useful_fraction", repair.useful_fraction}};
  json.update({{"requests_per_second", report.requests_per_second},
               {"tenant_disk_utilization", report.tenant_disk_utilization},
               {"redundant_disk_utilization", report.redundant_disk_utilization},
               {"cache_hit_fraction", report.cache_hit_fraction},
               {"cpu_us_per_request", encode_optional(report.cpu_us_per_request)},
               {"calls_per_request", encode_optional(report.calls_per_request)},
               {"packets_per_request", encode_optional(report.packets_per_request)},
               {"wakeups_per_request", encode_optional(report.wakeups_per_request)},
               {"max_queued_requests", report.max_queued_requests},
               {"requests", report.request_count},
               {"failed_requests", report.failed_request_count},
               {"attempts", report.attempts.total},
               {"busy_replies", report.attempts.busy},
               {"timeouts", report.attempts.timeout},
               {"errors", report.attempts.error}});
  json["clients"] = {{"kept_up", report.client_lag.kept_up},
                     {"p99_lag_ms", 1000 * to_seconds(report.client_lag.p99)},
                     {"max_lag_ms", 1000 * to_seconds(report.client_lag.maximum)},
                     {"unsent_requests", report.client_lag.unsent_count}};
  if (const auto& cpu = report.cpu_time) {
    json["cpu_seconds"] = {{"gateways", to_seconds(cpu->gateways)},
                           {"nodes", to_seconds(cpu->nodes)},
                           {"controllers", to_seconds(cpu->controllers)},
                           {"clients", to_seconds(cpu->clients)}};
  }
  return json;
}

std::string dump_json(const Json& json) { return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n'; }

}  // namespace

std::string render_report_json(const RunReport& report) { return dump_json(encode_report(report)); }

std::string render_comparison_json(std::span<const RunReport> reports) {
  Json json = {{"scenario", reports.front().metadata.scenario}};
  for (const RunReport& report : reports) json["runs"].push_back(encode_report(report));
  return dump_json(json);
}

}  // namespace tierq::report
