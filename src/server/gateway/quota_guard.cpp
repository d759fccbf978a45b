#include "server/gateway/quota_guard.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "control/placement/topology.h"

namespace tierq {
namespace {

// How long after its due time the leader's next list is overdue. With the ages of the last list (1 s) and of the
// leader's measurement (1.5 s), it keeps the lag of a small cluster below 3 s.
constexpr Duration kMaxListDelay = 400ms;

// An election and a new leader's first reports take less.
constexpr Duration kLeaderTimeout = 5s;

constexpr Duration kMaxWaitTime = 5s;
constexpr Duration kMaxOverdueWaitTime = 400ms;  // Replaces `kMaxWaitTime` until the last list expires.
constexpr Duration kRetryDelay = 50ms;

std::uint64_t hash_missing_groups(const StoredBytes& measurement) {
  std::uint64_t hash = 0;
  for (const auto& [id, cell] : measurement.cells) {
    for (const GroupId group : cell.missing_groups) hash += mix_bits(group + 1ULL);
  }
  return hash;
}

}  // namespace

void QuotaGuard::set_tenants_at_quota(std::vector<TenantId> tenants, Duration interval) {
  tenants_at_quota_ = std::move(tenants);
  const TimePoint previous_overdue_time = std::exchange(overdue_time_, runtime_.now() + interval + kMaxListDelay);
  if (overdue_time_ < previous_overdue_time) signal_.notify();
  expiry_time_ = runtime_.now() + interval + kLeaderTimeout;
  writing_tenants_.clear();
  usages_.clear();
  // Only the deletes after a tenant's first incomplete measurement count, so that must not wait for a write.
  for (const TenantId tenant : tenants_at_quota_) add_writing_tenant(tenant);
}

bool QuotaGuard::needs_measurement(const RequestContext& context) const {
  return !context.is_quota_exempt && tenants_.find_quota(context.tenant) && runtime_.now() >= overdue_time_ &&
         !is_measured(context.tenant);
}

Task<Status> QuotaGuard::wait_for_measurement(const RequestContext& context) {
  const TimePoint deadline = std::min(context.deadline, runtime_.now() + kMaxWaitTime);
  const TimePoint fallback_time = runtime_.now() + kMaxOverdueWaitTime;
  for (Duration delay = 1ms; needs_measurement(context); delay = std::min(2 * delay, kRetryDelay)) {
    if (runtime_.now() >= fallback_time && runtime_.now() < expiry_time_) break;
    if (runtime_.now() >= deadline)
      co_return absl::UnavailableError("too few nodes answer to tell whether the tenant has reached its storage quota");
    add_writing_tenant(context.tenant);
    signal_.notify();
    co_await sleep_until(runtime_, std::min(deadline, runtime_.now() + delay));
  }
  co_return absl::OkStatus();
}

Status QuotaGuard::check_quota(const RequestContext& context) {
  if (context.is_quota_exempt) return absl::OkStatus();
  if (tenants_.find_quota(context.tenant)) add_writing_tenant(context.tenant);
  if (!is_at_quota(context.tenant)) return absl::OkStatus();
  return absl::OutOfRangeError("the tenant has reached its storage quota; delete objects or have the quota raised");
}

bool QuotaGuard::is_measured(TenantId tenant) const {
  const auto entry = usages_.find(tenant);
  return entry != usages_.end() && runtime_.now() < entry->second.expiry_time;
}

// A controller of version 0.5.0 sends only the list.
bool QuotaGuard::is_at_quota(TenantId tenant) const {
  const std::optional<std::uint64_t> quota = tenants_.find_quota(tenant);
  if (const auto entry = usages_.find(tenant); entry != usages_.end())
    return quota && entry->second.byte_count >= *quota;
  return (quota || tenants_.get_quota_version() == 0 || runtime_.now() < expiry_time_) &&
         std::ranges::binary_search(tenants_at_quota_, tenant);
}

void QuotaGuard::add_writing_tenant(TenantId tenant) {
  writing_tenants_.insert(tenant);
  if (!std::exchange(is_polling_, true)) tasks_.spawn(poll_nodes());
}

// Between two polls of all writing tenants, it measures those that have started to write.
Task<> QuotaGuard::poll_nodes() {
  for (TimePoint poll_time = TimePoint::min();; co_await signal_.wait_until(poll_time)) {
    while (runtime_.now() < overdue_time_) co_await signal_.wait_until(overdue_time_);
    absl::erase_if(writing_tenants_, [this](TenantId tenant) { return !tenants_.find_quota(tenant); });
    const bool is_due = runtime_.now() >= poll_time;
    std::vector<TenantId> tenants;
    std::ranges::copy_if(writing_tenants_, std::back_inserter(tenants),
                         [&](TenantId tenant) { return is_due || !is_measured(tenant); });
    if (!tenants.empty()) {
      if (!co_await measure_tenants(std::move(tenants))) co_await sleep_for(runtime_, kRetryDelay);
    }
    if (is_due) poll_time = runtime_.now() + get_poll_interval();
  }
}

// A controller's last measurement supplies the bytes of the missing groups. Without it, most groups must be counted,
// since this gateway may be cut off from the tenant's data. Returns false if a tenant remains unmeasured.
Task<bool> QuotaGuard::measure_tenants(std::vector<TenantId> tenants) {
  StoredBytesQuery query(maps_, tenants);
  Result<StoredBytes> measurement = co_await measure_stored_bytes(maps_.get_client(), maps_.get_map(), tenants);
  if (!measurement.ok()) co_return false;
  const std::uint64_t missing_groups_hash = hash_missing_groups(*measurement);
  const auto lacks_baseline = [&](TenantId tenant) { return !has_baseline(tenant, missing_groups_hash); };
  bool has_missing_bytes = measurement->is_complete;
  if (!has_missing_bytes && std::ranges::any_of(tenants, lacks_baseline)) {
    const std::optional<StoredBytes> baseline = co_await query.wait_for_result();
    has_missing_bytes = baseline.has_value();
    if (baseline) measurement->infer_missing_bytes(*baseline);
  }
  if (runtime_.now() < overdue_time_) co_return true;
  const bool has_skipped_tenants =
      !has_missing_bytes && !measurement->has_most_groups && std::erase_if(tenants, lacks_baseline) > 0;
  for (const TenantId tenant : tenants) store_usage(tenant, *measurement, missing_groups_hash, has_missing_bytes);
  co_return !has_skipped_tenants;
}

bool QuotaGuard::has_baseline(TenantId tenant, std::uint64_t missing_groups_hash) const {
  const auto entry = usages_.find(tenant);
  return entry != usages_.end() && entry->second.has_baseline &&
         entry->second.missing_groups_hash == missing_groups_hash;
}

// An incomplete measurement ends no refusal, since the controller may have missed writes: the missing groups are taken
// to hold at least the rest of the quota. That amount applies while the same groups are missing, so later deletes and
// writes count.
void QuotaGuard::store_usage(TenantId tenant, const StoredBytes& measurement, std::uint64_t missing_groups_hash,
                             bool has_missing_bytes) {
  const auto byte_count = static_cast<std::uint64_t>(std::max<std::int64_t>(measurement.get_byte_count(tenant), 0));
  const std::uint64_t min_byte_count =
      !measurement.is_complete && is_at_quota(tenant) ? tenants_.find_quota(tenant).value_or(0) : 0;
  Usage& usage = usages_[tenant];
  if (std::exchange(usage.missing_groups_hash, missing_groups_hash) != missing_groups_hash) {
    usage.missing_byte_count = std::max(byte_count, min_byte_count) - byte_count;
    usage.has_baseline = false;
  }
  if (has_missing_bytes && !std::exchange(usage.has_baseline, true)) {
    usage.missing_byte_count =
        std::max(usage.missing_byte_count, static_cast<std::uint64_t>(measurement.get_missing_byte_count(tenant)));
  }
  usage.byte_count = byte_count + usage.missing_byte_count;
  usage.expiry_time = measurement.time + get_poll_interval() + kMeasurementTimeout;
}

Duration QuotaGuard::get_poll_interval() const {
  return get_measurement_interval(maps_.get_map(), count_member_nodes(maps_.get_map()) * writing_tenants_.size());
}

}  // namespace tierq
