#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "control/client/map_client.h"
#include "control/client/stored_bytes.h"
#include "control/client/tenant_client.h"
#include "runtime/signal.h"
#include "server/gateway/object_service.h"

namespace tierq {

// Refuses the writes of the tenants that have reached their quota of stored bytes. The leading controller names them.
// While it does not, the guard asks the nodes what the tenants that write here have stored.
class QuotaGuard {
 public:
  QuotaGuard(MapClient& maps, const TenantClient& tenants)
      : maps_(maps), tenants_(tenants), runtime_(maps.get_client().get_runtime()), signal_(runtime_) {}

  // `tenants` are in order. The leader's next list is due within `interval`.
  void set_tenants_at_quota(std::vector<TenantId> tenants, Duration interval);

  // Whether the tenant has a quota, and neither the leader nor the nodes have recently told whether it has reached it.
  [[nodiscard]] bool needs_measurement(const RequestContext& context) const;

  // Waits until that ends. Fails with kUnavailable. A write starts only after it. Until the leader's last list
  // expires, the wait is shorter, and ends with success even without a measurement.
  Task<Status> wait_for_measurement(const RequestContext& context);

  // A write passes this check at its start, at each stripe and before its commit.
  Status check_quota(const RequestContext& context);

 private:
  struct Usage {
    std::uint64_t byte_count = 0;
    std::uint64_t missing_byte_count = 0;   // The part of `byte_count` that is attributed to the missing groups.
    std::uint64_t missing_groups_hash = 0;  // 0 for none.
    bool has_baseline = false;  // `missing_byte_count` covers what a controller has measured in those groups.
    TimePoint expiry_time;
  };

  [[nodiscard]] bool is_measured(TenantId tenant) const;
  [[nodiscard]] bool is_at_quota(TenantId tenant) const;
  void add_writing_tenant(TenantId tenant);
  Task<> poll_nodes();
  Task<bool> measure_tenants(std::vector<TenantId> tenants);
  [[nodiscard]] bool has_baseline(TenantId tenant, std::uint64_t missing_groups_hash) const;
  void store_usage(TenantId tenant, const StoredBytes& measurement, std::uint64_t missing_groups_hash,
                   bool has_missing_bytes);
  [[nodiscard]] Duration get_poll_interval() const;

  MapClient& maps_;
  const TenantClient& tenants_;
  Runtime& runtime_;
  std::vector<TenantId> tenants_at_quota_;
  TimePoint expiry_time_ = TimePoint::min();   // Of the leader's list.
  TimePoint overdue_time_ = TimePoint::min();  // Measurements replace that list from then on.
  absl::btree_set<TenantId> writing_tenants_;  // With a quota, and a check since that list.
  absl::btree_map<TenantId, Usage> usages_;    // Measured since that list.
  bool is_polling_ = false;
  Signal signal_;  // Notified when a write waits for a measurement.
  TaskScope tasks_;
};

}  // namespace tierq
