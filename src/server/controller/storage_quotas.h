#pragma once

#include "server/controller/control_state.h"
#include "server/controller/storage_table.h"

namespace tierq {

// Decides which tenants have reached their quota of stored bytes, during one leader's term.
class StorageQuotas {
 public:
  StorageQuotas(const ControlState& state, const StorageTable& storage) : state_(state), storage_(storage) {}

  // In order. Yields no value until most nodes have reported what they store.
  const std::optional<std::vector<TenantId>>& list_tenants_at_quota(TimePoint now) {
    if (now < refresh_time_) return tenants_;
    refresh_time_ = now + (control::kMinReportInterval / 2);
    const std::optional<StorageUsage> total = storage_.estimate_cluster_usage();
    if (!total) return tenants_;
    tenants_.emplace();
    for (const auto& [tenant, terms] : state_.list_terms()) {
      if (terms.quota_bytes &&
          std::cmp_greater_equal(storage_.get_confirmed_bytes(tenant, *total), *terms.quota_bytes)) {
        tenants_->push_back(tenant);
      }
    }
    return tenants_;
  }

 private:
  const ControlState& state_;
  const StorageTable& storage_;
  std::optional<std::vector<TenantId>> tenants_;
  TimePoint refresh_time_ = TimePoint::min();
};

}  // namespace tierq
