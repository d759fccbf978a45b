#include "server/controller/storage_quotas.h"

#include <utility>

#include "runtime/signal.h"

namespace tierq {

const std::optional<std::vector<TenantId>>& StorageQuotas::list_tenants_at_quota(TimePoint now) {
  if (!state_.get_quotas().empty() && !std::exchange(is_measuring_, true)) tasks_.spawn(run_measurements());
  if (!state_.get_quotas().empty() && now >= overdue_time_ && now < expiry_time_) {
    tenants_.reset();
    return tenants_;
  }
  if (now < refresh_time_ || is_first_measurement_) return tenants_;
  refresh_time_ = now + (control::kMinReportInterval / 2);
  const bool is_measured = now < expiry_time_;
  const std::optional<StorageUsage> total = storage_.estimate_cluster_usage();
  if (!is_measured && (!total || (!state_.get_quotas().empty() && !storage_.covers_all_groups()))) {
    tenants_.reset();
    return tenants_;
  }
  tenants_.emplace();
  for (const auto& [tenant, quota] : state_.get_quotas()) {
    const std::int64_t byte_count =
        is_measured ? get_measured_bytes(tenant) : storage_.get_confirmed_bytes(tenant, total.value_or(StorageUsage()));
    if (std::cmp_greater_equal(byte_count, quota)) tenants_->push_back(tenant);
  }
  return tenants_;
}

// The estimates replace a measurement after the time for two attempts. Until then, an overdue one yields no list.
Task<> StorageQuotas::run_measurements() {
  is_first_measurement_ = true;
  bool has_baseline = false;
  while (!state_.get_quotas().empty()) {
    const TimePoint start_time = client_.get_runtime().now();
    Result<StoredBytes> measurement = co_await tracker_.run_measurement();
    const Duration interval =
        std::max(storage_.get_schedule().next_report_delay, get_measurement_interval(state_.get_map(), 0));
    has_baseline = has_baseline && tracker_.has_measurement();
    // Without majorities, the leader may be cut off from groups that still take writes.
    if (measurement.ok() && (measurement->is_complete || (has_baseline && measurement->has_majorities))) {
      has_baseline = true;
      measurement->infer_missing_bytes(measurement_);
      measurement_ = std::move(*measurement);
      const Duration measurement_duration = measurement_.time - start_time;
      overdue_time_ = measurement_.time + (interval * 3 / 2) + measurement_duration;
      expiry_time_ = measurement_.time + (2 * (interval + kMeasurementTimeout));
      refresh_time_ = TimePoint::min();
    }
    is_first_measurement_ = false;
    co_await sleep_until(client_.get_runtime(), start_time + interval);
  }
  is_measuring_ = false;
}

std::int64_t StorageQuotas::get_measured_bytes(TenantId tenant) const {
  return measurement_.get_byte_count(tenant) + measurement_.get_missing_byte_count(tenant);
}

}  // namespace tierq
