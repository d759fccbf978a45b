#include "scheduling/share/rate_limit/rate_limit_client.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "scheduling/share/rate_limit/broker_placement.h"
#include "tierq/qos/tags.h"

namespace tierq::share {
namespace {

// The event loop has sent a reply by the time that a timer with this delay runs, however long the process stalled.
constexpr Duration kSendDelay = 1ms;

// A request is admitted at most this long before its limit share is expected, which bounds the wait of a finished
// reply.
constexpr Duration kMaxAdmissionLead = 1s;

void notify_first(const std::list<Signal*>& queue) {
  if (!queue.empty()) queue.front()->notify();
}

}  // namespace

RateLimitClient::PendingRequest::~PendingRequest() {
  if (!entry_) return;
  entry_->pending_price -= admitted_price_;
  set_expected_price({});
}

void RateLimitClient::PendingRequest::set_expected_price(Cost price) {
  if (!entry_ || price == expected_price_) return;
  entry_->expected_price += price - std::exchange(expected_price_, price);
  client_->update_demand(*entry_);
}

RateLimitClient::RateLimitClient(GatewayId gateway, MapClient& maps)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      claims_(gateway, maps, [this](TenantId tenant) { notify_waiters(tenant); }),
      tokens_(gateway, maps, [this](TenantId tenant) { notify_waiters(tenant); }),
      reply_timer_(runtime_.get_timers(), [this] { record_sent_replies(); }) {
  claims_.get_session(0).set_renewal_hook([this] { update_gateway_count(); });
}

// An overload lets leases expire, and must not bring the claims of all gateways back. So the count never falls. Until
// an upgrade is finalized, a member may have no broker, or count brokers as gateways.
void RateLimitClient::update_gateway_count() {
  max_gateway_count_ = std::max(max_gateway_count_, get_gateway_count());
  tokens_.set_gateway_count(max_gateway_count_);
  if (uses_brokers_ || max_gateway_count_ <= kMaxClaimingGatewayCount || !maps_.get_map().is_upgrade_finalized())
    return;
  uses_brokers_ = true;
  for (std::size_t index = 0; index < claims_.get_session_count(); ++index) {
    claims_.get_session(index).set_needs_lease(index == 0);
    claims_.get_session(index).allow_slow_rounds();
  }
}

// With brokers, only the first group has a lease of every gateway.
void RateLimitClient::set_activity_hooks(std::size_t index, RateLimitSession::ActivityHooks hooks) {
  RateLimitSession& session = claims_.get_session(index);
  session.set_activity_hooks(
      {std::move(hooks.list_tenants), [this, &session, accept_counts = std::move(hooks.accept_counts)](auto demands) {
         if (!uses_brokers_ || session.get_gateway_count() >= get_gateway_count()) accept_counts(demands);
       }});
}

void RateLimitClient::set_account(TenantId account, const TenantPolicy& policy) {
  std::shared_ptr<Entry>& entry = entries_[account];
  if (!entry) entry = std::make_shared<Entry>();
  entry->claim = claims_.set_tenant(account, policy);
  if (policy.limit || entry->limit) tokens_.set_tenant(account, entry->claim->brokers);
  entry->limit = policy.limit;
  entry->burst = policy.burst;
  claims_.get_session(0).start_renewals();
  notify_waiters(account);
}

void RateLimitClient::remove_account(TenantId account) {
  notify_waiters(account);
  if (const auto entry = entries_.extract(account)) entry.mapped()->limit.reset();
  claims_.remove_tenant(account);
  tokens_.remove_tenant(account);
}

void RateLimitClient::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  set_account(tenant, policy);
  const auto is_known = [this](TenantId account) { return entries_.contains(account); };
  for (const auto& [account, rates] : list_class_limit_accounts(tenant, policy, is_known)) set_account(account, rates);
}

void RateLimitClient::remove_tenant(TenantId tenant) {
  remove_account(tenant);
  for (ClassIndex index = 0; index < qos::kClassIndexCount; ++index) {
    if (const TenantId account = get_class_limit_account(tenant, index); entries_.contains(account))
      remove_account(account);
  }
}

void RateLimitClient::set_policy_version(std::uint64_t version) {
  claims_.set_policy_version(version);
  tokens_.set_policy_version(version);
}

RateLimitClient::Entry* RateLimitClient::find_limited_entry(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  return entry != entries_.end() && entry->second->limit ? entry->second.get() : nullptr;
}

void RateLimitClient::notify_waiters(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  if (entry == entries_.end()) return;
  notify_first(entry->second->replies);
  notify_first(entry->second->admissions);
}

bool RateLimitClient::check_resume(TenantId tenant) {
  const std::size_t index = uses_brokers_ ? 0 : get_shard_index(tenant, claims_.get_session_count());
  return claims_.get_session(index).check_resume(runtime_.now());
}

void RateLimitClient::update_demand(const Entry& entry) {
  if (!uses_brokers_ || !entry.limit) return;
  const Cost waiting_price = entry.claim->waiting_price;
  tokens_.set_demand(entry.claim->tenant, {.first_price = std::min(entry.first_price, waiting_price),
                                           .waiting_price = waiting_price,
                                           .expected_price = entry.expected_price,
                                           .is_under_limit = entry.claim->share > 0,
                                           .limit = *entry.limit,
                                           .burst = entry.burst});
}

bool RateLimitClient::try_charge_limit_share(TenantId tenant, Cost price, double share, bool overtakes) {
  Entry* entry = find_limited_entry(tenant);
  if (entry == nullptr) return !check_resume(tenant);
  entry->claim->share = share;
  return (overtakes ? entry->overtaking_count == 0 : entry->replies.empty()) && charge_limit_share(*entry, price);
}

bool RateLimitClient::charge_limit_share(Entry& entry, Cost price) {
  const TenantId tenant = entry.claim->tenant;
  if (!uses_brokers_) {
    const std::optional<LimitShare> amount = claims_.try_charge(*entry.claim, price);
    if (amount) add_unsent_reply({.tenant = tenant, .amount = *amount});
    return amount.has_value();
  }
  if (tokens_.try_spend(tenant, price)) {
    entry.first_price = {};
    add_unsent_reply({.tenant = tenant, .token_price = price});
    return true;
  }
  entry.first_price = price;
  if (!entry.replies.empty()) update_demand(entry);
  return false;
}

void RateLimitClient::add_unsent_reply(UnsentReply reply) {
  reply.charge_time = runtime_.now();
  unsent_replies_.push_back(reply);
  if (!reply_timer_.is_pending()) reply_timer_.start_at(reply.charge_time + kSendDelay);
}

std::shared_ptr<void> RateLimitClient::defer_reply(TenantId tenant) {
  if (unsent_replies_.empty() || unsent_replies_.back().tenant != tenant) return nullptr;
  const UnsentReply reply = unsent_replies_.back();
  unsent_replies_.pop_back();
  return {nullptr, [this, reply](void* /*reply*/) { add_unsent_reply(reply); }};
}

// The replies of the current pass of the event loop are sent at its end, so they wait for the next call.
void RateLimitClient::record_sent_replies() {
  const TimePoint now = runtime_.now();
  for (; !unsent_replies_.empty() && unsent_replies_.front().charge_time < now; unsent_replies_.pop_front()) {
    const UnsentReply& reply = unsent_replies_.front();
    if (reply.token_price > Cost{}) {
      tokens_.record_sent(reply.tenant, reply.token_price);
    } else if (const auto entry = entries_.find(reply.tenant); entry != entries_.end()) {
      const ClaimHolder::Entry& claim = *entry->second->claim;
      claim.account->record_reply(reply.amount, now + claim.reply_margin);
    }
  }
  if (!unsent_replies_.empty()) reply_timer_.start_at(now + kSendDelay);
}

Task<bool> RateLimitClient::wait_in_queue(const Entry& entry, WaitQueue& queue, WaitQueue::iterator next,
                                          TimePoint deadline, std::function<bool()> try_proceed) {
  Signal signal(runtime_);
  const auto position = queue.insert(next, &signal);
  const absl::Cleanup leave_queue = [&] {
    queue.erase(position);
    notify_first(queue);
  };
  while (entry.limit) {
    const bool is_first = position == queue.begin();
    if (is_first && try_proceed()) break;
    const TimePoint now = runtime_.now();
    if (now >= deadline) co_return false;
    // A refused increase is requested again only by another attempt.
    const RateLimitAccount* account = entry.claim->account;
    const TimePoint expiry = account == nullptr ? kNever : account->get_bucket().get_next_expiry(now);
    co_await signal.wait_until(is_first ? std::min({deadline, now + kRetryDelay, expiry}) : deadline);
  }
  co_return true;
}

Task<bool> RateLimitClient::wait_for_limit_share(TenantId tenant, Cost price, TimePoint deadline, bool overtakes) {
  while (find_limited_entry(tenant) == nullptr && runtime_.now() < deadline && check_resume(tenant))
    co_await sleep_until(runtime_, std::min(deadline, runtime_.now() + kRetryDelay));
  if (find_limited_entry(tenant) == nullptr) co_return true;
  const std::shared_ptr<Entry> entry = entries_.at(tenant);
  entry->claim->waiting_price += price;
  const auto next = overtakes ? std::next(entry->replies.begin(), entry->overtaking_count++) : entry->replies.end();
  const absl::Cleanup stop_waiting = [&] {
    entry->claim->waiting_price -= price;
    entry->overtaking_count -= overtakes ? 1 : 0;
    update_demand(*entry);
  };
  if (!entry->replies.empty()) update_demand(*entry);
  co_return co_await wait_in_queue(*entry, entry->replies, next, deadline,
                                   [&] { return charge_limit_share(*entry, price); });
}

bool RateLimitClient::lacks_limit_share(const Entry& entry, TimePoint deadline) const {
  const TimePoint now = runtime_.now();
  if (uses_brokers_ && tokens_.is_stalled(entry.claim->tenant)) return true;
  if (entry.replies.empty()) return false;
  const TimePoint end_time = std::clamp(deadline, now, now + kMaxAdmissionLead);
  if (uses_brokers_) {
    const TenantId tenant = entry.claim->tenant;
    return tokens_.is_exhausted(tenant) && entry.pending_price >= tokens_.estimate_spending(tenant, end_time - now);
  }
  if (!entry.claim->session->has_lease() || entry.claim->account == nullptr) return true;
  const qos::LimitBucket& bucket = entry.claim->account->get_bucket();
  const LimitShare expiring = bucket.get_usage(now) - bucket.get_usage(end_time);
  return entry.claim->account->was_exhausted(now) && entry.claim->to_limit_share(entry.pending_price) >= expiring;
}

bool RateLimitClient::is_exhausted(TenantId tenant, TimePoint deadline) {
  const Entry* entry = find_limited_entry(tenant);
  return entry != nullptr && (!entry->admissions.empty() || lacks_limit_share(*entry, deadline));
}

Task<bool> RateLimitClient::wait_for_admission(TenantId tenant, TimePoint deadline, TimePoint refusal_time) {
  if (find_limited_entry(tenant) == nullptr) co_return true;
  const std::shared_ptr<Entry> entry = entries_.at(tenant);
  co_return co_await wait_in_queue(*entry, entry->admissions, entry->admissions.end(), refusal_time,
                                   [&] { return !lacks_limit_share(*entry, deadline); });
}

void RateLimitClient::add_pending_request(TenantId tenant, Cost price, PendingRequest& request) {
  if (find_limited_entry(tenant) == nullptr) return;
  request.client_ = this;
  request.entry_ = entries_.at(tenant);
  request.admitted_price_ = price;
  request.entry_->pending_price += price;
  request.set_expected_price(price);
}

Duration RateLimitClient::get_limit_delay(TenantId tenant) {
  const Entry* entry = find_limited_entry(tenant);
  if (entry == nullptr || entry->claim->account == nullptr) return {};
  const LimitShare excess = entry->claim->account->get_bucket().get_usage(runtime_.now()) - qos::kWholeLimitShare;
  // All usage leaves the window within its length.
  return from_seconds(to_seconds(qos::kPromiseWindow) *
                      std::clamp(static_cast<double>(excess) / qos::kWholeLimitShare, 0.0, 1.0));
}

}  // namespace tierq::share
