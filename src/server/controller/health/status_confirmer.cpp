#include "server/controller/health/status_confirmer.h"

#include <algorithm>
#include <utility>

namespace tierq {
namespace {

// Longer than the failure detector's timeout, and shorter than the client's.
constexpr Duration kTimeout = 1250ms;

constexpr Duration kMinPause = 500ms;

constexpr std::size_t kMaxRequestCount = 1024;

// A new id costs each node an extra heartbeat. So requests share one, which bounds those at 2,500 per second.
constexpr Duration kRoundIntervalPerNode = 400us;
constexpr Duration kMaxRoundInterval = 500ms;

}  // namespace

std::uint64_t StatusConfirmer::make_id() {
  if (last_id_ == 0) last_id_ = runtime_.get_random().draw_bits() >> 1U;
  return ++last_id_;
}

void StatusConfirmer::detect_pause() {
  const TimePoint now = runtime_.now();
  if (now - std::exchange(run_time_, now) >= kMinPause) pause_id_ = make_id();
}

StatusConfirmer::NodeState StatusConfirmer::get_state(std::size_t node) const {
  return node < nodes_.size() ? nodes_[node] : NodeState{.heartbeat_time = start_time_};
}

void StatusConfirmer::add_request(Callback callback) {
  requests_.push_back({.callback = std::move(callback)});
  finish_requests();
}

void StatusConfirmer::start_round() {
  const TimePoint now = runtime_.now();
  if (requests_.empty() || requests_.back().id != 0 || (now < round_time_ && requests_.size() <= kMaxRequestCount))
    return;
  round_time_ = now + std::min(kRoundIntervalPerNode * static_cast<int>(map_.nodes.size()), kMaxRoundInterval);
  const std::uint64_t id = make_id();
  for (auto request = requests_.rbegin(); request != requests_.rend() && request->id == 0; ++request) {
    request->id = id;
    request->deadline = now + kTimeout;
  }
}

std::uint64_t StatusConfirmer::record_heartbeat(const control::Heartbeat& heartbeat, rpc::SessionId session_id) {
  detect_pause();
  const NodeId node = heartbeat.identity.id;
  const std::uint64_t id = heartbeat.confirmation_id.value_or(last_id_);
  if (node < map_.nodes.size() && map_.nodes[node].process_id == heartbeat.process_id && id <= last_id_) {
    nodes_.resize(map_.nodes.size(), {.heartbeat_time = start_time_});
    nodes_[node] = {std::max(nodes_[node].confirmed_id, id), runtime_.now(), session_id};
  }
  return last_id_;
}

void StatusConfirmer::record_disconnection(rpc::SessionId session_id) {
  const auto state = std::ranges::find(nodes_, session_id, &NodeState::session_id);
  if (state != nodes_.end()) state->is_disconnected = true;
}

void StatusConfirmer::finish_requests() {
  start_round();
  detect_pause();
  while (!requests_.empty() && requests_.front().id != 0) {
    Request& request = requests_.front();
    const std::uint32_t silent_count = count_silent_nodes(request.id);
    if (silent_count > 0 && runtime_.now() < request.deadline && requests_.size() <= kMaxRequestCount) return;
    request.callback(silent_count);
    requests_.pop_front();
  }
}

std::uint32_t StatusConfirmer::count_overdue_nodes() const {
  std::uint32_t count = 0;
  for (std::size_t node = 0; node < map_.nodes.size(); ++node) {
    const NodeState state = get_state(node);
    const bool is_overdue =
        state.is_disconnected || state.confirmed_id < pause_id_ || runtime_.now() - state.heartbeat_time > kTimeout;
    if (map_.nodes[node].up && is_overdue) ++count;
  }
  return count;
}

std::uint32_t StatusConfirmer::count_silent_nodes(std::uint64_t request_id) const {
  std::uint32_t count = 0;
  for (std::size_t node = 0; node < map_.nodes.size(); ++node) {
    if (map_.nodes[node].up && get_state(node).confirmed_id < request_id) ++count;
  }
  return count;
}

}  // namespace tierq
