#include "server/node/catch_up/substitute_tracker.h"

#include "control/placement/salvage.h"
#include "net/rpc/call.h"
#include "runtime/concurrent_loop.h"
#include "runtime/signal.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/stripe_spread.h"

namespace tierq {
namespace {

// A request waits for a heartbeat and the lease that it earns.
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kLeasePollInterval = 50ms;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kFlushTimeout = 600ms;

// A member that has sent no heartbeat for this long is down.
constexpr Duration kReportDelay = 1s;

}  // namespace

SubstitutedSlots find_substituted_slots(const ClusterMap& map, const KeyLocation& key_location, const Record& record) {
  std::bitset<kGroupSize> slots;
  for (std::uint8_t index = 0; index < kGroupSize; ++index)
    slots[key_location.get_slot(index)] = record.has_shard(index);
  // A record also lists a silent member, which may never have got the shard that its substitute has.
  std::bitset<kGroupSize> slots_with_substitute;
  for (const ShardLocation& location : record.locations) {
    const std::size_t slot = key_location.get_slot(location.shard_index);
    if (location.disk == key_location.get_member(map, location.shard_index)) {
      slots.reset(slot);
    } else {
      slots_with_substitute.set(slot);
    }
  }
  slots |= slots_with_substitute;
  if (slots.none()) return {};

  // A record keeps the locations of substitutes that were lost during its write.
  const bool has_lost_substitute = std::ranges::any_of(record.locations, [&](ShardLocation location) {
    return slots[key_location.get_slot(location.shard_index)] &&
           (!map.is_disk_up(location.disk) || map.nodes[location.disk.node].boot_epoch > record.version.epoch);
  });
  return {slots,
          has_lost_substitute || make_spread(map, key_location, record.layout, record.locations)
                                     .has_higher_domain_deficit(make_member_spread(map, key_location, record.layout))};
}

SubstituteTracker::SubstituteTracker(NodeState node, rpc::Server& server, std::function<void()> on_merge_required)
    : node_(node),
      on_merge_required_(std::move(on_merge_required)),
      reply_timer_(node.runtime.get_timers(), [this] { send_due_replies(); }) {
  server.register_handler<RequireMerge>([this](RequireMerge request, auto responder) {
    if (request.flushes_marks) return tasks_.spawn(serve_flush(responder));
    request.member == node_.config.id ? serve_request(request, responder)
                                      : tasks_.spawn(forward_request(std::move(request), responder));
  });
}

void SubstituteTracker::handle_map_change(const MapChanges& changes) {
  if (!changes.is_replaced && changes.nodes.empty()) return;
  add_write_barrier();
  flush_marks();
}

Task<> SubstituteTracker::serve_flush(rpc::Responder<RequireMerge> responder) {
  flush_marks();
  for (const TimePoint deadline = node_.runtime.now() + kFlushTimeout; is_sending_ && node_.runtime.now() < deadline;)
    co_await sleep_for(node_.runtime, kLeasePollInterval);
  responder.send_reply({});
}

void SubstituteTracker::flush_marks() {
  for (const auto& [group, membership] : node_.memberships.get_memberships())
    queue_requests(*membership, membership->substituted_slots);
}

void SubstituteTracker::run_maintenance() {
  for (const GroupId group : node_.memberships.take_unprotected_groups()) {
    if (Membership* membership = node_.memberships.find_membership(group))
      queue_requests(*membership, membership->unprotected_slots);
  }
}

void SubstituteTracker::queue_requests(Membership& membership, std::bitset<kGroupSize> slots) {
  if (slots.none()) return;
  for (std::uint8_t index = 0; index < kGroupSize; ++index) {
    if (!slots[index]) continue;
    const Slot slot{membership.membership_interval.group, index};
    queued_slots_.insert(slot);
    uncertain_slots_.insert(slot);
  }
  membership.substituted_slots &= ~slots;
  membership.unprotected_slots &= ~slots;
  if (!queued_slots_.empty() && !std::exchange(is_sending_, true)) tasks_.spawn(send_requests());
}

void SubstituteTracker::describe_requests(NodeReport& report) const {
  for (const auto& [group, slot] : uncertain_slots_) report.uncertain_slots.push_back({group, slot});
  if (is_sending_ || barrier_count_ > 0) report.has_pending_merges = true;
}

Task<> SubstituteTracker::send_requests() {
  co_await sleep_for(node_.runtime, 0s);  // The caller is applying a map.
  while (true) {
    co_await send_round();
    absl::erase_if(uncertain_slots_, [this](const Slot& slot) { return !queued_slots_.contains(slot); });
    if (queued_slots_.empty()) break;
    co_await sleep_for(node_.runtime, kRetryDelay);
  }
  is_sending_ = false;
}

Task<> SubstituteTracker::send_round() {
  const ClusterMap& map = node_.maps.get_map();
  absl::btree_map<NodeId, std::vector<Slot>> slots_by_member;
  for (const Slot& slot : std::exchange(queued_slots_, {})) {
    // A member that is down merges all its groups when it returns.
    const DiskId member = map.groups[slot.first].disks[slot.second];
    if (map.is_disk_up(member)) slots_by_member[member.node].push_back(slot);
  }
  const std::vector<std::pair<NodeId, std::vector<Slot>>> requests(slots_by_member.begin(), slots_by_member.end());
  absl::btree_set<NodeId> failed_members;
  const auto send_member_request = [&](std::size_t index) -> Task<Status> {
    const auto& [member, slots] = requests[index];
    RequireMerge request{.member = member};
    for (const auto& [group, slot] : slots) request.entries.push_back({group, compute_digests(group)});
    if (!(co_await send_request(select_receiver(member, slots.front().first), std::move(request))).ok()) {
      failed_members.insert(member);
      queued_slots_.insert(slots.begin(), slots.end());
    }
    co_return absl::OkStatus();
  };
  (co_await run_concurrently(node_.runtime, requests.size(), requests.size(), send_member_request)).IgnoreError();
  failed_members_ = std::move(failed_members);
}

// A member of version 0.6.0 knows no merge request, but a notice makes it merge, and report the group as incomplete
// until then. Its reply does not wait for that report.
Task<Status> SubstituteTracker::send_request(NodeId receiver, RequireMerge request) {
  const TimePoint deadline = node_.runtime.now() + kRequestTimeout;
  const Status status = (co_await rpc::call(node_.maps.get_node_peer(receiver), request, deadline)).status();
  if (!absl::IsUnimplemented(status) || receiver != request.member) co_return status;
  WriteNotice notice;
  for (const RequireMerge::Entry& entry : request.entries) notice.stale_groups.push_back(entry.group);
  const auto reply = co_await rpc::call(node_.maps.get_node_peer(receiver), std::move(notice), deadline);
  if (reply.ok()) co_await sleep_for(node_.runtime, kReportDelay);
  co_return reply.status();
}

// The link to `member` may be cut, so a repetition goes through any member of the group.
NodeId SubstituteTracker::select_receiver(NodeId member, GroupId group) {
  if (!failed_members_.contains(member)) return member;
  const DiskId disk = node_.maps.get_map().groups[group].disks[node_.runtime.get_random().draw_below(kGroupSize)];
  return disk.node != node_.config.id && check_node_usable(node_.maps, disk.node) ? disk.node : member;
}

Task<> SubstituteTracker::forward_request(RequireMerge request, rpc::Responder<RequireMerge> responder) {
  if (request.member >= node_.maps.get_map().nodes.size()) {
    responder.send_error(absl::UnavailableError("the node's map lacks the member of the request"));
    co_return;
  }
  const NodeId member = request.member;
  const Status status = co_await send_request(member, std::move(request));
  status.ok() ? responder.send_reply({}) : responder.send_error(status);
}

std::optional<RecordDigests> SubstituteTracker::compute_digests(GroupId group) const {
  const Membership* membership = node_.memberships.find_membership(group);
  return membership == nullptr ? std::nullopt : node_.records.compute_digest(membership->membership_interval, {});
}

void SubstituteTracker::serve_request(const RequireMerge& request, rpc::Responder<RequireMerge> responder) {
  for (const auto& [group, digests] : request.entries) {
    Membership* membership = node_.memberships.find_membership(group);
    if (membership == nullptr || (digests && digests == compute_digests(group))) continue;
    node_.memberships.require_merge(*membership);
    membership->uncertain_merge_count = membership->required_merge_count;
    on_merge_required_();
  }
  add_write_barrier();
  if (pending_replies_.empty()) reply_timer_.start_at(node_.runtime.now() + kLeasePollInterval);
  pending_replies_.push_back({node_.runtime.now(), responder});
}

// Digests cover the staged records, but their shards are checked only once they are durable.
void SubstituteTracker::add_write_barrier() {
  if (!node_.records.get_min_staged_epoch()) return;
  ++barrier_count_;
  node_.records.write_batch({}, [this](const Status& /*status*/) { --barrier_count_; });
}

// A lease runs from the sending of a heartbeat that the leader has received.
void SubstituteTracker::send_due_replies() {
  for (; !pending_replies_.empty(); pending_replies_.pop_front()) {
    const auto& [request_time, responder] = pending_replies_.front();
    if (!node_.maps.lacks_lease(request_time + kLeaseDuration)) {
      responder.send_reply({});
    } else if (node_.runtime.now() >= request_time + kRequestTimeout) {
      responder.send_error(absl::UnavailableError("no leader has acknowledged a later report of the member"));
    } else {
      reply_timer_.start_at(node_.runtime.now() + kLeasePollInterval);
      return;
    }
  }
}

}  // namespace tierq
