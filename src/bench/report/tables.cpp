#include "bench/report/tables.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "bench/report/format.h"

namespace tierq::report {
namespace {

constexpr std::array<std::string_view, kRequestKindCount> kKindLabels = {"Stripe reads", "Small reads", "Large reads",
                                                                         "Writes"};

Table make_policy_table(std::span<const RunReport> reports, std::string first_header, char alignment) {
  Table table{.alignment = "l" + std::string(reports.size(), alignment), .rows = {{std::move(first_header)}}};
  for (const RunReport& report : reports) table.rows[0].push_back(report.metadata.policy);
  return table;
}

std::string list_broken_promises(const RunReport& report) {
  std::vector<std::string_view> names;
  for (const check::Verdict& verdict : report.promises) {
    if (verdict.status == check::PromiseStatus::kBroken) names.push_back(verdict.promise);
  }
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

std::string_view describe_protocol(const history::RunMetadata& metadata) {
  if (!metadata.uses_s3) return "native protocol";
  return metadata.signs_payloads ? "S3 with SigV4 and SHA-256 of uploads up to one stripe"
                                 : "S3 with SigV4 and unsigned payloads";
}

}  // namespace

std::string describe_run(const RunReport& report) {
  const history::RunMetadata& metadata = report.metadata;
  return fmt::format(
      "{}{}, {} nodes x {} disks, {} gateways, {} tenants, {:g} s, {}{}, size scale {}{}, seed {}",
      metadata.runtime == "sim" ? "Simulator" : "Real processes",
      metadata.file_system.empty() || metadata.runtime == "sim" ? "" : " on " + metadata.file_system, report.node_count,
      report.disks_per_node, report.gateway_count, report.tenant_count, to_seconds(report.duration),
      describe_protocol(metadata), metadata.is_encrypted ? " over TLS" : "", metadata.size_scale,
      metadata.cold_size_scale ? fmt::format(" (cold data {})", *metadata.cold_size_scale) : "", metadata.seed);
}

Table build_promise_table(const RunReport& report) {
  Table table{.alignment = "llrrrl", .rows = {{"Promise", "Status", "Margin", "Worst window", "Excused", "Detail"}}};
  for (const check::Verdict& verdict : report.promises) {
    table.rows.push_back(
        {verdict.promise, std::string(get_status_name(verdict.status)),
         verdict.margin ? fmt::format("{:+.1f}%", 100 * *verdict.margin) : "-", format_window(verdict.worst_window),
         verdict.excused_fraction > 0 ? fmt::format("{:.3f}%", 100 * verdict.excused_fraction) : "-", verdict.message});
  }
  return table;
}

Table build_broken_tenant_table(const RunReport& report) {
  Table table{.alignment = "lllrrl", .rows = {{"Tenant", "Tier", "Promise", "Margin", "Worst window", "Detail"}}};
  for (const check::Verdict& verdict : report.promises) {
    std::vector<std::pair<double, std::string>> names;
    names.reserve(verdict.broken_tenants.size());
    for (const auto& [name, tenant] : verdict.broken_tenants) names.emplace_back(tenant.margin, name);
    std::ranges::sort(names);
    for (const auto& [margin, name] : names) {
      const check::BrokenTenant& tenant = verdict.broken_tenants.at(name);
      table.rows.push_back({name, std::string(check::get_tier_name(static_cast<std::size_t>(tenant.tier))),
                            verdict.promise, fmt::format("{:+.1f}%", 100 * margin), format_window(tenant.worst_window),
                            tenant.message});
    }
  }
  return table;
}

Table build_latency_table(const RunReport& report) {
  Table table{.alignment = "llrrrrrr",
              .rows = {{"Latency", "Phase", "Requests", "Failed", "p50", "p99", "p99.9", "Worst 10 s p99"}}};
  for (std::size_t kind = 0; kind < kRequestKindCount; ++kind) {
    const auto add_row = [&](const std::string& phase, const LatencySummary& summary) {
      if (summary.request_count == 0) return;
      table.rows.push_back({std::string(kKindLabels[kind]), phase, format_count(summary.request_count),
                            format_count(summary.failed_count), format_milliseconds(summary.p50),
                            format_milliseconds(summary.p99), format_milliseconds(summary.p999),
                            format_milliseconds(summary.worst_window_p99)});
    };
    add_row(report.faults.empty() ? "whole run" : "before fault", report.latencies[kind].before_fault);
    add_row(report.repair.pending_seconds > 0 ? "during repair" : "after fault", report.latencies[kind].during_repair);
  }
  return table;
}

Table build_figure_table(std::span<const RunReport> reports) {
  Table table = make_policy_table(reports, "Figure", 'r');
  const auto add_row = [&](const std::string& label, const auto& format_value) {
    std::vector<std::string>& row = table.rows.emplace_back(1, label);
    for (const RunReport& report : reports) row.push_back(format_value(report));
  };
  const auto add_p99_row = [&](const std::string& label, RequestKind kind) {
    add_row(label, [&](const auto& run) { return format_milliseconds(run.get_latency(kind).during_repair.p99); });
  };
  const bool is_sampled = reports.front().metadata.cold_sample_fraction < 1;
  add_p99_row("Stripe-read p99 during repair", RequestKind::kStripeRead);
  add_row("Repair rate (disk traffic)",
          [](const auto& run) { return format_bytes(run.repair.modeled_bytes_per_second) + "/s"; });
  add_row("Repair's share of disk time", [](const auto& run) { return format_percentage(run.repair.disk_share); });
  if (is_sampled) {
    add_row("Cold data in the sample",
            [](const auto& run) { return fmt::format("{:.2g}%", 100 * run.metadata.cold_sample_fraction); });
  }
  add_row("Repair of all data at this rate",
          [](const auto& run) { return format_seconds(run.repair.projected_seconds); });
  add_row(is_sampled ? "Fault to the sample's full redundancy" : "Fault to full redundancy",
          [](const auto& run) { return format_seconds(run.repair.seconds_to_full_redundancy); });
  if (reports.size() > 1) {
    add_p99_row("Small-read p99 during repair", RequestKind::kSmallRead);
  }
  add_p99_row("Write p99 during repair", RequestKind::kWrite);
  add_row("Requests per second", [](const auto& run) { return format_count(run.requests_per_second); });
  add_row("Disk utilization by tenants",
          [](const auto& run) { return format_percentage(run.tenant_disk_utilization); });
  add_row("Redundant disk time", [](const auto& run) { return format_percentage(run.redundant_disk_utilization); });
  add_row("Merged shard reads", [](const auto& run) { return format_percentage(run.cache_hit_fraction); });
  add_row("CPU per request",
          [](const auto& run) { return run.cpu_us_per_request ? format_count(*run.cpu_us_per_request) + " us" : "-"; });
  const auto add_ratio_row = [&](const std::string& label, std::optional<double> RunReport::* member) {
    add_row(label, [&](const auto& run) { return run.*member ? fmt::format("{:.1f}", *(run.*member)) : "-"; });
  };
  add_ratio_row("Gateways' calls per request", &RunReport::calls_per_request);
  add_ratio_row("Packets per request", &RunReport::packets_per_request);
  add_ratio_row("Wake-ups per request", &RunReport::wakeups_per_request);
  add_row("Clients kept up", [](const auto& run) { return run.client_lag.kept_up ? "yes" : "NO"; });
  add_row("Clients' p99 lag",
          [](const auto& run) { return format_milliseconds(1000 * to_seconds(run.client_lag.p99)); });
  add_row("Most queued requests", [](const auto& run) { return format_count(run.max_queued_requests); });
  add_row("Failed requests", [](const auto& run) { return format_count(run.failed_request_count); });
  add_row("Busy replies", [](const auto& run) { return format_count(run.attempts.busy); });
  add_row("Timeouts", [](const auto& run) { return format_count(run.attempts.timeout); });
  add_row("Errors", [](const auto& run) { return format_count(run.attempts.error); });
  return table;
}

Table build_headline_table(std::span<const RunReport> reports) {
  Table table{.alignment = "lrrrrrrll",
              .rows = {{"Policy", "p99 before", "p99 in repair", "Repair rate", "Repair share", "Worst 10 s p99",
                        "p99.9 in repair", "Clients kept up", "Broken promises"}}};
  for (const RunReport& report : reports) {
    const LatencyReport& latency = report.get_latency(RequestKind::kStripeRead);
    table.rows.push_back(
        {report.metadata.policy, format_milliseconds(latency.before_fault.p99),
         format_milliseconds(latency.during_repair.p99), format_bytes(report.repair.modeled_bytes_per_second) + "/s",
         format_percentage(report.repair.disk_share), format_milliseconds(latency.during_repair.worst_window_p99),
         format_milliseconds(latency.during_repair.p999), report.client_lag.kept_up ? "yes" : "NO",
         list_broken_promises(report)});
  }
  return table;
}

Table build_status_table(std::span<const RunReport> reports) {
  Table table = make_policy_table(reports, "Promise", 'l');
  for (std::size_t index = 0; index < reports.front().promises.size(); ++index) {
    std::vector<std::string>& row = table.rows.emplace_back(1, reports.front().promises[index].promise);
    for (const RunReport& report : reports) row.emplace_back(get_status_name(report.promises.at(index).status));
  }
  return table;
}

}  // namespace tierq::report
