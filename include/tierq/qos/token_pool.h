#pragma once

#include <algorithm>
#include <cmath>

#include "tierq/qos/units.h"

namespace tierq::qos {

// The longest time for which a pool promises tokens in advance. By the time of a later grant, its request has often
// been replaced by one of another cost.
inline constexpr Duration kMaxGrantDelay = std::chrono::milliseconds(100);

// The refill time that the concurrent grants of an exhausted pool cover together. It bounds a newcomer's wait.
inline constexpr Duration kGrantPeriod = std::chrono::milliseconds(40);

struct PoolConfig {
  Rate rate;
  Cost depth{};
  Cost credit_depth{};  // Tokens that overflow `depth` are kept up to this amount, to pay for tokens used on credit.

  [[nodiscard]] Cost get_refill(Duration elapsed) const {
    return round_to_duration(static_cast<double>(rate.nanoseconds_per_second) * static_cast<double>(elapsed.count()) /
                             1e9);
  }

  // Requires a positive rate.
  [[nodiscard]] Duration get_refill_time(Cost amount) const {
    return round_to_duration(static_cast<double>(amount.count()) * 1e9 /
                             static_cast<double>(rate.nanoseconds_per_second));
  }

  friend bool operator==(const PoolConfig&, const PoolConfig&) = default;

 private:
  // Saturates at about three years, so that sums with time points cannot overflow.
  static Duration round_to_duration(double nanoseconds) {
    return Duration(std::llround(std::clamp(nanoseconds, -1e17, 1e17)));
  }
};

struct TokenGrant {
  Cost amount{};
  Duration delay{};            // The tokens may be spent, and more requested, after this time.
  Duration debt{};             // The time until the pool is no longer in debt; negative if it has a surplus.
  bool allows_credit = false;  // The clients leave tokens unused, so each may use some before it reports them.
};

// A token bucket that several clients draw from in batches. It starts full. Once it is exhausted, it schedules grants
// in order of arrival, each at the start of the interval that refills it, as an ideal server starts its requests.
class TokenPool {
 public:
  // Call before the other methods. `config.rate` must be positive.
  void set_config(PoolConfig config, TimePoint now) {
    // A debt keeps its amount when the rate rises and its duration when the rate falls.
    if (empty_time_ > now && config.rate > config_.rate) {
      empty_time_ = now + config.get_refill_time(config_.get_refill(empty_time_ - now));
    }
    // A window that ends just after a rise has had its margin mostly at the lower rate.
    if (empty_time_ != TimePoint::min() &&
        config.rate.nanoseconds_per_second > config_.rate.nanoseconds_per_second * 3 / 2) {
      empty_time_ -= kRiseAdvance;
    }
    // A client that deepens the pool to catch up must not lose that to the next report of one that does not.
    if (config.rate == config_.rate && config.depth < config_.depth && now < depth_expiry_) {
      config.depth = config_.depth;
    } else {
      depth_expiry_ = now + kDepthLifetime;
    }
    config_ = config;
  }

  // Grants `required` for a waiting request, on credit if necessary, and up to `desired` in all as far as that delays
  // nobody by more than `kGrantPeriod`. `fraction` is the client's part of the demand.
  TokenGrant grant_tokens(Cost required, Cost desired, double fraction, TimePoint now) {
    collect_overflow(now);
    const Duration delay = std::max(empty_time_ - now, Duration::zero());
    const Cost surplus = config_.get_refill(std::max(now - empty_time_, Duration::zero()));
    TokenGrant grant{.amount = std::min(desired, surplus)};
    if (required > Cost::zero()) {
      if (delay > kMaxGrantDelay) return {.delay = delay - (kMaxGrantDelay / 2), .debt = delay};
      const Cost batch = config_.get_refill(std::chrono::duration_cast<Duration>(kGrantPeriod * fraction));
      grant = {.amount = std::max(required, std::min(desired, surplus + batch)), .delay = delay};
    }
    empty_time_ += config_.get_refill_time(grant.amount);
    grant.debt = empty_time_ - now;
    grant.allows_credit = overflow_ > Cost::zero() && empty_time_ <= now;
    return grant;
  }

  // Charges tokens that a client used without a grant, or takes back unused ones if `amount` is negative. A charge
  // leaves at most `kMaxChargeDebt` of debt, because repaying more would take a later window below the rate.
  void adjust_balance(Cost amount, TimePoint now) {
    collect_overflow(now);
    const Cost covered = std::clamp(amount, Cost::zero(), overflow_);
    overflow_ -= covered;
    amount -= covered;
    empty_time_ = std::min(empty_time_ + config_.get_refill_time(amount), std::max(empty_time_, now + kMaxChargeDebt));
  }

  // All tokens that the pool has discarded because it was full. Modulo 2^64 nanoseconds.
  std::uint64_t count_discarded_nanoseconds(TimePoint now) {
    collect_overflow(now);
    return discarded_nanoseconds_;
  }

  // A client has used `amount` since `count_discarded_nanoseconds` returned `start_count`, and could not report it.
  // Returns the part that tokens discarded since then do not cover: a prompt charge would have left room for those.
  Cost offset_late_charge(Cost amount, std::uint64_t start_count, TimePoint now) {
    const Cost discarded(std::min<std::uint64_t>(count_discarded_nanoseconds(now) - start_count, unclaimed_.count()));
    const Cost covered = std::clamp(amount, Cost::zero(), discarded);
    unclaimed_ -= covered;
    return amount - covered;
  }

  // Continues from an earlier pool of the same tenant, whose balance was or would have been zero at `empty_time`.
  void inherit_debt(TimePoint empty_time, TimePoint now) {
    collect_overflow(now);
    empty_time_ = std::max(empty_time_, empty_time);
  }

  [[nodiscard]] const PoolConfig& get_config() const { return config_; }

  // The tokens beyond the depth that pay for credit, as of the last call that took a time.
  [[nodiscard]] Cost get_overflow() const { return overflow_; }

  // The time until the balance is no longer negative.
  [[nodiscard]] Duration get_debt(TimePoint now) const { return std::max(empty_time_, now) - now; }

  [[nodiscard]] bool is_full(TimePoint now) const {
    return empty_time_ <= now - config_.get_refill_time(config_.depth);
  }

  // Lowers the balance by the refill of `time`, which may be negative.
  void add_debt(Duration time, TimePoint now) {
    collect_overflow(now);
    empty_time_ += time;
  }

 private:
  static constexpr Duration kMaxChargeDebt = std::chrono::milliseconds(150);
  static constexpr Duration kMaxChargeAge = std::chrono::seconds(2);
  static constexpr Duration kRiseAdvance = std::chrono::milliseconds(200);
  static constexpr Duration kDepthLifetime = std::chrono::milliseconds(750);

  void collect_overflow(TimePoint now) {
    const TimePoint full_time = now - config_.get_refill_time(config_.depth);
    if (empty_time_ >= full_time) return;
    if (empty_time_ != TimePoint::min()) {
      const Cost total = overflow_ + config_.get_refill(full_time - empty_time_);
      overflow_ = std::min(total, config_.credit_depth);
      discarded_nanoseconds_ += (total - overflow_).count();
      unclaimed_ = std::min(unclaimed_ + total - overflow_, config_.get_refill(kMaxChargeAge));
    }
    empty_time_ = full_time;
  }

  PoolConfig config_;
  TimePoint empty_time_ = TimePoint::min();  // When the balance was or will be zero.
  TimePoint depth_expiry_ = TimePoint::min();
  Cost overflow_{};
  std::uint64_t discarded_nanoseconds_ = 0;
  Cost unclaimed_{};  // Discarded, and not used by `offset_late_charge`.
};

}  // namespace tierq::qos
