#include "scheduling/share/rate_limit/claim_holder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/placement/price.h"
#include "scheduling/policy/conversions.h"
#include "tierq/qos/tags.h"

namespace tierq::share {
namespace {

constexpr Duration kScanInterval = 50ms;

// From the tenant's last request.
constexpr Duration kStandingClaimLifetime = qos::kPromiseWindow;

constexpr Duration kMinReplyMargin = 4ms;
constexpr Duration kMaxReplyMargin = 250ms;

// A margin in amount is at most this much of the limit. A tenant at its limit share is served nothing for that long.
constexpr Duration kMaxWithheldTime = 50ms;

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

}  // namespace

LimitShare ClaimHolder::Entry::to_limit_share(Cost price) const {
  return static_cast<LimitShare>(
      std::ceil(std::min(qos::to_double(price) / limit_share_nanoseconds, 1.0) * qos::kWholeLimitShare));
}

ClaimHolder::ClaimHolder(GatewayId id, MapClient& maps, const std::function<void(TenantId)>& on_confirmed)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      profile_(maps.get_map().disk_profile),
      is_broker_(is_broker_id(id)),
      scan_timer_(runtime_.get_timers(), [this] { scan_tenants(); }) {
  for (const GroupId group : select_claim_groups(maps.get_map())) {
    sessions_.emplace_back(
        id, group, maps, on_confirmed,
        [this, index = sessions_.size()](const LimitRaise& raise) { accept_raise(sessions_[index], raise); },
        [this](TenantId tenant) {
          if (Entry* entry = find_limited_entry(tenant)) update_limit_share(*entry, runtime_.now());
        });
  }
}

std::shared_ptr<ClaimHolder::Entry> ClaimHolder::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  std::shared_ptr<Entry>& entry = entries_[tenant];
  if (!entry) {
    RateLimitSession& session = sessions_[get_shard_index(tenant, sessions_.size())];
    entry = std::make_shared<Entry>(Entry{.tenant = tenant, .session = &session});
    if (is_broker_) entry->account = &session.get_account(tenant);
  }
  const ReplyMargin margin = compute_reply_margin(policy, profile_);
  entry->limit.set_limit(policy.limit.value_or(0), get_burst_units(policy, profile_) - margin.units, runtime_.now());
  if (policy.limit) update_limit_share(*entry, runtime_.now());
  entry->reply_margin = margin.time;
  entry->reserved_price = qos::get_accrued_service(
      to_disk_rate(profile_, policy.reservation * (1 + qos::kReservationMargin)), qos::kPromiseWindow);
  entry->brokers = plan_brokers(policy, profile_);
  entry->session->start_renewals();
  return entry;
}

// Past completions keep their price when the limit share grows. When it shrinks they keep their fraction, or they would
// block the tenant.
void ClaimHolder::update_limit_share(Entry& entry, TimePoint now) const {
  entry.limit_share_update_time = now + kRetryDelay;
  const double nanoseconds = entry.limit.get_units(now) * qos::to_double(profile_.get_unit_cost());
  const double factor = std::exchange(entry.limit_share_nanoseconds, nanoseconds) / nanoseconds;
  if (entry.account == nullptr) return;
  if (factor < 1) entry.account->scale_history(factor, now);
  // The headroom of a gateway of version 0.6.0 would fill the short intervals.
  if (!maps_.get_map().has_format4()) return;
  const TimePoint history_start = entry.session->get_history_start();
  entry.account->set_capacities(entry.limit.compute_capacities(history_start, now),
                                history_start <= now - qos::kPromiseWindow);
}

// `session` has confirmed no claim yet, so its tenants have no completions to rescale.
void ClaimHolder::accept_raise(const RateLimitSession& session, const LimitRaise& raise) {
  Entry* entry = find_limited_entry(raise.tenant);
  if (entry == nullptr || entry->session != &session) return;
  entry->limit.resume_increase(raise.rate_units, raise.remaining_time, runtime_.now());
  update_limit_share(*entry, runtime_.now());
}

void ClaimHolder::remove_tenant(TenantId tenant) {
  if (const auto entry = entries_.extract(tenant)) {
    entry.mapped()->limit = {};
    entry.mapped()->session->remove_tenant(tenant);
  }
}

void ClaimHolder::set_policy_version(std::uint64_t version) {
  for (RateLimitSession& session : sessions_) session.set_policy_version(version);
}

ClaimHolder::Entry* ClaimHolder::find_limited_entry(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  return entry != entries_.end() && entry->second->limit.is_limited() ? entry->second.get() : nullptr;
}

void ClaimHolder::prepare_charge(Entry& entry, TimePoint now) {
  entry.session->check_lease(now);
  const bool is_first = entry.account == nullptr;
  if (is_first) entry.account = &entry.session->get_account(entry.tenant);
  if (is_first || now >= entry.limit_share_update_time) update_limit_share(entry, now);
  entry.charge_time = now;
  if (std::exchange(entry.is_active, true)) return;
  set_headroom(entry, now);
  active_.push_back({entry.tenant, now});
  if (!scan_timer_.is_pending()) scan_timer_.start_at(now + kScanInterval);
}

std::optional<LimitShare> ClaimHolder::try_charge(Entry& entry, Cost price) {
  const TimePoint now = runtime_.now();
  prepare_charge(entry, now);
  RateLimitAccount& account = *entry.account;
  const LimitShare amount = entry.to_limit_share(price);
  const bool is_charged = account.try_charge(amount, std::max(amount, entry.to_limit_share(entry.waiting_price)), now);
  if (!is_charged || account.needs_headroom(now)) entry.session->schedule_change(entry.tenant);
  return is_charged ? std::optional(amount) : std::nullopt;
}

LimitShare ClaimHolder::force_charge(Entry& entry, Cost price) {
  prepare_charge(entry, runtime_.now());
  const LimitShare amount = entry.to_limit_share(price);
  entry.account->force_charge(amount);
  entry.session->schedule_change(entry.tenant);
  return amount;
}

// The headroom never takes from the part of the window that the tenant uses or has reserved, so an idle gateway need
// not be told to give it back.
void ClaimHolder::set_headroom(Entry& entry, TimePoint now) const {
  const double gateway_count = std::max(entry.session->get_gateway_count(), 1U);
  const auto reserved = static_cast<double>(entry.to_limit_share(entry.reserved_price));
  const auto usage = static_cast<double>(entry.account->get_bucket().get_usage(now));
  const auto whole = static_cast<double>(qos::kWholeLimitShare);
  const auto stripe = static_cast<double>(entry.to_limit_share(get_max_stripe_price(profile_)));
  const double share = entry.share;
  const double committed = std::clamp(share > 0 ? std::max(reserved, usage / share) + stripe : whole, whole / 2, whole);
  // Half of the rest of each interval is divided evenly and half by usage. A gateway keeps up to twice its target.
  const double fraction = is_broker_ ? share / 4 : ((1 / gateway_count) + (usage / committed)) / 4;
  qos::LimitShareProfile target{};
  for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
    const double interval_usage =
        (committed - stripe) * to_seconds(qos::get_step_duration(step)) / to_seconds(qos::kPromiseWindow);
    // The successor of a lost broker must serve its part of the reservation beside the lost claim.
    const Duration failover_time = is_broker_ ? std::min(qos::get_step_duration(step), kFailoverTime) : Duration{};
    const double rest = static_cast<double>(entry.account->get_capacities()[step]) - interval_usage - stripe -
                        (share * reserved * to_seconds(failover_time) / to_seconds(qos::kPromiseWindow));
    target[step] = static_cast<LimitShare>(fraction * std::min(rest, whole - committed));
  }
  if (usage == 0 || std::ranges::min(target) < entry.to_limit_share(profile_.get_unit_cost())) target = {};
  entry.account->set_headroom(
      target, std::max(from_seconds(to_seconds(qos::kProfileStep) * (whole - committed) / committed), kRetryDelay));
  if (is_broker_) set_standing_claim(entry, now);
}

// It leaves a successor half of the shortest interval, or the reservation for the time of a failover if that is more.
void ClaimHolder::set_standing_claim(Entry& entry, TimePoint now) const {
  qos::LimitShareProfile bounds{};
  if (entry.brokers.broker_count == 1 && now < entry.charge_time + kStandingClaimLifetime) {
    const qos::LimitShareProfile& capacities = entry.account->get_capacities();
    const auto reserved = static_cast<double>(entry.to_limit_share(entry.reserved_price));
    const Duration lease_extension = entry.session->get_lease_duration(now) - kLeaseDuration;
    for (std::size_t step = 0; step < qos::kProfileSize; ++step) {
      // The successor's gateways also hold tokens in advance.
      const Duration failover_time =
          std::min(qos::get_step_duration(step), kFailoverTime + lease_extension + qos::kProfileStep) +
          qos::kProfileStep;
      const auto reserve =
          static_cast<LimitShare>(reserved * to_seconds(failover_time) / to_seconds(qos::kPromiseWindow));
      bounds[step] = std::clamp<LimitShare>(capacities[step] - std::max(reserve, capacities.back() / 2), 0,
                                            step == 0 ? qos::kWholeLimitShare : bounds[step - 1]);
    }
  }
  entry.account->set_standing_claim(bounds);
}

void ClaimHolder::scan_tenants() {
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
    entry.is_active = entry.account->has_claim() || entry.waiting_price > Cost{};
    return !entry.is_active;
  });
  if (!active_.empty()) scan_timer_.start_at(next_scan_time);
}

}  // namespace tierq::share
