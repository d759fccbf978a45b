#include "server/gateway/quota_guard.h"

#include <algorithm>
#include <utility>

#include "control/client/monitoring_messages.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

// An election and a new leader's first reports take less.
constexpr Duration kLeaderTimeout = 5s;
constexpr Duration kPollTimeout = 1s;

}  // namespace

void QuotaGuard::set_quotas(control::QuotaList quotas) { quotas_ = std::move(quotas); }

void QuotaGuard::set_tenants_at_quota(std::vector<TenantId> tenants, Duration interval) {
  tenants_at_quota_ = std::move(tenants);
  expiry_time_ = runtime_.now() + interval + kLeaderTimeout;
  writing_tenants_.clear();
}

Status QuotaGuard::check_quota(const RequestContext& context) {
  if (context.is_quota_exempt) return absl::OkStatus();
  if (find_quota(context.tenant) != nullptr) {
    writing_tenants_.insert(context.tenant);
    if (!std::exchange(is_polling_, true)) tasks_.spawn(poll_nodes());
  }
  if (!std::ranges::binary_search(tenants_at_quota_, context.tenant)) return absl::OkStatus();
  return absl::OutOfRangeError("the tenant has reached its storage quota; delete objects or have the quota raised");
}

const control::TenantQuota* QuotaGuard::find_quota(TenantId tenant) const {
  const auto entry = std::ranges::lower_bound(quotas_.quotas, tenant, {}, &control::TenantQuota::tenant);
  return entry != quotas_.quotas.end() && entry->tenant == tenant ? &*entry : nullptr;
}

// The refused tenants are polled too, so their deletes count.
Task<> QuotaGuard::poll_nodes() {
  while (true) {
    while (runtime_.now() < expiry_time_) co_await sleep_until(runtime_, expiry_time_);
    writing_tenants_.insert(tenants_at_quota_.begin(), tenants_at_quota_.end());
    const std::vector<TenantId> tenants(writing_tenants_.begin(), writing_tenants_.end());
    const std::vector<std::int64_t> byte_counts = co_await fetch_stored_bytes(tenants);
    if (runtime_.now() < expiry_time_) continue;
    tenants_at_quota_.clear();
    for (std::size_t index = 0; index < tenants.size(); ++index) {
      const control::TenantQuota* quota = find_quota(tenants[index]);
      if (quota != nullptr && std::cmp_greater_equal(byte_counts[index], quota->byte_count))
        tenants_at_quota_.push_back(tenants[index]);
    }
    co_await sleep_for(runtime_, control::get_storage_report_interval(maps_.get_map().nodes.size(),
                                                                      maps_.get_map().nodes.size() * tenants.size()));
  }
}

// Nodes with the same map hold each record at most nine times.
Task<std::vector<std::int64_t>> QuotaGuard::fetch_stored_bytes(std::vector<TenantId> tenants) {
  const control::GetStoredBytes request{std::move(tenants)};
  rpc::CallSet<control::GetStoredBytes> calls(maps_.get_client());
  for (std::uint32_t node = 0; node < maps_.get_map().nodes.size(); ++node) {
    if (!maps_.get_map().nodes[node].address.empty())
      calls.start_call(node, maps_.get_node_peer(static_cast<NodeId>(node)), request);
  }
  std::vector<std::int64_t> sums(request.tenants.size());
  Epoch map_epoch = 0;
  const TimePoint deadline = runtime_.now() + kPollTimeout;
  while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
    const auto& reply = outcome->result;
    if (!reply.ok() || reply->byte_counts.size() != sums.size() || reply->map_epoch < map_epoch) continue;
    if (std::exchange(map_epoch, reply->map_epoch) < reply->map_epoch) std::ranges::fill(sums, 0);
    for (std::size_t index = 0; index < sums.size(); ++index) sums[index] += reply->byte_counts[index];
  }
  for (std::int64_t& sum : sums) sum /= static_cast<std::int64_t>(kGroupSize);
  co_return sums;
}

}  // namespace tierq
