#include "server/node/catch_up/substitute_tracker.h"

#include "control/placement/salvage.h"
#include "net/rpc/call.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

// A request waits for a heartbeat and the lease that it earns.
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kLeasePollInterval = 50ms;
constexpr Duration kRetryDelay = 250ms;

}  // namespace

SubstituteTracker::SubstituteTracker(NodeState node, rpc::Server& server, std::function<void()> on_merge_required,
                                     std::function<void()> request_heartbeat)
    : node_(node), on_merge_required_(std::move(on_merge_required)), request_heartbeat_(std::move(request_heartbeat)) {
  server.register_handler<RequireMerge>(
      [this](RequireMerge request, auto responder) { tasks_.spawn(serve_request(std::move(request), responder)); });
}

void SubstituteTracker::record_commit(const Bytes& key, const Record& record) {
  const ClusterMap& map = node_.maps.get_map();
  const KeyLocation key_location = node_.memberships.locate_key(key);
  const Group& group = map.groups[key_location.get_group()];
  for (const ShardLocation& location : record.locations) {
    const auto slot = static_cast<std::uint8_t>(key_location.get_slot(location.shard_index));
    const NodeId holder = location.disk.node;
    // The change of a member makes all members merge.
    if (holder == group.disks[slot].node || group.disks[slot].node == node_.config.id || group.find_slot(holder))
      continue;
    commit_epochs_[holder][{key_location.get_group(), slot}] = map.epoch;
  }
}

void SubstituteTracker::handle_map_change(const MapChanges& changes) {
  const ClusterMap& map = node_.maps.get_map();
  // All members have every record from before `tombstone_epoch`.
  const bool has_expired_entries = std::exchange(tombstone_epoch_, map.tombstone_epoch) != map.tombstone_epoch;
  if (!has_expired_entries && !changes.is_replaced && changes.nodes.empty()) return;
  for (auto& [substitute, slots] : commit_epochs_) {
    if (has_expired_entries) absl::erase_if(slots, [&](const auto& entry) { return entry.second < tombstone_epoch_; });
    if (slots.empty() || (!changes.is_replaced && std::ranges::count(changes.nodes, substitute) == 0)) continue;
    for (const auto& [slot, epoch] : slots) queued_slots_.insert(slot);
    change_epoch_ = map.epoch;
  }
  if (!queued_slots_.empty() && !std::exchange(is_sending_, true)) tasks_.spawn(send_requests());
}

Task<> SubstituteTracker::send_requests() {
  co_await sleep_for(node_.runtime, 0s);  // The caller is applying a map.
  while (true) {
    co_await send_round();
    if (queued_slots_.empty()) break;
    co_await sleep_for(node_.runtime, kRetryDelay);
  }
  is_sending_ = false;
  request_heartbeat_();
}

Task<> SubstituteTracker::send_round() {
  const ClusterMap& map = node_.maps.get_map();
  absl::btree_map<NodeId, std::vector<Slot>> slots_by_member;
  for (const Slot& slot : std::exchange(queued_slots_, {})) {
    // A member that is down merges all its groups when it returns.
    const DiskId member = map.groups[slot.first].disks[slot.second];
    if (map.is_disk_up(member)) slots_by_member[member.node].push_back(slot);
  }
  rpc::CallSet<RequireMerge> calls(node_.maps.get_client());
  for (const auto& [member, slots] : slots_by_member) {
    RequireMerge request{.epoch = change_epoch_};
    for (const Slot& slot : slots) request.groups.push_back(slot.first);
    calls.start_call(member, node_.maps.get_node_peer(member), request);
  }
  const TimePoint deadline = node_.runtime.now() + kRequestTimeout;
  while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
    // A node of an earlier release merges all its groups after any change.
    if (outcome->result.ok() || absl::IsUnimplemented(outcome->result.status()))
      slots_by_member.erase(static_cast<NodeId>(outcome->tag));
  }
  for (const auto& [member, slots] : slots_by_member) queued_slots_.insert(slots.begin(), slots.end());
}

Task<> SubstituteTracker::serve_request(RequireMerge request, rpc::Responder<RequireMerge> responder) {
  const TimePoint deadline = node_.runtime.now() + kRequestTimeout;
  const auto wait_until = [&](auto condition) -> Task<bool> {
    while (!condition() && node_.runtime.now() < deadline) co_await sleep_for(node_.runtime, kLeasePollInterval);
    co_return condition();
  };
  if (!co_await wait_until([&] { return node_.maps.get_map().epoch >= request.epoch; })) {
    responder.send_error(absl::UnavailableError("the member's map is older than the epoch of the request"));
    co_return;
  }
  for (const GroupId group : request.groups) {
    if (Membership* membership = node_.memberships.find_membership(group))
      membership->required_merge_epoch = std::max(membership->required_merge_epoch, request.epoch);
  }
  on_merge_required_();
  request_heartbeat_();

  // A lease runs from the sending of a heartbeat that the leader has received.
  const TimePoint lease_end = node_.runtime.now() + kLeaseDuration;
  if (co_await wait_until([&] { return !node_.maps.lacks_lease(lease_end); })) {
    responder.send_reply({});
  } else {
    responder.send_error(absl::UnavailableError("no leader has acknowledged a later report of the member"));
  }
}

}  // namespace tierq
