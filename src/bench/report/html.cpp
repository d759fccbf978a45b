#include "bench/report/html.h"

#include <fmt/format.h>

#include <cmath>

#include "bench/report/chart.h"
#include "bench/report/format.h"
#include "bench/report/page.h"

namespace tierq::report {
namespace {

constexpr const char* kBlue = "#2563c9";
constexpr const char* kOrange = "#e07b22";
constexpr const char* kGreen = "#1f9160";
constexpr const char* kPurple = "#8a56c2";
constexpr const char* kGray = "#aab2bd";
constexpr const char* kBlack = "#1c2430";
constexpr std::array kPolicyColors = {kBlue, kOrange, kGreen, kPurple, kBlack, kGray};
constexpr std::array kClassColors = {"#e3b23c", "#a9b4c2", "#b9794a", kBlue, kGreen, kPurple};
constexpr std::array kClassLabels = {"gold", "silver", "bronze", "repair", "rebalance", "scrub"};

// Returns an empty string unless `html` shows such a latency.
std::string explain_infinity(std::string_view html) {
  if (html.find("infinite") == std::string_view::npos) return "";
  return render_note(
      "A request that never succeeded counts as infinitely slow. A percentile is infinite if it falls on such a "
      "request: for p99, if more than 1% of the requests were refused or failed on every attempt.");
}

std::string render_cards(const RunReport& report) {
  const LatencyReport& latency = report.get_latency(RequestKind::kStripeRead);
  const auto count_promises = [&](check::PromiseStatus status) {
    return std::ranges::count(report.promises, status, &check::Verdict::status);
  };
  const auto held_count = count_promises(check::PromiseStatus::kHeld);
  const auto broken_count = count_promises(check::PromiseStatus::kBroken);
  const bool repaired = report.repair.pending_seconds > 0;
  const auto explain_p99 = [](const LatencySummary& summary) {
    return std::isinf(summary.p99) ? "over 1% never succeeded; " : "";
  };
  std::string html;
  if (latency.during_repair.request_count > 0) {
    html += render_card(
        repaired ? "Stripe-read p99 during repair" : "Stripe-read p99 after the fault",
        format_milliseconds(latency.during_repair.p99),
        explain_p99(latency.during_repair) + format_milliseconds(latency.before_fault.p99) + " before the fault");
  } else if (latency.before_fault.request_count > 0) {
    html += render_card(
        "Stripe-read p99", format_milliseconds(latency.before_fault.p99),
        explain_p99(latency.before_fault) + format_milliseconds(latency.before_fault.p50) + " at the median");
  }
  if (repaired) {
    html += render_card("Repair rate", format_bytes(report.repair.modeled_bytes_per_second) + "/s",
                        format_percentage(report.repair.disk_share) + " of disk time");
  }
  html += render_card("Requests per second", format_count(report.requests_per_second),
                      format_percentage(report.tenant_disk_utilization) + " disk utilization");
  html += render_card(
      "Promises", broken_count > 0 ? fmt::format("{} broken", broken_count) : "None broken",
      fmt::format("{} held, {} not exercised", held_count, count_promises(check::PromiseStatus::kNotExercised)),
      broken_count > 0);
  return render_columns(html);
}

std::string render_latency_charts(const RunReport& report) {
  const auto render_kind = [&](std::string title, RequestKind kind) {
    const LatencyReport& latency = report.get_latency(kind);
    return render_chart(
        {.title = std::move(title),
         .scale = Scale::kMilliseconds,
         .lines = {{"p50", latency.p50, kGreen}, {"p99", latency.p99, kBlue}, {"p99.9", latency.p999, kGray}}},
        report.step, report.faults);
  };
  return render_kind("Stripe reads", RequestKind::kStripeRead) +
         render_columns(render_kind("Small reads", RequestKind::kSmallRead) +
                        render_kind("Writes", RequestKind::kWrite)) +
         render_kind("Reads of several stripes", RequestKind::kLargeRead);
}

std::vector<history::Interval> list_broken_windows(const RunReport& report, std::size_t tier) {
  std::vector<history::Interval> windows;
  for (const check::Verdict& verdict : report.promises) {
    for (const auto& [name, tenant] : verdict.broken_tenants) {
      if (static_cast<std::size_t>(tenant.tier) != tier) continue;
      windows.insert(windows.end(), tenant.windows.begin(), tenant.windows.end());
    }
  }
  return check::merge_intervals(std::move(windows));
}

std::string render_tier_charts(const RunReport& report) {
  std::string html;
  for (std::size_t tier = 0; tier < check::kTierCount; ++tier) {
    const TierSeries& series = report.tiers[tier];
    const bool partly_limited = !series.limited_completed.empty();
    html += render_chart({.title = kClassLabels[tier],
                          .lines = {{"completed", series.completed, kBlue},
                                    {"demand", series.demand, kGray},
                                    {"reservation", series.reservation, kGreen, true},
                                    {"completed by tenants with a limit", series.limited_completed, kOrange},
                                    {partly_limited ? "their limit" : "limit", series.limit, kOrange, true}},
                          .broken_windows = list_broken_windows(report, tier),
                          .height = 125},
                         report.step, report.faults);
  }
  return html;
}

std::string render_disk_charts(const RunReport& report) {
  Chart disk_time{.title = "Disk time by class", .scale = Scale::kStackedFraction};
  for (std::size_t io_class = 0; io_class < qos::kIoClassCount; ++io_class) {
    disk_time.lines.push_back({kClassLabels[io_class], report.disk_fractions[io_class], kClassColors[io_class]});
  }
  return render_chart(std::move(disk_time), report.step, report.faults) +
         render_chart({.title = "Repair backlog",
                       .scale = Scale::kBytes,
                       .lines = {{"modeled bytes to rebuild", report.repair_backlog_bytes, kBlue}},
                       .height = 145},
                      report.step, report.faults) +
         render_chart({.title = "Queued requests",
                       .lines = {{"gateways and nodes", report.queued_requests, kPurple}},
                       .height = 125},
                      report.step, report.faults);
}

}  // namespace

std::string render_report_html(const RunReport& report) {
  const Table tenants = build_broken_tenant_table(report);
  const std::string latency = render_latency_charts(report) + render_table(build_latency_table(report), "stacked");
  return render_page(
      fmt::format("{}, policy {}", report.metadata.scenario, report.metadata.policy), describe_run(report),
      render_cards(report) +
          render_section("Promises", render_table(build_promise_table(report), "stacked") +
                                         render_timeline(report.duration, report.promises, report.faults)) +
          render_section("Tenants with a broken promise",
                         tenants.rows.size() > 1 ? render_table(tenants, "stacked scrolling") : "") +
          render_section("Latency", explain_infinity(latency) + latency) +
          render_section("Rate of each tier, in I/O units per second", render_tier_charts(report)) +
          render_section("Disks and repair", render_disk_charts(report)) +
          render_section("Figures", render_table(build_figure_table({&report, 1}))));
}

std::string render_comparison_html(std::span<const RunReport> reports) {
  const RunReport& first = reports.front();
  const auto render_policies = [&](Chart chart, const auto& get_series) {
    for (std::size_t index = 0; index < reports.size(); ++index) {
      chart.lines.push_back(
          {reports[index].metadata.policy, get_series(reports[index]), kPolicyColors[index % kPolicyColors.size()]});
    }
    return render_chart(std::move(chart), first.step, first.faults);
  };
  const auto render_p99 = [&](std::string title, RequestKind kind) {
    return render_policies({.title = std::move(title), .scale = Scale::kMilliseconds},
                           [&](const RunReport& report) { return report.get_latency(kind).p99; });
  };
  const std::string charts = render_p99("Stripe-read p99", RequestKind::kStripeRead) +
                             render_policies({.title = "Repair backlog", .scale = Scale::kBytes},
                                             [](const RunReport& report) { return report.repair_backlog_bytes; }) +
                             render_columns(render_p99("Small-read p99", RequestKind::kSmallRead) +
                                            render_p99("Write p99", RequestKind::kWrite));
  const std::string latency = render_table(build_headline_table(reports)) + charts;
  return render_page(first.metadata.scenario + ": policies compared", describe_run(first),
                     render_section("Stripe-read latency and repair", explain_infinity(latency) + latency) +
                         render_section("Promises", render_table(build_status_table(reports))) +
                         render_section("Faults", render_timeline(first.duration, {}, first.faults)) +
                         render_section("Figures", render_table(build_figure_table(reports))));
}

}  // namespace tierq::report
