#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "control/placement/tenant.h"

namespace tierq {

// Applied to an empty table, the delta of `TenantTable::make_snapshot` restores the table.
struct TenantDelta {
  std::uint64_t version = 0;
  TenantId last_id = 0;           // The highest id ever assigned.
  std::vector<TenantId> removed;  // A tenant that is in both lists stays, and is fenced.
  std::vector<Tenant> changed;
};

struct TenantQuota {
  TenantId tenant = 0;
  std::uint64_t byte_count = 0;
};

// In order of tenants. Its encoding is the `FeedAttachment` of the tenant table, because version 0.5.0 decodes no delta
// with another field.
using QuotaList = std::vector<TenantQuota>;

// All tenants of a cluster. Pointers to tenants are invalid after a change.
class TenantTable {
 public:
  TenantTable() = default;
  TenantTable(TenantTable&&) = default;
  TenantTable& operator=(TenantTable&&) = default;

  void apply_delta(const TenantDelta& delta);
  [[nodiscard]] TenantDelta make_snapshot() const;

  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] TenantId get_last_id() const { return last_id_; }
  [[nodiscard]] const std::map<TenantId, Tenant>& get_tenants() const { return tenants_; }

  // The nodes store no new object of a fenced tenant, so that the leader can find out for certain whether it has one.
  [[nodiscard]] const std::set<TenantId>& get_fenced_ids() const { return fenced_ids_; }
  [[nodiscard]] bool is_removed(TenantId id) const { return id != 0 && id <= last_id_ && !ids_.contains(id); }

  // These return null if there is no such tenant.
  [[nodiscard]] const Tenant* find_by_id(TenantId id) const;
  [[nodiscard]] const Tenant* find_by_name(std::string_view name) const { return find_in(names_, name); }
  [[nodiscard]] const Tenant* find_by_access_key(std::string_view key) const { return find_in(access_keys_, key); }

 private:
  using Index = absl::flat_hash_map<std::string, const Tenant*>;

  static const Tenant* find_in(const Index& index, std::string_view key);
  void erase_tenant(TenantId id);

  std::uint64_t version_ = 0;
  TenantId last_id_ = 0;
  std::map<TenantId, Tenant> tenants_;
  std::set<TenantId> fenced_ids_;

  // These point into `tenants_`. Every request looks its tenant up.
  absl::flat_hash_map<TenantId, const Tenant*> ids_;
  Index names_;
  Index access_keys_;
};

}  // namespace tierq
