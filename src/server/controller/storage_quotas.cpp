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
    Result<StoredBytes> measurement = co_await measure_stored_bytes(client_, state_.get_map(), std::nullopt);
    const Duration interval =
        std::max(storage_.get_schedule().next_report_delay, get_measurement_interval(state_.get_map(), 0));
    // Without majorities, the leader may be cut off from groups that still take writes.
    if (measurement.ok() && (measurement->is_complete || (has_baseline && measurement->has_majorities))) {
      has_baseline = true;
      store_measurement(std::move(*measurement));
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

// If a cell's missing groups have changed, the change of its counts is attributed to those groups.
void StorageQuotas::store_measurement(StoredBytes measurement) {
  for (const auto& [id, cell] : measurement.cells) {
    const StoredBytes::Cell& previous = measurement_.cells[id];
    if (cell.missing_groups == previous.missing_groups) continue;
    for (const auto& [tenant, byte_count] : previous.byte_counts) missing_bytes_[tenant] += byte_count;
    for (const auto& [tenant, byte_count] : cell.byte_counts) missing_bytes_[tenant] -= byte_count;
  }
  absl::erase_if(missing_bytes_, [&](const auto& entry) { return measurement.is_complete || entry.second <= 0; });
  measurement_ = std::move(measurement);
}

std::int64_t StorageQuotas::get_measured_bytes(TenantId tenant) const {
  const auto entry = missing_bytes_.find(tenant);
  return measurement_.get_byte_count(tenant) + (entry == missing_bytes_.end() ? 0 : entry->second);
}

}  // namespace tierq
