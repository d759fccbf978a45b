#include "scheduling/share/rate_limit/rate_limit_account.h"

#include <algorithm>
#include <functional>

#include "scheduling/share/rate_limit/broker_placement.h"

namespace tierq::share {
namespace {

// A refused acquisition that is not repeated within this time no longer holds limit share.
constexpr Duration kRequiredLifetime = 100ms;

// The bound on a shorter interval is lowered only if it is too high by more than the claim's limit share divided by
// this.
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

// A request that exceeds the capacity of a short interval has that interval to itself.
LimitShare RateLimitAccount::get_capacity(std::size_t step, TimePoint now) const {
  return std::max(capacities_[step], has_full_history_ ? get_refused(now) : 0);
}

LimitShare RateLimitAccount::estimate_free_limit_share(std::size_t step, LimitShare usage, TimePoint now) const {
  if (now >= peer_bounds_expiry_) return qos::kWholeLimitShare;
  return std::max<LimitShare>(0, get_capacity(step, now) - peer_bounds_[step] - usage);
}

bool RateLimitAccount::is_increasing() const {
  return !std::ranges::equal(announced_, bucket_.get_bounds(), std::less_equal());
}

bool RateLimitAccount::is_blocked(TimePoint now) const {
  if (get_refused(now) == 0) return false;
  const qos::LimitShareProfile usage = bucket_.compute_profile(now);
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    if (estimate_free_limit_share(step, usage[step], now) < refused_) return true;
  }
  return false;
}

bool RateLimitAccount::fits_beside(const qos::LimitShareProfile& peer_bounds) const {
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    if (announced_[step] + peer_bounds[step] > capacities_[step]) return false;
  }
  return true;
}

// A claim outlives a gateway that dies, so it asks for no more than the waiting replies can get: what was free a moment
// ago, and what this gateway's own completions free before the next renewal.
LimitShare RateLimitAccount::get_required(TimePoint now) const {
  if (now >= required_expiry_) return 0;
  const qos::LimitShareProfile usage = bucket_.compute_profile(now);
  const qos::LimitShareProfile later_usage = bucket_.compute_profile(now + kRenewalInterval);
  LimitShare required = required_;
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    const LimitShare free = estimate_free_limit_share(step, usage[step], now) + usage[step] - later_usage[step];
    required = std::min(required, std::max(refused_, std::min(free, capacities_[step])));
  }
  return required;
}

LimitShare RateLimitAccount::get_standing_bound(std::size_t step, TimePoint now) const {
  return contention_time_ < now - kHoldDuration ? std::min(standing_claim_[step], capacities_[step]) : 0;
}

bool RateLimitAccount::lacks_standing_claim(TimePoint now) const {
  for (std::size_t step = 0; step < qos::kProfileSize && now >= prefetch_retry_time_; ++step) {
    const LimitShare bound = get_standing_bound(step, now);
    if (bucket_.get_bounds()[step] < bound - (bound / kToleranceDivisor)) return true;
  }
  return false;
}

bool RateLimitAccount::is_request_waiting(TimePoint now) {
  return now >= retry_time_ && get_refused(now) > 0 && !bucket_.is_available(refused_, now);
}

std::optional<Duration> RateLimitAccount::plan_change(TimePoint now) {
  if (is_request_waiting(now)) return Duration::zero();
  const qos::LimitShareProfile usage = bucket_.compute_profile(now);
  const LimitShare required = get_required(now);
  bool has_excess = false;
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    // An increase that did not fit would make other gateways' increases fail too.
    if (announced_[step] > std::max(bucket_.get_bounds()[step], usage[step])) return Duration::zero();
    // Only `force_charge` takes the usage past the announced claim.
    if (announced_[step] < std::min(usage[step], qos::kWholeLimitShare)) return Duration::zero();
    const LimitShare tolerance = step == 0 ? 0 : announced_[0] / kToleranceDivisor;
    has_excess = has_excess || announced_[step] > std::max(usage[step] + (2 * headroom_[step]) + required,
                                                           get_standing_bound(step, now)) +
                                                      tolerance;
  }
  return has_excess || needs_headroom(now) || lacks_standing_claim(now) ? std::optional(change_delay_) : std::nullopt;
}

std::optional<LimitClaim> RateLimitAccount::announce_claim(TimePoint now) {
  if (!plan_change(now)) return std::nullopt;
  const qos::LimitShareProfile usage = bucket_.compute_profile(now);
  const LimitShare required = get_required(now);
  const bool may_increase = is_request_waiting(now) || needs_headroom(now) || lacks_standing_claim(now);
  qos::LimitShareProfile bounds = bucket_.get_bounds();
  // The waiting requests of all gateways could fill the shortest interval.
  const bool is_large = get_refused(now) * kMaxClaimingGatewayCount > capacities_.back();
  bool releases_shorter_intervals = false;
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    LimitShare ceiling = bounds[step];
    if (releases_shorter_intervals) {
      // Gateways acquire the intervals from the longest to the shortest, so no two wait for what the other holds.
      ceiling = 0;
    } else if (estimate_free_limit_share(step, usage[step], now) < get_refused(now)) {
      releases_shorter_intervals = is_large;
      // An increase that cannot fit would make other gateways' increases fail too, and a part of a price serves nobody.
      if (now < refusal_start_ + kStarvationTime) ceiling = 0;
    } else if (may_increase) {
      ceiling = qos::kWholeLimitShare;
    }
    // No interval needs more than a longer one.
    ceiling = std::min({ceiling, get_capacity(step, now), step == 0 ? qos::kWholeLimitShare : announced_[step - 1]});
    announced_[step] = std::min({std::max(usage[step] + headroom_[step] + required, get_standing_bound(step, now)),
                                 std::max(ceiling, usage[step]), qos::kWholeLimitShare});
    bounds[step] = std::min(bounds[step], announced_[step]);
  }
  bucket_.set_bounds(bounds);
  return LimitClaim::from_profile(announced_);
}

void RateLimitAccount::confirm_claim(const std::optional<qos::LimitShareProfile>& peer_bounds, Duration retry_delay,
                                     TimePoint now) {
  bool is_at_capacity = false;
  if (peer_bounds) {
    peer_bounds_ = *peer_bounds;
    if (peer_bounds_[0] > 0) record_contention(now);
    peer_bounds_expiry_ = now + kRoundTimeout;
    const qos::LimitShareProfile usage = bucket_.compute_profile(now);
    const LimitShare required = get_required(now);
    qos::LimitShareProfile bounds = bucket_.get_bounds();
    bool do_all_steps_fit = true;
    for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
      // A part of a request's price would serve nobody, and headroom leaves half of what is free to other gateways.
      const LimitShare free = get_capacity(step, now) - peer_bounds_[step] - usage[step];
      if (free >= get_refused(now))
        bounds[step] = std::clamp(std::max(usage[step] + ((free + std::min(required, free)) / 2),
                                           std::min(get_standing_bound(step, now), usage[step] + free)),
                                  bounds[step], announced_[step]);
      do_all_steps_fit = do_all_steps_fit && bounds[step] <= usage[step] + free;
      is_at_capacity = is_at_capacity || announced_[step] >= capacities_[step];
    }
    // Beside unknown completions, the bound on a window follows only from the bounds on all shorter intervals.
    if (has_full_history_ || do_all_steps_fit) bucket_.set_bounds(bounds);
  }
  if (is_blocked(now)) blocked_time_ = now;
  if (is_increasing() || is_at_capacity || is_blocked(now)) {
    retry_time_ = now + retry_delay;
    prefetch_retry_time_ = now + kRenewalInterval;
  }
}

}  // namespace tierq::share
