#include "server/gateway/object/quota_guard.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "runtime/signal.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

constexpr Duration kMaxWaitTime = 5s;
constexpr Duration kRetryDelay = 50ms;

// The map may lack a split of the ledger, whose halves have the same members.
std::size_t count_frozen_nodes(const ClusterMap& map, const UsageLedger& ledger) {
  if (map.groups.empty()) return 0;
  absl::flat_hash_set<NodeId> nodes;
  for (const FrozenGroups& frozen : ledger.frozen) {
    for (const GroupId group : frozen.groups) {
      for (const DiskId disk : map.groups[group % map.groups.size()].disks) nodes.insert(disk.node);
    }
  }
  return nodes.size();
}

}  // namespace

QuotaGuard::QuotaGuard(MapClient& maps, const TenantClient& tenants)
    : maps_(maps),
      tenants_(tenants),
      runtime_(maps.get_client().get_runtime()),
      reader_(maps, std::bind_front(&QuotaGuard::handle_new_ledger, this)) {}

bool QuotaGuard::has_recent_ledger() const { return reader_.get_measurement_time() >= runtime_.now() - kMaxLedgerAge; }

bool QuotaGuard::needs_ledger(const RequestContext& context, std::uint64_t key_hash) const {
  if (context.is_quota_exempt || !tenants_.find_quota(context.tenant)) return false;
  const auto frozen = frozen_times_.find(reader_.get_ledger().get_group(maps_.get_map(), key_hash));
  return (frozen == frozen_times_.end() ? reader_.get_measurement_time() : frozen->second) <
         runtime_.now() - kMaxLedgerAge;
}

void QuotaGuard::handle_tenant_change() {
  const auto has_quota = [this](TenantId tenant) { return tenants_.find_quota(tenant).has_value(); };
  if (reader_.is_polling() || std::ranges::none_of(tenants_.list_tenant_ids(), has_quota)) return;
  reader_.start_polling();
}

Task<Status> QuotaGuard::wait_for_ledger(const RequestContext& context, std::uint64_t key_hash) {
  const TimePoint deadline = std::min(context.deadline, runtime_.now() + kMaxWaitTime);
  for (Duration delay = 1ms; needs_ledger(context, key_hash); delay = std::min(2 * delay, kRetryDelay)) {
    if (runtime_.now() >= deadline)
      co_return absl::UnavailableError("too few nodes answer to tell whether the tenant has reached its storage quota");
    // In a partition between nodes, only the group's side has a ledger that counts it.
    const std::vector<Group>& groups = maps_.get_map().groups;
    const Group& group = groups[KeyLocation::select_group(static_cast<std::uint32_t>(key_hash), groups.size())];
    reader_.poll_early(group.disks[runtime_.get_random().draw_below(group.disks.size())].node);
    co_await sleep_until(runtime_, std::min(deadline, runtime_.now() + delay));
  }
  co_return absl::OkStatus();
}

Status QuotaGuard::check_quota(const RequestContext& context) const {
  const std::optional<std::uint64_t> quota = tenants_.find_quota(context.tenant);
  if (context.is_quota_exempt || !quota) return absl::OkStatus();
  const UsageLedger& ledger = reader_.get_ledger();
  const LedgerGroups groups{maps_.get_map().get_initial_group_count() << ledger.split_count, frozen_node_count_};
  return evaluator_.check_quota(context.tenant, *quota, {ledger, reader_.get_measurement_time()}, groups,
                                runtime_.now());
}

bool QuotaGuard::is_usage_uncertain(TenantId tenant) const {
  const std::optional<std::uint64_t> quota = tenants_.find_quota(tenant);
  return quota && QuotaEvaluator::is_usage_uncertain(tenant, *quota, reader_.get_ledger());
}

void QuotaGuard::handle_new_ledger(const UsageLedger& ledger) {
  evaluator_.add_ledger({reader_.get_ledger(), reader_.get_measurement_time()}, ledger);
  update_frozen_times(ledger);
  frozen_node_count_ = count_frozen_nodes(maps_.get_map(), ledger);
}

void QuotaGuard::update_frozen_times(const UsageLedger& ledger) {
  const UsageLedger& previous = reader_.get_ledger();
  if (ledger.frozen == previous.frozen && ledger.split_count == previous.split_count) return;
  // The two ledgers are compared by the groups of the one with fewer splits.
  const std::size_t common_count = maps_.get_map().get_initial_group_count()
                                   << std::min(ledger.split_count, previous.split_count);
  absl::flat_hash_map<std::size_t, TimePoint> previous_times;
  for (const auto& [group, time] : std::exchange(frozen_times_, {})) {
    TimePoint& earliest_time = previous_times.try_emplace(group % common_count, time).first->second;
    earliest_time = std::min(earliest_time, time);
  }
  for (const FrozenGroups& frozen : ledger.frozen) {
    for (const GroupId group : frozen.groups)
      frozen_times_[group] =
          previous_times.try_emplace(group % common_count, reader_.get_measurement_time()).first->second;
  }
}

}  // namespace tierq
