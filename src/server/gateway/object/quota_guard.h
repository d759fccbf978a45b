#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "control/client/map_client.h"
#include "control/client/tenant_client.h"
#include "control/client/usage_ledger.h"
#include "server/gateway/object/object_service.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes. From the first write of a tenant
// with a quota on, it polls one node for the usage ledger.
class QuotaGuard {
 public:
  QuotaGuard(MapClient& maps, const TenantClient& tenants)
      : maps_(maps), tenants_(tenants), runtime_(maps.get_client().get_runtime()) {}

  [[nodiscard]] bool has_recent_ledger() const;

  // Whether the tenant has a quota, and no recent ledger has counted `group`, which it writes to.
  [[nodiscard]] bool needs_ledger(const RequestContext& context, GroupId group) const;

  // Waits until that ends. Fails with kUnavailable. A write starts only after it.
  Task<Status> wait_for_ledger(const RequestContext& context, GroupId group);

  // A write passes this check at its start, at each stripe and before its commit.
  [[nodiscard]] Status check_quota(const RequestContext& context) const;

 private:
  Task<> poll_nodes();
  Task<> fetch_ledger();
  void replace_ledger(UsageLedger ledger);

  MapClient& maps_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  UsageLedger ledger_;
  LedgerVersion version_;
  TimePoint measurement_time_ = TimePoint::min();         // Of `ledger_`, or earlier.
  absl::flat_hash_map<GroupId, TimePoint> frozen_times_;  // When each frozen group was last counted.
  std::optional<NodeId> source_;                          // Its last answer had a recent ledger.
  TaskScope tasks_;
};

}  // namespace tierq
