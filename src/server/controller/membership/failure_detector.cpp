#include "server/controller/membership/failure_detector.h"

namespace tierq {
namespace {

constexpr Duration kMinDownTimeout = 200ms;
constexpr Duration kMaxDownTimeout = 1s;

// How long the nodes may take to find a new leader.
constexpr Duration kMaxDiscoveryTime = 2s;

// A node may have failed at the very end of a leader's gap, so it is out at most this part of `out_timeout` early.
constexpr int kMaxGapDivisor = 4;

// More simultaneous failures than this are more likely a switch or a pause than lost disks.
std::size_t get_independent_failure_limit(std::size_t node_count) {
  return std::max<std::size_t>(2, node_count * 15 / 100);
}

}  // namespace

Liveness get_liveness(const NodeInfo& node) {
  if (node.up) return Liveness::kUp;
  return node.out ? Liveness::kOut : Liveness::kDown;
}

// With half of `out_timeout`, nodes that fail together are all down before the first is out.
FailureDetector::FailureDetector(const ControllerConfig& config)
    : down_timeout_(std::clamp(config.out_timeout / 2, kMinDownTimeout, kMaxDownTimeout)),
      out_timeout_(config.out_timeout),
      mass_failure_timeout_(std::max(config.mass_failure_timeout, config.out_timeout)) {}

FailureDetector::NodeState& FailureDetector::get_state(NodeId node) {
  if (node >= nodes_.size()) nodes_.resize(node + 1);
  return nodes_[node];
}

void FailureDetector::set_earlier_silence(NodeId node, Duration silence) {
  get_state(node) = {false, -silence, -silence};
}

FailureDetector::Silence FailureDetector::describe_silence(NodeId node) const {
  if (node >= nodes_.size()) return {};
  const NodeState& state = nodes_[node];
  const Duration term_time = now_ - discovery_time_.value_or(now_);
  const bool is_undecided = !state.is_heard && term_time < down_timeout_;
  return {is_undecided ? std::min(state.earlier_unheard_time + term_time, down_timeout_) : Duration::zero(),
          state.is_separate_failure};
}

void FailureDetector::adopt_silence(NodeId node, const Silence& silence) {
  get_state(node).earlier_unheard_time = silence.unheard_time;
  get_state(node).is_separate_failure = silence.is_separate_failure;
}

void FailureDetector::record_heartbeat(NodeId node) { get_state(node) = {true, now_, now_}; }

void FailureDetector::start_grace_period(Duration gap) {
  grace_end_ = now_ + kMaxDiscoveryTime;
  for (NodeState& state : nodes_) {
    const Duration time = state.uncounted_time + gap;
    state.uncounted_time = state.is_separate_failure ? time : std::min(time, out_timeout_ / kMaxGapDivisor);
  }
}

void FailureDetector::advance_time(const ClusterMap& map, Duration elapsed) {
  now_ += elapsed;
  const auto get_silence = [this](const NodeState& state) {
    return now_ - std::max(state.silent_since, Duration::zero());
  };
  std::size_t node_count = 0;
  std::size_t unheard_count = 0;
  std::vector<NodeId> silent_nodes;
  for (std::size_t index = 0; index < map.nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    const NodeInfo& node = map.nodes[id];
    if (node.address.empty() || node.out) continue;
    const NodeState& state = get_state(id);
    ++node_count;
    if (node.up && !state.is_heard) ++unheard_count;
    if (get_silence(state) >= down_timeout_ || (!node.up && !state.is_heard)) silent_nodes.push_back(id);
  }
  const std::size_t limit = get_independent_failure_limit(node_count);
  if (!discovery_time_ && (unheard_count <= limit || now_ >= kMaxDiscoveryTime)) discovery_time_ = now_;
  is_mass_failure_ = silent_nodes.size() > limit;
  // Nodes return from a mass failure one by one, so the last ones get as long again to follow, up to `out_timeout`. A
  // node that had been down for a `down_timeout_` before is no part of it, and its repair is not postponed.
  for (const NodeId id : silent_nodes) {
    NodeState& state = nodes_[id];
    if (!state.is_in_mass_failure && get_silence(state) >= 2 * down_timeout_) state.is_separate_failure = true;
    if (!is_mass_failure_ || state.is_separate_failure) continue;
    state.is_in_mass_failure = true;
    const Duration return_time = std::min(now_ - state.silent_since, out_timeout_);
    state.out_timeout_start = std::max(state.silent_since, now_ + return_time - out_timeout_ + state.uncounted_time);
  }
}

Liveness FailureDetector::compute_liveness(NodeId node, Liveness current) const {
  if (node >= nodes_.size() || (current == Liveness::kUp && now_ < grace_end_)) return current;
  const NodeState& state = nodes_[node];
  if (state.is_heard && now_ - state.silent_since < down_timeout_) return Liveness::kUp;
  if (!state.is_heard && (!discovery_time_ || state.earlier_unheard_time + now_ - *discovery_time_ < down_timeout_))
    return current;
  const Duration down_time = now_ - state.out_timeout_start + (now_ < grace_end_ ? Duration{} : state.uncounted_time);
  const bool is_out = now_ - state.silent_since >= mass_failure_timeout_ ||
                      ((!is_mass_failure_ || state.is_separate_failure) && down_time >= out_timeout_);
  return is_out ? Liveness::kOut : std::max(current, Liveness::kDown);
}

}  // namespace tierq
