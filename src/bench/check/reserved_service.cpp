#include "bench/check/reserved_service.h"

#include <fmt/format.h>

#include <set>

namespace tierq::check {
namespace {

using history::TenantRecord;

constexpr Duration kMinAllowance = 100ms;
constexpr int kAllowanceIoCount = 10;
constexpr Duration kLeaseTime = 3s;
constexpr ReservationMargin kMaxMargin{.fraction = 0.03, .request_count = 1};

// Part of a tenant's limit that is leased to lost gateways.
struct StrandedLease {
  Interval interval;
  double limit_fraction = 0;
};

// Clients cannot see leases, which follow demand. The estimate is the lost gateways' part of the tenant's recent
// demand, or their equal part if that is more.
std::vector<StrandedLease> find_stranded_leases(const history::RunRecord& record, const TenantRecord& tenant,
                                                const std::vector<WorkItem>& items) {
  std::vector<StrandedLease> leases;
  for (const history::Fault& fault : record.faults) {
    if (!is_outage(fault) || fault.role != history::Role::kGateway) continue;
    const auto is_lost = [&](std::uint16_t gateway) { return std::ranges::count(fault.targets, gateway) > 0; };
    const auto lost_count = static_cast<double>(std::ranges::count_if(tenant.gateways, is_lost));
    if (lost_count == 0) continue;
    const Duration time = fault.interval.begin;
    double lost_units = 0;
    double total_units = 0;
    for (auto item = std::ranges::lower_bound(items, time - kLeaseTime, {}, &WorkItem::scheduled);
         item != items.end() && item->scheduled < time; ++item) {
      total_units += item->price_units;
      lost_units += is_lost(item->gateway) ? item->price_units : 0;
    }
    leases.push_back({.interval = {.begin = time, .end = time + kLeaseTime},
                      .limit_fraction = std::max(total_units > 0 ? lost_units / total_units : 0,
                                                 lost_count / static_cast<double>(tenant.gateways.size()))});
  }
  return leases;
}

// When every request of `tenant` is excused, those in the backlog of its ideal server included.
std::vector<Interval> find_excused_periods(const RunView& view, const TenantRecord& tenant) {
  std::vector<Interval> periods = view.get_outages().find_total_outages(tenant);
  for (Interval& period : periods) period.end += kExcuseDelay;
  return periods;
}

StepRate build_owed_rate(const TenantRecord& tenant, const std::vector<TierFractions>& fractions,
                         const std::vector<Interval>& excused_periods, const std::vector<StrandedLease>& leases) {
  std::set<Duration> times;
  for (const TierFractions& step : fractions) times.insert(step.from);
  for (const history::PolicyChange& change : tenant.policies) times.insert(change.from);
  for (const Interval period : excused_periods) times.insert({period.begin, period.end});
  for (const StrandedLease& lease : leases) times.insert({lease.interval.begin, lease.interval.end});
  StepRate rate;
  times.erase(times.begin(), times.find(Duration{}));
  for (const Duration time : times) {
    const TenantPolicy& policy = get_policy(tenant, time);
    const TierFractions& step = *std::prev(std::ranges::upper_bound(fractions, time, {}, &TierFractions::from));
    double owed = policy.reservation * step.by_tier[static_cast<std::size_t>(policy.tier)];
    if (overlaps_any(excused_periods, {.begin = time, .end = time + 1ns})) owed = 0;
    if (policy.limit) {
      double usable_fraction = 1;
      for (const StrandedLease& lease : leases)
        usable_fraction -= lease.interval.contains(time) ? lease.limit_fraction : 0;
      owed = std::min(owed, *policy.limit * std::max(usable_fraction, 0.0));
    }
    rate.add_step(time, owed);
  }
  return rate;
}

}  // namespace

ReservedService compute_reserved_service(const RunView& view, std::size_t tenant_index,
                                         const std::vector<TierFractions>& fractions) {
  const history::RunRecord& record = view.get_record();
  const TenantRecord& tenant = record.tenants[tenant_index];
  const std::size_t window_count = count_windows(record.duration);
  const Duration allowance = std::max(kMinAllowance, kAllowanceIoCount * record.get_actual_profile().io_time);
  ReservedService service{.items = view.build_work_items(tenant_index)};
  const std::vector<Interval> excused_periods = find_excused_periods(view, tenant);
  const StepRate rate =
      build_owed_rate(tenant, fractions, excused_periods, find_stranded_leases(record, tenant, service.items));
  service.obligations = compute_obligations(service.items, rate, window_count, allowance);
  service.completed = sum_completed_units(service.items, window_count);
  service.max_price_units = find_max_price_units(service.items);
  service.lease_excused_units = build_owed_rate(tenant, fractions, excused_periods, {}).get_integral(record.duration) -
                                rate.get_integral(record.duration);

  // A client that is down schedules nothing, so its outages may leave no excused item.
  std::vector<Interval> excused = find_excused_intervals(service.items);
  excused.insert(excused.end(), excused_periods.begin(), excused_periods.end());
  for (std::size_t index = 0; index < window_count; ++index) {
    const Interval window = get_window(index);
    Obligation& obligation = service.obligations[index];
    if (is_inside_any(tenant.saturated, window) && !overlaps_any(excused, window)) {
      obligation = {.units = rate.get_integral(window.end) - rate.get_integral(window.begin), .backlogged = true};
    }
    // A server that stops is not backlogged through the window. It completes whole requests, each with the allowance.
    if (obligation.backlogged && rate.has_zero_rate(window)) {
      obligation.units -=
          service.max_price_units + (get_policy(tenant, window.begin).reservation * to_seconds(allowance));
    }
  }
  return service;
}

double add_declared_margin(const history::RunRecord& record, double reservation, double max_price_units,
                           Duration length) {
  if (reservation <= 0) return 0;
  const double fraction = std::min(record.reservation_margin.fraction, kMaxMargin.fraction);
  const double request_count = std::min(record.reservation_margin.request_count, kMaxMargin.request_count);
  return to_seconds(length) *
         (((1 + fraction) * reservation) + (request_count * max_price_units / to_seconds(kWindow)));
}

void check_reserved_service(const RunView& view, const std::vector<TierFractions>& fractions, bool overcommitted,
                            Verdict& verdict) {
  const history::RunRecord& record = view.get_record();
  double total_units = 0;
  double excused_units = 0;
  std::size_t short_tenant_count = 0;
  for (std::size_t tenant_index = 0; tenant_index < record.tenants.size(); ++tenant_index) {
    const TenantRecord& tenant = record.tenants[tenant_index];
    if (std::ranges::all_of(tenant.policies, [](const auto& change) { return change.policy.reservation <= 0; }))
      continue;
    const ReservedService service = compute_reserved_service(view, tenant_index, fractions);
    bool is_short = false;
    for (std::size_t index = 0; index < service.obligations.size(); ++index) {
      const Interval window = get_window(index);
      const Obligation& obligation = service.obligations[index];
      if (overlaps_any(view.get_overcommitted_intervals(), window) != overcommitted) continue;
      if (obligation.units < kRoundingError) continue;
      const double margin = (service.completed[index] / obligation.units) - 1;
      is_short = is_short || margin <= -kRoundingError;
      verdict.record_miss(margin, (obligation.units - service.completed[index]) / service.max_price_units, window,
                          tenant.name);
      verdict.record_margin(margin, window, tenant, [&] {
        return fmt::format("tenant {} ({}) completed {:.1f} units and was owed {:.1f}", tenant.name,
                           obligation.backlogged ? "backlogged" : "not backlogged", service.completed[index],
                           obligation.units);
      });
    }
    short_tenant_count += is_short ? 1 : 0;
    excused_units += service.lease_excused_units;
    for (const WorkItem& item : service.items) {
      total_units += item.price_units;
      excused_units += item.excused ? item.price_units : 0;
    }
  }
  if (total_units > 0) verdict.excused_fraction = std::min(1.0, excused_units / total_units);
  if (short_tenant_count > 1) verdict.message += fmt::format(" ({} tenants fell short)", short_tenant_count);
}

}  // namespace tierq::check
