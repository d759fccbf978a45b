#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/client/ledger_reader.h"
#include "control/client/map_client.h"
#include "control/client/tenant_client.h"
#include "server/gateway/object/object_service.h"
#include "server/gateway/object/quota_evaluator.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes. Once a tenant has a quota, it
// polls one node for the usage ledger. An idle gateway does so too, so that its next write need not wait.
class QuotaGuard {
 public:
  QuotaGuard(MapClient& maps, const TenantClient& tenants);

  // Call after a change of the tenants or of their quotas.
  void handle_tenant_change();

  [[nodiscard]] const UsageLedger& get_ledger() const { return reader_.get_ledger(); }
  [[nodiscard]] bool has_recent_ledger() const;

  // Whether the tenant has a quota, and no recent ledger has counted the group of the key that it writes.
  [[nodiscard]] bool needs_ledger(const RequestContext& context, std::uint64_t key_hash) const;

  // Waits until that ends. Fails with kUnavailable. A write starts only after it.
  Task<Status> wait_for_ledger(const RequestContext& context, std::uint64_t key_hash);

  // A write passes this check at its start, at each stripe and before its commit. See `QuotaEvaluator::check_quota`.
  [[nodiscard]] Status check_quota(const RequestContext& context) const;

  // See `ObjectService::is_usage_uncertain`.
  [[nodiscard]] bool is_usage_uncertain(TenantId tenant) const;

 private:
  void handle_new_ledger(const UsageLedger& ledger);
  void update_frozen_times(const UsageLedger& ledger);

  MapClient& maps_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  absl::flat_hash_map<GroupId, TimePoint> frozen_times_;  // When each frozen group was last counted.
  std::size_t frozen_node_count_ = 0;
  QuotaEvaluator evaluator_;
  LedgerReader reader_;
};

}  // namespace tierq
