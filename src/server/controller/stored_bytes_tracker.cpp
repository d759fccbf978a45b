#include "server/controller/stored_bytes_tracker.h"

#include <utility>

#include "control/placement/group_quorum.h"

namespace tierq {

void StoredBytesTracker::start_measurement_if_due() {
  if (state_.get_quotas().empty() && (!measurement_ || measurement_->is_complete)) {
    measurement_.reset();
  } else if (client_.get_runtime().now() >= due_time_) {
    tasks_.spawn(
        [](StoredBytesTracker& tracker) -> Task<> { (co_await tracker.run_measurement()).IgnoreError(); }(*this));
  }
}

Task<Result<StoredBytes>> StoredBytesTracker::run_measurement() {
  Runtime& runtime = client_.get_runtime();
  // This value applies if the end of a term cancels the task.
  due_time_ = runtime.now() + (2 * kMeasurementTimeout) + get_interval();
  Result<StoredBytes> result = co_await measure_stored_bytes(client_, state_.get_map(), std::nullopt);
  if (result.ok() && measurement_ && !result->can_infer_missing_bytes(*measurement_, runtime.now(), get_interval()) &&
      !have_groups_restarted(*result)) {
    measurement_.reset();
  }
  if (result.ok() && (result->is_complete || measurement_)) {
    StoredBytes measurement = *result;
    if (measurement_) measurement.infer_missing_bytes(*measurement_);
    measurement_ = std::move(measurement);
    measurement_epoch_ = state_.get_map().epoch;
  }
  due_time_ = runtime.now() + get_interval();
  co_return result;
}

Result<control::GetStoredBytes::Reply> StoredBytesTracker::get_stored_bytes(
    const control::GetStoredBytes& request) const {
  if (request.cluster_id != state_.get_map().cluster_id)
    return absl::UnavailableError("the request's cluster_id differs from the controller's");
  if (!measurement_ || !measurement_->is_recent(client_.get_runtime().now(), get_interval()))
    return absl::UnavailableError("the controller has no recent measurement that covers all groups");
  return measurement_->make_reply(request.tenants);
}

bool StoredBytesTracker::have_groups_restarted(const StoredBytes& measurement) const {
  const ClusterMap& map = state_.get_map();
  std::size_t group_count = count_groups_with_quorum(
      map, kGroupMajority, [&](NodeId node) { return map.nodes[node].boot_epoch > measurement_epoch_; });
  for (const auto& [id, cell] : measurement.cells) group_count += cell.missing_groups.size();
  return group_count >= map.groups.size();
}

Duration StoredBytesTracker::get_interval() const {
  return get_measurement_interval(state_.get_map(), measurement_ ? measurement_->entry_count : 0);
}

}  // namespace tierq
