#include "server/controller/membership/flap_damper.h"

#include <fmt/format.h>

#include "server/controller/membership/membership.h"

namespace tierq {
namespace {

// A node returns at once from this many outages within `kOutageWindow`.
constexpr std::size_t kFreeOutageCount = 5;
constexpr Duration kOutageWindow = 10min;

// The hold time doubles with each further outage in the window.
constexpr Duration kMinHoldTime = 5s;
constexpr std::size_t kMaxDoublingCount = 5;

// A write needs 8 nodes. It must find them after two more failures, even if no controller is left to end the hold.
constexpr std::size_t kMinOtherNodeCount = kGroupSize + 1;

// Whether every slot is on a disk that is up and has its shards or a live source, except for the slots of `node`.
bool is_only_missing_member(const ClusterMap& map, NodeId node) {
  return std::ranges::all_of(map.groups, [&](const Group& group) {
    const auto is_available = [&](DiskId disk) { return disk.node == node || map.is_disk_up(disk); };
    const auto has_source = [&](const Backfill& backfill) {
      return backfill.source.node == node || !map.is_rebuilding(group, backfill.slot);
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
    while (state.outage_times.front() < now_ - kOutageWindow ||
           state.outage_times.size() > kFreeOutageCount + 1 + kMaxDoublingCount) {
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
  for (std::size_t id = 0; id < nodes_.size(); ++id)
    up_count += id != node && map.nodes[id].up && !nodes_[id].is_silent ? 1 : 0;
  if (up_count < kMinOtherNodeCount) return false;
  if (nodes_[node].checked_epoch == map.epoch) return true;
  if (!is_only_missing_member(map, node) && count_node_slots(map)[node] > 0) return false;
  nodes_[node].checked_epoch = map.epoch;
  return true;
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
