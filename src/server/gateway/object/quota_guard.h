#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/client/ledger_reader.h"
#include "control/client/map_client.h"
#include "control/client/tenant_client.h"
#include "server/gateway/object/object_service.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes. Once a tenant has a quota, it
// polls one node for the usage ledger. An idle gateway does so too, since it may be the only one to outlast those
// nodes.
class QuotaGuard {
 public:
  QuotaGuard(MapClient& maps, const TenantClient& tenants);

  // Call after a change of the tenants or of their quotas.
  void handle_tenant_change();

  [[nodiscard]] bool has_recent_ledger() const;

  // Whether the tenant has a quota, and no recent ledger has counted the group of the key that it writes.
  [[nodiscard]] bool needs_ledger(const RequestContext& context, std::uint64_t key_hash) const;

  // Waits until that ends. Fails with kUnavailable. A write starts only after it.
  Task<Status> wait_for_ledger(const RequestContext& context, std::uint64_t key_hash);

  // A write passes this check at its start, at each stripe and before its commit. It fails with kOutOfRange, or with
  // kUnavailable if an outage may keep unreferenced parts in the tenant's bytes.
  [[nodiscard]] Status check_quota(const RequestContext& context) const;

  // Whether a measurement that began after `time` has counted every group.
  [[nodiscard]] bool has_counted_all_groups(TimePoint time) const;

 private:
  void update_frozen_times(const UsageLedger& ledger);

  MapClient& maps_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  absl::flat_hash_map<GroupId, TimePoint> frozen_times_;  // When each frozen group was last counted.
  LedgerReader reader_;
};

}  // namespace tierq
