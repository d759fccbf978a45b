#include <fmt/format.h>

#include <cmath>
#include <span>

#include "bench/check/disk_usage.h"
#include "bench/check/promises.h"

namespace tierq::check {
namespace {

using history::TenantRecord;

constexpr Duration kWeightWindow = 30s;
constexpr std::size_t kShortWindowCount = ((kWeightWindow - kWindow) / kTick) + 1;
constexpr double kReservationMargin = 0.03;
constexpr double kShareTolerance = 0.1;
constexpr double kToleratedRequestCount = 2;
constexpr double kMinBusyFraction = 0.95;

// A tenant that completes this fraction of its limit in a window is bound by the limit, not by its weight. It cannot
// make up for that in the rest of the period.
constexpr double kLimitBoundFraction = 0.95;

// A saturating tenant with evenly spread keys.
struct Contender {
  const TenantRecord* tenant = nullptr;
  std::vector<double> completed;        // By window.
  std::vector<double> short_completed;  // By window of `kWindow`.
  std::vector<Interval> excused;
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
    Contender contender{.tenant = &tenant,
                        .completed = sum_completed_units(items, window_count, kWeightWindow),
                        .short_completed = sum_completed_units(items, window_count + kShortWindowCount - 1),
                        .excused = find_excused_intervals(items)};
    for (const WorkItem& item : items)
      contender.max_price_units = std::max(contender.max_price_units, item.price_units);
    contenders.push_back(std::move(contender));
  }
  return contenders;
}

// Returns the service above the reservation and its margin, or no value if the promise does not cover the tenant.
std::optional<double> get_spare_units(const Contender& contender, std::size_t window_index) {
  const Interval window = get_window(window_index, kWeightWindow);
  const TenantPolicy& policy = get_policy(*contender.tenant, window.begin);
  const double completed = contender.completed[window_index];
  const double peak = std::ranges::max(std::span(contender.short_completed).subspan(window_index, kShortWindowCount));
  if (!is_inside_any(contender.tenant->saturated, window) || overlaps_any(contender.excused, window) ||
      &policy != &get_policy(*contender.tenant, window.end - 1ns) ||
      (policy.limit && peak >= kLimitBoundFraction * *policy.limit * to_seconds(kWindow))) {
    return std::nullopt;
  }
  return std::max(0.0, completed - ((1 + kReservationMargin) * policy.reservation * to_seconds(kWeightWindow)));
}

void check_busy_fraction(const DiskUsage& usage, Interval window, Verdict& verdict) {
  const double live_time = usage.live_time.get_sum(window);
  if (live_time <= 0) return;
  double busy_time = 0;
  for (const TickSeries& series : usage.service_time) busy_time += series.get_sum(window);
  verdict.record_margin((busy_time / live_time / kMinBusyFraction) - 1, window, [&] {
    return fmt::format("disks were {:.1f}% busy with saturating tenants present", 100 * busy_time / live_time);
  });
}

}  // namespace

Verdict check_weight(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  const std::size_t window_count = count_windows(record.duration, kWeightWindow);
  const std::vector<Contender> contenders = find_contenders(view, window_count);
  const DiskUsage usage = contenders.empty() ? DiskUsage{} : compute_disk_usage(view);
  // Unreserved traffic is shed for as long as the status is degraded, which may be up to 10 s after a recovery.
  std::vector<Interval> degraded = view.get_overcommitted_intervals();
  for (const history::StatusSample& sample : record.samples.status) {
    if (sample.degraded) degraded.push_back({.begin = sample.time, .end = sample.time + (2 * kTick)});
  }
  degraded = merge_intervals(std::move(degraded));
  Verdict verdict{.promise = "weight"};
  for (std::size_t index = 0; index < window_count; ++index) {
    const Interval window = get_window(index, kWeightWindow);
    if (overlaps_any(degraded, window)) continue;
    std::vector<std::pair<const Contender*, double>> shares;
    double total_spare = 0;
    double total_weight = 0;
    std::size_t key_count = 0;
    for (const Contender& contender : contenders) {
      const std::optional<double> spare = get_spare_units(contender, index);
      if (!spare) continue;
      shares.emplace_back(&contender, *spare);
      total_spare += *spare;
      total_weight += get_policy(*contender.tenant, window.begin).weight;
      key_count += contender.tenant->keys.size();
    }
    if (key_count == 0 || key_count < std::size_t{record.node_count} * record.disks_per_node) continue;
    check_busy_fraction(usage, window, verdict);
    if (shares.size() < 2) continue;
    for (const auto& [contender, spare] : shares) {
      const double expected = total_spare * get_policy(*contender->tenant, window.begin).weight / total_weight;
      const double tolerance =
          std::max(kShareTolerance * expected, kToleratedRequestCount * contender->max_price_units);
      if (tolerance <= 0) continue;
      verdict.record_margin(1 - (std::abs(spare - expected) / tolerance), window, [&] {
        return fmt::format("tenant {} got {:.1f} spare units, and its weight gives it {:.1f}", contender->tenant->name,
                           spare, expected);
      });
    }
  }
  verdict.set_default(PromiseStatus::kNotExercised,
                      "no tenant with evenly spread keys saturated below its limit for 30 s");
  return verdict;
}

}  // namespace tierq::check
