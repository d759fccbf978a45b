#include "server/controller/stored_bytes_tracker.h"

#include <utility>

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
  if (result.ok() && measurement_ && !result->can_infer_missing_bytes(*measurement_, runtime.now(), get_interval()))
    measurement_.reset();
  if (result.ok() && (result->is_complete || measurement_)) {
    StoredBytes measurement = *result;
    if (measurement_) measurement.infer_missing_bytes(*measurement_);
    measurement_ = std::move(measurement);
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

Duration StoredBytesTracker::get_interval() const {
  return get_measurement_interval(state_.get_map(), measurement_ ? measurement_->entry_count : 0);
}

}  // namespace tierq
