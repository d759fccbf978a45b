#pragma once

#include "control/client/stored_bytes.h"
#include "server/controller/control_state.h"

namespace tierq {

// Keeps a controller's last measurement of the stored bytes, so that gateways can count the groups that have stopped
// answering. Followers measure too, because the leader may fail with those groups, or no leader may be elected.
class StoredBytesTracker {
 public:
  StoredBytesTracker(rpc::Client& client, const ControlState& state) : client_(client), state_(state) {}

  // Call periodically. It starts one if `run_measurement` has not run recently, and only while a tenant has a quota or
  // groups have been missing since the last quota was removed.
  void start_measurement_if_due();

  // Yields the result of `measure_stored_bytes` for all tenants.
  Task<Result<StoredBytes>> run_measurement();

  // False before the first complete measurement, and from a gap in which the missing groups changed until the next one.
  [[nodiscard]] bool has_measurement() const { return measurement_.has_value(); }

  [[nodiscard]] Result<control::GetStoredBytes::Reply> get_stored_bytes(const control::GetStoredBytes& request) const;

 private:
  // Whether the groups that `measurement` counts have restarted since `measurement_`. The gap between the two is then
  // taken for an outage of the nodes, without writes or deletes.
  [[nodiscard]] bool have_groups_restarted(const StoredBytes& measurement) const;

  [[nodiscard]] Duration get_interval() const;

  rpc::Client& client_;
  const ControlState& state_;
  std::optional<StoredBytes> measurement_;  // No value unless its `missing_byte_counts` are known.
  Epoch measurement_epoch_ = 0;
  TimePoint due_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace tierq
