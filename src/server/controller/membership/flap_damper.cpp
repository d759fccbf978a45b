#include "server/controller/membership/flap_damper.h"

#include <fmt/format.h>

#include "control/placement/slot_planner.h"
#include "server/controller/membership/membership.h"

namespace tierq {
namespace {

// A node returns at once from this many outages within `kOutageWindow`.
constexpr std::size_t kFreeOutageCount = 5;
constexpr Duration kOutageWindow = 10min;

// The hold time doubles with each further outage in the window.
constexpr Duration kMinHoldTime = 5s;
constexpr std::size_t kMaxDoublingCount = 5;
constexpr std::size_t kMaxOutageCount = kFreeOutageCount + 1 + kMaxDoublingCount;

// A write needs 8 nodes. It must find them after two more failures, even if no controller is left to end the hold.
constexpr std::size_t kMinOtherNodeCount = kGroupSize + 1;

// Whether every slot is on a disk that is up and has its shards or a live source, except for the slots of `nodes`.
bool are_only_missing_members(const ClusterMap& map, const std::set<NodeId>& nodes) {
  return std::ranges::all_of(map.groups, [&](const Group& group) {
    const auto is_available = [&](DiskId disk) { return nodes.contains(disk.node) || map.is_disk_up(disk); };
    const auto has_source = [&](const Backfill& backfill) {
      return nodes.contains(backfill.source.node) || !map.is_rebuilding(group, backfill.slot);
    };
    return std::ranges::all_of(group.disks, is_available) && std::ranges::all_of(group.backfills, has_source);
  });
}

}  // namespace

Duration FlapDamper::NodeState::get_hold_time() const {
  return kMinHoldTime * (1U << (outage_times.size() - kFreeOutageCount - 1));
}

void FlapDamper::advance_time(const ClusterMap& map, const FailureDetector& detector, Duration elapsed) {
  now_ += elapsed;
  nodes_.resize(map.nodes.size());
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    NodeState& state = nodes_[id];
    const bool is_silent = detector.compute_liveness(id, get_liveness(map.nodes[id])) != Liveness::kUp;
    if (is_silent) state.last_silent_time = now_;
    if (std::exchange(state.is_silent, is_silent) || !is_silent || detector.is_mass_failure()) continue;
    state.outage_times.push_back(now_);
    while (state.outage_times.front() < now_ - kOutageWindow || state.outage_times.size() > kMaxOutageCount) {
      state.outage_times.pop_front();
    }
    state.is_held_down = state.outage_times.size() > kFreeOutageCount;
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    NodeState& state = nodes_[index];
    state.is_held_down = state.is_held_down && now_ - state.last_silent_time < state.get_hold_time() &&
                         is_dispensable(map, static_cast<NodeId>(index));
  }
}

bool FlapDamper::is_dispensable(const ClusterMap& map, NodeId node) {
  std::size_t up_count = 0;
  std::pair state(map.epoch, std::set<NodeId>{node});
  std::set<NodeId>& held_nodes = state.second;
  for (std::size_t id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id].is_held_down) {
      up_count += map.nodes[id].up && !nodes_[id].is_silent ? 1 : 0;
    } else if (held_nodes.size() < kMaxAbsentMemberCount) {
      held_nodes.insert(static_cast<NodeId>(id));
    }
  }
  if (up_count < kMinOtherNodeCount) return false;
  if (nodes_[node].checked_state == state) return true;
  if (!are_only_missing_members(map, held_nodes) && count_node_slots(map)[node] > 0) return false;
  nodes_[node].checked_state = std::move(state);
  return true;
}

FlapDamper::Outages FlapDamper::describe_outages(NodeId node) const {
  if (node >= nodes_.size() || nodes_[node].outage_times.empty()) return {};
  const std::deque<Duration>& times = nodes_[node].outage_times;
  const auto count = std::ranges::count_if(times, [&](Duration time) { return time >= now_ - kOutageWindow; });
  return {static_cast<std::uint8_t>(count), now_ - times.back()};
}

void FlapDamper::adopt_outages(const ClusterMap& map, NodeId node, Outages outages) {
  nodes_.resize(map.nodes.size());
  const std::size_t count = std::min<std::size_t>(outages.count, kMaxOutageCount);
  const bool is_down = !map.nodes[node].up;
  nodes_[node] = {.is_silent = is_down,
                  .is_held_down = is_down && count > kFreeOutageCount,
                  .outage_times = std::deque<Duration>(count, now_ - outages.last_age),
                  .last_silent_time = now_};
}

void FlapDamper::reset_node(NodeId node) {
  if (node < nodes_.size()) nodes_[node] = {};
}

std::vector<std::string> FlapDamper::describe_held_nodes() const {
  std::vector<std::string> messages;
  for (std::size_t id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id].is_held_down) continue;
    messages.push_back(
        fmt::format("node {} is flapping, and stays down until it is restarted or has responded for {} s", id,
                    nodes_[id].get_hold_time() / 1s));
  }
  return messages;
}

}  // namespace tierq
