#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "control/client/tenant_table.h"

namespace tierq {

// The recent policies of each tenant. A tenant's first known policy also stands for all earlier times.
class PolicyHistory {
 public:
  PolicyHistory(const TenantTable& tenants, TimePoint now) : tenants_(tenants) { record_changes(now); }

  // Call at least every 100 ms.
  void record_changes(TimePoint now);

  // Drops the policies that were replaced before `time`.
  void forget_before(TimePoint time);

  // Visits the policies that `tenant` had between `begin` and `end`, which are at least one. Requires `tenant` to have
  // been in the table at the last `record_changes`.
  void visit_policies(TenantId tenant, TimePoint begin, TimePoint end,
                      absl::FunctionRef<void(const TenantPolicy&)> visit) const;

 private:
  struct ReplacedPolicy {
    TimePoint end;
    TenantPolicy policy;
  };

  const TenantTable& tenants_;
  std::optional<std::uint64_t> version_;
  absl::flat_hash_map<TenantId, TenantPolicy> current_;
  std::multimap<TenantId, ReplacedPolicy> replaced_;  // Each tenant's are in order of time.
};

}  // namespace tierq
