#pragma once

#include "base/checksum.h"
#include "base/codec.h"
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
    quotas_.quotas.clear();
    for (const auto& [tenant, terms] : state_.list_terms()) {
      if (terms.quota_bytes) quotas_.quotas.push_back({tenant, *terms.quota_bytes});
    }
    quotas_.checksum = quotas_.quotas.empty() ? 0 : compute_crc32c(wire::encode(quotas_.quotas));
    const std::optional<StorageUsage> total = storage_.estimate_cluster_usage();
    if (!total) return tenants_;
    tenants_.emplace();
    for (const auto& [tenant, byte_count] : quotas_.quotas) {
      if (std::cmp_greater_equal(storage_.get_confirmed_bytes(tenant, *total), byte_count)) tenants_->push_back(tenant);
    }
    return tenants_;
  }

  // The quotas as of the last `list_tenants_at_quota`, if a gateway has asked with another `checksum`.
  [[nodiscard]] std::optional<control::QuotaList> find_changed_quotas(std::optional<std::uint32_t> checksum) const {
    return checksum && *checksum != quotas_.checksum ? std::optional(quotas_) : std::nullopt;
  }

 private:
  const ControlState& state_;
  const StorageTable& storage_;
  std::optional<std::vector<TenantId>> tenants_;
  control::QuotaList quotas_;
  TimePoint refresh_time_ = TimePoint::min();
};

}  // namespace tierq
