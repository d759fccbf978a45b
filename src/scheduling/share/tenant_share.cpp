#include "scheduling/share/tenant_share.h"

#include <cmath>
#include <utility>

#include "control/placement/price.h"
#include "tierq/qos/tags.h"

namespace tierq::share {
namespace {

constexpr double kWindowSeconds = to_seconds(qos::kLimitWindow);

// A reservation also accumulates tokens while its requests wait for quota or the disks, for at most this long.
// Indexed by tier. A tier that catches up delays the lower ones, which then have to make up for that time as well.
constexpr std::array<Duration, 3> kMaxCatchUpTimes{500ms, 750ms, 3s};

// A gateway's credit covers two of the tenant's largest requests, but is between these times of its part of the rate.
constexpr double kMinCreditSeconds = 0.5;
constexpr double kMaxCreditSeconds = 4;

// A fixed division of the rate wastes the tokens of a gateway that has no request for a while, and the more gateways
// share a client's requests, the more often one has none. A tight tenant has no spare service to make up for that, so
// its fallback is faster. More than it wastes would exhaust its quota.
constexpr double kFallbackDepthSeconds = 0.5;
constexpr double kTightFallbackMarginPerPeer = 0.02;
constexpr double kMaxTightFallbackMargin = 0.15;

// The bounds of the time within which a claim follows the usage.
constexpr Duration kMinChangeDelay = 10ms;
constexpr Duration kMaxChangeDelay = 500ms;

constexpr double kPublishedMargin = qos::kLedgerMargin;

// Rates and amounts below are in nanoseconds of disk time.
std::int64_t round_amount(double amount) { return std::llround(std::min(amount, static_cast<double>(kMaxAmount))); }

qos::PoolConfig make_pool_config(double rate, double depth) {
  return {.rate = {rate > 0 ? std::max<std::int64_t>(1, round_amount(rate)) : 0}, .depth = Cost(round_amount(depth))};
}

// A window can start just after a request was granted and so miss one. The margin covers jitter and
// `largest_cost`. With a ledger, half of the largest request suffices: early grants cover the rest.
double add_reservation_margin(double rate, double largest_cost) {
  return rate > 0 ? std::max(kPublishedMargin * rate, (1.015 * rate) + (largest_cost / kWindowSeconds)) : 0;
}

struct LimitAmounts {
  double rate;
  double burst;
  double window_total;

  // The limit is close to the reservation, so most of the burst allowance is needed for the reservation's margin and
  // for quota that is on its way between gateways.
  bool is_tight;
};

LimitAmounts get_limit_amounts(const TenantPolicy& policy, const DiskProfile& profile) {
  const double rate = policy.limit.value_or(0) * static_cast<double>(profile.get_unit_cost().count());
  const double burst = get_burst_units(policy, profile) * static_cast<double>(profile.get_unit_cost().count());
  const bool is_tight = policy.limit.value_or(0) < 1.25 * policy.reservation;
  // Clients see replies with varying delay, so a fraction of a second of the rate is left unused.
  const double jitter_margin = std::min(burst, rate) * (is_tight ? 0.05 : 0.2);
  return {rate, burst, (rate * kWindowSeconds) + burst - jitter_margin, is_tight};
}

}  // namespace

void TenantShare::set_policy(const TenantPolicy& policy, TimePoint now) {
  policy_ = policy;
  // Past completions keep their fraction of the limit, so a change neither frees a burst nor blocks the tenant.
  const double scale =
      has_limit() ? static_cast<double>(qos::kWholeQuota) / get_limit_amounts(policy, profile_).window_total : 0;
  if (scale != quota_per_nanosecond_) quota_.invalidate_acquisitions();
  quota_per_nanosecond_ = scale;
  update_parameters(now);
}

void TenantShare::record_demand(Cost cost, TimePoint now) {
  new_cost_ += static_cast<double>(cost.count());
  largest_cost_ = std::max(largest_cost_, cost);
  last_demand_time_ = now;
}

Quota TenantShare::to_quota(Cost cost) const {
  return static_cast<Quota>(std::min(std::ceil(static_cast<double>(cost.count()) * quota_per_nanosecond_),
                                     static_cast<double>(qos::kWholeQuota)));
}

bool TenantShare::is_starved() const { return std::ranges::any_of(tokens_, &TokenAccount::is_starved); }

bool TenantShare::check_idle(TimePoint now) {
  if (last_demand_time_ > now - qos::kLimitWindow || backlog_ > Cost::zero() || quota_.get_usage(now) > 0) return false;
  quota_.set_headroom(0, kMaxChangeDelay);
  largest_cost_ = {};
  return true;
}

qos::Rate TenantShare::estimate_demand(TimePoint now) {
  if (recent_cost_ > 0) recent_cost_ *= std::exp(-to_seconds(now - recent_cost_time_) / kDemandSeconds);
  fallback_fraction_.record_arrival_rate(recent_cost_ / kDemandSeconds);
  recent_cost_ += std::exchange(new_cost_, 0);
  recent_cost_time_ = now;
  return {round_amount((recent_cost_ + static_cast<double>(backlog_.count())) / kDemandSeconds)};
}

bool TenantShare::is_report_due(TimePoint now) const {
  if (report_time_ > now - kReportInterval) return false;
  // Without an answer, a tenant that returns from idleness would start on the fallback long after an outage.
  if (backlog_ > Cost::zero() || std::ranges::any_of(tokens_, &TokenAccount::is_unanswered)) return true;
  // A tenant on credit is reported as it uses that. Any other also gives back its tokens after its last request.
  if (std::ranges::all_of(tokens_, [](const auto& tokens) { return !tokens.is_enabled() || tokens.has_credit(); })) {
    return last_demand_time_ > report_time_ && report_time_ <= now - (2 * kReportInterval);
  }
  return last_demand_time_ + (2 * kReportInterval) > report_time_;
}

TenantDemand TenantShare::make_report(TimePoint now) {
  const bool is_first = std::exchange(report_time_, now) < now - qos::kLimitWindow;
  update_parameters(now);
  TenantDemand report{.tenant = tenant_, .demand = estimate_demand(now), .largest_cost = largest_cost_};
  for (std::size_t pool = 0; pool < kPoolCount; ++pool) {
    report.requests[pool] = tokens_[pool].make_request(backlog_, now);
  }
  const double policy_rate = policy_.reservation * static_cast<double>(profile_.get_unit_cost().count());
  report.reservation = {round_amount(policy_rate)};
  report.arrival_rate = {round_amount(recent_cost_ / kDemandSeconds)};
  report.has_limit = has_limit();
  if (std::optional<TokenRequest>& request = report.requests[kReservationPool]) {
    // A new pool starts without the largest request in its balance: thousands of small tenants that start together
    // would spend those at once.
    const Duration request_time = request->config.get_refill_time(Cost(round_amount(get_largest_cost())));
    if (is_first) request->debt = request_time - request->config.get_refill_time(request->config.depth);
    // An initial surplus would be on top of the share by weight. A tenant with a limit needs it after its first claim.
    if (is_first && !has_summary_ && !has_limit()) request->debt = {};
  }
  return report;
}

void TenantShare::distrust_ledger(TimePoint now) { ledger_time_ = now + qos::kLimitWindow; }

void TenantShare::accept_summary(const PeerSummary& peers, TimePoint now) {
  peers_ = peers;
  has_summary_ = true;
  summary_time_ = now;
  estimate_demand(now);
  fallback_fraction_.record_summary(recent_cost_ / kDemandSeconds, peers.arrival_rate, now);
  update_parameters(now);
}

double TenantShare::get_largest_cost() const {
  return static_cast<double>(std::max(largest_cost_, peers_.largest_cost).count());
}

void TenantShare::update_parameters(TimePoint now) {
  const LimitAmounts limit = get_limit_amounts(policy_, profile_);
  const bool is_tight = has_limit() && limit.is_tight;
  const qos::Rate demand = estimate_demand(now);
  // A gateway that starts while share updates are lost must not take the whole reservation once more, so it assumes
  // that every gateway has its demand. A tight tenant's quota prevents that already.
  const bool is_guessing = !has_summary_ && !is_tight;
  if (is_guessing) {
    peers_.gateway_count = std::max(session_.get_gateway_count(), 1U) - 1;
    peers_.demand = {round_amount(static_cast<double>(demand.nanoseconds_per_second) * peers_.gateway_count)};
  }
  fraction_ = get_demand_fraction(demand, peers_);
  const double largest_cost = get_largest_cost();
  const double policy_rate = policy_.reservation * static_cast<double>(profile_.get_unit_cost().count());
  // An early grant may have to wait for quota, so a tenant with a limit keeps the whole margin.
  const bool has_ledger = now >= ledger_time_ && !has_limit();
  const double reserved_rate = add_reservation_margin(policy_rate, has_ledger ? largest_cost / 2 : largest_cost);
  reservation_ = {round_amount(reserved_rate * fraction_)};

  // Tokens that are taken ahead of the rate beyond `slack` would make the limit block the reservation later.
  const double slack = has_limit() ? std::max(0.0, limit.window_total - (kWindowSeconds * reserved_rate) - largest_cost)
                                   : static_cast<double>(kMaxAmount);
  const double depth_seconds = to_seconds(qos::get_latency_allowance(profile_.io_time));
  const double tight_margin = std::min(kTightFallbackMarginPerPeer * peers_.gateway_count, kMaxTightFallbackMargin);
  configure_pool(kReservationPool,
                 {.rate = reserved_rate,
                  .depth = (reserved_rate * depth_seconds) + largest_cost,
                  .catch_up_depth = get_catch_up_depth(reserved_rate, slack, is_tight, now),
                  .max_excess = slack,
                  .fallback_factor = is_tight ? 1 + tight_margin : 1},
                 now);

  // A pool grants whole requests however low its rate, which a rate under 2% of the limit is not worth.
  const double spare_rate = limit.rate - reserved_rate;
  // If the guess is wrong, the rest of the limit is still available as spare service.
  const double spare_factor =
      is_guessing && spare_rate > 0 ? ((limit.rate / fraction_) - reserved_rate) / spare_rate : 1;
  configure_pool(kSparePool,
                 {.rate = spare_rate > 0.02 * limit.rate ? spare_rate : 0,
                  .depth = limit.burst * (limit.is_tight ? 0.1 : 0.25),
                  .max_excess = slack,
                  .fallback_factor = spare_factor},
                 now);

  const double token_rate = tokens_[kSparePool].is_pool_in_debt()
                                ? limit.rate
                                : static_cast<double>(peers_.token_rate.nanoseconds_per_second);
  configure_headroom((kWindowSeconds * std::max(reserved_rate, token_rate)) + largest_cost, now);
}

double TenantShare::get_catch_up_depth(double rate, double slack, bool is_tight, TimePoint now) const {
  const Duration blocked_time = tokens_[kReservationPool].get_blocked_time(now);
  // A tenant has to make up for the time in which a dead gateway held its quota, which also bounds its burst.
  if (is_tight || quota_.was_exhausted(now)) return rate * to_seconds(std::min(blocked_time, kMaxCatchUpTimes.back()));
  const Duration max_time = kMaxCatchUpTimes[static_cast<std::size_t>(policy_.tier)];
  // The pool and each blocked gateway also hold the tokens of one request.
  const double held_cost = (peers_.gateway_count + 2) * get_largest_cost();
  return std::clamp(slack - held_cost, 0.0, rate * to_seconds(std::min(blocked_time, max_time)));
}

void TenantShare::configure_pool(std::size_t pool, const PoolShape& shape, TimePoint now) {
  TokenAccount& tokens = tokens_[pool];
  const double largest_cost = get_largest_cost();
  const double gateway_count = peers_.gateway_count + 1;
  // Half of what is kept in advance is spread evenly, because a quiet gateway's demand estimate is noisy.
  const double cache_fraction = (fraction_ + (1 / gateway_count)) / 2;
  TokenAccount::Config config{.pool = make_pool_config(shape.rate, shape.depth + shape.catch_up_depth),
                              .cache_size = Cost(round_amount(shape.depth * cache_fraction)),
                              .max_batch = Cost(round_amount(shape.depth))};

  config.is_small = pool == kReservationPool && largest_cost > shape.rate * to_seconds(qos::kSmallRequestTime);

  // Each gateway can overdraw its credit by one request.
  const double max_credit = std::min(kMaxCreditSeconds * shape.rate, shape.max_excess / 3);
  const double min_credit = std::min(kMinCreditSeconds * shape.rate, max_credit);
  const double credit = std::clamp(2 * largest_cost, min_credit * cache_fraction, max_credit * cache_fraction);
  config.pool.credit_depth = Cost(round_amount(min_credit + largest_cost));
  // The pool of a tenant with a backlog overflows because something else blocks it.
  if (gateway_count * largest_cost <= std::min(2 * kMaxCreditSeconds * shape.rate, shape.max_excess * 2 / 3) &&
      static_cast<double>(backlog_.count()) <= credit + (2 * largest_cost)) {
    config.credit = Cost(round_amount(credit));
  }

  const qos::Rate demand = estimate_demand(now);
  // The owner also counts gateways that have ended, and the claim group those that do not serve the tenant.
  const double even_part = 1 / std::clamp<double>(session_.get_gateway_count(), 1, gateway_count);
  const double fallback_fraction =
      has_summary_ ? fallback_fraction_.estimate_fraction(recent_cost_ / kDemandSeconds, even_part, largest_cost)
                   : fraction_;
  // Against stale peers, a weight that followed the own demand would fall with the tenant's service at every gateway.
  weight_fraction_ = summary_time_ > now - (2 * kReportInterval) ? fraction_ : fallback_fraction;
  // A tenant that asks for less than the rate cannot overdraw it, so its fallback may allow for fluctuations. The
  // demand estimate of a small tenant jumps by whole requests, each counted as an arrival and as backlog.
  const auto total_demand = static_cast<double>(demand.nanoseconds_per_second + peers_.demand.nanoseconds_per_second);
  const double demand_bound = shape.rate * (tokens.is_below_rate() || !has_summary_ ? 2 : 1);
  config.is_light =
      total_demand < demand_bound + (3 * largest_cost * (has_summary_ ? 1 : gateway_count) / kDemandSeconds);
  if (config.is_light) {
    // A few requests of a small tenant often arrive at the same gateway.
    const double extra_rate = tokens.is_below_rate() ? largest_cost / (2 * kDemandSeconds) : 0;
    const double rate = std::min(shape.rate, (shape.rate * 2 * cache_fraction) + extra_rate);
    config.fallback = make_pool_config(
        rate, std::min((rate * kDemandSeconds) + (3 * largest_cost), shape.depth + (shape.max_excess / 2)));
  } else if (has_limit()) {
    const double catch_up_depth = quota_.was_exhausted(now) ? shape.catch_up_depth * fallback_fraction : 0;
    // Clients that spread their requests evenly get no more from any gateway than from the slowest.
    const double rate = shape.rate * shape.fallback_factor *
                        std::max({fallback_fraction, fallback_fraction_.get_measured_fraction(), even_part});
    config.fallback = make_pool_config(rate, (rate * kFallbackDepthSeconds) + catch_up_depth + largest_cost);
  } else {
    // Spare service makes up for a fraction that is too low, and any excess would be on top of the share by weight.
    const double rate = shape.rate * fallback_fraction;
    config.fallback = make_pool_config(rate, rate * kFallbackDepthSeconds);
  }
  tokens.configure(config, now);
}

// `committed` is the part of the window that the tenant uses or has reserved. The gateways' headroom never takes from
// it, so an idle gateway need not be told to give its headroom back.
void TenantShare::configure_headroom(double committed, TimePoint now) {
  const double committed_fraction =
      std::clamp(committed * quota_per_nanosecond_ / static_cast<double>(qos::kWholeQuota), 0.5, 1.0);
  const double ratio = (1 - committed_fraction) / committed_fraction;
  const Duration change_delay = std::clamp(from_seconds(kWindowSeconds * ratio / 16), kMinChangeDelay, kMaxChangeDelay);
  if (!has_limit() || session_.get_gateway_count() == 0) {
    quota_.set_headroom(0, change_delay);
    return;
  }
  // Half of the rest of the window is divided evenly and half by usage. A gateway keeps up to twice its target.
  const double even_part = committed_fraction * static_cast<double>(qos::kWholeQuota) / session_.get_gateway_count();
  const auto target = static_cast<Quota>(ratio * (even_part + static_cast<double>(quota_.get_usage(now))) / 4);
  quota_.set_headroom(target < to_quota(profile_.get_unit_cost()) ? 0 : target, change_delay);
}

}  // namespace tierq::share
