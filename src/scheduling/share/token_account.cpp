#include "scheduling/share/token_account.h"

#include <utility>

namespace tierq::share {
namespace {

// Half of the time by which a reserved request may be late.
constexpr Duration kFallbackDelay = 50ms;

// The fallback repays at most this much of what the gateway received beyond its fraction.
constexpr Duration kMaxFallbackDebt = 50ms;

// A tenant with a backlog is reported every `kReportInterval`, so this long without a grant means a pause or an outage.
constexpr Duration kStallTimeout = 4 * kReportInterval;

constexpr Duration kCreditSuspension = 2s;

// A tenant saturates if it has had a backlog for this long, and its pool did not overflow.
constexpr Duration kSaturationTime = 500ms;

}  // namespace

void TokenAccount::configure(const Config& config, TimePoint now) {
  // A wait that was scheduled at a much lower rate would delay the new policy.
  if (config.pool.rate.nanoseconds_per_second > 2 * config_.pool.rate.nanoseconds_per_second) {
    pending_time_ = std::min(pending_time_, now);
    pool_empty_time_ = std::min(pool_empty_time_, now);
    local_empty_time_ = std::min(local_empty_time_, now);
  }
  // A debt keeps its amount when this gateway's fraction rises.
  if (local_empty_time_ > now && config.fallback.rate > config_.fallback.rate) {
    local_empty_time_ = now + config.fallback.get_refill_time(config_.fallback.get_refill(local_empty_time_ - now));
  }
  config_ = config;
  if (!is_enabled()) refused_cost_ = balance_ = pending_ = {};
}

bool TokenAccount::check_balance(Cost cost, TimePoint now) {
  checked_since_request_ = true;
  blocked_time_ = get_blocked_time(now);
  spend_time_ = kNever;
  collect_pending(now);
  const bool can_use_credit = has_credit() && issued_amount_ < config_.credit;
  if (balance_ < cost && now >= pending_time_ && (can_use_credit || now >= get_fallback_time(now))) {
    const Cost amount =
        std::max(cost - balance_, can_use_credit ? Cost::zero() : config_.fallback.get_refill(qos::kGrantPeriod));
    add_tokens(amount, now);
    balance_ += amount;
    issued_amount_ += amount;
  }
  refused_cost_ = balance_ < cost && now >= pending_time_ ? cost : Cost::zero();
  if (balance_ >= cost) spend_time_ = now;
  return balance_ >= cost;
}

void TokenAccount::suspend_credit(TimePoint now) {
  allows_credit_ = false;
  credit_time_ = std::max(credit_time_, now + kCreditSuspension);
  if (config_.is_light) local_empty_time_ = std::max(local_empty_time_, now - kMaxFallbackDebt);
}

TimePoint TokenAccount::get_retry_time(TimePoint now) const {
  return now < pending_time_ ? pending_time_ : get_fallback_time(now);
}

TimePoint TokenAccount::get_fallback_time(TimePoint now) const {
  return std::max(std::min(unanswered_since_, now) + kFallbackDelay, local_empty_time_);
}

std::optional<TokenRequest> TokenAccount::make_request(Cost backlog, TimePoint now) {
  if (!is_enabled()) return std::nullopt;
  collect_pending(now);
  was_idle_ = !std::exchange(checked_since_request_, false) && backlog == Cost::zero();
  had_backlog_ = backlog > Cost::zero();
  const Cost late_amount = std::exchange(reported_spent_amount_, std::max(issued_amount_ - balance_, Cost::zero()));
  reported_amount_ = issued_amount_;
  // Before the first grant, every gateway would size its cache as if it were the only one.
  const Cost cache_size = has_credit() || !has_grant_ ? Cost::zero() : config_.cache_size;
  if (backlog == Cost::zero()) refused_cost_ = {};
  const bool is_stranded = has_stranded_tokens(backlog);
  if (is_stranded) balance_ += std::exchange(pending_, Cost::zero());
  // A balance too small for the waiting request serves nobody while the gateway waits for its turn.
  const Cost unused = is_starved() || is_stranded
                          ? balance_
                          : (was_idle_ ? std::max(balance_ - cache_size, Cost::zero()) : Cost::zero());
  balance_ -= unused;
  add_tokens(-unused, now);
  unanswered_since_ = std::min(unanswered_since_, now);
  const Cost max_amount(kMaxAmount);
  // A backlog that waits for something else would otherwise collect a pool's depth at every gateway.
  const Cost waiting = is_starved() ? std::min(backlog, config_.max_batch) : Cost::zero();
  desired_ = std::clamp(waiting + cache_size - balance_ - pending_, Cost::zero(), max_amount);
  return TokenRequest{.config = config_.pool,
                      .received_nanoseconds = received_nanoseconds_,
                      .debt = std::max(pool_empty_time_, now - 1h) - now,
                      .required = std::clamp(refused_cost_ - balance_, Cost::zero(), max_amount),
                      .desired = desired_,
                      .late_amount = late_amount};
}

void TokenAccount::accept_grant(qos::TokenGrant grant, TimePoint now) {
  unanswered_since_ = kNever;
  has_grant_ = true;
  reported_spent_amount_ = {};
  issued_amount_ -= std::exchange(reported_amount_, {});
  // The pool of a saturating tenant also overflows, but only while the tenant is idle or its gateways are paused.
  if (now > stall_time_) credit_time_ = std::max(credit_time_, now + kReportInterval);
  stall_time_ = had_backlog_ ? now + kStallTimeout : kNever;
  allows_credit_ = grant.allows_credit && !delayed_ && (allows_credit_ || (!was_idle_ && now >= credit_time_));
  delayed_ = grant.delay > Duration::zero();
  // A tenant that has saturated is likely to do so again, and would then spend every gateway's credit at once.
  backlog_start_time_ = had_backlog_ && !grant.allows_credit ? std::min(backlog_start_time_, now) : kNever;
  if (delayed_ && backlog_start_time_ < now - kSaturationTime) credit_time_ = now + qos::kLimitWindow;
  exhausted_ = delayed_ || grant.amount < desired_;
  if (grant.amount > Cost::zero()) local_empty_time_ = std::min(local_empty_time_, now + kMaxFallbackDebt);
  add_tokens(grant.amount, now);
  if (config_.is_light) {
    local_empty_time_ = TimePoint::min();
  } else if (delayed_) {
    // The other gateways took what this one did not.
    local_empty_time_ = std::max(local_empty_time_, now - kMaxFallbackDebt);
  }
  pool_empty_time_ = now + grant.debt;
  if (delayed_) {
    blocked_time_ = {};
    pending_ += grant.amount;
    pending_time_ = now + grant.delay;
    refused_cost_ = {};
  } else {
    balance_ += grant.amount;
  }
}

void TokenAccount::add_tokens(Cost amount, TimePoint now) {
  received_nanoseconds_ += amount.count();
  if (!is_enabled()) return;
  const TimePoint full_time = now - config_.fallback.get_refill_time(config_.fallback.depth);
  local_empty_time_ = std::max(local_empty_time_, full_time) + config_.fallback.get_refill_time(amount);
}

void TokenAccount::collect_pending(TimePoint now) {
  if (now >= pending_time_) balance_ += std::exchange(pending_, Cost::zero());
}

}  // namespace tierq::share
