#include <fmt/format.h>

#include "bench/check/disk_usage.h"
#include "bench/check/promises.h"
#include "bench/check/repair_usage.h"

namespace tierq::check {
namespace {

constexpr double kFullScaleNodeCount = 600;
constexpr double kMaxClusterQueueBound = 100'000;
constexpr double kMinClusterQueueBound = 10'000;
constexpr double kNodeQueueBound = 1000;
constexpr double kGoodputFraction = 0.9;
constexpr Duration kRecoveryTime = 2s;
constexpr Duration kMeasurementTime = 1s;
constexpr Duration kBaselineTime = 5s;
constexpr Duration kCancellationTime = 1s;

// The promise names 5 s. A pause of real processes may begin late.
constexpr Duration kMinPauseLength = 5s - kTick;

// Reaching a queue bound breaks the promise.
double get_queue_margin(double count, double bound) { return (bound - 1 - count) / bound; }

void check_queues(const history::RunRecord& record, const DiskUsage& usage, Verdict& verdict) {
  const double bound = std::clamp(kMaxClusterQueueBound * record.node_count / kFullScaleNodeCount,
                                  kMinClusterQueueBound, kMaxClusterQueueBound);
  for (std::size_t tick = 0; tick < usage.tick_count; ++tick) {
    const double count = usage.queued_count.get_value(tick);
    verdict.record_miss(get_queue_margin(count, bound), count + 1 - bound, get_window(tick, kTick),
                        "the cluster's queues");
    verdict.record_margin(get_queue_margin(count, bound), get_window(tick, kTick), [&] {
      return fmt::format("the cluster held {:.0f} queued requests, and its bound is {:.0f}", count, bound);
    });
  }
  for (std::size_t node = 0; node < record.samples.nodes.size(); ++node) {
    for (const history::NodeSample& sample : record.samples.nodes[node]) {
      if (sample.time <= Duration{} || sample.elapsed == Duration{}) continue;
      const std::uint32_t count = std::max(sample.queued_count, sample.max_queued_count);
      verdict.record_margin(get_queue_margin(count, kNodeQueueBound),
                            {.begin = sample.time - sample.elapsed, .end = sample.time}, [&] {
                              return fmt::format("node {} held {} queued requests, and its bound is {:.0f}", node,
                                                 count, kNodeQueueBound);
                            });
    }
  }
}

// Goodput before one pause and after it, in units per second.
struct Recovery {
  Interval baseline;
  Interval measurement;
  Duration pause_length{};
  double closed_loop_before = 0;
  double open_loop_before = 0;
  double open_loop_demand = 0;  // During the measurement. Goodput cannot return to a demand that has gone.
  double goodput = 0;
};

// Each pause is compared with the latest undisturbed time before it.
std::vector<Recovery> plan_recoveries(const history::RunRecord& record, const std::vector<Interval>& pauses) {
  std::vector<Recovery> recoveries;
  std::optional<Interval> baseline;
  Duration undisturbed_from{};
  for (const Interval pause : pauses) {
    if (pause.begin - undisturbed_from >= kMeasurementTime) {
      baseline = {.begin = std::max(undisturbed_from, pause.begin - kBaselineTime), .end = pause.begin};
    }
    undisturbed_from = pause.end + kRecoveryTime;
    const Interval measurement{.begin = undisturbed_from, .end = undisturbed_from + kMeasurementTime};
    if (baseline && measurement.end <= record.duration &&
        !overlaps_any(pauses, {.begin = pause.end, .end = measurement.end})) {
      recoveries.push_back({.baseline = *baseline, .measurement = measurement, .pause_length = pause.get_length()});
    }
  }
  return recoveries;
}

// A tenant in one of its `total_outages` has no demand.
void add_tenant(const history::TenantRecord& tenant, const std::vector<WorkItem>& items,
                const std::vector<Interval>& total_outages, Recovery& recovery) {
  const bool is_closed_loop =
      is_inside_any(tenant.saturated, recovery.measurement) && !overlaps_any(total_outages, recovery.measurement);
  double before = 0;
  double demand = 0;
  for (const WorkItem& item : items) {
    if (item.served && recovery.baseline.contains(item.finished)) {
      before += item.price_units / to_seconds(recovery.baseline.get_length());
    }
    const double rate = item.price_units / to_seconds(kMeasurementTime);
    if (item.served && recovery.measurement.contains(item.finished)) recovery.goodput += rate;
    if (!is_closed_loop && !item.excused && recovery.measurement.contains(item.scheduled)) {
      demand += rate;
    }
  }
  // Goodput cannot return to more than the limit allows.
  if (const std::optional<double> limit = get_policy(tenant, recovery.measurement.end).limit) {
    before = std::min(before, *limit);
    demand = std::min(demand, *limit);
  }
  (is_closed_loop ? recovery.closed_loop_before : recovery.open_loop_before) += before;
  recovery.open_loop_demand += demand;
}

// The part of the disks' time that background work has no claim to. Service above the repair floor excuses nothing.
double get_tenant_share(const DiskUsage& usage, Interval interval) {
  return 1 - std::min(kRepairFloor, get_disk_share(usage, {IoClass::kRepair, IoClass::kRebalance}, interval));
}

// The earlier goodput, less the demand and the capacity that have gone since.
double compute_expected_goodput(const RunView& view, const DiskUsage& usage, const Recovery& recovery) {
  const double capacity_before = view.get_capacity_period(recovery.baseline.begin).capacity;
  const double capacity_after = view.get_capacity_period(recovery.measurement.begin).capacity;

  // Closed-loop tenants need all the time that they had. Open-loop tenants need only what they used, so the loss of
  // idle capacity excuses nothing.
  const double required_share =
      recovery.closed_loop_before > 0
          ? get_tenant_share(usage, recovery.baseline)
          : get_disk_share(usage, {IoClass::kGold, IoClass::kSilver, IoClass::kBronze}, recovery.baseline);
  const double available_share = get_tenant_share(usage, recovery.measurement) *
                                 (capacity_after < capacity_before ? capacity_after / capacity_before : 1);
  return (recovery.closed_loop_before + std::min(recovery.open_loop_before, recovery.open_loop_demand)) *
         (available_share < required_share ? available_share / required_share : 1);
}

// Returns whether the recovery from a pause of the promised length was judged.
bool check_goodput(const RunView& view, const DiskUsage& usage, const std::vector<Interval>& pauses, Verdict& verdict) {
  const history::RunRecord& record = view.get_record();
  std::vector<Recovery> recoveries = plan_recoveries(record, pauses);
  if (recoveries.empty()) return false;
  for (std::size_t tenant = 0; tenant < record.tenants.size(); ++tenant) {
    const std::vector<WorkItem> items = view.build_work_items(tenant);
    const std::vector<Interval> total_outages = view.get_outages().find_total_outages(record.tenants[tenant]);
    for (Recovery& recovery : recoveries) add_tenant(record.tenants[tenant], items, total_outages, recovery);
  }
  bool is_exercised = false;
  for (const Recovery& recovery : recoveries) {
    const double expected = compute_expected_goodput(view, usage, recovery);
    if (expected <= 0) continue;
    is_exercised = is_exercised || recovery.pause_length >= kMinPauseLength;
    verdict.record_margin((recovery.goodput / expected / kGoodputFraction) - 1, recovery.measurement, [&] {
      return fmt::format("goodput was {:.1f}% of its earlier level 2 s after the resume",
                         100 * recovery.goodput / expected);
    });
  }
  return is_exercised;
}

// A killed client has closed its connections. A read that began in time may still end, and a write may belong to a
// commit, so only later reads count.
void check_abandoned_reads(const history::RunRecord& record, std::size_t tick_count, Verdict& verdict) {
  const Duration delay = kCancellationTime + find_longest_io(record);
  for (const history::Fault& fault : record.faults) {
    if (fault.action != history::Action::kKill || fault.role != history::Role::kClient) continue;
    const std::size_t end = std::min(tick_count, get_tick_index(std::min(fault.interval.end, record.duration)));
    for (const history::TenantRecord& tenant : record.tenants) {
      if (std::ranges::count(fault.targets, tenant.client) == 0) continue;
      for (std::size_t tick = count_ticks(fault.interval.begin + delay); tick < end; ++tick) {
        if (!get_tenant_sample(record, tenant.id, tick).has_active_read) continue;
        verdict.record_violation(get_window(tick, kTick),
                                 fmt::format("a disk served a read of tenant {} {:.1f} s after its client had gone",
                                             tenant.name, to_seconds(get_window(tick).begin - fault.interval.begin)));
      }
    }
  }
}

}  // namespace

Verdict check_overload(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  const DiskUsage usage = compute_disk_usage(view);
  Verdict verdict{.promise = "overload"};
  for (std::size_t tick = 0; tick < usage.tick_count; ++tick) {
    if (usage.expired_time.get_value(tick) <= 0) continue;
    verdict.record_margin(-1, get_window(tick, kTick), [&] {
      return fmt::format("{:.1f} ms of disk time went to expired requests", 1000 * usage.expired_time.get_sum());
    });
  }
  check_abandoned_reads(record, usage.tick_count, verdict);
  check_queues(record, usage, verdict);
  std::vector<Interval> pauses;
  for (const history::Fault& fault : record.faults) {
    if (fault.action == history::Action::kPause) pauses.push_back(fault.interval);
  }
  if (pauses.empty()) {
    verdict.mark_not_exercised("no process was paused");
    return verdict;
  }
  if (!check_goodput(view, usage, merge_intervals(std::move(pauses)), verdict)) {
    verdict.mark_not_exercised("no pause of 5 s had goodput before it and 3 s of demand after it");
  }
  return verdict;
}

}  // namespace tierq::check
