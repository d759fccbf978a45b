#include <fmt/format.h>

#include <future>
#include <limits>

#include "base/layout.h"
#include "bench/check/promises.h"
#include "bench/check/repair_usage.h"
#include "bench/report/client_lag.h"
#include "bench/report/format.h"
#include "bench/report/latency_table.h"
#include "bench/report/report.h"

namespace tierq::report {
namespace {

using check::DiskUsage;
using check::RunView;
using check::TickSeries;
using history::Interval;
using history::Operation;
using history::Outcome;

constexpr std::size_t kMaxStepCount = 240;
constexpr std::size_t kMinTicksPerStep = 5;
constexpr double kNoData = std::numeric_limits<double>::quiet_NaN();

double divide_or_zero(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

// Evaluates `get_value` on each step before `end`.
template <typename GetValue>
Series build_series(Duration step, Duration end, GetValue get_value) {
  Series series;
  for (Duration begin{}; begin < end; begin += step) {
    series.push_back(get_value(Interval{.begin = begin, .end = std::min(begin + step, end)}));
  }
  return series;
}

double find_peak(const TickSeries& series, Interval interval) {
  double peak = 0;
  const std::size_t end = std::min(series.get_tick_count(), check::count_ticks(interval.end));
  for (std::size_t tick = check::count_ticks(interval.begin); tick < end; ++tick) {
    peak = std::max(peak, series.get_value(tick));
  }
  return peak;
}

// Deletes, listings and gets that find nothing reach no disk, so they belong to no kind.
std::optional<RequestKind> classify_request(const history::Attempt& attempt) {
  if (attempt.operation == Operation::kPut) return RequestKind::kWrite;
  if (attempt.operation != Operation::kGet || attempt.outcome == Outcome::kNotFound) return std::nullopt;
  if (attempt.modeled_bytes <= kMaxSmallObjectSize) return RequestKind::kSmallRead;
  return attempt.modeled_bytes <= kStripeSize ? RequestKind::kStripeRead : RequestKind::kLargeRead;
}

// The start of the tick of the first fault, or the end of the run. A policy change or a scrub is not a fault.
Duration find_fault_time(const history::RunRecord& record) {
  Duration time = record.duration;
  for (const history::Fault& fault : record.faults) {
    if (fault.action == history::Action::kSetTenants || fault.action == history::Action::kScrub) continue;
    time = std::min(time, check::get_window(check::get_tick_index(fault.interval.begin)).begin);
  }
  return time;
}

// A restarted gateway counts from zero again.
std::uint64_t count_gateway_calls(const history::RunRecord& record) {
  std::uint64_t total = 0;
  for (const std::vector<history::GatewaySample>& samples : record.samples.gateways) {
    for (std::size_t index = 1; index < samples.size() && samples[index].time <= record.duration; ++index) {
      const std::uint64_t count = samples[index].call_count;
      const std::uint64_t previous = samples[index - 1].call_count;
      if (samples[index].time > Duration::zero()) total += count >= previous ? count - previous : count;
    }
  }
  return total;
}

void analyze_requests(const RunView& view, Interval repair_phase, RunReport& report) {
  const history::RunRecord& record = view.get_record();
  // The phases count a request that is in flight at the fault after it. In a chart, that would gather every slow
  // request of the preceding seconds in one step.
  std::vector chart_tables(kRequestKindCount, LatencyTable(check::count_ticks(record.duration)));
  std::vector phase_tables = chart_tables;
  std::uint64_t completed_count = 0;
  for (std::size_t tenant = 0; tenant < record.tenants.size(); ++tenant) {
    for (const check::Request& request : view.build_requests(tenant)) {
      const history::Attempt& attempt = request.last_attempt;
      const bool succeeded = attempt.is_success();
      ++report.request_count;
      report.failed_request_count += succeeded ? 0 : 1;
      completed_count += succeeded && Interval{.end = record.duration}.contains(attempt.completed) ? 1 : 0;
      if (const auto kind = classify_request(attempt)) {
        const bool spans_fault = repair_phase.begin < record.duration && attempt.completed > repair_phase.begin;
        const auto latency = succeeded ? std::optional(attempt.completed - attempt.scheduled) : std::nullopt;
        chart_tables[static_cast<std::size_t>(*kind)].add_request(attempt.scheduled, latency);
        phase_tables[static_cast<std::size_t>(*kind)].add_request(
            spans_fault ? std::max(attempt.scheduled, repair_phase.begin) : attempt.scheduled, latency);
      }
    }
  }
  for (std::size_t kind = 0; kind < kRequestKindCount; ++kind) {
    chart_tables[kind].sort_latencies();
    phase_tables[kind].sort_latencies();
    const auto build_percentiles = [&](double fraction) {
      return build_series(report.step, record.duration,
                          [&](Interval step) { return chart_tables[kind].get_percentile(step, fraction); });
    };
    report.latencies[kind] = {.before_fault = phase_tables[kind].summarize_interval({.end = repair_phase.begin}),
                              .during_repair = phase_tables[kind].summarize_interval(repair_phase),
                              .p50 = build_percentiles(0.5),
                              .p99 = build_percentiles(0.99),
                              .p999 = build_percentiles(0.999)};
  }
  report.requests_per_second = divide_or_zero(static_cast<double>(completed_count), to_seconds(record.duration));
  const auto divide_by_requests = [&](std::optional<std::uint64_t> count) -> std::optional<double> {
    if (!count || completed_count == 0) return std::nullopt;
    return static_cast<double>(*count) / static_cast<double>(completed_count);
  };
  report.calls_per_request = divide_by_requests(count_gateway_calls(record));
  report.packets_per_request = divide_by_requests(record.metadata.packet_count);
  report.wakeups_per_request = divide_by_requests(record.metadata.wakeup_count);
  if (const auto& cpu = record.cpu_time; cpu && completed_count > 0) {
    report.cpu_us_per_request =
        1e6 * to_seconds(cpu->gateways + cpu->nodes + cpu->controllers) / static_cast<double>(completed_count);
  }
}

AttemptCounts count_attempts(const std::vector<history::Attempt>& attempts) {
  AttemptCounts counts{.total = attempts.size()};
  for (const history::Attempt& attempt : attempts) {
    const std::string_view status = get_outcome_name(attempt.outcome);
    counts.busy += status == "busy" ? 1 : 0;
    counts.timeout += status == "timeout" ? 1 : 0;
    counts.error += status == "error" ? 1 : 0;
  }
  return counts;
}

// Units per tick.
struct TierTotals {
  explicit TierTotals(std::size_t tick_count)
      : demand(tick_count), completed(tick_count), reservation(tick_count), limit(tick_count), limited(tick_count) {}

  TickSeries demand;
  TickSeries completed;
  TickSeries reservation;
  TickSeries limit;
  TickSeries limited;
  bool has_unlimited_tenant = false;
};

void add_tenant(const RunView& view, std::size_t tenant_index, std::vector<TierTotals>& tiers) {
  const history::TenantRecord& tenant = view.get_record().tenants[tenant_index];
  const auto get_totals = [&](const TenantPolicy& policy) -> TierTotals& {
    return tiers[static_cast<std::size_t>(policy.tier)];
  };
  for (const check::WorkItem& item : view.build_work_items(tenant_index)) {
    const TenantPolicy& policy = check::get_policy(tenant, item.finished);
    TierTotals& totals = get_totals(policy);
    totals.demand.add_at(item.scheduled, item.price_units);
    if (item.served) totals.completed.add_at(item.finished, item.price_units);
    if (item.served && policy.limit) totals.limited.add_at(item.finished, item.price_units);
  }
  for (std::size_t index = 0; index < tenant.policies.size(); ++index) {
    const auto& [from, policy, command_latency] = tenant.policies[index];
    const Interval interval{
        .begin = from, .end = index + 1 < tenant.policies.size() ? tenant.policies[index + 1].from : history::kForever};
    TierTotals& totals = get_totals(policy);
    totals.reservation.add_over(interval, policy.reservation * to_seconds(interval.get_length()));
    totals.limit.add_over(interval, policy.limit.value_or(0) * to_seconds(interval.get_length()));
    totals.has_unlimited_tenant = totals.has_unlimited_tenant || !policy.limit;
  }
}

void analyze_tiers(const RunView& view, RunReport& report) {
  std::vector tiers(check::kTierCount, TierTotals(check::count_ticks(report.duration)));
  for (std::size_t tenant = 0; tenant < report.tenant_count; ++tenant) add_tenant(view, tenant, tiers);
  const auto build_rates = [&](const TickSeries& units) {
    if (units.get_sum() <= 0) return Series{};
    return build_series(report.step, report.duration, [&](Interval step) {
      return units.get_sum(step) / to_seconds(check::kTick * check::count_ticks(step.get_length()));
    });
  };
  for (std::size_t tier = 0; tier < check::kTierCount; ++tier) {
    const TierTotals& totals = tiers[tier];
    report.tiers[tier] = {.demand = build_rates(totals.demand),
                          .completed = build_rates(totals.completed),
                          .reservation = build_rates(totals.reservation),
                          .limit = build_rates(totals.limit),
                          .limited_completed = totals.has_unlimited_tenant ? build_rates(totals.limited) : Series{}};
  }
}

void analyze_disks(const DiskUsage& usage, RunReport& report) {
  const Interval run{.end = report.duration};
  const double live_time = usage.live_time.get_sum(run);
  double tenant_time = -usage.redundant_time.get_sum(run);
  for (std::size_t tier = 0; tier < check::kTierCount; ++tier) tenant_time += usage.service_time[tier].get_sum(run);
  report.tenant_disk_utilization = divide_or_zero(tenant_time, live_time);
  report.redundant_disk_utilization = divide_or_zero(usage.redundant_time.get_sum(run), live_time);
  report.cache_hit_fraction = divide_or_zero(usage.merged_read_count.get_sum(run), usage.read_count.get_sum(run));
  report.max_queued_requests = static_cast<std::uint64_t>(find_peak(usage.queued_count, {.end = history::kForever}));

  for (std::size_t io_class = 0; io_class < qos::kIoClassCount; ++io_class) {
    report.disk_fractions[io_class] = build_series(report.step, report.duration, [&](Interval step) {
      const double step_time = usage.live_time.get_sum(step);
      return step_time > 0 ? usage.service_time[io_class].get_sum(step) / step_time : kNoData;
    });
  }
  report.queued_requests =
      build_series(report.step, report.duration, [&](Interval step) { return find_peak(usage.queued_count, step); });
  Series& backlog = report.repair_backlog_bytes;
  backlog = build_series(report.step, check::get_window(usage.tick_count).begin,
                         [&](Interval step) { return find_peak(usage.repair_backlog_bytes, step); });
  while (backlog.size() > std::max<std::size_t>(report.queued_requests.size(), 1) && backlog[backlog.size() - 2] == 0)
    backlog.pop_back();
}

// Rates cover the measured run only: repair is much faster once the load has stopped.
RepairSummary summarize_repair(const DiskUsage& usage, const check::RepairUsage& repair, Interval repair_phase,
                               Duration duration) {
  RepairSummary summary{.restored_bytes = usage.repaired_bytes.get_sum(), .useful_fraction = repair.useful_fraction};
  const Interval run{.end = duration};
  for (const Interval pending : repair.pending) summary.pending_seconds += to_seconds(check::get_overlap(pending, run));
  summary.disk_share = divide_or_zero(repair.repair_time.get_sum(run), repair.eligible_time.get_sum(run));
  summary.modeled_bytes_per_second =
      divide_or_zero(usage.repair_io_bytes.get_sum(run) * repair.useful_fraction, summary.pending_seconds);
  summary.restored_bytes_per_second = divide_or_zero(usage.repaired_bytes.get_sum(run), summary.pending_seconds);
  if (!repair.pending.empty() && repair.pending.back().end < history::kForever) {
    summary.seconds_to_full_redundancy = to_seconds(repair.pending.back().end - repair_phase.begin);
  }
  return summary;
}

// The backlog's peak is less, because repair starts before all groups have been merged.
double compute_lost_bytes(const DiskUsage& usage) {
  double restored_bytes = 0;
  double lost_bytes = 0;
  for (std::size_t tick = 0; tick < usage.tick_count; ++tick) {
    lost_bytes = std::max(lost_bytes, restored_bytes + usage.repair_backlog_bytes.get_value(tick));
    restored_bytes += usage.repaired_bytes.get_value(tick);
  }
  return std::max(lost_bytes, restored_bytes);
}

// Per second, while the middle half of the amount before `duration` accrued. A sample's repair spends much of its time
// in its start and its tail, and the whole repair does not.
double compute_steady_rate(const check::TickSeries& series, Duration duration) {
  const double total = series.get_sum({.end = duration});
  double sum = 0;
  double steady_sum = 0;
  std::int64_t tick_count = 0;
  for (std::size_t tick = 0; sum < total * 3 / 4; ++tick) {
    sum += series.get_value(tick);
    if (sum <= total / 4) continue;
    steady_sum += series.get_value(tick);
    ++tick_count;
  }
  return divide_or_zero(steady_sum, to_seconds(check::kTick * tick_count));
}

}  // namespace

RunReport analyze_run(const history::RunRecord& record) {
  const RunView view(record);
  auto promises = std::async(std::launch::async, [&] { return check::check_promises(view); });
  const std::size_t ticks_per_step =
      kMinTicksPerStep * std::max<std::size_t>(1, divide_rounding_up(check::count_ticks(record.duration),
                                                                     kMaxStepCount * kMinTicksPerStep));
  RunReport report{.metadata = record.metadata,
                   .duration = record.duration,
                   .node_count = record.node_count,
                   .disks_per_node = record.disks_per_node,
                   .gateway_count = record.gateway_count,
                   .tenant_count = record.tenants.size(),
                   .attempts = count_attempts(record.clients.attempts),
                   .cpu_time = record.cpu_time,
                   .step = check::get_window(ticks_per_step).begin};
  for (const history::Fault& fault : record.faults) {
    report.faults.push_back({.label = describe_fault(fault), .interval = fault.interval});
  }
  report.refusals = record.refusals;
  auto tiers = std::async(std::launch::async, [&] { analyze_tiers(view, report); });
  const DiskUsage usage = check::compute_disk_usage(view);
  const check::RepairUsage repair = check::compute_repair_usage(view, usage);
  const Interval repair_phase{
      .begin = find_fault_time(record),
      .end = repair.pending.empty() ? record.duration : std::min(record.duration, repair.pending.back().end)};
  analyze_requests(view, repair_phase, report);
  analyze_disks(usage, report);
  report.repair = summarize_repair(usage, repair, repair_phase, record.duration);
  if (report.repair.restored_bytes_per_second > 0 && !report.repair_backlog_bytes.empty()) {
    const double lost_bytes = compute_lost_bytes(usage);
    const double fraction = record.metadata.cold_sample_fraction;
    report.repair.projected_seconds = lost_bytes / fraction /
                                      (fraction < 1 ? compute_steady_rate(usage.repaired_bytes, record.duration)
                                                    : report.repair.restored_bytes_per_second);
  }
  report.client_lag = measure_client_lag(view);
  tiers.get();
  report.promises = promises.get();
  return report;
}

}  // namespace tierq::report
