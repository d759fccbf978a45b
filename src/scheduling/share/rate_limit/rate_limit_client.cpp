#include "scheduling/share/rate_limit/rate_limit_client.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "control/placement/price.h"
#include "scheduling/policy/conversions.h"
#include "tierq/qos/tags.h"

namespace tierq::share {
namespace {

constexpr Duration kScanInterval = 50ms;

// The event loop has sent a reply by the time that a timer with this delay runs, however long the process stalled.
constexpr Duration kSendDelay = 1ms;

constexpr Duration kMinReplyMargin = 4ms;
constexpr Duration kMaxReplyMargin = 250ms;

// A margin in amount is at most this much of the limit. A tenant at its limit share is served nothing for that long.
constexpr Duration kMaxWithheldTime = 50ms;

// A request is admitted at most this long before its limit share is expected, which bounds the wait of a finished
// reply.
constexpr Duration kMaxAdmissionLead = 1s;

// What a tenant does not use of its allowance, because clients see replies with varying delay.
struct ReplyMargin {
  Duration time{};  // A completion stays in the window for this much longer.
  double units = 0;
};

// The margin is a quarter of the part of the allowance that the reservation does not need for whole requests and uneven
// completions. Only a time covers completions that leave the window together. But the window lacks them for that time,
// so it is an amount as far as the limit has no room above the reservation.
ReplyMargin compute_reply_margin(const TenantPolicy& policy, const DiskProfile& profile) {
  if (!policy.limit) return {};
  const double burst_units = get_burst_units(policy, profile);
  const double room_units = std::max(0.0, *policy.limit - policy.reservation) * to_seconds(qos::kPromiseWindow);
  const double needed_units = (policy.reservation * to_seconds(qos::get_latency_allowance(Duration{}))) +
                              (2 * to_io_units(profile, get_max_stripe_price(profile)));
  const double units = std::clamp(room_units + burst_units - needed_units, 0.0, burst_units) / 4;
  const double time_units = std::min(units, room_units / 4);
  return {.time = from_seconds(
              std::clamp(time_units / *policy.limit, to_seconds(kMinReplyMargin), to_seconds(kMaxReplyMargin))),
          .units = std::min(units - time_units, *policy.limit * to_seconds(kMaxWithheldTime))};
}

void notify_first(const std::list<Signal*>& queue) {
  if (!queue.empty()) queue.front()->notify();
}

}  // namespace

LimitShare RateLimitClient::Entry::to_limit_share(Cost price) const {
  return static_cast<LimitShare>(
      std::ceil(std::min(qos::to_double(price) / limit_share_nanoseconds, 1.0) * qos::kWholeLimitShare));
}

RateLimitClient::RateLimitClient(GatewayId gateway, MapClient& maps)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      profile_(maps.get_map().disk_profile),
      scan_timer_(runtime_.get_timers(), [this] { scan_tenants(); }),
      reply_timer_(runtime_.get_timers(), [this] { record_sent_replies(); }) {
  for (const GroupId group : select_claim_groups(maps.get_map())) {
    sessions_.emplace_back(
        gateway, group, maps, [this](TenantId tenant) { notify_waiters(tenant); },
        [this, index = sessions_.size()](const LimitRaise& raise) { accept_raise(sessions_[index], raise); },
        [this](TenantId tenant) {
          if (Entry* entry = find_limited_entry(tenant)) update_limit_share(*entry, runtime_.now());
        });
  }
}

void RateLimitClient::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  std::shared_ptr<Entry>& entry = entries_[tenant];
  if (!entry) {
    RateLimitSession& session = sessions_[get_shard_index(tenant, sessions_.size())];
    entry = std::make_shared<Entry>(Entry{.session = &session, .account = &session.get_account(tenant)});
  }
  const ReplyMargin margin = compute_reply_margin(policy, profile_);
  entry->limit.set_limit(policy.limit.value_or(0), get_burst_units(policy, profile_) - margin.units, runtime_.now());
  if (policy.limit) update_limit_share(*entry, runtime_.now());
  entry->reply_margin = margin.time;
  entry->reserved_price = qos::get_accrued_service(
      to_disk_rate(profile_, policy.reservation * (1 + qos::kReservationMargin)), qos::kPromiseWindow);
  entry->session->start_renewals();
  sessions_.front().start_renewals();
  notify_waiters(tenant);
}

// Past completions keep their price when the limit share grows. When it shrinks they keep their fraction, or they would
// block the tenant.
void RateLimitClient::update_limit_share(Entry& entry, TimePoint now) const {
  entry.limit_share_update_time = now + kRetryDelay;
  const double nanoseconds = entry.limit.get_units(now) * qos::to_double(profile_.get_unit_cost());
  const double factor = std::exchange(entry.limit_share_nanoseconds, nanoseconds) / nanoseconds;
  if (factor < 1) entry.account->scale_history(factor, now);
  // The headroom of a gateway of version 0.6.0 would fill the short intervals.
  if (!maps_.get_map().has_format4()) return;
  const TimePoint history_start = entry.session->get_history_start();
  entry.account->set_capacities(entry.limit.compute_capacities(history_start, now),
                                history_start <= now - qos::kPromiseWindow);
}

// `session` has confirmed no claim yet, so its tenants have no completions to rescale.
void RateLimitClient::accept_raise(const RateLimitSession& session, const LimitRaise& raise) {
  Entry* entry = find_limited_entry(raise.tenant);
  if (entry == nullptr || entry->session != &session) return;
  entry->limit.resume_increase(raise.rate_units, raise.remaining_time, runtime_.now());
  update_limit_share(*entry, runtime_.now());
}

void RateLimitClient::remove_tenant(TenantId tenant) {
  notify_waiters(tenant);
  if (const auto entry = entries_.extract(tenant)) {
    entry.mapped()->limit = {};
    entry.mapped()->session->remove_tenant(tenant);
  }
}

void RateLimitClient::set_policy_version(std::uint64_t version) {
  for (RateLimitSession& session : sessions_) session.set_policy_version(version);
}

RateLimitClient::Entry* RateLimitClient::find_limited_entry(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  return entry != entries_.end() && entry->second->limit.is_limited() ? entry->second.get() : nullptr;
}

void RateLimitClient::notify_waiters(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  if (entry == entries_.end()) return;
  notify_first(entry->second->replies);
  notify_first(entry->second->admissions);
}

bool RateLimitClient::check_resume(TenantId tenant) {
  return sessions_[get_shard_index(tenant, sessions_.size())].check_resume(runtime_.now());
}

bool RateLimitClient::try_charge_limit_share(TenantId tenant, Cost price, double share, bool overtakes) {
  Entry* entry = find_limited_entry(tenant);
  if (entry == nullptr) return !check_resume(tenant);
  entry->share = share;
  return (overtakes ? entry->overtaking_count == 0 : entry->replies.empty()) &&
         charge_limit_share(tenant, *entry, price);
}

bool RateLimitClient::charge_limit_share(TenantId tenant, Entry& entry, Cost price) {
  const TimePoint now = runtime_.now();
  RateLimitAccount& account = *entry.account;
  entry.session->check_lease(now);
  if (now >= entry.limit_share_update_time) update_limit_share(entry, now);
  if (!std::exchange(entry.is_active, true)) {
    set_headroom(entry, now);
    active_.push_back({tenant, now});
    if (!scan_timer_.is_pending()) scan_timer_.start_at(now + kScanInterval);
  }
  const LimitShare amount = entry.to_limit_share(price);
  const bool is_charged = account.try_charge(amount, std::max(amount, entry.to_limit_share(entry.waiting_price)), now);
  if (is_charged) add_unsent_reply(tenant, amount);
  if (!is_charged || account.needs_headroom(now)) entry.session->schedule_change(tenant);
  return is_charged;
}

void RateLimitClient::add_unsent_reply(TenantId tenant, LimitShare amount) {
  const TimePoint now = runtime_.now();
  unsent_replies_.push_back({tenant, amount, now});
  if (!reply_timer_.is_pending()) reply_timer_.start_at(now + kSendDelay);
}

std::shared_ptr<void> RateLimitClient::defer_reply(TenantId tenant) {
  if (unsent_replies_.empty() || unsent_replies_.back().tenant != tenant) return nullptr;
  const LimitShare amount = unsent_replies_.back().amount;
  unsent_replies_.pop_back();
  return {nullptr, [this, tenant, amount](void* /*reply*/) { add_unsent_reply(tenant, amount); }};
}

// The replies of the current pass of the event loop are sent at its end, so they wait for the next call.
void RateLimitClient::record_sent_replies() {
  const TimePoint now = runtime_.now();
  for (; !unsent_replies_.empty() && unsent_replies_.front().charge_time < now; unsent_replies_.pop_front()) {
    const auto entry = entries_.find(unsent_replies_.front().tenant);
    if (entry == entries_.end()) continue;
    entry->second->account->record_reply(unsent_replies_.front().amount, now + entry->second->reply_margin);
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
  while (entry.limit.is_limited()) {
    const bool is_first = position == queue.begin();
    if (is_first && try_proceed()) break;
    const TimePoint now = runtime_.now();
    if (now >= deadline) co_return false;
    // A refused increase is requested again only by another attempt.
    co_await signal.wait_until(
        is_first ? std::min({deadline, now + kRetryDelay, entry.account->get_bucket().get_next_expiry(now)})
                 : deadline);
  }
  co_return true;
}

Task<bool> RateLimitClient::wait_for_limit_share(TenantId tenant, Cost price, TimePoint deadline, bool overtakes) {
  while (find_limited_entry(tenant) == nullptr && runtime_.now() < deadline && check_resume(tenant))
    co_await sleep_until(runtime_, std::min(deadline, runtime_.now() + kRetryDelay));
  if (find_limited_entry(tenant) == nullptr) co_return true;
  const std::shared_ptr<Entry> entry = entries_.at(tenant);
  entry->waiting_price += price;
  const auto next = overtakes ? std::next(entry->replies.begin(), entry->overtaking_count++) : entry->replies.end();
  const absl::Cleanup stop_waiting = [&] {
    entry->waiting_price -= price;
    entry->overtaking_count -= overtakes ? 1 : 0;
  };
  co_return co_await wait_in_queue(*entry, entry->replies, next, deadline,
                                   [&] { return charge_limit_share(tenant, *entry, price); });
}

bool RateLimitClient::lacks_limit_share(const Entry& entry, TimePoint deadline) const {
  const TimePoint now = runtime_.now();
  if (entry.replies.empty()) return false;
  if (!entry.session->has_lease()) return true;
  const qos::LimitBucket& bucket = entry.account->get_bucket();
  const LimitShare expiring =
      bucket.get_usage(now) - bucket.get_usage(std::clamp(deadline, now, now + kMaxAdmissionLead));
  return entry.account->was_exhausted(now) && entry.to_limit_share(entry.pending_price) >= expiring;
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

RateLimitClient::PendingRequest RateLimitClient::add_pending_request(TenantId tenant, Cost price) {
  if (find_limited_entry(tenant) == nullptr) return nullptr;
  const std::shared_ptr<Entry>& entry = entries_.at(tenant);
  entry->pending_price += price;
  return {nullptr, [entry, price](void* /*request*/) { entry->pending_price -= price; }};
}

Duration RateLimitClient::get_limit_delay(TenantId tenant) {
  const Entry* entry = find_limited_entry(tenant);
  const LimitShare excess =
      entry == nullptr ? 0 : entry->account->get_bucket().get_usage(runtime_.now()) - qos::kWholeLimitShare;
  // All usage leaves the window within its length.
  return from_seconds(to_seconds(qos::kPromiseWindow) *
                      std::clamp(static_cast<double>(excess) / qos::kWholeLimitShare, 0.0, 1.0));
}

// The headroom never takes from the part of the window that the tenant uses or has reserved, so an idle gateway need
// not be told to give it back.
void RateLimitClient::set_headroom(Entry& entry, TimePoint now) const {
  const double gateway_count = std::max(entry.session->get_gateway_count(), 1U);
  const auto reserved = static_cast<double>(entry.to_limit_share(entry.reserved_price));
  const auto usage = static_cast<double>(entry.account->get_bucket().get_usage(now));
  const auto whole = static_cast<double>(qos::kWholeLimitShare);
  const auto stripe = static_cast<double>(entry.to_limit_share(get_max_stripe_price(profile_)));
  const double committed =
      std::clamp(entry.share > 0 ? std::max(reserved, usage / entry.share) + stripe : whole, whole / 2, whole);
  // Half of the rest of each interval is divided evenly and half by usage. A gateway keeps up to twice its target.
  const double fraction = ((1 / gateway_count) + (usage / committed)) / 4;
  qos::LimitShareProfile target{};
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    const double interval_usage =
        (committed - stripe) * to_seconds(qos::get_step_duration(step)) / to_seconds(qos::kPromiseWindow);
    const double rest = static_cast<double>(entry.account->get_capacities()[step]) - interval_usage - stripe;
    target[step] = static_cast<LimitShare>(fraction * std::min(rest, whole - committed));
  }
  if (usage == 0 || std::ranges::min(target) < entry.to_limit_share(profile_.get_unit_cost())) target = {};
  entry.account->set_headroom(
      target, std::max(from_seconds(to_seconds(qos::kProfileStep) * (whole - committed) / committed), kRetryDelay));
}

void RateLimitClient::scan_tenants() {
  const TimePoint now = runtime_.now();
  for (RateLimitSession& session : sessions_) session.check_lease(now);
  TimePoint next_scan_time = now + kScanInterval;
  std::erase_if(active_, [&](ActiveTenant& tenant) {
    if (tenant.scan_time > now) return false;
    const auto position = entries_.find(tenant.id);
    if (position == entries_.end()) return true;
    Entry& entry = *position->second;
    set_headroom(entry, now);
    if (entry.account->has_claim()) entry.session->schedule_change(tenant.id);
    // Other gateways are likely to wait for the limit share that an exhausted tenant's completions free here.
    const Duration min_delay = entry.account->was_exhausted(now) ? kRetryDelay : kScanInterval;
    tenant.scan_time = now + std::max(entry.account->get_change_delay(), min_delay);
    next_scan_time = std::min(next_scan_time, tenant.scan_time);
    entry.is_active = entry.account->has_claim() || !entry.replies.empty();
    return !entry.is_active;
  });
  if (!active_.empty()) scan_timer_.start_at(next_scan_time);
}

}  // namespace tierq::share
