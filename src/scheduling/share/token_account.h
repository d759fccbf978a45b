#pragma once

#include "scheduling/share/messages.h"

namespace tierq::share {

// The tokens that one gateway holds from one of a tenant's pools. The account also issues tokens to itself, which the
// owner charges later: a small credit while the pool overflows, and the gateway's fraction of the rate while the owner
// does not answer.
class TokenAccount {
 public:
  struct Config {
    qos::PoolConfig pool;      // A rate of zero disables the account.
    qos::PoolConfig fallback;  // The bucket from which the account issues tokens while the owner does not answer.
    Cost cache_size{};         // The balance to keep in advance of requests, if there is no credit.
    Cost max_batch{};       // The most that it draws for a backlog at once. Whatever it draws, the pool refills again.
    Cost credit{};          // A request may use credit while less than this is unreported.
    bool is_light = false;  // The tenant asks for less than the rate, so every grant refills `fallback`.
    bool is_small = false;  // One request is a significant part of a window at the rate.
  };

  void configure(const Config& config, TimePoint now);

  [[nodiscard]] bool is_enabled() const { return config_.pool.rate.nanoseconds_per_second > 0; }
  [[nodiscard]] Cost get_balance() const { return balance_; }

  // Returns whether the balance covers `cost`, and records the shortfall otherwise. Requires an enabled account.
  bool check_balance(Cost cost, TimePoint now);

  // After `check_balance` failed: when it may succeed without a grant.
  [[nodiscard]] TimePoint get_retry_time(TimePoint now) const;

  void spend(Cost cost, TimePoint now) {
    balance_ -= cost;
    spend_time_ = now;
  }
  void refund(Cost cost) { balance_ += is_enabled() ? cost : Cost::zero(); }

  // The time from each `spend` or successful `check_balance` to the next check, summed since the pool was last
  // exhausted. With a backlog, it is the time for which the first request had its tokens and waited for quota or for
  // the disks.
  [[nodiscard]] Duration get_blocked_time(TimePoint now) const {
    return blocked_time_ + (now - std::min(spend_time_, now));
  }
  void record_empty_queue() {
    blocked_time_ = {};
    spend_time_ = backlog_start_time_ = kNever;
  }

  [[nodiscard]] bool is_unanswered() const { return unanswered_since_ != kNever; }

  // A request waits for tokens that have not been granted.
  [[nodiscard]] bool is_starved() const { return refused_cost_ > balance_; }

  // Whether a report would be useful before the next periodic one.
  [[nodiscard]] bool needs_report() const {
    if (is_starved()) return true;
    return has_credit() ? issued_amount_ >= config_.credit / 2 : !exhausted_ && balance_ < config_.cache_size / 2;
  }

  // A small tenant's exhausted pool has granted tokens for a request that has left the queue without them.
  [[nodiscard]] bool has_stranded_tokens(Cost backlog) const {
    return backlog == Cost::zero() && exhausted_ && !has_credit() && config_.is_small &&
           balance_ + pending_ > Cost::zero();
  }

  [[nodiscard]] bool has_credit() const { return allows_credit_ && config_.credit > Cost::zero(); }

  // Stops issuing tokens ahead of the rate for a while.
  void suspend_credit(TimePoint now);

  // The last grant showed that the tenant asks for less than the pool's rate.
  [[nodiscard]] bool is_below_rate() const { return allows_credit_; }

  // Both the last grant and the demand say that the pool has tokens left.
  [[nodiscard]] bool is_below_reservation() const { return config_.is_light && !delayed_; }

  // The last grant was delayed, so a prompt report would gain nothing.
  [[nodiscard]] bool is_pool_in_debt() const { return delayed_; }

  // Returns unused tokens to the pool and asks for new ones. Only the grant for the latest request may be accepted.
  std::optional<TokenRequest> make_request(Cost backlog, TimePoint now);
  void accept_grant(qos::TokenGrant grant, TimePoint now);

 private:
  void add_tokens(Cost amount, TimePoint now);
  void collect_pending(TimePoint now);
  [[nodiscard]] TimePoint get_fallback_time(TimePoint now) const;

  Config config_;
  Cost balance_{};
  Cost pending_{};  // Granted, but not valid before `pending_time_`.
  TimePoint pending_time_ = TimePoint::min();
  std::uint64_t received_nanoseconds_ = 0;
  Cost issued_amount_{};          // Issued by this account, and not known to be charged.
  Cost reported_amount_{};        // The part of that in the latest request.
  Cost reported_spent_amount_{};  // The part of that which was spent by then.
  Cost refused_cost_{};
  Cost desired_{};  // By the latest request.
  bool checked_since_request_ = false;
  bool exhausted_ = false;  // The last grant was smaller than desired, or delayed.
  bool has_grant_ = false;
  bool delayed_ = false;
  bool allows_credit_ = false;
  bool was_idle_ = false;                         // At the latest request.
  bool had_backlog_ = false;                      // At the latest request.
  TimePoint stall_time_ = kNever;                 // A later grant ends a stall.
  TimePoint credit_time_ = TimePoint::min();      // After a stall or a suspension, credit does not start before this.
  TimePoint pool_empty_time_ = TimePoint::min();  // As of the last grant.
  TimePoint backlog_start_time_ = kNever;
  Duration blocked_time_{};
  TimePoint spend_time_ = kNever;
  TimePoint unanswered_since_ = kNever;
  TimePoint local_empty_time_ = TimePoint::min();  // When `config_.fallback` has refilled all tokens received.
};

}  // namespace tierq::share
