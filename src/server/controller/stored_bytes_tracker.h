#pragma once

#include "control/client/stored_bytes.h"
#include "server/controller/control_state.h"

namespace tierq {

// Keeps a controller's last measurement of the stored bytes, so that gateways can count the groups that have stopped
// answering. Followers measure too, because the leader may fail with those groups, or no leader may be elected.
class StoredBytesTracker {
 public:
  StoredBytesTracker(rpc::Client& client, const ControlState& state) : client_(client), state_(state) {}

  // Call periodically. It starts one only while a tenant has a quota, and if `run_measurement` has not run recently.
  void start_measurement_if_due();

  // Yields the result of `measure_stored_bytes` for all tenants.
  Task<Result<StoredBytes>> run_measurement();

  [[nodiscard]] Result<control::GetStoredBytes::Reply> get_stored_bytes(const control::GetStoredBytes& request) const;

 private:
  [[nodiscard]] Duration get_interval() const;

  rpc::Client& client_;
  const ControlState& state_;
  std::optional<StoredBytes> measurement_;  // No value before the first complete one.
  TimePoint due_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace tierq
