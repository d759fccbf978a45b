#include "control/client/tenant_client.h"

#include "control/client/feed_watcher.h"
#include "control/client/tenant_table.h"

namespace tierq {

class TenantClient::Table final : private FeedSink {
 public:
  Table(rpc::Client& client, const ClusterAccess& access, std::function<void(TenantId, const Tenant*)> on_change)
      : on_change_(std::move(on_change)),
        link_(client, access),
        reader_(client.get_runtime(), *this),
        watcher_(
            link_, reader_, [this](const FeedUpdate& update) { return apply_controller_update(update); },
            /*requires_groups=*/true) {}

  [[nodiscard]] bool is_loaded() const { return is_loaded_ && watcher_.get_refusal().ok(); }
  [[nodiscard]] TimePoint get_leader_time() const { return leader_time_; }
  [[nodiscard]] const TenantTable& get_tenants() const { return tenants_; }
  [[nodiscard]] const FeedCursor& get_cursor() const { return reader_.get_cursor(); }
  [[nodiscard]] std::uint64_t get_quota_version() const { return reader_.get_attachment().version; }
  [[nodiscard]] const QuotaList& get_quotas() const { return quotas_; }
  void set_version_listener(std::function<void()> listener) { on_version_ = std::move(listener); }

  bool apply_update(const FeedUpdate& update) {
    const std::uint64_t quota_version = get_quota_version();
    const bool has_advanced = reader_.apply_update(update);
    if (get_quota_version() != quota_version) {
      quotas_ = wire::decode<QuotaList>(reader_.get_attachment().data).value_or(QuotaList());
      if (on_version_) on_version_();
    }
    if (has_advanced && tenants_.get_version() >= update.latest_version) is_loaded_ = true;
    return has_advanced;
  }

 private:
  bool apply_controller_update(const FeedUpdate& update) {
    const bool was_loaded = is_loaded_;
    const bool has_advanced = apply_update(update);
    if (is_loaded_ && !was_loaded) leader_time_ = link_.get_leader_time();
    return has_advanced;
  }

  bool apply_delta(std::string_view encoded) override {
    const std::optional<TenantDelta> delta = wire::decode<TenantDelta>(encoded);
    if (delta) apply_changes(*delta);
    return delta.has_value();
  }

  // Reduces the snapshot to its differences, so that unchanged tenants are not reported.
  bool apply_snapshot(std::string_view encoded) override {
    std::optional<TenantDelta> delta = wire::decode<TenantDelta>(encoded);
    if (!delta) return false;
    delta->removed.clear();  // Only the nodes act on a fence.
    for (const auto& [id, tenant] : tenants_.get_tenants()) {
      if (!std::ranges::binary_search(delta->changed, id, {}, &Tenant::id)) delta->removed.push_back(id);
    }
    std::erase_if(delta->changed, [&](const Tenant& tenant) {
      const Tenant* known = tenants_.find_by_id(tenant.id);
      return known != nullptr && wire::encode(*known) == wire::encode(tenant);
    });
    apply_changes(*delta);
    return true;
  }

  void apply_changes(const TenantDelta& delta) {
    tenants_.apply_delta(delta);
    for (const TenantId id : delta.removed) {
      if (tenants_.find_by_id(id) == nullptr) on_change_(id, nullptr);
    }
    for (const Tenant& tenant : delta.changed) on_change_(tenant.id, tenants_.find_by_id(tenant.id));
    if (on_version_) on_version_();
  }

  std::function<void(TenantId, const Tenant*)> on_change_;
  std::function<void()> on_version_;
  TenantTable tenants_;
  QuotaList quotas_;
  bool is_loaded_ = false;
  TimePoint leader_time_ = TimePoint::min();
  ControllerLink link_;
  FeedReader reader_;
  FeedWatcher<control::WatchTenants> watcher_;
};

TenantClient::TenantClient(rpc::Client& client, const ClusterAccess& access,
                           std::function<void(TenantId, const Tenant*)> on_change)
    : table_(std::make_unique<Table>(client, access, std::move(on_change))) {}

TenantClient::~TenantClient() = default;

bool TenantClient::is_loaded() const { return table_->is_loaded(); }

TimePoint TenantClient::get_leader_time() const { return table_->get_leader_time(); }

std::uint64_t TenantClient::get_version() const { return table_->get_tenants().get_version(); }

void TenantClient::set_version_listener(std::function<void()> listener) {
  table_->set_version_listener(std::move(listener));
}

const FeedCursor& TenantClient::get_cursor() const { return table_->get_cursor(); }

bool TenantClient::apply_update(const FeedUpdate& update) { return table_->apply_update(update); }

const Tenant* TenantClient::find_tenant(TenantId id) const { return table_->get_tenants().find_by_id(id); }

std::uint64_t TenantClient::get_quota_version() const { return table_->get_quota_version(); }

std::optional<std::uint64_t> TenantClient::find_quota(TenantId id) const {
  const QuotaList& quotas = table_->get_quotas();
  const auto entry = std::ranges::lower_bound(quotas, id, {}, &TenantQuota::tenant);
  return entry != quotas.end() && entry->tenant == id ? std::optional(entry->byte_count) : std::nullopt;
}

std::vector<TenantId> TenantClient::list_tenant_ids() const {
  std::vector<TenantId> ids;
  for (const auto& [id, tenant] : table_->get_tenants().get_tenants()) ids.push_back(id);
  return ids;
}

const Tenant* TenantClient::find_by_name(std::string_view name) const {
  return table_->get_tenants().find_by_name(name);
}

const Tenant* TenantClient::find_by_access_key(std::string_view access_key) const {
  return table_->get_tenants().find_by_access_key(access_key);
}

}  // namespace tierq
