#include "scheduling/share/rate_limit/rate_limit_account.h"

namespace tierq::share {
namespace {

// A refused acquisition that is not repeated within this time no longer holds limit share.
constexpr Duration kRequiredLifetime = 100ms;

// A bound is lowered only if it is too high by more than the claim's limit share divided by this, which covers its
// rounding.
constexpr LimitShare kToleranceDivisor = 64;

// A request that has waited this long keeps the limit share that its gateway's completions free, or the smaller
// requests of other gateways could take it for ever.
constexpr Duration kStarvationTime = 1s;

}  // namespace

bool RateLimitAccount::try_charge(LimitShare amount, LimitShare expected, TimePoint now) {
  if (bucket_.try_charge(amount, now)) {
    refused_ = 0;
    refusal_start_ = kNever;
    required_ = std::max<LimitShare>(0, required_ - amount);
    return true;
  }
  refusal_start_ = get_refused(now) > 0 ? refusal_start_ : now;
  refused_ = amount;
  required_ = expected;
  required_expiry_ = now + kRequiredLifetime;
  return false;
}

LimitShare RateLimitAccount::estimate_free_limit_share(TimePoint now) const {
  if (now >= peer_limit_share_expiry_) return qos::kWholeLimitShare;
  return std::max<LimitShare>(0, qos::kWholeLimitShare - peer_limit_share_ - bucket_.get_usage(now));
}

// A claim outlives a gateway that dies, so it asks for no more than the waiting replies can get: what was free a moment
// ago, and what this gateway's own completions free before the next renewal.
LimitShare RateLimitAccount::get_required(TimePoint now) const {
  if (now >= required_expiry_) return 0;
  const LimitShare expiring = bucket_.get_usage(now) - bucket_.get_usage(now + kRenewalInterval);
  return std::min(required_, std::max(refused_, estimate_free_limit_share(now) + expiring));
}

bool RateLimitAccount::is_request_waiting(TimePoint now) {
  return now >= retry_time_ && get_refused(now) > 0 && !bucket_.is_available(refused_, now);
}

std::optional<Duration> RateLimitAccount::plan_change(TimePoint now) {
  if (is_request_waiting(now)) return Duration::zero();
  const qos::LimitShareProfile profile = bucket_.compute_profile(now);
  // An increase that did not fit would make other gateways' increases fail too.
  if (announced_.limit_share > std::max(bucket_.get_bounds()[0], profile[0])) return Duration::zero();
  const LimitShare allowed = (2 * headroom_) + get_required(now);
  if (needs_headroom(now) || announced_.limit_share > profile[0] + allowed) return change_delay_;
  // The later bounds cost nothing while this gateway lives, but delay the others after it dies.
  for (std::size_t step = 1; step < qos::kProfileSize; ++step) {
    if (announced_.get_bound(step) > profile[step - 1] + allowed + (announced_.limit_share / kToleranceDivisor))
      return kHoldDuration;
  }
  return std::nullopt;
}

std::optional<LimitClaim> RateLimitAccount::announce_claim(TimePoint now) {
  if (!plan_change(now)) return std::nullopt;
  qos::LimitShareProfile bounds = bucket_.compute_profile(now);
  LimitShare ceiling = std::max(bucket_.get_bounds()[0], bounds[0]);
  if (is_blocked(now)) {
    // An increase that cannot fit would make other gateways' increases fail too, and a part of a price serves nobody.
    if (now < refusal_start_ + kStarvationTime) ceiling = bounds[0];
  } else if (is_request_waiting(now) || needs_headroom(now)) {
    ceiling = qos::kWholeLimitShare;
  }
  for (LimitShare& bound : bounds)
    bound = std::min({bound + headroom_ + get_required(now), ceiling, qos::kWholeLimitShare});
  announced_ = LimitClaim::from_profile(bounds);
  apply_bounds(bucket_.get_bounds());
  return announced_;
}

void RateLimitAccount::confirm_claim(std::optional<LimitShare> peer_limit_share, Duration retry_delay, TimePoint now) {
  LimitShare limit_share = bucket_.get_bounds()[0];
  if (peer_limit_share) {
    // A part of a request's price would serve nobody, and headroom leaves half of what is free to other gateways.
    const LimitShare usage = bucket_.get_usage(now);
    const LimitShare free = qos::kWholeLimitShare - *peer_limit_share - usage;
    peer_limit_share_ = *peer_limit_share;
    peer_limit_share_expiry_ = now + kRoundTimeout;
    const LimitShare required = std::min(get_required(now), free);
    if (free >= get_refused(now)) limit_share = std::max(limit_share, usage + required + ((free - required) / 2));
  }
  qos::LimitShareProfile ceilings{};
  ceilings.fill(limit_share);
  apply_bounds(ceilings);
  if (limit_share < announced_.limit_share || announced_.limit_share == qos::kWholeLimitShare || is_blocked(now)) {
    retry_time_ = now + retry_delay;
    prefetch_retry_time_ = now + kRenewalInterval;
  }
}

void RateLimitAccount::apply_bounds(qos::LimitShareProfile ceilings) {
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    ceilings[step] = std::min(ceilings[step], announced_.get_bound(step));
  }
  bucket_.set_bounds(ceilings);
}

}  // namespace tierq::share
