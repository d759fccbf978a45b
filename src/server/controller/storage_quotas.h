#pragma once

#include "control/client/stored_bytes.h"
#include "server/controller/control_state.h"
#include "server/controller/storage_table.h"
#include "server/controller/stored_bytes_tracker.h"

namespace tierq {

// Decides which tenants have reached their quota of stored bytes, during one leader's term. It measures their bytes
// while any tenant has a quota. If that fails, as with nodes of version 0.5.0, it uses the estimates of `storage`.
class StorageQuotas {
 public:
  StorageQuotas(rpc::Client& client, const ControlState& state, const StorageTable& storage,
                StoredBytesTracker& tracker)
      : client_(client), state_(state), storage_(storage), tracker_(tracker) {}

  // In order. Yields no value without a recent measurement or the reports of most nodes and all groups, so that the
  // gateways measure.
  const std::optional<std::vector<TenantId>>& list_tenants_at_quota(TimePoint now);

 private:
  Task<> run_measurements();
  [[nodiscard]] std::int64_t get_measured_bytes(TenantId tenant) const;

  rpc::Client& client_;
  const ControlState& state_;
  const StorageTable& storage_;
  StoredBytesTracker& tracker_;
  std::optional<std::vector<TenantId>> tenants_;
  TimePoint refresh_time_ = TimePoint::min();
  StoredBytes measurement_;
  TimePoint expiry_time_ = TimePoint::min();   // Of `measurement_`.
  TimePoint overdue_time_ = TimePoint::min();  // Of the next measurement.
  bool is_measuring_ = false;
  bool is_first_measurement_ = false;  // The first attempt of `run_measurements` is in progress.
  TaskScope tasks_;
};

}  // namespace tierq
