#include "scheduling/share/rate_limit/quota_account.h"

namespace tierq::share {
namespace {

// A refused acquisition that is not repeated within this time no longer holds quota.
constexpr Duration kRequiredLifetime = 100ms;

// A bound is lowered only if it is too high by more than the claim's quota divided by this, which covers its rounding.
constexpr Quota kToleranceDivisor = 64;

// A request that has waited this long keeps the quota that its gateway's completions free, or the smaller requests of
// other gateways could take it for ever.
constexpr Duration kStarvationTime = 1s;

}  // namespace

bool QuotaAccount::try_charge(Quota amount, Quota expected, TimePoint now) {
  if (bucket_.try_charge(amount, now)) {
    refused_ = 0;
    refusal_start_ = kNever;
    required_ = std::max<Quota>(0, required_ - amount);
    return true;
  }
  refusal_start_ = get_refused(now) > 0 ? refusal_start_ : now;
  refused_ = amount;
  required_ = expected;
  required_expiry_ = now + kRequiredLifetime;
  return false;
}

Quota QuotaAccount::estimate_free_quota(TimePoint now) const {
  if (now >= peer_quota_expiry_) return qos::kWholeQuota;
  return std::max<Quota>(0, qos::kWholeQuota - peer_quota_ - bucket_.get_usage(now));
}

// A claim outlives a gateway that dies, so it asks for no more than the waiting replies can get: what was free a moment
// ago, and what this gateway's own completions free before the next renewal.
Quota QuotaAccount::get_required(TimePoint now) const {
  if (now >= required_expiry_) return 0;
  const Quota expiring = bucket_.get_usage(now) - bucket_.get_usage(now + kRenewalInterval);
  return std::min(required_, std::max(refused_, estimate_free_quota(now) + expiring));
}

bool QuotaAccount::is_request_waiting(TimePoint now) {
  return now >= retry_time_ && get_refused(now) > 0 && !bucket_.is_available(refused_, now);
}

std::optional<Duration> QuotaAccount::plan_change(TimePoint now) {
  if (is_request_waiting(now)) return Duration::zero();
  const qos::QuotaProfile profile = bucket_.compute_profile(now);
  // An increase that did not fit would make other gateways' increases fail too.
  if (announced_.quota > std::max(bucket_.get_bounds()[0], profile[0])) return Duration::zero();
  const Quota allowed = (2 * headroom_) + get_required(now);
  if (needs_headroom(now) || announced_.quota > profile[0] + allowed) return change_delay_;
  // The later bounds cost nothing while this gateway lives, but delay the others after it dies.
  for (std::size_t step = 1; step < qos::kProfileSize; ++step) {
    if (announced_.get_bound(step) > profile[step - 1] + allowed + (announced_.quota / kToleranceDivisor))
      return kHoldDuration;
  }
  return std::nullopt;
}

std::optional<QuotaClaim> QuotaAccount::announce_claim(TimePoint now) {
  if (!plan_change(now)) return std::nullopt;
  qos::QuotaProfile bounds = bucket_.compute_profile(now);
  Quota ceiling = std::max(bucket_.get_bounds()[0], bounds[0]);
  if (is_blocked(now)) {
    // An increase that cannot fit would make other gateways' increases fail too, and a part of a price serves nobody.
    if (now < refusal_start_ + kStarvationTime) ceiling = bounds[0];
  } else if (is_request_waiting(now) || needs_headroom(now)) {
    ceiling = qos::kWholeQuota;
  }
  for (Quota& bound : bounds) bound = std::min({bound + headroom_ + get_required(now), ceiling, qos::kWholeQuota});
  announced_ = QuotaClaim::from_profile(bounds);
  apply_bounds(bucket_.get_bounds());
  return announced_;
}

void QuotaAccount::confirm_claim(std::optional<Quota> peer_quota, Duration retry_delay, TimePoint now) {
  Quota quota = bucket_.get_bounds()[0];
  if (peer_quota) {
    // A part of a request's price would serve nobody, and headroom leaves half of what is free to other gateways.
    const Quota usage = bucket_.get_usage(now);
    const Quota free = qos::kWholeQuota - *peer_quota - usage;
    peer_quota_ = *peer_quota;
    peer_quota_expiry_ = now + kRoundTimeout;
    const Quota required = std::min(get_required(now), free);
    if (free >= get_refused(now)) quota = std::max(quota, usage + required + ((free - required) / 2));
  }
  qos::QuotaProfile ceilings{};
  ceilings.fill(quota);
  apply_bounds(ceilings);
  if (quota < announced_.quota || announced_.quota == qos::kWholeQuota || is_blocked(now)) {
    retry_time_ = now + retry_delay;
    prefetch_retry_time_ = now + kRenewalInterval;
  }
}

void QuotaAccount::apply_bounds(qos::QuotaProfile ceilings) {
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    ceilings[step] = std::min(ceilings[step], announced_.get_bound(step));
  }
  bucket_.set_bounds(ceilings);
}

}  // namespace tierq::share
