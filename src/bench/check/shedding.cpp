#include "bench/check/shedding.h"

#include <fmt/format.h>

#include <cmath>
#include <span>

#include "bench/check/disk_usage.h"
#include "bench/check/excused_share.h"
#include "bench/check/reserved_service.h"

namespace tierq::check {
namespace {

// A tenant that was backlogged through one window. Amounts are in I/O units.
struct Claim {
  const history::TenantRecord* tenant = nullptr;
  double reserved = 0;
  double served = 0;  // At most `reserved`.
  double max_price = 0;
};

struct TierService {
  double served = 0;                // Within the tenants' reservations.
  double shortfall = 0;             // Against the whole reservations.
  double missed_request_count = 0;  // `shortfall` in the tenants' largest requests.
  std::vector<Claim> claims;
};

struct WindowService {
  std::size_t index = 0;
  double unreserved = 0;  // Service above the reservations and their margins, in all tiers.
  std::array<TierService, kTierCount> tiers;
};

std::vector<WindowService> list_settled_windows(const RunView& view) {
  std::vector<WindowService> windows;
  for (std::size_t index = 0; index < count_windows(view.get_record().duration); ++index) {
    const Interval window = get_window(index);
    const CapacityPeriod& last = view.get_capacity_period(window.end - 1ns);
    const auto is_same = [&](const CapacityPeriod& period) {
      return period.capacity == last.capacity && period.reservations == last.reservations;
    };
    const std::span periods(&view.get_capacity_period(window.begin - kDetectionTime), &last + 1);
    if (window.begin >= kDetectionTime && last.is_overcommitted() && last.capacity > 0 &&
        std::ranges::all_of(periods, is_same)) {
      windows.push_back({.index = index});
    }
  }
  return windows;
}

void add_tenant(const RunView& view, std::size_t tenant_index, std::vector<WindowService>& windows) {
  const history::RunRecord& record = view.get_record();
  const history::TenantRecord& tenant = record.tenants[tenant_index];
  const ReservedService service = compute_reserved_service(view, tenant_index, {TierFractions{}});
  const ExcusedShare excused(view, tenant, service.items);
  for (WindowService& totals : windows) {
    const Interval window = get_window(totals.index);
    const TenantPolicy& policy = get_policy(tenant, window.begin);
    const double reserved = policy.reservation * to_seconds(kWindow);
    const double completed = service.completed[totals.index];
    const double owed = service.obligations[totals.index].units;
    TierService& tier = totals.tiers[static_cast<std::size_t>(policy.tier)];
    tier.served += std::min(completed, reserved);
    totals.unreserved +=
        std::max(0.0, completed - add_declared_margin(record, policy.reservation, service.max_price_units, kWindow));
    if (reserved <= 0 || excused.is_substantial(window)) continue;
    tier.shortfall += std::max(0.0, owed - completed);
    if (owed > completed) tier.missed_request_count += (owed - completed) / service.max_price_units;
    if (owed < reserved * (1 - kRoundingError)) continue;
    tier.claims.push_back({.tenant = &tenant,
                           .reserved = reserved,
                           .served = std::min(completed, reserved),
                           .max_price = service.max_price_units});
  }
}

// The tolerance is a fraction of the served part or of the shed part, whichever is larger.
void check_proportion(const TierService& tier, Interval window, Verdict& verdict) {
  double served = 0;
  double reserved = 0;
  for (const Claim& claim : tier.claims) {
    served += claim.served;
    reserved += claim.reserved;
  }
  for (const Claim& claim : tier.claims) {
    const double expected = claim.reserved * served / reserved;
    const double tolerance = std::max(kShareTolerance * std::max(expected, claim.reserved - expected),
                                      kToleratedRequestCount * claim.max_price);
    const double error = std::abs(claim.served - expected);
    const double margin = 1 - (error / tolerance);
    verdict.record_miss(margin, error / claim.max_price, window, claim.tenant->name);
    verdict.record_margin(margin, window, *claim.tenant, [&] {
      return fmt::format("tenant {} got {:.1f}% of its reservation, and the backlogged tenants of its tier {:.1f}%",
                         claim.tenant->name, 100 * claim.served / claim.reserved, 100 * served / reserved);
    });
  }
}

// The service that went to earlier classes and that a tier lacked may be as large as the error of the capacity.
void check_order(const RunView& view, const DiskUsage& usage, const WindowService& totals, Verdict& verdict) {
  const Interval window = get_window(totals.index);
  const double tolerance = kCapacityTolerance * view.get_capacity_period(window.begin).capacity * to_seconds(kWindow);
  double earlier = totals.unreserved + (get_disk_share(usage, {IoClass::kScrub, IoClass::kRebalance}, window) *
                                        view.get_capacity_period(window.begin).capacity * to_seconds(kWindow));
  for (std::size_t tier = kTierCount; tier-- > 0; earlier += totals.tiers[tier].served) {
    const double shortfall = totals.tiers[tier].shortfall;
    const double diverted = std::min(shortfall, earlier);
    const double margin = 1 - (diverted / tolerance);
    if (diverted > 0)
      verdict.record_miss(margin, totals.tiers[tier].missed_request_count * diverted / shortfall, window,
                          get_tier_name(tier));
    verdict.record_margin(margin, window, [&] {
      return fmt::format("{} lacked {:.0f} units while the classes that are shed before it got {:.0f}",
                         get_tier_name(tier), shortfall, earlier);
    });
  }
}

}  // namespace

void check_shed_service(const RunView& view, Verdict& verdict) {
  std::vector<WindowService> windows = list_settled_windows(view);
  if (windows.empty()) return;
  for (std::size_t tenant = 0; tenant < view.get_record().tenants.size(); ++tenant) add_tenant(view, tenant, windows);
  const DiskUsage usage = compute_disk_usage(view);
  for (const WindowService& totals : windows) {
    check_order(view, usage, totals, verdict);
    for (const TierService& tier : totals.tiers) check_proportion(tier, get_window(totals.index), verdict);
  }
}

}  // namespace tierq::check
