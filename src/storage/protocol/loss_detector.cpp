#include "storage/protocol/loss_detector.h"

#include <algorithm>
#include <functional>

#include "control/placement/shard_targets.h"
#include "net/rpc/call.h"
#include "storage/protocol/node_health.h"

namespace tierq {
namespace {

constexpr Duration kProbeTimeout = 500ms;

// A node that answers other calls is awaited this long, because the probe is then queued behind them. To suspect it
// would add counts and restorations to a link that is already saturated.
constexpr Duration kMaxQueueingDelay = 8s;

// The delay is a node's own if at least twice as many others have answered, each in a quarter of the time. It is then
// awaited only this long, if other nodes can replace it.
constexpr Duration kMaxLateNodeDelay = 1s;
constexpr int kLateFactor = 4;

// A silent node is awaited for the time since the last check divided by this. A false suspicion costs a long write many
// counts, whereas a short write has few to make and must not be delayed. It also gets twice the time of any reply.
constexpr int kSilenceDivisor = 8;

}  // namespace

LossDetector::LossDetector(MapClient& maps, const LateNodeReporter& reporter)
    : maps_(maps), reporter_(reporter), runtime_(maps.get_client().get_runtime()), check_time_(runtime_.now()) {}

void LossDetector::add_holders(GroupId group, Epoch epoch, const DiskList& disks) {
  const ClusterMap& map = maps_.get_map();
  GroupHolders& entry = groups_.try_emplace(group, GroupHolders{.epoch = epoch}).first->second;
  entry.epoch = std::min(entry.epoch, epoch);
  for (const DiskId disk : disks) {
    const Holder holder{disk, map.has_disk(disk) ? map.nodes[disk.node].disks[disk.index].store_id : 0};
    if (std::ranges::find(entry.holders, holder) == entry.holders.end()) entry.holders.push_back(holder);
  }
}

void LossDetector::add_unknown_holders(Epoch epoch) {
  GroupHolders& entry = groups_.try_emplace(kAllGroups, GroupHolders{.epoch = epoch}).first->second;
  entry = {.epoch = std::min(entry.epoch, epoch)};
  const std::vector<NodeInfo>& nodes = maps_.get_map().nodes;
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    for (std::size_t index = 0; !nodes[node].is_removed() && index < nodes[node].disks.size(); ++index) {
      entry.holders.push_back(
          {{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}, nodes[node].disks[index].store_id});
    }
  }
  has_unchecked_holders_ = true;
}

bool LossDetector::has_changed(GroupId group, const GroupHolders& entry) const {
  const ClusterMap& map = maps_.get_map();
  const bool is_all = group == kAllGroups;
  for (GroupId id = is_all ? 0 : group; id < (is_all ? map.groups.size() : group + 1); ++id) {
    if (id >= map.groups.size() || map.get_group_epoch(id) > entry.epoch) return true;
  }
  return std::ranges::any_of(entry.holders, [&](const Holder& holder) {
    if (!map.has_disk(holder.disk)) return true;
    const NodeInfo& node = map.nodes[holder.disk.node];
    return node.boot_epoch > entry.epoch || node.disks[holder.disk.index].store_id != holder.store_id;
  });
}

bool LossDetector::has_known_fault() const {
  const auto is_usable = [&](const Holder& holder) { return check_disk_usable(maps_, holder.disk); };
  return std::ranges::any_of(groups_, [&](const auto& group) {
    return has_changed(group.first, group.second) || !std::ranges::all_of(group.second.holders, is_usable);
  });
}

// Otherwise a restoration would send their shards to late nodes again. It has done so if a node that an earlier check
// gave up is a holder once more. With failure domains, a stripe may need all nine shards, unless the node is reported.
bool LossDetector::can_replace_nodes(const absl::btree_set<NodeId>& late_nodes) const {
  const ClusterMap& map = maps_.get_map();
  if (std::ranges::any_of(late_nodes, [&](NodeId node) { return unanswered_nodes_.contains(node); })) return false;
  const bool has_domains = std::ranges::any_of(late_nodes, [&](NodeId node) {
    return (!map.nodes[node].rack.empty() || !map.nodes[node].zone.empty()) && !reporter_.is_reported(node);
  });
  const auto is_prompt = [&](DiskId disk) {
    return !late_nodes.contains(disk.node) && !is_node_late(maps_, disk.node);
  };
  return count_target_nodes(map, is_prompt) >= (has_domains ? kGroupSize : kGroupSize - 1);
}

Task<LossDetector::Replies> LossDetector::probe_nodes(absl::btree_set<NodeId> nodes, TimePoint deadline) {
  const auto is_responsive = [&](NodeId node) { return check_node_responsive(maps_, node); };
  absl::erase_if(nodes, std::not_fn(is_responsive));
  rpc::CallSet<ProbeDisks> calls(maps_.get_client());
  for (const NodeId node : nodes) calls.start_call(node, maps_.get_node_peer(node), {});

  const TimePoint start_time = runtime_.now();
  TimePoint silence_deadline = start_time + std::min((start_time - check_time_) / kSilenceDivisor, kProbeTimeout);
  deadline = std::min(deadline, start_time + kMaxQueueingDelay);
  Replies replies;
  Duration late_delay = kMaxLateNodeDelay;
  while (!nodes.empty()) {
    auto outcome =
        co_await calls.wait_for_outcome(std::min(deadline, runtime_.now() + get_health_check_interval(maps_)));
    if (!outcome) {
      const bool is_any_responsive = std::ranges::count_if(nodes, is_responsive) > 0;  // Pings all of them.
      const bool is_late =
          replies.size() >= 2 * nodes.size() && runtime_.now() - start_time >= late_delay && can_replace_nodes(nodes);
      if (runtime_.now() >= deadline || (runtime_.now() >= silence_deadline && !is_any_responsive) || is_late) break;
      continue;
    }
    const auto node = static_cast<NodeId>(outcome->tag);
    nodes.erase(node);
    const TimePoint now = runtime_.now();
    late_delay = std::max(late_delay, kLateFactor * (now - start_time));
    if (outcome->result.ok()) silence_deadline = std::max(silence_deadline, now + (now - start_time));
    if (outcome->result.ok()) replies[node] = std::move(*outcome->result);
  }
  unanswered_nodes_.merge(nodes);
  co_return replies;
}

Task<absl::btree_set<DiskId>> LossDetector::probe_holders(TimePoint deadline) {
  absl::btree_set<DiskId> disks;
  for (const auto& [group, entry] : groups_) {
    for (const Holder& holder : entry.holders) {
      if (maps_.get_map().has_disk(holder.disk)) disks.insert(holder.disk);
    }
  }
  absl::btree_set<NodeId> nodes;
  for (const DiskId disk : disks) nodes.insert(disk.node);
  const Replies replies = co_await probe_nodes(std::move(nodes), deadline);

  const auto is_ahead = [&](const auto& reply) { return reply.second.map_epoch > maps_.get_map().epoch; };
  Backoff backoff(runtime_,
                  std::min(deadline, runtime_.now() + maps_.get_retry_budget().extend_timeout(kProbeTimeout)));
  for (auto reply = std::ranges::find_if(replies, is_ahead); reply != replies.end();
       reply = std::ranges::find_if(replies, is_ahead)) {
    maps_.synchronize_with(reply->first);
    if (!co_await backoff.wait_for_retry()) break;
  }

  absl::erase_if(disks, [&](DiskId disk) {
    const auto reply = replies.find(disk.node);
    return reply == replies.end() || is_ahead(*reply) || std::ranges::count(reply->second.failed_disks, disk.index) > 0;
  });
  co_return disks;
}

// The answers to another check would be hardly any newer if the last one was slow and has just ended.
bool LossDetector::is_check_recent() const {
  const Duration age = runtime_.now() - check_time_;
  const bool has_just_ended = age <= std::min(check_duration_ + (check_duration_ / kSilenceDivisor), kMaxLateNodeDelay);
  return has_just_ended ? !maps_.has_stalled_since(check_time_) : is_count_recent(maps_, check_time_);
}

Task<GroupSet> LossDetector::take_suspect_groups(TimePoint deadline) {
  const TimePoint start_time = runtime_.now();
  GroupSet suspects;
  if (is_check_recent() && !has_unchecked_holders_ && !has_known_fault()) co_return suspects;
  const absl::btree_set<DiskId> working_disks = co_await probe_holders(deadline);
  check_time_ = start_time;
  check_duration_ = runtime_.now() - start_time;
  has_unchecked_holders_ = false;
  const auto is_working = [&](const Holder& holder) { return working_disks.contains(holder.disk); };
  for (const auto& [group, entry] : groups_) {
    if (has_changed(group, entry) || !std::ranges::all_of(entry.holders, is_working)) suspects.insert(group);
  }
  for (const GroupId group : suspects) groups_.erase(group);
  co_return suspects;
}

}  // namespace tierq
