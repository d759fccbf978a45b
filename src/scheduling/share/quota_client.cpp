#include "scheduling/share/quota_client.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "control/placement/price.h"
#include "scheduling/policy/conversions.h"
#include "tierq/qos/tags.h"

namespace tierq::share {
namespace {

// Clients see replies with varying delay, so this much of the limit stays unused, and at most half of the allowance.
constexpr Duration kReplyJitter = 50ms;

Quota to_quota(double quota_per_nanosecond, Cost price) {
  return static_cast<Quota>(
      std::min(std::ceil(qos::to_double(price) * quota_per_nanosecond), static_cast<double>(qos::kWholeQuota)));
}

}  // namespace

QuotaClient::QuotaClient(GatewayId gateway, MapClient& maps)
    : runtime_(maps.get_client().get_runtime()),
      profile_(maps.get_map().disk_profile),
      scan_timer_(runtime_.get_timers(), [this] { scan_tenants(); }) {
  for (const GroupId group : select_quota_groups(maps.get_map())) {
    sessions_.emplace_back(gateway, group, maps, [this](TenantId tenant) { notify_waiter(tenant); });
  }
}

void QuotaClient::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  std::shared_ptr<Entry>& entry = entries_[tenant];
  if (!entry) {
    QuotaSession& session = sessions_[get_shard_index(tenant, sessions_.size())];
    entry = std::make_shared<Entry>(Entry{.session = &session, .account = &session.get_account(tenant)});
  }
  double scale = 0;
  if (policy.limit) {
    const double burst_units = get_burst_units(policy, profile_);
    const double window_units = (*policy.limit * to_seconds(qos::kPromiseWindow)) + burst_units -
                                std::min(burst_units / 2, *policy.limit * to_seconds(kReplyJitter));
    scale = static_cast<double>(qos::kWholeQuota) / (window_units * qos::to_double(profile_.get_unit_cost()));
  }
  // Past completions keep their fraction of the limit, so a change neither frees a burst nor blocks the tenant.
  entry->quota_per_nanosecond = scale;
  entry->reserved_price = qos::get_accrued_service(
      to_disk_rate(profile_, policy.reservation * (1 + qos::kReservationMargin)), qos::kPromiseWindow);
  entry->session->start_renewals();
  sessions_.front().start_renewals();
  notify_waiter(tenant);
}

void QuotaClient::remove_tenant(TenantId tenant) {
  notify_waiter(tenant);
  if (const auto entry = entries_.extract(tenant)) entry.mapped()->session->remove_tenant(tenant);
}

void QuotaClient::set_policy_version(std::uint64_t version) {
  for (QuotaSession& session : sessions_) session.set_policy_version(version);
}

QuotaClient::Entry* QuotaClient::find_limited_entry(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  return entry != entries_.end() && entry->second->quota_per_nanosecond > 0 ? entry->second.get() : nullptr;
}

void QuotaClient::notify_waiter(TenantId tenant) {
  const auto entry = entries_.find(tenant);
  if (entry != entries_.end() && !entry->second->waiters.empty()) entry->second->waiters.front()->notify();
}

bool QuotaClient::try_charge_quota(TenantId tenant, Cost price, double share) {
  Entry* entry = find_limited_entry(tenant);
  if (entry == nullptr) return true;
  entry->share = share;
  return entry->waiters.empty() && charge_quota(tenant, *entry, price);
}

bool QuotaClient::is_exhausted(TenantId tenant) {
  const Entry* entry = find_limited_entry(tenant);
  if (entry == nullptr) return false;
  return !entry->waiters.empty() && (entry->account->was_exhausted(runtime_.now()) || !entry->session->has_lease());
}

bool QuotaClient::charge_quota(TenantId tenant, Entry& entry, Cost price) {
  const TimePoint now = runtime_.now();
  QuotaAccount& account = *entry.account;
  entry.session->check_lease(now);
  if (!std::exchange(entry.is_active, true)) {
    set_headroom(entry, now);
    active_.push_back({tenant, now});
    if (!scan_timer_.is_pending()) scan_timer_.start_at(now + kReplyJitter);
  }
  const Quota amount = to_quota(entry.quota_per_nanosecond, price);
  const bool is_charged =
      account.try_charge(amount, std::max(amount, to_quota(entry.quota_per_nanosecond, entry.waiting_price)), now);

  if (!is_charged || account.needs_headroom(now)) entry.session->schedule_change(tenant);
  return is_charged;
}

Task<bool> QuotaClient::wait_for_quota(TenantId tenant, Cost price, TimePoint deadline) {
  if (find_limited_entry(tenant) == nullptr) co_return true;
  const std::shared_ptr<Entry> entry = entries_.at(tenant);
  Signal signal(runtime_);
  const auto position = entry->waiters.insert(entry->waiters.end(), &signal);
  entry->waiting_price += price;
  const absl::Cleanup leave_queue = [&] {
    entry->waiting_price -= price;
    entry->waiters.erase(position);
    if (!entry->waiters.empty()) entry->waiters.front()->notify();
  };
  while (find_limited_entry(tenant) != nullptr) {
    const bool is_first = position == entry->waiters.begin();
    if (is_first && (price == Cost{} || charge_quota(tenant, *entry, price))) break;
    if (runtime_.now() >= deadline) co_return false;
    // Quota also becomes available as completions leave the window, which raises no event.
    co_await signal.wait_until(is_first ? std::min(deadline, runtime_.now() + kRetryDelay) : deadline);
  }
  co_return true;
}

Duration QuotaClient::get_limit_delay(TenantId tenant) {
  Entry* entry = find_limited_entry(tenant);
  const Quota excess = entry == nullptr ? 0 : entry->account->get_usage(runtime_.now()) - qos::kWholeQuota;
  return excess > 0 ? from_seconds(to_seconds(qos::kPromiseWindow) * static_cast<double>(excess) / qos::kWholeQuota)
                    : Duration{};
}

// The headroom never takes from the part of the window that the tenant uses or has reserved, so an idle gateway need
// not be told to give it back.
void QuotaClient::set_headroom(Entry& entry, TimePoint now) const {
  const double gateway_count = std::max(entry.session->get_gateway_count(), 1U);
  const auto reserved = static_cast<double>(to_quota(entry.quota_per_nanosecond, entry.reserved_price));
  const auto usage = static_cast<double>(entry.account->get_usage(now));
  const auto whole = static_cast<double>(qos::kWholeQuota);
  const double committed = std::clamp(
      entry.share > 0 ? (std::max(reserved, usage / entry.share) +
                         static_cast<double>(to_quota(entry.quota_per_nanosecond, get_max_stripe_price(profile_)))) /
                            whole
                      : 1,
      0.5, 1.0);
  const double ratio = (1 - committed) / committed;
  // Half of the rest of the window is divided evenly and half by usage. A gateway keeps up to twice its target.
  const auto target = static_cast<Quota>(ratio * ((committed * whole / gateway_count) + usage) / 4);
  const bool is_useful = usage > 0 && target >= to_quota(entry.quota_per_nanosecond, profile_.get_unit_cost());
  entry.account->set_headroom(is_useful ? target : 0,
                              std::max(from_seconds(to_seconds(qos::kProfileStep) * ratio), kRetryDelay));
}

void QuotaClient::scan_tenants() {
  const TimePoint now = runtime_.now();
  for (QuotaSession& session : sessions_) session.check_lease(now);
  std::erase_if(active_, [&](ActiveTenant& tenant) {
    if (tenant.scan_time > now) return false;
    const auto position = entries_.find(tenant.id);
    if (position == entries_.end()) return true;
    Entry& entry = *position->second;
    set_headroom(entry, now);
    if (entry.account->has_claim()) entry.session->schedule_change(tenant.id);
    tenant.scan_time = now + entry.account->get_change_delay();
    entry.is_active = entry.account->has_claim() || !entry.waiters.empty();
    return !entry.is_active;
  });
  if (!active_.empty()) scan_timer_.start_at(now + kReplyJitter);
}

}  // namespace tierq::share
