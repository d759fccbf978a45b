#include "control/client/tenant_table.h"

namespace tierq {

void TenantTable::apply_delta(const TenantDelta& delta) {
  version_ = delta.version;
  last_id_ = delta.last_id;
  for (const TenantId id : delta.removed) erase_tenant(id);
  for (const Tenant& tenant : delta.changed) {
    erase_tenant(tenant.id);
    const Tenant* stored = &(tenants_[tenant.id] = tenant);
    ids_[tenant.id] = names_[tenant.name] = access_keys_[tenant.access_key] = stored;
    for (const AddedKey& key : tenant.added_keys) access_keys_[key.access_key] = stored;
  }
  for (const TenantId id : delta.removed) {
    if (ids_.contains(id)) fenced_ids_.insert(id);
  }
}

TenantDelta TenantTable::make_snapshot() const {
  TenantDelta snapshot{.version = version_, .last_id = last_id_, .removed = {fenced_ids_.begin(), fenced_ids_.end()}};
  for (const auto& [id, tenant] : tenants_) snapshot.changed.push_back(tenant);
  return snapshot;
}

const Tenant* TenantTable::find_by_id(TenantId id) const {
  const auto entry = ids_.find(id);
  return entry == ids_.end() ? nullptr : entry->second;
}

const Tenant* TenantTable::find_in(const Index& index, std::string_view key) {
  const auto entry = index.find(absl::string_view(key.data(), key.size()));
  return entry == index.end() ? nullptr : entry->second;
}

void TenantTable::erase_tenant(TenantId id) {
  const auto entry = tenants_.extract(id);
  if (!entry) return;
  ids_.erase(id);
  fenced_ids_.erase(id);
  names_.erase(entry.mapped().name);
  access_keys_.erase(entry.mapped().access_key);
  for (const AddedKey& key : entry.mapped().added_keys) access_keys_.erase(key.access_key);
}

}  // namespace tierq
