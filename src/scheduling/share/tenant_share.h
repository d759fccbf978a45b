#pragma once

#include "control/placement/tenant.h"
#include "scheduling/share/fallback_fraction.h"
#include "scheduling/share/quota_session.h"
#include "scheduling/share/token_account.h"

namespace tierq::share {

// What one gateway knows and holds of one tenant. It derives the pools' parameters and the quota headroom from the
// policy and the demand; docs/shares.md has the formulas.
class TenantShare {
 public:
  TenantShare(TenantId tenant, const DiskProfile& profile, QuotaSession& session)
      : tenant_(tenant), profile_(profile), session_(session), quota_(session.get_account(tenant)) {}

  void set_policy(const TenantPolicy& policy, TimePoint now);
  void record_demand(Cost cost, TimePoint now);
  void set_backlog(Cost backlog) {
    backlog_ = backlog;
    if (backlog == Cost::zero()) std::ranges::for_each(tokens_, &TokenAccount::record_empty_queue);
  }

  // At least a quarter of an even part, because the demand estimate of a gateway that sees few requests decays to
  // nothing.
  [[nodiscard]] double get_weight() const {
    return policy_.weight * std::max(weight_fraction_, 0.25 / (peers_.gateway_count + 1));
  }
  [[nodiscard]] qos::Rate get_reservation() const { return reservation_; }
  [[nodiscard]] bool is_below_reservation() const { return tokens_[kReservationPool].is_below_reservation(); }
  [[nodiscard]] bool has_limit() const { return policy_.limit.has_value(); }
  [[nodiscard]] Cost get_backlog() const { return backlog_; }

  // Rounds up, and saturates at `kWholeQuota`. Requires a limit.
  [[nodiscard]] Quota to_quota(Cost cost) const;

  TokenAccount& get_tokens(std::size_t pool) { return tokens_[pool]; }
  QuotaAccount& get_quota() { return quota_; }

  // Whether a request waits for tokens that have not been granted.
  [[nodiscard]] bool is_starved() const;

  // Whether the tenant had no demand, backlog or usage for a whole window. If so, this gives up its quota headroom.
  bool check_idle(TimePoint now);

  [[nodiscard]] bool is_report_due(TimePoint now) const;
  TenantDemand make_report(TimePoint now);
  void accept_summary(const PeerSummary& peers, TimePoint now);

  // The owner has changed or lost a report, so its `qos::ServiceLedger` may not know the windows that have started.
  void distrust_ledger(TimePoint now);

  std::optional<qos::SpareReply>& get_spare_reply() { return spare_reply_; }

 private:
  // Rates and amounts are in nanoseconds of disk time.
  struct PoolShape {
    double rate = 0;
    double depth = 0;
    double catch_up_depth = 0;
    double max_excess = 0;  // The most that the gateways together may take ahead of the rate by using credit.
    double fallback_factor = 1;
  };

  qos::Rate estimate_demand(TimePoint now);
  [[nodiscard]] double get_largest_cost() const;
  [[nodiscard]] double get_catch_up_depth(double rate, double slack, bool is_tight, TimePoint now) const;
  void update_parameters(TimePoint now);
  void configure_pool(std::size_t pool, const PoolShape& shape, TimePoint now);
  void configure_headroom(double committed, TimePoint now);

  TenantId tenant_;
  DiskProfile profile_;
  const QuotaSession& session_;
  QuotaAccount& quota_;
  TenantPolicy policy_;
  double quota_per_nanosecond_ = 0;

  double recent_cost_ = 0;  // Arrivals in nanoseconds, decayed exponentially to `recent_cost_time_`.
  double new_cost_ = 0;     // Arrivals since then.
  TimePoint recent_cost_time_;
  TimePoint last_demand_time_ = TimePoint::min();
  TimePoint report_time_ = TimePoint::min();
  Cost backlog_{};
  Cost largest_cost_{};
  PeerSummary peers_;
  bool has_summary_ = false;
  FallbackFraction fallback_fraction_;

  double fraction_ = 1;
  double weight_fraction_ = 1;
  TimePoint summary_time_ = TimePoint::min();
  TimePoint ledger_time_ = TimePoint::min();  // From when the owner's ledger has seen a whole window.
  std::optional<qos::SpareReply> spare_reply_;
  qos::Rate reservation_;
  std::array<TokenAccount, kPoolCount> tokens_;
};

}  // namespace tierq::share
