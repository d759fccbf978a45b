#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/client/ledger_reader.h"
#include "control/client/map_client.h"
#include "control/client/tenant_client.h"
#include "server/gateway/object/object_service.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes. From the first write of a tenant
// with a quota on, it polls one node for the usage ledger.
class QuotaGuard {
 public:
  QuotaGuard(MapClient& maps, const TenantClient& tenants);

  [[nodiscard]] bool has_recent_ledger() const;

  // Whether the tenant has a quota, and no recent ledger has counted the group of the key that it writes.
  [[nodiscard]] bool needs_ledger(const RequestContext& context, std::uint64_t key_hash) const;

  // Waits until that ends. Fails with kUnavailable. A write starts only after it.
  Task<Status> wait_for_ledger(const RequestContext& context, std::uint64_t key_hash);

  // A write passes this check at its start, at each stripe and before its commit.
  [[nodiscard]] Status check_quota(const RequestContext& context) const;

 private:
  void update_frozen_times(const UsageLedger& ledger);

  MapClient& maps_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  absl::flat_hash_map<GroupId, TimePoint> frozen_times_;  // When each frozen group was last counted.
  LedgerReader reader_;
};

}  // namespace tierq
