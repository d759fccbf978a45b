#include "scheduling/share/share_client.h"

#include <deque>

#include "scheduling/share/demand_reporter.h"
#include "scheduling/share/quota_session.h"

namespace tierq {
namespace {

// The least time between two adjustments of a tenant's claim that no request causes.
constexpr Duration kScanInterval = 50ms;

// Quota also becomes available as completions leave the window, which raises no event.
constexpr Duration kQuotaRetryDelay = 10ms;

using Urgency = share::DemandReporter::Urgency;

}  // namespace

class ShareClient::Impl {
 public:
  struct Entry {
    Entry(TenantId tenant, const DiskProfile& profile, share::DemandReporter& tenant_reporter,
          share::QuotaSession& tenant_session)
        : id(tenant), share(tenant, profile, tenant_session), reporter(tenant_reporter), session(tenant_session) {}

    TenantId id;
    share::TenantShare share;
    share::DemandReporter& reporter;
    share::QuotaSession& session;
    Cost prepaid_reservation{};  // Taken by the latest limit permit, for its `try_acquire_reservation`.
    bool active = false;         // In `active_`.
    bool waiting = false;        // An acquisition was refused since the listener last ran.
  };

  Impl(MapClient& maps, Runtime& runtime)
      : runtime_(runtime),
        profile_(maps.get_map().disk_profile),
        scan_timer_(runtime.get_timers(), [this] { scan_tenants(); }),
        listener_timer_(runtime.get_timers(), [this] { run_listener(); }) {
    const share::GatewayId gateway = runtime.get_random().draw_bits() | 1U;
    const auto notify = [this](TenantId tenant) { notify_tenant(get_entry(tenant)); };
    for (const GroupId group : share::select_pool_groups(maps.get_map())) {
      reporters_.emplace_back(gateway, group, maps, notify, spare_source_);
    }
    for (const GroupId group : share::select_quota_groups(maps.get_map())) {
      sessions_.emplace_back(gateway, group, maps, notify);
    }
  }

  [[nodiscard]] TimePoint now() const { return runtime_.now(); }
  void set_listener(std::function<void(TenantId)> listener) { listener_ = std::move(listener); }
  void set_spare_source(share::DemandReporter::SpareSource source) { spare_source_ = std::move(source); }

  NodeId select_coordinator() { return reporters_.front().select_owner(); }

  Entry& get_entry(TenantId tenant) { return entries_.at(tenant); }
  Entry* find_entry(TenantId tenant) {
    const auto entry = entries_.find(tenant);
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  void set_tenant(TenantId tenant, const TenantPolicy& policy) {
    const std::uint64_t hash = mix_bits(tenant);
    Entry& entry = entries_
                       .try_emplace(tenant, tenant, profile_, reporters_[hash % reporters_.size()],
                                    sessions_[hash % sessions_.size()])
                       .first->second;
    entry.reporter.add_tenant(tenant, entry.share);
    entry.share.set_policy(policy, now());
    entry.session.start_renewals();
    notify_tenant(entry);
  }

  void remove_tenant(TenantId tenant) {
    Entry* entry = find_entry(tenant);
    if (entry == nullptr) return;
    entry->reporter.remove_tenant(tenant);
    entry->session.remove_tenant(tenant);
    entries_.erase(tenant);
  }

  void set_policy_version(std::uint64_t version) {
    for (share::QuotaSession& session : sessions_) session.set_policy_version(version);
  }

  void activate_tenant(Entry& entry) {
    if (entry.active) return;
    entry.active = true;
    active_.push_back({entry.id, now()});
    entry.reporter.schedule_report(entry.id, Urgency::kRequestWaits);
    if (!scan_timer_.is_pending()) scan_timer_.start_at(now() + kScanInterval);
  }

  // Checks one pool's balance without spending it.
  Acquisition check_tokens(Entry& entry, std::size_t pool, Cost cost, TimePoint time) {
    share::TokenAccount& tokens = entry.share.get_tokens(pool);
    if (tokens.is_enabled() && tokens.check_balance(cost, time)) return {.granted = true};
    entry.waiting = true;
    if (!tokens.is_enabled()) return {};
    activate_tenant(entry);
    if (tokens.is_starved()) {
      entry.reporter.schedule_report(entry.id, tokens.is_pool_in_debt() ? Urgency::kRefill : Urgency::kRequestWaits);
    }
    return {.retry_time = tokens.get_retry_time(time)};
  }

  void spend_tokens(Entry& entry, std::size_t pool, Cost cost) const {
    share::TokenAccount& tokens = entry.share.get_tokens(pool);
    tokens.spend(cost, now());
    if (!tokens.needs_report()) return;
    entry.reporter.schedule_report(entry.id, tokens.has_credit() ? Urgency::kRoutine : Urgency::kRefill);
  }

  Acquisition acquire_quota(Entry& entry, LimitPermit& permit, TimePoint time) {
    share::TenantShare& share = entry.share;
    const Cost balance =
        share.get_tokens(share::kReservationPool).get_balance() + share.get_tokens(share::kSparePool).get_balance();
    const Cost expected = std::max(permit.cost, std::min(share.get_backlog(), balance));
    if (share.get_quota().try_acquire(share.to_quota(permit.cost), share.to_quota(expected), time)) {
      permit.generation = share.get_quota().get_generation();
      if (share.get_quota().needs_headroom(time)) entry.session.schedule_change(entry.id);
      return {.granted = true};
    }
    entry.waiting = true;
    activate_tenant(entry);
    entry.session.schedule_change(entry.id);
    return {.retry_time = time + kQuotaRetryDelay};
  }

 private:
  void notify_tenant(Entry& entry) {
    if (!std::exchange(entry.waiting, false) && !entry.share.get_spare_reply()) return;
    notified_.push_back(entry.id);
    listener_timer_.start_immediately();
  }

  void run_listener() {
    for (const TenantId tenant : std::exchange(notified_, {})) {
      if (listener_ && entries_.contains(tenant)) listener_(tenant);
    }
  }

  void scan_tenants() {
    const TimePoint time = now();
    for (share::QuotaSession& session : sessions_) session.check_lease(time);
    for (ActiveTenant& tenant : active_) {
      if (tenant.scan_time <= time) tenant.scan_time = scan_tenant(tenant.id, time);
    }
    std::erase_if(active_, [](const ActiveTenant& tenant) { return tenant.scan_time == kNever; });
    if (!active_.empty()) scan_timer_.start_at(time + kScanInterval);
  }

  // Returns the time of the tenant's next scan, or `kNever` if it is no longer active.
  TimePoint scan_tenant(TenantId tenant, TimePoint time) {
    Entry* entry = find_entry(tenant);
    if (entry == nullptr) return kNever;
    const bool is_idle = entry->share.check_idle(time);
    if (entry->share.is_report_due(time)) entry->reporter.schedule_report(tenant, Urgency::kRoutine);
    const share::QuotaAccount& quota = entry->share.get_quota();
    if (quota.has_claim()) entry->session.schedule_change(tenant);
    entry->active = !is_idle || quota.has_claim();
    if (!entry->active) return kNever;
    return time + (entry->share.has_limit() ? quota.get_change_delay() : share::kReportInterval / 2);
  }

  struct ActiveTenant {
    TenantId id;
    TimePoint scan_time;
  };

  Runtime& runtime_;
  DiskProfile profile_;
  std::function<void(TenantId)> listener_;
  share::DemandReporter::SpareSource spare_source_;
  absl::node_hash_map<TenantId, Entry> entries_;
  std::vector<ActiveTenant> active_;
  std::vector<TenantId> notified_;
  Timer scan_timer_;
  Timer listener_timer_;
  std::deque<share::QuotaSession> sessions_;
  std::deque<share::DemandReporter> reporters_;
};

ShareClient::ShareClient(MapClient& maps, Runtime& runtime) : impl_(std::make_unique<Impl>(maps, runtime)) {}

ShareClient::~ShareClient() = default;

void ShareClient::set_listener(std::function<void(TenantId)> listener) { impl_->set_listener(std::move(listener)); }

void ShareClient::set_spare_source(std::function<std::optional<qos::SpareReport>(TenantId)> source) {
  impl_->set_spare_source(std::move(source));
}

void ShareClient::request_report(TenantId tenant, bool is_urgent) {
  Impl::Entry& entry = impl_->get_entry(tenant);
  entry.waiting = true;
  entry.reporter.schedule_report(tenant, is_urgent ? Urgency::kRequestWaits : Urgency::kRoutine);
}

std::optional<qos::SpareReply> ShareClient::take_spare_reply(TenantId tenant) {
  return std::exchange(impl_->get_entry(tenant).share.get_spare_reply(), std::nullopt);
}

void ShareClient::set_tenant(TenantId tenant, const TenantPolicy& policy) { impl_->set_tenant(tenant, policy); }

void ShareClient::remove_tenant(TenantId tenant) { impl_->remove_tenant(tenant); }

void ShareClient::set_policy_version(std::uint64_t version) { impl_->set_policy_version(version); }

void ShareClient::record_demand(TenantId tenant, Cost cost) {
  Impl::Entry& entry = impl_->get_entry(tenant);
  entry.share.record_demand(cost, impl_->now());
  impl_->activate_tenant(entry);
}

void ShareClient::set_backlog(TenantId tenant, Cost queued_cost) {
  Impl::Entry& entry = impl_->get_entry(tenant);
  entry.share.set_backlog(queued_cost);
  if (entry.share.get_tokens(share::kReservationPool).has_stranded_tokens(queued_cost)) {
    entry.reporter.schedule_report(tenant, Urgency::kRefill);
  }
}

NodeId ShareClient::select_coordinator() { return impl_->select_coordinator(); }

std::uint32_t ShareClient::get_gateway_count(TenantId tenant) const {
  return impl_->get_entry(tenant).session.get_gateway_count();
}

Share ShareClient::get_share(TenantId tenant) const {
  const share::TenantShare& share = impl_->get_entry(tenant).share;
  return {.reservation = share.get_reservation(),
          .weight = share.get_weight(),
          .is_below_reservation = share.is_below_reservation()};
}

Acquisition ShareClient::try_acquire_reservation(TenantId tenant, Cost cost) {
  Impl::Entry& entry = impl_->get_entry(tenant);
  if (entry.prepaid_reservation >= cost) {
    entry.prepaid_reservation -= cost;
    return {.granted = true};
  }
  const Acquisition result = impl_->check_tokens(entry, share::kReservationPool, cost, impl_->now());
  if (!result.granted) return result;
  impl_->spend_tokens(entry, share::kReservationPool, cost);
  entry.share.get_tokens(share::kSparePool).refund(cost);  // The request's limit permit came from there.
  return result;
}

void ShareClient::suspend_credit(TenantId tenant) {
  impl_->get_entry(tenant).share.get_tokens(share::kReservationPool).suspend_credit(impl_->now());
}

void ShareClient::refund_reservation(TenantId tenant, Cost cost) {
  if (Impl::Entry* entry = impl_->find_entry(tenant)) entry->share.get_tokens(share::kReservationPool).refund(cost);
}

Acquisition ShareClient::try_acquire_limit(LimitPermit& permit) {
  Impl::Entry* entry = impl_->find_entry(permit.tenant);
  if (entry == nullptr || !entry->share.has_limit()) return {.granted = true};
  const TimePoint now = impl_->now();
  entry->session.check_lease(now);
  if (permit.generation == entry->share.get_quota().get_generation()) return {.granted = true};

  // A request whose quota became invalid has already paid its pool.
  if (permit.generation != 0) return impl_->acquire_quota(*entry, permit, now);

  // Either pool suffices. Were a reserved request to need tokens of both, each gateway could hold one kind and wait for
  // the other.
  const Acquisition reserved = impl_->check_tokens(*entry, share::kReservationPool, permit.cost, now);
  if (!reserved.granted) {
    const Acquisition spare = impl_->check_tokens(*entry, share::kSparePool, permit.cost, now);
    if (!spare.granted) return {.retry_time = std::min(reserved.retry_time, spare.retry_time)};
  }
  const Acquisition result = impl_->acquire_quota(*entry, permit, now);
  if (!result.granted) return result;
  permit.is_reserved = reserved.granted;
  impl_->spend_tokens(*entry, permit.is_reserved ? share::kReservationPool : share::kSparePool, permit.cost);
  entry->prepaid_reservation = permit.is_reserved ? permit.cost : Cost::zero();
  return result;
}

void ShareClient::release_limit(LimitPermit& permit, bool completed) {
  const std::uint64_t generation = std::exchange(permit.generation, 0);
  Impl::Entry* entry = impl_->find_entry(permit.tenant);
  if (generation == 0 || entry == nullptr) return;
  share::TenantShare& share = entry->share;
  share.get_quota().release(share.to_quota(permit.cost), generation, completed, impl_->now());
  if (completed) return;
  if (permit.is_reserved) {
    share.get_tokens(share::kReservationPool).refund(std::exchange(entry->prepaid_reservation, {}));
  } else {
    share.get_tokens(share::kSparePool).refund(permit.cost);
  }
}

}  // namespace tierq
