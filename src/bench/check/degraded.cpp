#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <set>
#include <span>

#include "bench/check/promises.h"
#include "bench/check/reserved_service.h"
#include "bench/check/shedding.h"

namespace tierq::check {
namespace {

using history::StatusSample;

constexpr Duration kRecoveryTime = 10s;
constexpr Duration kSettlingTime = 10s;
constexpr Duration kMaxSampleAge = 1s;

// After capacity has risen, a tier that the status still names is owed its larger part only after this time.
constexpr Duration kRampUpTime = 2s;

bool is_shed(const StatusSample& sample, std::string_view name) {
  return std::ranges::count(sample.shedding, name) > 0;
}

bool is_other_resource(const std::string& name) { return name != "disk_time"; }

bool lacks_other_resource(const StatusSample& sample) {
  return sample.degraded && std::ranges::any_of(sample.scarce_resources, is_other_resource);
}

bool lacks_disk_time(const StatusSample& sample) {
  return sample.degraded &&
         (sample.scarce_resources.empty() || !std::ranges::all_of(sample.scarce_resources, is_other_resource));
}

Interval get_instant(const StatusSample& sample) { return {.begin = sample.time, .end = sample.time}; }

// The fraction of a tier's reservations that fits beside those of the higher tiers.
double get_fitting_fraction(const CapacityPeriod& period, std::size_t tier) {
  double room = kReservableFraction * period.capacity;
  for (std::size_t higher = 0; higher < tier; ++higher) room -= period.reservations[higher];
  if (room <= 0) return 0;
  return period.reservations[tier] <= room ? 1 : room / period.reservations[tier];
}

// The capacity periods that overlap the `length` before `time`.
std::span<const CapacityPeriod> get_recent_periods(const RunView& view, Duration time,
                                                   Duration length = kSettlingTime) {
  return {&view.get_capacity_period(time - length), &view.get_capacity_period(time) + 1};
}

void check_capacity(const RunView& view, const StatusSample& sample, Verdict& verdict) {
  const double capacity = view.get_capacity_period(sample.time).capacity;
  const auto is_same = [&](const CapacityPeriod& period) { return period.capacity == capacity; };
  if (sample.time < kSettlingTime || capacity <= 0 ||
      !std::ranges::all_of(get_recent_periods(view, sample.time), is_same)) {
    return;
  }
  const double error = std::abs((sample.capacity_units / capacity) - 1);
  const double tolerance = view.get_record().device_profile ? kDeviceCapacityTolerance : kCapacityTolerance;
  verdict.record_margin(1 - (error / tolerance), get_instant(sample), [&] {
    return fmt::format("the cluster measured a capacity of {:.0f} units/s, and its live disks have {:.0f}",
                       sample.capacity_units, capacity);
  });
}

void check_shedding(const RunView& view, const StatusSample& sample, Verdict& verdict) {
  const auto record_violation = [&](const std::string& text) { verdict.record_violation(get_instant(sample), text); };
  if (sample.degraded && sample.shedding.empty()) record_violation("the status is degraded but names nothing as shed");
  for (const std::string& name : sample.shedding) {
    const auto* const position = std::ranges::find(kShedClasses, name);
    if (position == kShedClasses.end()) {
      record_violation(fmt::format("the status names \"{}\", which is not in the shedding order", name));
      continue;
    }
    for (const auto* earlier = kShedClasses.begin(); earlier != position; ++earlier) {
      const auto tier = static_cast<std::size_t>(kShedClasses.end() - 1 - earlier);
      const auto has_nothing = [&](const CapacityPeriod& period) { return period.reservations[tier] <= 0; };
      if (tier < kTierCount && std::ranges::any_of(get_recent_periods(view, sample.time), has_nothing)) continue;
      if (!is_shed(sample, *earlier)) record_violation(fmt::format("{} is shed before {}", name, *earlier));
    }
  }
  for (std::size_t tier = 0; tier < kTierCount && !lacks_other_resource(sample); ++tier) {
    const auto fits = [&](const CapacityPeriod& period) { return get_fitting_fraction(period, tier) >= 1; };
    if (is_shed(sample, get_tier_name(tier)) && std::ranges::all_of(get_recent_periods(view, sample.time), fits)) {
      record_violation(fmt::format("{} is shed although its reservations fit", get_tier_name(tier)));
    }
  }
}

// Returns whether any sample had to be degraded.
bool check_state(const RunView& view, Verdict& verdict) {
  const std::vector<Interval>& overcommitted = view.get_overcommitted_intervals();
  bool exercised = false;
  bool was_degraded = false;
  std::ptrdiff_t entry_count = 0;
  for (const StatusSample& sample : view.get_record().samples.status) {
    // The record does not say when the reservations were made, only that it was before the first request.
    if (sample.time < Duration{} && view.get_capacity_period({}).is_overcommitted()) continue;
    const bool is_degraded = lacks_disk_time(sample);
    const auto next = std::ranges::upper_bound(overcommitted, sample.time, {}, &Interval::begin);
    const Interval last = next == overcommitted.begin() ? Interval{-kForever, -kForever} : *std::prev(next);
    const bool expects_degraded = last.contains(sample.time);
    exercised = exercised || (expects_degraded && (is_degraded || sample.time >= last.begin + kDetectionTime));
    if (is_degraded && next == overcommitted.begin()) {
      verdict.record_violation(get_instant(sample), "the status is degraded with reservations within 80% of capacity");
    } else if (is_degraded != expects_degraded) {
      const Interval delay{.begin = expects_degraded ? last.begin : last.end, .end = sample.time};
      const Duration bound = expects_degraded ? kDetectionTime : kRecoveryTime;
      verdict.record_margin(1 - (to_seconds(delay.get_length()) / to_seconds(bound)), delay, [&] {
        return fmt::format("the status was {} {:.1f} s after reservations {} 80% of capacity",
                           is_degraded ? "degraded" : "ok", to_seconds(delay.get_length()),
                           expects_degraded ? "passed" : "returned to within");
      });
    }
    if (is_degraded && !was_degraded && ++entry_count > next - overcommitted.begin()) {
      verdict.record_violation(get_instant(sample), "the status flapped between ok and degraded");
    }
    was_degraded = is_degraded;
  }
  return exercised;
}

// Whether the status names `tier` at `time`. It may name anything while no controller answers.
bool may_be_named(const std::vector<StatusSample>& status, std::size_t tier, Duration time) {
  const auto next = std::ranges::upper_bound(status, time, {}, &StatusSample::time);
  return next == status.begin() || time - std::prev(next)->time > kMaxSampleAge ||
         is_shed(*std::prev(next), get_tier_name(tier));
}

// A tier that the status does not name is owed its whole reservation, and any other the part that fits. In the
// detection time after a change of capacity, the status need not name a tier yet.
std::vector<TierFractions> compute_owed_fractions(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  std::set<Duration> times;
  for (std::size_t tick = 0; tick <= count_ticks(record.duration); ++tick) times.insert(get_window(tick).begin);
  for (const CapacityPeriod& period : view.get_capacity_periods()) times.insert(period.interval.begin);
  std::vector<TierFractions> steps;
  for (const Duration time : times) {
    TierFractions step{.from = time};
    for (const CapacityPeriod& period : get_recent_periods(view, time, kRampUpTime)) {
      for (std::size_t tier = 0; tier < kTierCount && period.is_overcommitted(); ++tier) {
        if (time < period.interval.begin + kDetectionTime || may_be_named(record.samples.status, tier, time)) {
          step.by_tier[tier] = std::min(step.by_tier[tier], get_fitting_fraction(period, tier));
        }
      }
    }
    if (steps.empty() || steps.back().by_tier != step.by_tier) steps.push_back(step);
  }
  return steps;
}

// After the status has returned to `ok`, it may blame CPU time or the network again only after a new fault, or for a
// new shortfall. `shortfalls` are disjoint and in time order.
void check_other_resource_flapping(const history::RunRecord& record, const std::vector<Interval>& shortfalls,
                                   Verdict& verdict) {
  std::optional<Duration> entry_time;
  bool was_ok = true;
  for (const StatusSample& sample : record.samples.status) {
    was_ok = was_ok || !sample.degraded;
    if (!was_ok || !lacks_other_resource(sample)) continue;
    const auto is_new = [&](Interval cause) { return *entry_time < cause.begin && cause.begin <= sample.time; };
    if (entry_time && std::ranges::none_of(shortfalls, is_new) &&
        std::ranges::none_of(record.faults, is_new, &history::Fault::interval)) {
      verdict.record_violation(get_instant(sample),
                               fmt::format("the status flapped between ok and degraded for lack of {}",
                                           fmt::join(sample.scarce_resources, " and ")));
    }
    entry_time = sample.time;
    was_ok = false;
  }
}

// The status may blame CPU time or the network only until `kRecoveryTime` after a window with an unserved reservation.
// What is shed for lack of disk time is not owed.
void check_other_resources(const RunView& view, Verdict& verdict) {
  const std::vector<StatusSample>& samples = view.get_record().samples.status;
  Verdict service;
  check_reserved_service(view, {TierFractions{}}, false, service);
  check_reserved_service(view, compute_owed_fractions(view), true, service);
  for (const StatusSample& sample : samples) {
    if (lacks_other_resource(sample) &&
        !overlaps_any(service.broken_windows, {.begin = sample.time - kRecoveryTime, .end = sample.time})) {
      verdict.record_violation(get_instant(sample),
                               fmt::format("the status is degraded for lack of {}, but every reservation was served",
                                           fmt::join(sample.scarce_resources, " and ")));
    }
  }
  check_other_resource_flapping(view.get_record(), merge_intervals(service.broken_windows), verdict);
}

}  // namespace

Verdict check_degraded(const RunView& view) {
  Verdict verdict{.promise = "degraded"};
  const bool exercised = check_state(view, verdict);
  const bool needs_control_run = std::ranges::any_of(view.get_record().samples.status, lacks_other_resource);
  if (needs_control_run) check_other_resources(view, verdict);
  for (const StatusSample& sample : view.get_record().samples.status) {
    check_capacity(view, sample, verdict);
    check_shedding(view, sample, verdict);
  }
  if (!view.get_overcommitted_intervals().empty()) {
    check_reserved_service(view, compute_owed_fractions(view), true, verdict);
    check_shed_service(view, verdict);
  }
  verdict.set_default(PromiseStatus::kHeld, "the status followed the capacity");
  if (!exercised) verdict.mark_not_exercised("reservations never stayed above 80% of capacity for 5 s");
  if (needs_control_run)
    verdict.mark_not_exercised("the status named CPU time or the network, which only a control run can confirm");
  return verdict;
}

}  // namespace tierq::check
