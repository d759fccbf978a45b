#include "scheduling/share/pool_owner.h"

#include <fmt/format.h>

#include <cmath>

namespace tierq::share {
namespace {

// The spare pool holds at most this fraction of the burst allowance.
constexpr int kBurstPerSpareDepth = 4;

// A gateway that is silent for this long no longer counts towards the demand.
constexpr Duration kSilenceTimeout = 3 * kReportInterval;

// The time constant of the token rate.
constexpr double kTokenRateSeconds = 2;

constexpr Duration kMaxJitter = 1s;

bool is_in_range(std::int64_t amount) { return amount >= 0 && amount <= kMaxAmount; }

bool is_valid(const std::optional<TokenRequest>& request) {
  if (!request) return true;
  const std::int64_t rate = request->config.rate.nanoseconds_per_second;
  return rate > 0 && is_in_range(rate) && is_in_range(request->config.depth.count()) &&
         is_in_range(request->config.credit_depth.count()) && is_in_range(request->required.count()) &&
         is_in_range(request->desired.count());
}

}  // namespace

Result<ReportDemand::Reply> PoolOwner::process_report(const ReportDemand& report, TimePoint now) {
  for (const TenantDemand& demand : report.tenants) {
    if (!is_in_range(demand.demand.nanoseconds_per_second) || !is_in_range(demand.largest_cost.count()) ||
        !is_in_range(demand.arrival_rate.nanoseconds_per_second) ||
        !is_in_range(demand.reservation.nanoseconds_per_second) ||
        (demand.spare && !is_in_range(demand.spare->permit_price.count())) ||
        !std::ranges::all_of(demand.requests, is_valid)) {
      return absl::InvalidArgumentError(
          fmt::format("the demand of tenant {} has a rate of 0 or a value outside [0, {}]", demand.tenant, kMaxAmount));
    }
  }
  ReportDemand::Reply reply;
  reply.tenants.reserve(report.tenants.size());
  for (const TenantDemand& demand : report.tenants) reply.tenants.push_back(process_demand(report, demand, now));
  return reply;
}

TenantGrant PoolOwner::process_demand(const ReportDemand& report, const TenantDemand& demand, TimePoint now) {
  TenantEntry& tenant = tenants_[demand.tenant];
  if (tenant.gateways.size() >= kMaxGatewayCount && !tenant.gateways.contains(report.gateway)) {
    return {.peers = tenant.total};
  }
  GatewayEntry& entry = tenant.gateways[report.gateway];
  tenant.total.gateway_count = static_cast<std::uint32_t>(tenant.gateways.size());
  tenant.total.largest_cost = std::max(tenant.total.largest_cost, demand.largest_cost);
  TenantGrant result{.peers = tenant.total};
  --result.peers.gateway_count;
  result.peers.demand.nanoseconds_per_second -= entry.demand;
  result.peers.arrival_rate.nanoseconds_per_second -= entry.arrival_rate;
  if (report.sequence <= entry.sequence) return result;

  entry.sequence = report.sequence;
  const bool was_silent = std::exchange(entry.report_time, now) <= now - kSilenceTimeout;
  entry.demand = demand.demand.nanoseconds_per_second;
  tenant.total.demand.nanoseconds_per_second = result.peers.demand.nanoseconds_per_second + entry.demand;
  entry.arrival_rate = demand.arrival_rate.nanoseconds_per_second;
  tenant.total.arrival_rate.nanoseconds_per_second =
      result.peers.arrival_rate.nanoseconds_per_second + entry.arrival_rate;

  const double fraction = get_demand_fraction(demand.demand, result.peers);
  qos::ServiceLedger& ledger = tenant.ledger;
  // A gateway that returns has been served by another owner meanwhile, which the ledger would take for a deficit.
  if (demand.is_new_owner && entry.granted_nanoseconds[kReservationPool]) ledger = {};
  ledger.set_config({.reservation = demand.reservation,
                     .largest_cost = tenant.total.largest_cost,
                     .jitter = std::clamp<Duration>(report.jitter, {}, kMaxJitter),
                     .has_limit = demand.has_limit});
  Cost taken{};
  Cost excluded{};  // The part of `taken` that is no burst, or has been passed to `defer_spare_tokens`.
  const bool has_both_pools = demand.requests[kReservationPool] && demand.requests[kSparePool];
  for (std::size_t index = 0; index < kPoolCount; ++index) {
    const std::optional<TokenRequest>& request = demand.requests[index];
    if (!request) continue;
    qos::TokenPool& pool = tenant.pools[index];
    std::optional<std::uint64_t>& granted = entry.granted_nanoseconds[index];
    pool.set_config(request->config, now);
    const std::uint64_t discarded_count =
        std::exchange(entry.discarded_nanoseconds[index], pool.count_discarded_nanoseconds(now));
    if (granted && !demand.is_new_owner) {
      const Cost charge(
          std::clamp(static_cast<std::int64_t>(request->received_nanoseconds - *granted), -kMaxAmount, kMaxAmount));
      taken += charge;
      if (index == kReservationPool) ledger.record_service(charge, now);
      // The tokens of a long outage are no burst. Repaying their excess would take from windows that do not contain
      // it, so they only end the credit.
      const Cost late = std::clamp(request->late_amount, Cost{}, std::max(charge, Cost{}));
      if (was_silent) excluded += late;
      pool.adjust_balance(
          was_silent ? std::min(late, pool.get_overflow()) : pool.offset_late_charge(late, discarded_count, now), now);
      pool.adjust_balance(charge - late, now);
    } else {
      pool.inherit_debt(now + std::clamp<Duration>(request->debt, -1h, 1h), now);
    }
    // Returned tokens have just raised the spare pool's balance, whatever the burst.
    if (index == kSparePool && has_both_pools) defer_spare_tokens(tenant, taken - std::exchange(excluded, taken), now);
    result.grants[index] = index == kReservationPool
                               ? ledger.grant_tokens(pool, request->required, request->desired, fraction, now)
                               : pool.grant_tokens(request->required, request->desired, fraction, now);
    granted = request->received_nanoseconds + result.grants[index].amount.count();
    taken += result.grants[index].amount;
    if (index == kReservationPool) tenant.spare_ledger.record_service(was_silent ? result.grants[index].amount : taken);
  }
  if (const std::optional<qos::SpareReport>& spare = demand.spare) {
    const std::uint64_t previous = entry.spare_nanoseconds.value_or(spare->service_nanoseconds);
    const Cost service(std::min<std::uint64_t>(spare->service_nanoseconds - previous, kMaxAmount));
    entry.spare_nanoseconds = spare->service_nanoseconds;
    if (!was_silent) tenant.spare_ledger.record_service(service);
    result.spare = tenant.spare_ledger.process_report(*spare, result.grants[kReservationPool].amount > Cost{}, ledger,
                                                      tenant.pools[kReservationPool], now);
  } else {
    entry.spare_nanoseconds.reset();
  }
  record_tokens(tenant, taken, now);
  if (has_both_pools) defer_spare_tokens(tenant, taken - excluded, now);
  result.peers.token_rate = tenant.total.token_rate;
  return result;
}

// After a pause, the depths of both pools and the gateways' caches add up to several burst allowances of a small
// tenant. If spare requests went on at their rate, the quota of the window would run out and stop the reservation too.
void PoolOwner::defer_spare_tokens(TenantEntry& tenant, Cost amount, TimePoint now) {
  qos::TokenPool& spare = tenant.pools[kSparePool];
  const qos::PoolConfig both{.rate = {tenant.pools[kReservationPool].get_config().rate.nanoseconds_per_second +
                                      spare.get_config().rate.nanoseconds_per_second}};
  // A debt keeps its amount when the limit rises.
  const qos::PoolConfig previous{.rate = std::exchange(tenant.paid_rate, both.rate)};
  if (tenant.paid_time > now && both.rate.nanoseconds_per_second > 2 * previous.rate.nanoseconds_per_second)
    tenant.paid_time = now + both.get_refill_time(previous.get_refill(tenant.paid_time - now));
  const Cost depth = std::max(kBurstPerSpareDepth * spare.get_config().depth, tenant.total.largest_cost);
  const Duration duration = both.get_refill_time(std::chrono::abs(amount));
  tenant.paid_time = std::max(tenant.paid_time, now) + (amount < Cost{} ? -duration : duration);
  if (const TimePoint time = tenant.paid_time - both.get_refill_time(depth); time > now) spare.inherit_debt(time, now);
}

void PoolOwner::record_tokens(TenantEntry& tenant, Cost amount, TimePoint now) {
  std::int64_t& rate = tenant.total.token_rate.nanoseconds_per_second;
  const double decay = std::exp(-to_seconds(now - std::exchange(tenant.token_rate_time, now)) / kTokenRateSeconds);
  const double updated =
      (static_cast<double>(rate) * decay) + (static_cast<double>(amount.count()) / kTokenRateSeconds);
  rate = std::clamp<std::int64_t>(std::llround(updated), 0, kMaxAmount);
}

void PoolOwner::expire_entries(TimePoint now) {
  for (auto& [tenant_id, tenant] : tenants_) {
    for (auto& [gateway, entry] : tenant.gateways) {
      if (now - entry.report_time < kSilenceTimeout) continue;
      tenant.total.demand.nanoseconds_per_second -= std::exchange(entry.demand, 0);
      tenant.total.arrival_rate.nanoseconds_per_second -= std::exchange(entry.arrival_rate, 0);
    }
    absl::erase_if(tenant.gateways,
                   [now](const auto& pair) { return now - pair.second.report_time > qos::kLimitWindow; });
  }
  absl::erase_if(tenants_, [](const auto& pair) { return pair.second.gateways.empty(); });
}

}  // namespace tierq::share
