#include "server/gateway/object/quota_guard.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "control/client/quota_messages.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

// Bounds what a tenant can write beyond its quota. A change of the keeper takes less.
constexpr Duration kMaxLedgerAge = 4s;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kCallTimeout = 2s;

// Once its source is silent or has an older ledger than `kMaxSourceAge`, the guard asks this many random nodes.
constexpr std::size_t kCandidateCount = 16;
constexpr Duration kMaxSourceAge = 2s;

constexpr Duration kMaxWaitTime = 5s;
constexpr Duration kRetryDelay = 50ms;

// Includes the nodes that are marked down, because the map is outdated without a leading controller.
std::vector<NodeId> draw_candidates(const ClusterMap& map, Random& random) {
  std::vector<NodeId> nodes;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    if (!map.nodes[node].address.empty()) nodes.push_back(static_cast<NodeId>(node));
  }
  random.shuffle(nodes);
  nodes.resize(std::min(nodes.size(), kCandidateCount));
  return nodes;
}

}  // namespace

bool QuotaGuard::has_recent_ledger() const { return measurement_time_ >= runtime_.now() - kMaxLedgerAge; }

bool QuotaGuard::needs_ledger(const RequestContext& context, GroupId group) const {
  if (context.is_quota_exempt || !tenants_.find_quota(context.tenant)) return false;
  const auto frozen = frozen_times_.find(group);
  return (frozen == frozen_times_.end() ? measurement_time_ : frozen->second) < runtime_.now() - kMaxLedgerAge;
}

Task<Status> QuotaGuard::wait_for_ledger(const RequestContext& context, GroupId group) {
  if (tasks_.is_empty()) tasks_.spawn(poll_nodes());
  const TimePoint deadline = std::min(context.deadline, runtime_.now() + kMaxWaitTime);
  for (Duration delay = 1ms; needs_ledger(context, group); delay = std::min(2 * delay, kRetryDelay)) {
    if (runtime_.now() >= deadline)
      co_return absl::UnavailableError("too few nodes answer to tell whether the tenant has reached its storage quota");
    co_await sleep_until(runtime_, std::min(deadline, runtime_.now() + delay));
  }
  co_return absl::OkStatus();
}

Status QuotaGuard::check_quota(const RequestContext& context) const {
  const std::optional<std::uint64_t> quota = tenants_.find_quota(context.tenant);
  if (context.is_quota_exempt || !quota || std::cmp_less(ledger_.get_byte_count(context.tenant), *quota))
    return absl::OkStatus();
  return absl::OutOfRangeError("the tenant has reached its storage quota; delete objects or have the quota raised");
}

// The polls overlap, so that a silent node delays no other.
Task<> QuotaGuard::poll_nodes() {
  while (true) {
    tasks_.spawn(fetch_ledger());
    co_await sleep_for(runtime_, kPollInterval);
  }
}

Task<> QuotaGuard::fetch_ledger() {
  const std::optional<NodeId> source = std::exchange(source_, std::nullopt);
  std::vector<NodeId> nodes = source ? std::vector{*source} : draw_candidates(maps_.get_map(), runtime_.get_random());
  // Frozen groups may be cut off only from the keeper, and have one of their own.
  for (const FrozenGroups& frozen : ledger_.frozen) {
    Random& random = runtime_.get_random();
    const Group& group = maps_.get_map().groups.at(frozen.groups[random.draw_below(frozen.groups.size())]);
    nodes.push_back(group.disks[random.draw_below(kGroupSize)].node);
  }
  const TimePoint start_time = runtime_.now();
  rpc::CallSet<control::GetUsageLedger> calls(maps_.get_client());
  for (const NodeId node : nodes) calls.start_call(node, maps_.get_node_peer(node), {version_});
  while (auto outcome = co_await calls.wait_for_outcome(start_time + kCallTimeout)) {
    if (!outcome->result.ok()) continue;
    auto& [state, ledger] = *outcome->result;
    const auto node = static_cast<NodeId>(outcome->tag);
    // The node may have returned after all the nodes with this ledger have failed.
    if (state.version < version_) {
      const Duration age = runtime_.now() - measurement_time_;
      maps_.get_node_peer(node).send_one_way(
          control::StoreUsageLedger{std::nullopt, version_, ledger_, state.node_time - age});
    }
    if (state.version < version_ || !state.age) continue;
    if (!source_ && *state.age <= kMaxSourceAge) source_ = node;
    if (ledger) replace_ledger(std::move(*ledger));
    const TimePoint time = start_time - *state.age;
    measurement_time_ = state.version == version_ ? std::max(measurement_time_, time) : time;
    version_ = state.version;
  }
}

void QuotaGuard::replace_ledger(UsageLedger ledger) {
  if (ledger.frozen != ledger_.frozen) {
    auto previous_times = std::exchange(frozen_times_, {});
    for (const FrozenGroups& frozen : ledger.frozen) {
      for (const GroupId group : frozen.groups)
        frozen_times_[group] = previous_times.try_emplace(group, measurement_time_).first->second;
    }
  }
  ledger_ = std::move(ledger);
}

}  // namespace tierq
