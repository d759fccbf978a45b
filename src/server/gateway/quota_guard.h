#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "control/client/map_client.h"
#include "control/client/quota_messages.h"
#include "server/gateway/object_service.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes. The leading controller names them.
// While it does not, the guard asks the nodes what the tenants that write here have stored.
class QuotaGuard {
 public:
  explicit QuotaGuard(MapClient& maps) : maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  void set_quotas(control::QuotaList quotas);
  [[nodiscard]] std::uint32_t get_quota_checksum() const { return quotas_.checksum; }

  // `tenants` are in order. The leader's next list is due within `interval`.
  void set_tenants_at_quota(std::vector<TenantId> tenants, Duration interval);

  // A write passes this check at its start, at each stripe and before its commit.
  Status check_quota(const RequestContext& context);

 private:
  [[nodiscard]] const control::TenantQuota* find_quota(TenantId tenant) const;
  Task<> poll_nodes();

  // Yields, for each of `tenants`, an estimate that is exact if every node answers and no slot has just moved.
  Task<std::vector<std::int64_t>> fetch_stored_bytes(std::vector<TenantId> tenants);

  MapClient& maps_;
  Runtime& runtime_;
  control::QuotaList quotas_;
  std::vector<TenantId> tenants_at_quota_;
  TimePoint expiry_time_;                      // Of the leader's list.
  absl::btree_set<TenantId> writing_tenants_;  // With a quota, and a check since that list.
  bool is_polling_ = false;
  TaskScope tasks_;
};

}  // namespace tierq
