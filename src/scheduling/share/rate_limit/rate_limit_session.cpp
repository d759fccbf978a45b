#include "scheduling/share/rate_limit/rate_limit_session.h"

#include <limits>

#include "scheduling/share/rate_limit/claim_table.h"

namespace tierq::share {
namespace {

// A gateway that regains its lease waits this long for a tenant table that only other gateways have. No change in it
// has been acknowledged, and the controllers may be down. A broker takes those limits from the gateways' requests.
constexpr Duration kPolicyTimeout = 2s;

// The longest that tenants without a limit wait for the tenant table after a pause, if the group does not answer.
constexpr Duration kResumeTimeout = 1s;

// With more gateways than this, a lease without a claim skips every other renewal.
constexpr std::uint32_t kMaxFrequentRenewalCount = 64;

// Keeps a reply that lists the claims of 800 gateways below the frame size.
constexpr std::size_t kMaxChangesPerWrite = 500;

// A member of version 0.6.0 sums only the bounds on the whole window.
qos::LimitShareProfile get_peer_bounds(const WriteClaims::Reply& reply, std::size_t index) {
  qos::LimitShareProfile bounds{reply.totals[index].limit_share};
  for (std::size_t step = 1; step < qos::kProfileSize && index < reply.total_claims.size(); ++step)
    bounds[step] = reply.total_claims[index].get_bound(step);
  return bounds;
}

void attach_demands(std::span<const qos::TenantDemand> demands, WriteClaims& request) {
  std::vector<TenantId>& tenants = request.active_tenants.emplace();
  for (const qos::TenantDemand& entry : demands) {
    tenants.push_back(entry.tenant);
    request.active_demands.push_back(entry.demand);
  }
}

// Returns whether `reply` has a count for each of `demands`. Without a total, all gateways count as equal.
bool copy_demand_sums(const WriteClaims::Reply& reply, std::span<qos::TenantDemand> demands) {
  if (!reply.active_gateway_counts || reply.active_gateway_counts->size() != demands.size()) return false;
  for (std::size_t index = 0; index < demands.size(); ++index) {
    qos::TenantDemand& entry = demands[index];
    entry.client_count = (*reply.active_gateway_counts)[index];
    entry.total_demand = index < reply.active_demand_totals.size() ? reply.active_demand_totals[index]
                                                                   : entry.client_count * entry.demand;
  }
  return true;
}

}  // namespace

RateLimitSession::RateLimitSession(GatewayId gateway, GroupId group, MapClient& maps,
                                   std::function<void(TenantId)> on_confirmed,
                                   std::function<void(const LimitRaise&)> on_raise,
                                   std::function<void(TenantId)> update_account)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      on_confirmed_(std::move(on_confirmed)),
      on_raise_(std::move(on_raise)),
      update_account_(std::move(update_account)),
      writer_(gateway, group, maps),
      max_lease_(is_broker_id(gateway) ? get_max_lease(maps.get_map()) : kLeaseDuration),
      is_broker_(is_broker_id(gateway)),
      signal_(runtime_) {}

void RateLimitSession::start_renewals() {
  if (!std::exchange(is_started_, true)) tasks_.spawn(run_writes());
}

void RateLimitSession::set_needs_lease(bool needs_lease) {
  if (!std::exchange(needs_lease_, needs_lease) && needs_lease) signal_.notify();
}

void RateLimitSession::record_gateway_round_trip(Duration time, TimePoint now) {
  if (time < gateway_round_trip_time_ && now < gateway_round_trip_expiry_) return;
  gateway_round_trip_time_ = std::clamp(time, Duration{}, max_lease_);
  gateway_round_trip_expiry_ = now + compute_lease(time, max_lease_);
}

Duration RateLimitSession::get_lease_duration(TimePoint now) const {
  const Duration gateway_time = now < gateway_round_trip_expiry_ ? gateway_round_trip_time_ : Duration{};
  return compute_lease(writer_.estimate_delay() + gateway_time, max_lease_);
}

void RateLimitSession::remove_tenant(TenantId tenant) {
  entries_.erase(tenant);
  writer_.remove_tenant(tenant);
}

void RateLimitSession::schedule_change(TenantId tenant, bool is_urgent) {
  Entry& entry = entries_[tenant];
  const TimePoint now = runtime_.now();
  if (entry.scheduled && due_time_ <= now) return;
  const std::optional<Duration> delay = is_urgent ? Duration{} : entry.account.plan_change(now);
  if (!delay) return;
  if (!std::exchange(entry.scheduled, true)) scheduled_.push_back(tenant);
  if (now + *delay >= due_time_) return;
  due_time_ = now + *delay;
  signal_.notify();
}

bool RateLimitSession::check_resume(TimePoint now) {
  if (now - kLeaseDuration > running_time_) [[unlikely]] {
    running_time_ = now;
    resume_deadline_ = now + kResumeTimeout;
  }
  return now < resume_deadline_;
}

void RateLimitSession::revoke_claims() {
  lease_expiry_ = kNever;
  ++revocation_count_;
  // The order of this iteration has no effect.
  for (auto& [tenant, entry] : entries_) entry.account.revoke_claim();
}

// The renewals go on for one more lease after the last claim, so that every member learns of its end.
bool RateLimitSession::can_skip_renewal(TimePoint now) {
  if (writer_.has_claims()) claim_time_ = now;
  const bool is_lease_recent = !is_broker_ && allows_slow_rounds_ && gateway_count_ > kMaxFrequentRenewalCount &&
                               get_lease_expiry() > now + kLeaseDuration - (3 * kRenewalInterval / 2);
  return (!needs_lease_ || is_lease_recent) && scheduled_.empty() && claim_time_ < now - kLeaseDuration &&
         !(activity_hooks_.list_tenants && activity_hooks_.list_tenants());
}

// When to check again after a skipped renewal.
TimePoint RateLimitSession::get_poll_time() const {
  if (needs_lease_) return runtime_.now() + kRenewalInterval;
  return activity_hooks_.list_tenants ? runtime_.get_next_tick(kRenewalInterval) : kNever;
}

Task<> RateLimitSession::run_writes() {
  for (;;) {
    while (co_await signal_.wait_until(std::min(due_time_, writer_.get_renewal_time()))) {
    }
    if (can_skip_renewal(runtime_.now())) {
      check_lease(runtime_.now());
      co_await signal_.wait_until(get_poll_time());
      continue;
    }
    TimePoint start_time = runtime_.now();
    write_start_time_ = start_time;
    std::vector<TenantId> tenants = announce_claims();
    // No claim changes again before these are committed, so an outage leaves the claims in effect as they are.
    while (!co_await commit_claims(tenants)) {
      co_await sleep_until(runtime_, start_time + kRetryDelay);
      start_time = runtime_.now();
    }
    write_start_time_ = kNever;
    // Gateways that wrote in step would keep reaching the members in different orders.
    const Duration interval = get_urgent_interval(maps_.get_map());
    co_await sleep_until(runtime_, start_time + runtime_.get_random().draw_duration(interval, interval * 3 / 2));
  }
}

std::vector<TenantId> RateLimitSession::announce_claims() {
  const TimePoint now = runtime_.now();
  check_lease(now);
  std::vector<TenantId> tenants;
  auto next = scheduled_.begin();
  for (; next != scheduled_.end() && tenants.size() < kMaxChangesPerWrite; ++next) {
    const auto entry = entries_.find(*next);
    if (entry == entries_.end()) continue;
    entry->second.scheduled = false;
    update_account_(*next);
    if (const std::optional<LimitClaim> claim = entry->second.account.announce_claim(now)) {
      writer_.record_change(*next, *claim);
      tenants.push_back(*next);
    }
  }
  scheduled_.erase(scheduled_.begin(), next);
  due_time_ = scheduled_.empty() ? kNever : now;
  return tenants;
}

Task<std::vector<WriteClaims::Reply>> RateLimitSession::write_claims(std::vector<TenantId> tenants, bool list_peers) {
  const TimePoint send_time = runtime_.now();
  check_resume(send_time);
  running_time_ = send_time;
  std::optional<std::vector<qos::TenantDemand>> demands;
  if (activity_hooks_.list_tenants && send_time >= writer_.get_renewal_time()) demands = activity_hooks_.list_tenants();
  const Duration lease = get_lease_duration(send_time);
  if (allows_slow_rounds_) writer_.set_round_timeout(lease - kRenewalInterval);
  WriteClaims request{.tenants = std::move(tenants),
                      .list_peers = list_peers,
                      .policy_version = policy_version_,
                      .list_raises = needs_raises_,
                      .list_contended = is_broker_ && send_time >= writer_.get_renewal_time(),
                      .lease = lease};
  if (demands) attach_demands(*demands, request);
  std::vector<WriteClaims::Reply> replies = co_await writer_.write_claims(std::move(request));
  check_lease(runtime_.now());
  if (replies.empty()) co_return replies;
  if (std::exchange(lease_expiry_, std::max(get_lease_expiry(), send_time + lease)) == kNever) {
    lease_start_time_ = send_time;
    policy_deadline_ = is_broker_ ? TimePoint::min() : send_time + kPolicyTimeout;
    required_policy_version_ = std::numeric_limits<std::uint64_t>::max();
  }
  // A member measured its duration before now, so each estimate is late rather than early.
  history_start_ = TimePoint::min();
  for (const WriteClaims::Reply& reply : replies) {
    if (reply.history_duration) history_start_ = std::max(history_start_, runtime_.now() - *reply.history_duration);
  }
  // After an outage of the members, the other gateways have not renewed their leases yet either.
  if (send_time >= lease_start_time_ + kLeaseDuration) gateway_count_ = 0;
  for (const WriteClaims::Reply& reply : replies) gateway_count_ = std::max(gateway_count_, reply.gateway_count);
  if (on_renewal_) on_renewal_();
  for (const WriteClaims::Reply& reply : replies) record_contention(reply.contended_tenants);
  // A member that knows fewer leases than another has not heard of every gateway.
  const auto complete = std::ranges::find_if(replies, [&](const WriteClaims::Reply& reply) {
    return reply.active_gateway_counts && reply.gateway_count == gateway_count_;
  });
  if (demands && complete != replies.end() && copy_demand_sums(*complete, *demands))
    activity_hooks_.accept_counts(*demands);
  if (!synchronize_policies(replies, send_time)) replies.clear();
  co_return replies;
}

void RateLimitSession::record_contention(const std::vector<TenantId>& tenants) {
  for (const TenantId tenant : tenants) {
    const auto entry = entries_.find(tenant);
    if (entry != entries_.end() && entry->second.account.record_contention(runtime_.now()))
      schedule_change(tenant, /*is_urgent=*/true);
  }
}

// Returns whether claims may be confirmed. They are fractions of the limit share, so a gateway that has missed a lower
// limit would complete too much within its own. A majority of every group has stored each acknowledged change, so one
// of `replies` shows it, and the gateway can get it from the nodes.
bool RateLimitSession::synchronize_policies(const std::vector<WriteClaims::Reply>& replies, TimePoint send_time) {
  std::uint64_t gateway_version = 0;
  std::uint64_t member_version = 0;
  for (const WriteClaims::Reply& reply : replies) {
    gateway_version = std::max(gateway_version, reply.policy_version);
    member_version = std::max(member_version, reply.member_policy_version);
  }
  if (policy_version_ >= awaited_policy_version_ || member_version < awaited_policy_version_) {
    awaited_policy_version_ = member_version;
    stale_time_ = runtime_.now();
  }
  // Changes after the start of the lease do not prolong the wait.
  required_policy_version_ = std::min(required_policy_version_, member_version);
  if (gateway_version <= policy_version_) policy_deadline_ = TimePoint::min();
  if (policy_version_ < required_policy_version_ || send_time < policy_deadline_) return false;
  needs_raises_ = false;
  resume_deadline_ = TimePoint::min();
  // A member that was down during a raise dates it at its restart, however old it is.
  const auto knows_all_raises = [&](const WriteClaims::Reply& reply) {
    return reply.has_full_raise_history && reply.member_policy_version >= policy_version_;
  };
  const bool has_informed_member = std::ranges::any_of(replies, knows_all_raises);
  for (const WriteClaims::Reply& reply : replies) {
    if (has_informed_member && !knows_all_raises(reply)) continue;
    for (const LimitRaise& raise : reply.raises) on_raise_(raise);
  }
  return true;
}

// Removes the tenants whose claims it has confirmed from `tenants`, and returns whether that was all of them.
Task<bool> RateLimitSession::commit_claims(std::vector<TenantId>& tenants) {
  const std::vector<WriteClaims::Reply> replies = co_await write_claims(tenants, /*list_peers=*/false);
  if (replies.empty()) co_return false;
  const bool has_expired_claims = std::ranges::any_of(replies, &WriteClaims::Reply::has_expired_claims);
  std::vector<TenantId> undecided;
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    const auto entry = entries_.find(tenants[index]);
    if (entry == entries_.end()) continue;
    const RateLimitAccount& account = entry->second.account;
    const ClaimTotal& total = replies.front().totals[index];
    const qos::LimitShareProfile peer_bounds = get_peer_bounds(replies.front(), index);
    const auto has_same_total = [&](const WriteClaims::Reply& reply) { return reply.totals[index] == total; };
    // Without an increase, the total only tells when to ask for one, so the members need not agree.
    const bool is_total_usable = account.is_increasing() ? std::ranges::all_of(replies, has_same_total) &&
                                                               (!has_expired_claims || account.fits_beside(peer_bounds))
                                                         : !has_expired_claims;
    if (!account.is_increasing() && !account.is_blocked(runtime_.now())) {
      confirm_claim(tenants[index], std::nullopt);
    } else if (is_total_usable) {
      confirm_claim(tenants[index], peer_bounds);
    } else {
      undecided.push_back(tenants[index]);
    }
  }
  tenants = std::move(undecided);
  if (tenants.empty()) co_return true;

  // If the members disagree, three gateways could each have seen just one of the other two (spec/share.pml). A read
  // that starts after the write has finished sees every claim that came first.
  const std::uint64_t revocation_count = revocation_count_;
  const TimePoint start_time = runtime_.now();
  const std::vector<WriteClaims::Reply> lists = co_await write_claims(tenants, /*list_peers=*/true);
  if (lists.empty() || revocation_count_ != revocation_count) co_return false;
  // A lease that was valid when the read started may have been renewed since at members that the read had passed.
  ClaimTable peers;
  for (const WriteClaims::Reply& reply : lists) peers.merge_claims(reply.peers, runtime_.now());
  for (const TenantId tenant : tenants) confirm_claim(tenant, peers.sum_claims(tenant, start_time));
  co_return true;
}

void RateLimitSession::confirm_claim(TenantId tenant, const std::optional<qos::LimitShareProfile>& peer_bounds) {
  const auto entry = entries_.find(tenant);
  if (entry == entries_.end()) return;
  // The delay is random so that two gateways whose claims blocked each other do not collide again.
  const Duration retry_delay = runtime_.get_random().draw_duration(kRetryDelay, 4 * kRetryDelay);
  update_account_(tenant);
  entry->second.account.confirm_claim(peer_bounds, retry_delay, runtime_.now());
  on_confirmed_(tenant);
  schedule_change(tenant);
}

}  // namespace tierq::share
