#include "tierq/qos/spare_ledger.h"

#include <algorithm>
#include <utility>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// The largest request divided by this is the lead at which a permit is still granted. Clients can only predict when the
// lead reaches zero.
constexpr int kPermitToleranceDivisor = 8;

constexpr VirtualTime kMaxHorizon = VirtualTime{1} << 60U;
constexpr Cost kMaxService{std::int64_t{1} << 60U};

// Negative if the pool has tokens.
Cost get_pool_debt(TokenPool& pool, TimePoint now) {
  return pool.get_config().rate > Rate{} ? pool.get_config().get_refill(pool.grant_tokens({}, {}, 0, now).debt)
                                         : Cost{};
}

}  // namespace

void SpareLedger::record_service(Cost amount) {
  new_service_ = std::clamp(new_service_ + std::clamp(amount, -kMaxService, kMaxService), -kMaxService, kMaxService);
}

SpareReply SpareLedger::process_report(const SpareReport& report, bool has_grant, ServiceLedger& reserved,
                                       TokenPool& pool, TimePoint now) {
  const LedgerConfig& config = reserved.get_config();
  const double weight = clamp_weight(report.weight);
  const auto to_virtual = [weight](Cost cost) {
    const auto distance = static_cast<std::int64_t>(get_virtual_duration(std::chrono::abs(cost), weight));
    return cost < Cost{} ? -distance : distance;
  };
  // The service that the pool has paid for since the last call.
  const auto settle_service = [&] {
    const Cost previous_debt = std::exchange(pool_debt_, get_pool_debt(pool, now));
    return std::exchange(new_service_, {}) + previous_debt - pool_debt_;
  };
  SpareReply reply{.is_unified = reserved.is_unified(pool)};

  const Cost service = settle_service();
  std::int64_t lead = 0;
  if (report_time_ > now - kSpareTagLifetime) {
    const auto margin_time = std::chrono::duration_cast<Duration>((now - report_time_) * kLedgerMargin);
    const Cost excess = service - get_accrued_service(config.reservation, margin_time);
    const std::int64_t bound = kMaxLeadSeconds * static_cast<std::int64_t>(std::min(report.horizon, kMaxHorizon));
    const std::int64_t request = to_virtual(config.largest_cost);
    // Unless the pool has paid for the latest request, the tag includes it.
    lead = std::clamp(get_distance(finish_tag_ + to_virtual(excess), report.virtual_time), -bound - request,
                      bound + (request * (reply.is_unified ? 1 : 2)));
  }
  report_time_ = now;
  reserved.record_congestion(now);

  const auto get_total_lead = [&] {
    return get_virtual_service(lead, weight) + (reply.is_unified ? pool_debt_ : Cost{});
  };
  reply.has_permit = report.permit_price > Cost{} && !(reserved.is_small() && has_grant) &&
                     get_total_lead() <= config.largest_cost / kPermitToleranceDivisor;
  if (reply.has_permit) {
    reply.token_delay = reserved.charge_permit(pool, report.permit_price, now);
    record_service(report.permit_price);
    lead += to_virtual(settle_service());
  }
  finish_tag_ = report.virtual_time + static_cast<VirtualTime>(lead);
  reply.lead = get_total_lead();
  return reply;
}

}  // namespace tierq::qos
