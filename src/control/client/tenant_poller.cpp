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
  if (slot_ == 0) {
    // While the gateway has no controller, members that answer may share its partition.
    const bool is_usable = std::exchange(answer_count_, 0) >= kGroupSize && !maps_.get_controller_link().is_searching();
    if (!is_usable) group_ = static_cast<GroupId>(runtime_.get_random().draw_bits());
  }
  scope_.spawn(fetch_updates(map.groups[group_ % map.groups.size()].disks[slot_].node));
  slot_ = (slot_ + 1) % kGroupSize;
}

Task<> TenantPoller::fetch_updates(NodeId node) {
  while (true) {
    const Result<FeedUpdate> update =
        co_await rpc::call(maps_.get_node_peer(node),
                           control::ReadReplica{.kind = control::FeedKind::kTenants, .cursor = tenants_.get_cursor()},
                           runtime_.now() + kReplyTimeout);
    if (!update.ok()) co_return;
    if (!tenants_.apply_update(*update) || tenants_.get_version() >= update->latest_version) break;
  }
  ++answer_count_;
}

}  // namespace tierq
