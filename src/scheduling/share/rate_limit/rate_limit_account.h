#pragma once

#include <utility>

#include "scheduling/share/messages.h"

namespace tierq::share {

// One gateway's claim on one tenant's limit. The bounds in effect never exceed any claim that was announced since they
// were confirmed, and every announced claim covers the usage: a decrease applies before it is sent, an increase only
// after the other gateways' claims were read.
class RateLimitAccount {
 public:
  RateLimitAccount() { capacities_.fill(qos::kWholeLimitShare); }

  // Bounds the sum of all gateways' claims, as `WindowLimit::compute_capacities`.
  void set_capacities(const qos::LimitShareProfile& capacities, bool has_full_history) {
    capacities_ = capacities;
    has_full_history_ = has_full_history;
  }
  [[nodiscard]] const qos::LimitShareProfile& get_capacities() const { return capacities_; }

  // The gateway keeps `target` unused limit share in advance of requests, and gives back what exceeds twice that. It
  // writes such changes within `change_delay`.
  void set_headroom(const qos::LimitShareProfile& target, Duration change_delay) {
    headroom_ = target;
    min_headroom_ = std::ranges::min(target);
    change_delay_ = change_delay;
  }

  // While no other holder has a claim, the claim stays at least `bounds`, so that a load within them needs no write.
  void set_standing_claim(const qos::LimitShareProfile& bounds) { standing_claim_ = bounds; }

  // Another holder has a claim. Returns whether that is news.
  bool record_contention(TimePoint now) { return std::exchange(contention_time_, now) < now - kHoldDuration; }

  [[nodiscard]] Duration get_change_delay() const { return change_delay_; }
  [[nodiscard]] const qos::LimitBucket& get_bucket() const { return bucket_; }
  void record_reply(LimitShare amount, TimePoint time) { bucket_.record_reply(amount, time); }
  void force_charge(LimitShare amount) { bucket_.force_charge(amount); }
  void cancel_charge(LimitShare amount) { bucket_.cancel_charge(amount); }
  LimitShare compute_available(TimePoint now) { return bucket_.compute_available(now); }
  void scale_history(double factor, TimePoint now) { bucket_.scale_history(factor, now); }
  [[nodiscard]] bool has_claim() const { return announced_[0] > 0; }

  // Whether an increase has not fitted within about the last `kHoldDuration`.
  [[nodiscard]] bool was_exhausted(TimePoint now) const { return now - kHoldDuration < prefetch_retry_time_; }

  // Whether a charge, and not only headroom, has lately found no room in the limit.
  [[nodiscard]] bool was_blocked(TimePoint now) const { return now - (2 * kRenewalInterval) < blocked_time_; }

  // Requires a valid lease. On failure, the next claim asks for `expected`, which includes `amount`.
  bool try_charge(LimitShare amount, LimitShare expected, TimePoint now);

  // Call when the lease has expired: the claim has no effect until it is confirmed again.
  void revoke_claim() { bucket_.set_bounds({}); }

  // Whether the claim should grow because less than half of the headroom is left. Takes constant time on average.
  bool needs_headroom(TimePoint now) {
    return min_headroom_ > 0 && now >= prefetch_retry_time_ && !bucket_.is_available(min_headroom_ / 2, now);
  }

  // How soon the claim should change. Yields no value if it need not.
  std::optional<Duration> plan_change(TimePoint now);

  // Returns the claim to write to the arbiters, if it should change.
  std::optional<LimitClaim> announce_claim(TimePoint now);

  // Whether the announced claim needs the other gateways' claims to be read before it is confirmed.
  [[nodiscard]] bool is_increasing() const;

  // Whether a request waits for the other gateways' claims to fall, so that they are read even without an increase.
  [[nodiscard]] bool is_blocked(TimePoint now) const;
  [[nodiscard]] bool fits_beside(const qos::LimitShareProfile& peer_bounds) const;

  // Call after a majority stored the announced claim. `peer_bounds` is the sum of the other gateways' claims if
  // `is_increasing()` or `is_blocked()`. What does not fit is withdrawn and requested again after `retry_delay`.
  void confirm_claim(const std::optional<qos::LimitShareProfile>& peer_bounds, Duration retry_delay, TimePoint now);

 private:
  [[nodiscard]] LimitShare get_required(TimePoint now) const;
  [[nodiscard]] LimitShare get_refused(TimePoint now) const { return now < required_expiry_ ? refused_ : 0; }
  [[nodiscard]] LimitShare get_capacity(std::size_t step, TimePoint now) const;
  [[nodiscard]] LimitShare estimate_free_limit_share(std::size_t step, LimitShare usage, TimePoint now) const;
  [[nodiscard]] LimitShare get_standing_bound(std::size_t step, TimePoint now) const;
  [[nodiscard]] bool lacks_standing_claim(TimePoint now) const;
  bool is_request_waiting(TimePoint now);

  qos::LimitShareProfile capacities_{};
  bool has_full_history_ = true;
  qos::LimitShareProfile headroom_{};
  qos::LimitShareProfile standing_claim_{};
  TimePoint contention_time_ = TimePoint::min();  // When another holder was last seen to have a claim.
  TimePoint blocked_time_ = TimePoint::min();
  LimitShare min_headroom_ = 0;
  LimitShare refused_ = 0;                // The amount of the last refused acquisition.
  LimitShare required_ = 0;               // The same, with the amounts expected to follow it.
  qos::LimitShareProfile peer_bounds_{};  // The sum of the other gateways' claims at the last read.
  TimePoint peer_bounds_expiry_ = TimePoint::min();
  TimePoint refusal_start_ = kNever;  // Of the refusals since the last charge.

  TimePoint prefetch_retry_time_ = TimePoint::min();  // For an increase of the headroom.
  qos::LimitBucket bucket_;
  qos::LimitShareProfile announced_{};  // The claim that was sent rounds these bounds up.
  Duration change_delay_{};
  TimePoint required_expiry_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();  // For an increase that a request waits for.
};

}  // namespace tierq::share
