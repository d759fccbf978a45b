#pragma once

#include "scheduling/share/messages.h"

namespace tierq::share {

// One gateway's claim on one tenant's limit. The bounds in effect never exceed any claim that was announced since they
// were confirmed, and every announced claim covers the usage: a decrease applies before it is sent, an increase only
// after the other gateways' claims were read.
class RateLimitAccount {
 public:
  // The gateway keeps `target` unused limit share in advance of requests, and gives back what exceeds twice that. It
  // writes such changes within `change_delay`.
  void set_headroom(LimitShare target, Duration change_delay) {
    headroom_ = target;
    change_delay_ = change_delay;
  }

  [[nodiscard]] Duration get_change_delay() const { return change_delay_; }
  [[nodiscard]] const qos::LimitBucket& get_bucket() const { return bucket_; }
  void record_reply(LimitShare amount, TimePoint time) { bucket_.record_reply(amount, time); }
  void scale_history(double factor, TimePoint now) { bucket_.scale_history(factor, now); }
  [[nodiscard]] bool has_claim() const { return announced_.limit_share > 0; }

  // Whether an increase has not fitted within about the last `kHoldDuration`.
  [[nodiscard]] bool was_exhausted(TimePoint now) const { return now - kHoldDuration < prefetch_retry_time_; }

  // Requires a valid lease. On failure, the next claim asks for `expected`, which includes `amount`.
  bool try_charge(LimitShare amount, LimitShare expected, TimePoint now);

  // Call when the lease has expired: the claim has no effect until it is confirmed again.
  void revoke_claim() { bucket_.set_bounds({}); }

  // Whether the claim should grow because less than half of the headroom is left. Takes constant time on average.
  bool needs_headroom(TimePoint now) {
    return headroom_ > 0 && now >= prefetch_retry_time_ && !bucket_.is_available(headroom_ / 2, now);
  }

  // How soon the claim should change. Yields no value if it need not.
  std::optional<Duration> plan_change(TimePoint now);

  // Returns the claim to write to the arbiters, if it should change.
  std::optional<LimitClaim> announce_claim(TimePoint now);

  // Whether the announced claim needs the other gateways' claims to be read before it is confirmed.
  [[nodiscard]] bool is_increasing() const { return announced_.limit_share > bucket_.get_bounds()[0]; }

  // Whether a request waits for the other gateways' claims to fall, so that they are read even without an increase.
  [[nodiscard]] bool is_blocked(TimePoint now) const { return estimate_free_limit_share(now) < get_refused(now); }
  [[nodiscard]] bool fits_beside(LimitShare peer_limit_share) const {
    return announced_.limit_share + peer_limit_share <= qos::kWholeLimitShare;
  }

  // Call after a majority stored the announced claim. `peer_limit_share` is the sum of the other gateways' claims if
  // `is_increasing()` or `is_blocked()`. What does not fit is withdrawn and requested again after `retry_delay`.
  void confirm_claim(std::optional<LimitShare> peer_limit_share, Duration retry_delay, TimePoint now);

 private:
  [[nodiscard]] LimitShare get_required(TimePoint now) const;
  [[nodiscard]] LimitShare get_refused(TimePoint now) const { return now < required_expiry_ ? refused_ : 0; }
  [[nodiscard]] LimitShare estimate_free_limit_share(TimePoint now) const;
  bool is_request_waiting(TimePoint now);
  void apply_bounds(qos::LimitShareProfile ceilings);

  LimitShare headroom_ = 0;
  LimitShare refused_ = 0;           // The amount of the last refused acquisition.
  LimitShare required_ = 0;          // The same, with the amounts expected to follow it.
  LimitShare peer_limit_share_ = 0;  // The sum of the other gateways' claims at the last read.
  TimePoint peer_limit_share_expiry_ = TimePoint::min();
  TimePoint refusal_start_ = kNever;  // Of the refusals since the last charge.

  TimePoint prefetch_retry_time_ = TimePoint::min();  // For an increase of the headroom.
  qos::LimitBucket bucket_;
  LimitClaim announced_;
  Duration change_delay_{};
  TimePoint required_expiry_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();  // For an increase that a request waits for.
};

}  // namespace tierq::share
