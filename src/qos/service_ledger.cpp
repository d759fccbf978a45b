#include "tierq/qos/service_ledger.h"

#include <algorithm>
#include <utility>

#include "tierq/qos/limit_bucket.h"
#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckpointInterval = 50ms;

// A deficit of the largest request is covered in the time in which the reservation accrues it, divided by this.
constexpr int kRampDivisor = 8;

// After this long without a congested client, the tenant starts again with neither credit nor debt.
constexpr Duration kTagLifetime = 2s;

// The largest request divided by this is the lead at which a permit is still granted. Clients can only predict when the
// lead reaches zero.
constexpr int kPermitToleranceDivisor = 8;

// A tenant's credit, in horizons. A client with little load can be a horizon ahead of the others' virtual time, and its
// reports must not advance the finish tag. A third horizon would be the whole tolerance of a 30 s period.
constexpr int kCreditHorizonCount = 2;

constexpr VirtualTime kMaxHorizon = VirtualTime{1} << 60U;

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
      advance > Duration{} || (is_small() && !checkpoints_.empty() && report_time_ > now - kTagLifetime);
  pool.add_debt(-advance, now);
  const TokenGrant grant = pool.grant_tokens(required, is_exact ? required : desired, fraction, now);
  record_service(grant.amount, now + grant.delay);

  // The pool is charged for an early grant as far as its debt stays within one request.
  const Duration room = pool.get_config().get_refill_time(config_.largest_cost) - pool.get_debt(now);
  const Duration restored = grant.amount > Cost{} ? std::clamp(room, Duration{}, advance) : advance;
  pool.add_debt(restored, now);
  forgiven_ = std::min(forgiven_ + pool.get_config().get_refill(advance - restored), config_.largest_cost);
  return grant;
}

SpareReply ServiceLedger::process_report(TokenPool& pool, const SpareReport& report, Cost new_service,
                                         Cost reserved_grant, TimePoint now) {
  const double weight = clamp_weight(report.weight);
  const auto to_virtual = [weight](Cost cost) { return static_cast<std::int64_t>(get_virtual_duration(cost, weight)); };
  const auto horizon = static_cast<std::int64_t>(std::min(report.horizon, kMaxHorizon));
  const std::int64_t request = to_virtual(config_.largest_cost);
  const bool is_fresh = report_time_ > now - kTagLifetime;
  const Duration elapsed = is_fresh ? now - report_time_ : Duration{};
  report_time_ = now;
  std::int64_t lead = is_fresh ? get_distance(finish_tag_, report.virtual_time) : 0;
  lead = std::clamp(lead, -(kCreditHorizonCount * horizon) - request, horizon + (2 * request));
  if (is_fresh) lead += to_virtual(new_service);
  // Reserved service beyond the published margin counts as spare. Its debt is bounded, because one from a time without
  // spare capacity would take from the share of a later period.
  const Cost margin =
      get_accrued_service(config_.reservation, std::chrono::duration_cast<Duration>(elapsed * kReservationMargin));
  const Cost excess = std::exchange(forgiven_, {}) + std::max(pool.get_config().get_refill(elapsed) - margin, Cost{});
  lead = std::max(lead, std::min(lead + to_virtual(excess), request / 2));

  SpareReply reply{.is_unified = is_unified(pool)};
  const auto get_total_lead = [&] {
    const Cost pool_debt = reply.is_unified ? pool.get_config().get_refill(pool.get_debt(now)) : Cost{};
    return pool_debt + get_virtual_service(lead, weight);
  };
  reply.has_permit = report.permit_price > Cost{} && !(is_small() && reserved_grant > Cost{}) &&
                     get_total_lead() <= config_.largest_cost / kPermitToleranceDivisor;
  if (reply.has_permit && is_small()) reply.token_delay = get_token_delay(pool, now);
  if (reply.has_permit && reply.is_unified) {
    // Spare service pays the pool's debt, and the pool pays for the request. So the tenant is ahead by one request at
    // most, and not by one of each kind.
    const Duration debt = pool.get_debt(now);
    lead += to_virtual(pool.get_config().get_refill(debt));
    pool.add_debt(pool.get_config().get_refill_time(report.permit_price) - debt, now);
  } else if (reply.has_permit) {
    lead += to_virtual(report.permit_price);
  }
  if (reply.has_permit) record_service(report.permit_price, now);
  finish_tag_ = report.virtual_time + static_cast<VirtualTime>(lead);
  reply.lead = get_total_lead();
  return reply;
}

}  // namespace tierq::qos
