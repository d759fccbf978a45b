#include "scheduling/share/rate_limit/limit_broker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace tierq::share {
namespace {

// Completion times are rounded up to this, which bounds the entries that a late report changes.
constexpr Duration kCompletionTimeStep = 1ms;

// Keeps the sums of a flow's totals, and of all sessions' demands, far from an overflow.
constexpr Cost kMaxTotal = Cost::max() / 4;
constexpr Cost kMaxDemand = kMaxTotal / kMaxGatewayCount;

bool is_valid(const TokenFlow& flow) {
  const auto is_in_range = [](Cost total) { return total >= Cost{} && total <= kMaxTotal; };
  return std::ranges::all_of(std::array{flow.spent_total, flow.sent_total, flow.returned_total, flow.first_total,
                                        flow.required_total, flow.prefetch_total},
                             is_in_range) &&
         flow.sent_total <= flow.spent_total && flow.sent_age >= Duration{};
}

std::size_t find_group_index(GroupId group, const ClusterMap& map) {
  const std::vector<GroupId> groups = select_claim_groups(map);
  return static_cast<std::size_t>(std::ranges::find(groups, group) - groups.begin());
}

}  // namespace

LimitBroker::Session::Session(LimitBroker& broker, std::uint64_t session_id)
    : id(session_id),
      incarnation(broker.runtime_.get_random().draw_bits() | 1U),
      reply_timer(broker.runtime_.get_timers(), [this, &broker] { broker.send_held_reply(*this); }),
      expiry_timer(broker.runtime_.get_timers(), [this, &broker] { broker.end_session(*this); }) {}

LimitBroker::LimitBroker(GroupId group, MapClient& maps, const TenantTable& tenants)
    : runtime_(maps.get_client().get_runtime()),
      table_(tenants),
      group_index_(find_group_index(group, maps.get_map())),
      max_lease_(get_max_lease(maps.get_map())),
      claims_(make_broker_id(runtime_.get_random().draw_bits()), maps,
              [this](TenantId tenant) {
                if (waiting_tenants_.contains(tenant)) retry_timer_.start_at(retry_time_ = runtime_.now());
              }),
      claim_session_(claims_.get_session(group_index_)),
      retry_timer_(runtime_.get_timers(), [this] { serve_queues(); }) {
  // The first write then waits for the event loop, and carries the first claims.
  claim_session_.set_needs_lease(false);
  claim_session_.allow_slow_rounds();
  claim_session_.start_renewals();
}

// The holder gets every tenant of the group, because it learns of earlier raises only with its first lease.
void LimitBroker::update_tenants() {
  if (std::exchange(policy_version_, table_.get_version()) == table_.get_version()) return;
  claims_.set_policy_version(table_.get_version());
  absl::erase_if(tenants_, [&](const auto& entry) {
    // A tenant that is newer than the table keeps its account.
    if (!table_.is_removed(get_limit_account_tenant(entry.first))) return false;
    claims_.remove_tenant(entry.first);
    return true;
  });
  const auto set_policy = [this](TenantId account, const TenantPolicy& policy) {
    TenantEntry& entry = tenants_[account];
    if (entry.claim && entry.policy == policy) return;
    entry.policy = policy;
    entry.claim = claims_.set_tenant(account, policy);
  };
  const auto is_known = [this](TenantId account) { return tenants_.contains(account); };
  for (const auto& [id, tenant] : table_.get_tenants()) {
    if (get_shard_index(id, claims_.get_session_count()) != group_index_) continue;
    set_policy(id, tenant.policy);
    for (const auto& [account, policy] : list_class_limit_accounts(id, tenant.policy, is_known))
      set_policy(account, policy);
  }
}

LimitBroker::TenantEntry* LimitBroker::find_limited_tenant(TenantId tenant) {
  const auto entry = tenants_.find(tenant);
  return entry != tenants_.end() && entry->second.policy.limit ? &entry->second : nullptr;
}

LimitBroker::Session* LimitBroker::find_session(std::uint64_t id) {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() || entry->second.has_expired(runtime_.now()) ? nullptr : &entry->second;
}

void LimitBroker::end_session(Session& session) {
  // The order of this iteration has no effect.
  for (auto& [id, flow] : session.flows) {
    const auto tenant = tenants_.find(id);
    if (tenant == tenants_.end()) continue;
    tenant->second.claim->waiting_price -= flow.queued_price;
    settle_tokens(&tenant->second, flow, flow.unsettled_price, std::max(session.lease_expiry, session.arrival_time));
  }
  if (session.held_call) session.held_call->responder.send_reply({});
  sessions_.erase(sessions_.find(session.id));
  claim_session_.set_needs_lease(!sessions_.empty());
}

void LimitBroker::extend_lease(Session& session) {
  const TimePoint now = runtime_.now();
  const TimePoint expiry = std::min(claim_session_.get_lease_expiry(), now + session.lease);
  if (expiry <= std::max(now, session.lease_expiry) || session.has_expired(now) || claim_session_.is_stale(now)) return;
  session.lease_expiry = expiry;
  session.expiry_timer.start_at(expiry);
}

// Without `completion_time`, the tokens were returned.
void LimitBroker::settle_tokens(TenantEntry* tenant, Flow& flow, Cost price,
                                std::optional<TimePoint> completion_time) const {
  price = std::min(price, flow.unsettled_price);
  if (price <= Cost{}) return;
  const double fraction = qos::to_double(price) / qos::to_double(flow.unsettled_price);
  const auto amount = static_cast<LimitShare>(static_cast<double>(flow.unsettled_share) * fraction);
  flow.unsettled_price -= price;
  flow.unsettled_share -= amount;
  if (tenant == nullptr) return;
  if (!completion_time) {
    tenant->claim->account->cancel_charge(amount);
    return;
  }
  const TimePoint time = *completion_time + tenant->claim->reply_margin;
  tenant->claim->account->record_reply(amount,
                                       time + kCompletionTimeStep - (time.time_since_epoch() % kCompletionTimeStep));
}

// A first limit counts as a lower one. The next version of the table that has the tenant replaces the policy.
void LimitBroker::lower_limit(TenantEntry& tenant, const TokenFlow& report) {
  TenantPolicy& policy = tenant.policy;
  if (policy.limit && report.limit >= *policy.limit && report.burst >= policy.burst) return;
  policy.burst = std::max(policy.limit ? std::min(report.burst, policy.burst) : report.burst, Duration{});
  policy.limit = std::min(policy.limit.value_or(report.limit), report.limit);
  tenant.claim = claims_.set_tenant(report.tenant, policy);
}

void LimitBroker::apply_report(Session& session, const TokenFlow& report) {
  Flow& flow = session.flows[report.tenant];
  const TokenFlow previous = std::exchange(flow.report, report);
  if (session.policy_version > table_.get_version() && report.limit > 0 && std::isfinite(report.limit) &&
      !table_.is_removed(get_limit_account_tenant(report.tenant)) &&
      get_shard_index(report.tenant, claims_.get_session_count()) == group_index_) {
    lower_limit(tenants_[report.tenant], report);
  }
  const auto entry = tenants_.find(report.tenant);
  TenantEntry* tenant = entry == tenants_.end() ? nullptr : &entry->second;
  const bool is_limited = tenant != nullptr && tenant->policy.limit;
  if (const Cost debt = report.spent_total + report.returned_total - flow.granted_total; debt > Cost{}) {
    flow.granted_total += debt;
    if (is_limited) {
      flow.unsettled_share += claims_.force_charge(*tenant->claim, debt);
      flow.unsettled_price += debt;
    }
  }
  settle_tokens(tenant, flow, report.sent_total - previous.sent_total,
                session.arrival_time - std::min(report.sent_age, qos::kPromiseWindow));
  settle_tokens(tenant, flow, report.returned_total - previous.returned_total, std::nullopt);
  if (!is_limited) {
    // The gateway has yet to learn that the limit is gone.
    if (table_.get_version() >= session.policy_version)
      flow.granted_total = std::max(flow.granted_total, report.required_total);
    return;
  }
  const Cost demand = std::clamp(report.required_total - flow.granted_total, Cost{}, kMaxDemand);
  if (demand > Cost{}) tenant->claim->share = report.is_under_limit ? 1.0 / tenant->claim->brokers.broker_count : 0;
  tenant->claim->waiting_price += demand - std::exchange(flow.queued_price, demand);
  if (demand > Cost{} && !std::exchange(flow.is_queued, true)) tenant->queue.push_back(session.id);
  serve_queue(*tenant);
  if (!tenant->queue.empty()) {
    waiting_tenants_.insert(report.tenant);
    schedule_retry(*tenant);
  } else if (report.prefetch_total > flow.granted_total && !tenant->claim->account->was_blocked(runtime_.now())) {
    grant_spare_tokens(*tenant, session, flow, report.prefetch_total, 2);
  }
}

bool LimitBroker::try_grant(TenantEntry& tenant, Session& session, Flow& flow, Cost price) {
  const std::optional<LimitShare> amount = claims_.try_charge(*tenant.claim, price);
  if (!amount) return false;
  flow.granted_total += price;
  flow.unsettled_price += price;
  flow.unsettled_share += *amount;
  extend_lease(session);
  return true;
}

// Grants up to `total`, and at most the claim's unused part divided by `divisor`.
void LimitBroker::grant_spare_tokens(TenantEntry& tenant, Session& session, Flow& flow, Cost total,
                                     std::size_t divisor) {
  if (total <= flow.granted_total) return;
  const ClaimHolder::Entry& claim = *tenant.claim;
  const auto spare_share = static_cast<double>(claim.account->compute_available(runtime_.now()) - 1);
  const Cost spare_price(std::llround(
      std::floor(spare_share / qos::kWholeLimitShare * claim.limit_share_nanoseconds / static_cast<double>(divisor))));
  if (spare_price > Cost{}) try_grant(tenant, session, flow, std::min(spare_price, total - flow.granted_total));
}

void LimitBroker::serve_queue(TenantEntry& tenant) {
  const TimePoint now = runtime_.now();
  ClaimHolder::Entry& claim = *tenant.claim;
  for (; !tenant.queue.empty(); tenant.queue.pop_front()) {
    Session* session = find_session(tenant.queue.front());
    if (session == nullptr) continue;
    Flow& flow = session->flows[claim.tenant];
    // A gateway that still waits repeats its demand. Running requests take nothing that finished ones lack.
    if (tenant.policy.limit && flow.queued_price > Cost{} && session->arrival_time > now - (session->lease / 2) &&
        (flow.report.has_waiting_reply || !claim.account->was_blocked(now))) {
      const Cost first_price = flow.report.first_total - flow.granted_total;
      if (claim_session_.is_stale(now) || (first_price > Cost{} && !try_grant(tenant, *session, flow, first_price)))
        return;
      grant_spare_tokens(tenant, *session, flow, flow.report.required_total,
                         claim.account->was_blocked(now) ? tenant.queue.size() : 1);
    }
    claim.waiting_price -= std::exchange(flow.queued_price, {});
    flow.is_queued = false;
    if (session->held_call) session->reply_timer.start_immediately();
  }
}

// A refused increase is requested again only by another attempt.
void LimitBroker::schedule_retry(const TenantEntry& tenant) {
  const TimePoint now = runtime_.now();
  const TimePoint time = std::min(now + kRetryDelay, tenant.claim->account->get_bucket().get_next_expiry(now));
  if (time < retry_time_) retry_timer_.start_at(retry_time_ = time);
}

void LimitBroker::serve_queues() {
  update_tenants();
  retry_time_ = kNever;
  absl::erase_if(waiting_tenants_, [&](TenantId id) {
    const auto tenant = tenants_.find(id);
    if (tenant == tenants_.end()) return true;
    serve_queue(tenant->second);
    if (tenant->second.queue.empty()) return true;
    schedule_retry(tenant->second);
    return false;
  });
}

void LimitBroker::exchange_tokens(const ExchangeTokens& request, const rpc::Responder<ExchangeTokens>& responder) {
  if (!std::ranges::all_of(request.flows, is_valid)) {
    responder.send_error(absl::InvalidArgumentError("a flow has a total or an age that is out of range"));
    return;
  }
  update_tenants();
  Session* session = find_session(request.session);
  if (const auto entry = sessions_.find(request.session); session == nullptr && entry != sessions_.end())
    end_session(entry->second);
  if (request.incarnation != 0 && (session == nullptr || session->incarnation != request.incarnation)) {
    responder.send_reply({});
    return;
  }
  if (session == nullptr && sessions_.size() >= kMaxGatewayCount) {
    responder.send_error(absl::UnavailableError(fmt::format("the broker already has {} sessions", kMaxGatewayCount)));
    return;
  }
  if (session == nullptr) session = &sessions_.try_emplace(request.session, *this, request.session).first->second;
  // The request that has overtaken this one gets the reply.
  if (request.sequence <= session->sequence) return;
  send_held_reply(*session);
  claim_session_.set_needs_lease(true);
  const TimePoint now = runtime_.now();
  session->sequence = request.sequence;
  session->policy_version = request.policy_version;
  session->arrival_time = now;
  session->lease = compute_lease(request.round_trip_time, max_lease_);
  claim_session_.record_gateway_round_trip(request.round_trip_time, now);
  if (session->lease_expiry == TimePoint::min()) session->expiry_timer.start_at(now + session->lease);

  Call call{.responder = responder, .arrival_time = now};
  call.tenants.reserve(request.flows.size());
  bool has_unmet_demand = false;
  bool has_news = false;
  for (const TokenFlow& report : request.flows) {
    apply_report(*session, report);
    call.tenants.push_back(report.tenant);
    const Flow& flow = session->flows[report.tenant];
    const bool is_unmet = flow.granted_total < report.required_total;
    has_unmet_demand = has_unmet_demand || is_unmet;
    has_news = has_news || (flow.granted_total > flow.replied_total && report.required_total > flow.replied_total) ||
               (is_unmet && !flow.is_queued && find_limited_tenant(report.tenant) != nullptr);
  }
  if (has_news || !has_unmet_demand) {
    send_reply(*session, call);
    return;
  }
  session->held_call = std::move(call);
  session->reply_timer.start_at(now + std::clamp(request.max_wait, Duration{}, kRenewalInterval));
}

void LimitBroker::send_reply(Session& session, const Call& call) {
  const TimePoint now = runtime_.now();
  extend_lease(session);
  ExchangeTokens::Reply reply{.incarnation = session.incarnation,
                              .lease = std::max(session.lease_expiry, call.arrival_time) - call.arrival_time,
                              .wait = now - call.arrival_time,
                              .is_unavailable = claim_session_.is_failing(now)};
  reply.grants.reserve(call.tenants.size());
  for (const TenantId id : call.tenants) {
    Flow& flow = session.flows[id];
    const TenantEntry* tenant = find_limited_tenant(id);
    flow.replied_total = flow.granted_total;
    reply.grants.push_back({.granted_total = flow.granted_total,
                            .is_exhausted = tenant != nullptr && tenant->claim->account->was_blocked(now)});
  }
  call.responder.send_reply(reply);
}

void LimitBroker::send_held_reply(Session& session) {
  session.reply_timer.cancel();
  if (const std::optional<Call> call = std::exchange(session.held_call, std::nullopt)) send_reply(session, *call);
}

}  // namespace tierq::share
