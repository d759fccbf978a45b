#include "tierq/qos/service_ledger.h"

#include <algorithm>

#include "tierq/qos/limit_bucket.h"
#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckpointInterval = 50ms;

// A deficit of the largest request is covered in the time in which the reservation accrues it, divided by this.
constexpr int kRampDivisor = 8;

// The clients count as congested for this long after a report of it.
constexpr Duration kCongestionLifetime = 2s;

}  // namespace

bool ServiceLedger::is_small() const {
  return config_.reservation > Rate{} &&
         config_.largest_cost > get_accrued_service(config_.reservation, kSmallRequestTime);
}

// The spare tokens of a tenant with a limit pay for whole requests, so its two kinds of service stay apart.
bool ServiceLedger::is_unified(const TokenPool& pool) const {
  return is_small() && !config_.has_limit && pool.get_config().rate > Rate{};
}

void ServiceLedger::record_service(Cost amount, TimePoint time) {
  if (!is_small()) checkpoints_.clear();
  if (checkpoints_.empty()) service_ = {};
  if (!is_small() || amount == Cost{}) return;
  service_ += amount;
  if (amount < Cost{}) {
    for (Checkpoint& checkpoint : checkpoints_) checkpoint.service = std::min(checkpoint.service, service_);
    return;
  }
  std::erase_if(checkpoints_, [&](const Checkpoint& checkpoint) { return checkpoint.time + kLimitWindow < time; });
  if (checkpoints_.empty() || time >= checkpoints_.back().time + kCheckpointInterval) checkpoints_.push_back({time});
  checkpoints_.back().service = service_;
}

// A larger deficit is due earlier, because the tenant may need several round trips of small requests to cover it.
TimePoint ServiceLedger::find_due_time(TimePoint now) const {
  if (checkpoints_.empty()) return kNever;
  const Cost window_service = get_accrued_service(config_.reservation, kLimitWindow);
  const Duration ramp_time =
      std::min(config_.jitter, get_accrual_time(config_.largest_cost, config_.reservation) / kRampDivisor);
  TimePoint due_time = kNever;
  for (const Checkpoint& checkpoint : checkpoints_) {
    const Cost deficit = checkpoint.service + window_service - service_;
    if (deficit <= Cost{} || checkpoint.time + kLimitWindow < now) continue;
    const double size =
        std::min(static_cast<double>(deficit.count()) / static_cast<double>(config_.largest_cost.count()), 1.0);
    const Duration advance = config_.jitter + std::chrono::duration_cast<Duration>(ramp_time * size);
    due_time = std::min(due_time, checkpoint.time + kLimitWindow - advance);
  }
  return due_time;
}

Duration ServiceLedger::get_token_delay(const TokenPool& pool, TimePoint now) const {
  return std::min(pool.get_debt(now), std::max(find_due_time(now), now) - now);
}

TokenGrant ServiceLedger::grant_tokens(TokenPool& pool, Cost required, Cost desired, double fraction, TimePoint now) {
  // A full pool shows that the tenant had no request waiting, so the windows that have started owe it less.
  if (pool.is_full(now) || !is_small()) checkpoints_.clear();
  const Duration advance = required > Cost{} ? pool.get_debt(now) - get_token_delay(pool, now) : Duration{};
  // Tokens that idle at a client would count as service.
  const bool is_exact =
      advance > Duration{} || (is_small() && !checkpoints_.empty() && report_time_ > now - kCongestionLifetime);
  pool.add_debt(-advance, now);
  const TokenGrant grant = pool.grant_tokens(required, is_exact ? required : desired, fraction, now);
  record_service(grant.amount, now + grant.delay);

  // The pool is charged for an early grant as far as its debt stays within one request.
  const Duration room = pool.get_config().get_refill_time(config_.largest_cost) - pool.get_debt(now);
  const Duration restored = grant.amount > Cost{} ? std::clamp(room, Duration{}, advance) : advance;
  pool.add_debt(restored, now);
  return grant;
}

std::optional<Duration> ServiceLedger::charge_permit(TokenPool& pool, Cost price, TimePoint now) {
  const std::optional<Duration> token_delay = is_small() ? std::optional(get_token_delay(pool, now)) : std::nullopt;
  // Spare service pays the pool's debt, and the pool pays for the request. So the tenant is ahead by one request at
  // most, and not by one of each kind.
  if (is_unified(pool)) pool.add_debt(pool.get_config().get_refill_time(price) - pool.get_debt(now), now);
  record_service(price, now);
  return token_delay;
}

}  // namespace tierq::qos
