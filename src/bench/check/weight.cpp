#include <fmt/format.h>

#include <cmath>
#include <map>
#include <ranges>
#include <span>

#include "bench/check/disk_usage.h"
#include "bench/check/excused_share.h"
#include "bench/check/promises.h"
#include "bench/check/reserved_service.h"

namespace tierq::check {
namespace {

using history::TenantRecord;

constexpr Duration kWeightWindow = 30s;
constexpr std::size_t kShortWindowCount = ((kWeightWindow - kWindow) / kTick) + 1;
constexpr double kMinBusyFraction = 0.95;  // Of the disks, and of cores that are the bottleneck instead.

// Work in flight counts for at most a tenant's reservation over the longer of these.
constexpr Duration kMinInFlightTime = 100ms;
constexpr int kInFlightIoCount = 32;

// A tenant that completes this fraction of its limit in a window is bound by the limit, not by its weight. It cannot
// make up for that in the rest of the period.
constexpr double kLimitBoundFraction = 0.95;

// A saturating tenant with evenly spread keys.
struct Contender {
  const TenantRecord* tenant = nullptr;
  std::vector<double> completed;        // By window.
  std::vector<double> short_completed;  // By window of `kWindow`.
  ExcusedShare excused;
  double max_price_units = 0;
};

// Whether the busiest key has no more requests than uniform draws can explain.
bool has_even_keys(const std::vector<Request>& requests, std::size_t key_count) {
  std::vector<std::size_t> counts(key_count);
  for (const Request& request : requests) ++counts[request.last_attempt.key];
  const double mean = static_cast<double>(requests.size()) / static_cast<double>(key_count);
  return static_cast<double>(std::ranges::max(counts)) <= (2 * mean) + (6 * std::sqrt(mean)) + 6;
}

std::vector<Contender> find_contenders(const RunView& view, std::size_t window_count) {
  std::vector<Contender> contenders;
  for (std::size_t index = 0; index < view.get_record().tenants.size(); ++index) {
    const TenantRecord& tenant = view.get_record().tenants[index];
    if (tenant.saturated.empty() || tenant.keys.empty()) continue;
    if (!has_even_keys(view.build_requests(index), tenant.keys.size())) continue;
    const std::vector<WorkItem> items = view.build_work_items(index);
    contenders.push_back({.tenant = &tenant,
                          .completed = sum_completed_units(items, window_count, kWeightWindow),
                          .short_completed = sum_completed_units(items, window_count + kShortWindowCount - 1),
                          .excused = ExcusedShare(view, tenant, items),
                          .max_price_units = find_max_price_units(items)});
  }
  return contenders;
}

// Returns the service above the reservation and its margin, or no value if the promise does not cover the tenant.
std::optional<double> get_spare_units(const history::RunRecord& record, const Contender& contender,
                                      std::size_t window_index) {
  const Interval window = get_window(window_index, kWeightWindow);
  const TenantPolicy& policy = get_policy(*contender.tenant, window.begin);
  const double completed = contender.completed[window_index];
  // The limit may have bound the tenant in only the first or last seconds of the period.
  const double peak =
      std::ranges::max(std::span(contender.short_completed) | std::views::take(get_tick_index(window.end)) |
                       std::views::drop(count_windows(window.begin)));
  if (!is_inside_any(contender.tenant->saturated, window) || contender.excused.is_substantial(window) ||
      &policy != &get_policy(*contender.tenant, window.end - 1ns) ||
      (policy.limit && peak >= kLimitBoundFraction * *policy.limit * to_seconds(kWindow))) {
    return std::nullopt;
  }
  return std::max(
      0.0, completed - add_declared_margin(record, policy.reservation, contender.max_price_units, kWeightWindow));
}

// Completions differ from what the scheduler released by the change of the work at the disks.
double get_in_flight_allowance(const history::RunRecord& record, const TenantRecord& tenant, Interval window) {
  const auto get_seconds = [&](Duration time) {
    return get_tenant_sample(record, tenant.id, get_tick_index(time)).queued_seconds;
  };
  const Duration max_time = std::max(kMinInFlightTime, kInFlightIoCount * record.get_actual_profile().io_time);
  return std::min(std::abs(get_seconds(window.end) - get_seconds(window.begin)) / get_unit_seconds(record.disk_profile),
                  get_policy(tenant, window.begin).reservation * to_seconds(max_time));
}

bool are_cores_busy(const history::RunRecord& record) {
  if (!record.cpu_time || record.cpu_time->core_count <= 0) return false;
  const history::CpuTime& time = *record.cpu_time;
  return to_seconds(time.gateways + time.nodes + time.controllers + time.clients) >=
         kMinBusyFraction * time.core_count * to_seconds(record.duration);
}

void check_share(const history::RunRecord& record, const Contender& contender, Interval window, double spare,
                 double expected, Verdict& verdict) {
  const double tolerance = std::max(kShareTolerance * expected, kToleratedRequestCount * contender.max_price_units);
  if (tolerance <= 0) return;
  const double error = std::abs(spare - expected);
  verdict.uncorrected_margin = std::min(verdict.uncorrected_margin.value_or(1), 1 - (error / tolerance));
  const double margin = 1 - (error / (tolerance + get_in_flight_allowance(record, *contender.tenant, window)));
  verdict.record_miss(margin, error / contender.max_price_units, window, contender.tenant->name);
  verdict.record_margin(margin, window, *contender.tenant, [&] {
    return fmt::format("tenant {} got {:.1f} spare units, and its weight gives it {:.1f}", contender.tenant->name,
                       spare, expected);
  });
}

struct Share {
  const Contender* contender;
  double spare_units;
};

std::vector<Share> list_shares(const history::RunRecord& record, const std::vector<Contender>& contenders,
                               std::size_t window_index) {
  std::vector<Share> shares;
  for (const Contender& contender : contenders) {
    if (const std::optional<double> spare = get_spare_units(record, contender, window_index))
      shares.push_back({&contender, *spare});
  }
  return shares;
}

void compare_shares(const history::RunRecord& record, const std::vector<Share>& shares, std::size_t window_index,
                    Verdict& verdict) {
  if (shares.size() < 2) return;
  const Interval window = get_window(window_index, kWeightWindow);
  double total_spare = 0;
  double total_weight = 0;
  for (const auto& [contender, spare] : shares) {
    total_spare += spare;
    total_weight += get_policy(*contender->tenant, window.begin).weight;
  }
  for (const auto& [contender, spare] : shares) {
    const double expected = total_spare * get_policy(*contender->tenant, window.begin).weight / total_weight;
    check_share(record, *contender, window, spare, expected, verdict);
  }
}

void check_busy_fraction(const DiskUsage& usage, Interval window, Verdict& verdict) {
  const double live_time = usage.live_time.get_sum(window);
  if (live_time <= 0) return;
  double busy_time = 0;
  for (const TickSeries& series : usage.service_time) busy_time += series.get_sum(window);
  const double margin = (busy_time / live_time / kMinBusyFraction) - 1;
  verdict.uncorrected_margin = std::min(verdict.uncorrected_margin.value_or(margin), margin);
  verdict.record_margin(margin, window, [&] {
    return fmt::format("disks were {:.1f}% busy with saturating tenants present", 100 * busy_time / live_time);
  });
}

}  // namespace

Verdict check_class_weight(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  const std::size_t window_count = count_windows(record.duration, kWeightWindow);
  std::map<TenantId, std::vector<Contender>> tenants;
  for (Contender& contender : find_contenders(view, window_count))
    tenants[contender.tenant->id].push_back(std::move(contender));
  Verdict verdict{.promise = "weight"};
  for (const auto& [id, contenders] : tenants) {
    for (std::size_t index = 0; index < window_count; ++index)
      compare_shares(record, list_shares(record, contenders, index), index, verdict);
  }
  return verdict;
}

Verdict check_weight(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  const std::size_t window_count = count_windows(record.duration, kWeightWindow);
  const std::vector<Contender> contenders = find_contenders(view, window_count);
  const DiskUsage usage = contenders.empty() ? DiskUsage{} : compute_disk_usage(view);
  const DiskUsage initial_usage = contenders.empty() ? DiskUsage{} : compute_disk_usage(view, record.node_count);
  // Unreserved traffic is shed for as long as the status is degraded, which may be up to 10 s after a recovery.
  std::vector<Interval> degraded = view.get_overcommitted_intervals();
  for (const history::StatusSample& sample : record.samples.status) {
    if (sample.degraded) degraded.push_back({.begin = sample.time, .end = sample.time + (2 * kTick)});
  }
  degraded = merge_intervals(std::move(degraded));
  Verdict verdict{.promise = "weight"};
  bool has_compared_shares = false;
  for (std::size_t index = 0; index < window_count; ++index) {
    const Interval window = get_window(index, kWeightWindow);
    if (overlaps_any(degraded, window)) continue;
    const std::vector<Share> shares = list_shares(record, contenders, index);
    std::size_t key_count = 0;
    for (const Share& share : shares) key_count += share.contender->tenant->keys.size();
    if (key_count == 0 || key_count < std::size_t{record.node_count} * record.disks_per_node) continue;
    // Keys are not spread over added nodes until the rebalancing has ended, and it must go on to count.
    const bool is_rebalancing = get_disk_share(usage, {IoClass::kRebalance}, window) > 0;
    if (!are_cores_busy(record)) check_busy_fraction(is_rebalancing ? initial_usage : usage, window, verdict);
    has_compared_shares = has_compared_shares || shares.size() >= 2;
    compare_shares(record, shares, index, verdict);
  }
  if (verdict.margin && are_cores_busy(record))
    verdict.message += "; the cores were busy, so the disks' load is not judged";
  if (!has_compared_shares) {
    verdict.mark_not_exercised("no two tenants with evenly spread keys saturated below their limits for 30 s");
  }
  return verdict;
}

}  // namespace tierq::check
