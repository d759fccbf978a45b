#include "control/client/tenant_poller.h"

#include "control/client/controller_link.h"
#include "control/client/recovery_messages.h"

namespace tierq {
namespace {

// Two rounds of a group fit into the second within which a change must apply.
constexpr Duration kPollInterval = 50ms;
constexpr Duration kReplyTimeout = kGroupSize * kPollInterval;

}  // namespace

TenantPoller::TenantPoller(MapClient& maps, TenantClient& tenants)
    : maps_(maps),
      tenants_(tenants),
      runtime_(maps.get_client().get_runtime()),
      timer_(runtime_.get_timers(), [this] { poll_next_node(); }) {
  timer_.start_at(runtime_.get_next_tick(kPollInterval));
}

void TenantPoller::poll_next_node() {
  timer_.start_at(runtime_.get_next_tick(kPollInterval));
  const ClusterMap& map = maps_.get_map();
  // The first table comes from a controller, since a node's may be of any age.
  if (map.groups.empty() || !tenants_.is_loaded()) return;
  const auto draw_group = [&] { return static_cast<GroupId>(runtime_.get_random().draw_below(map.groups.size())); };
  if (slot_ == 0) {
    // A majority of every group has stored each acknowledged change, so any majority that answers has it.
    const std::size_t answer_count = std::exchange(answer_count_, 0);
    const std::optional<GroupId> reachable_group = std::exchange(reachable_group_, std::nullopt);
    is_partitioned_ = group_ && (answer_count < kGroupSize || maps_.get_controller_link().is_searching());
    if (2 * answer_count <= kGroupSize) group_ = reachable_group ? *reachable_group : draw_group();
  }
  scope_.spawn(fetch_updates(*group_, /*is_sample=*/false));
  // A change that was not acknowledged may have reached only other groups.
  if (is_partitioned_) scope_.spawn(fetch_updates(draw_group(), /*is_sample=*/true));
  slot_ = (slot_ + 1) % kGroupSize;
}

Task<> TenantPoller::fetch_updates(GroupId group, bool is_sample) {
  const NodeId node = maps_.get_map().groups[group % maps_.get_map().groups.size()].disks[slot_].node;
  while (true) {
    const Result<FeedUpdate> update =
        co_await rpc::call(maps_.get_node_peer(node),
                           control::ReadReplica{.kind = control::FeedKind::kTenants, .cursor = tenants_.get_cursor()},
                           runtime_.now() + kReplyTimeout);
    if (!update.ok()) co_return;
    if (!tenants_.apply_update(*update) || tenants_.get_version() >= update->latest_version) break;
  }
  if (is_sample) {
    reachable_group_ = group;
  } else if (group == group_) {
    ++answer_count_;
  }
}

}  // namespace tierq
