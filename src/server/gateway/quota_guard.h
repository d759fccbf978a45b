#pragma once

#include <algorithm>
#include <vector>

#include "server/gateway/object_service.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes.
class QuotaGuard {
 public:
  // `tenants` are in order.
  void set_tenants_at_quota(std::vector<TenantId> tenants) { tenants_at_quota_ = std::move(tenants); }

  // A write passes this check at its start, at each stripe and before its commit.
  [[nodiscard]] Status check_quota(const RequestContext& context) const {
    if (context.is_quota_exempt || !std::ranges::binary_search(tenants_at_quota_, context.tenant))
      return absl::OkStatus();
    return absl::OutOfRangeError("the tenant has reached its storage quota; delete objects or have the quota raised");
  }

 private:
  std::vector<TenantId> tenants_at_quota_;
};

}  // namespace tierq
