#include "server/controller/membership/node_prober.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <set>

#include "control/client/map_client.h"
#include "control/client/recovery_messages.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeInterval = 250ms;
constexpr int kMaxFailureCount = 3;

// A node that has merely stopped is down by then, or has restarted.
constexpr Duration kMinSuspicionTime = 1500ms;

// How long a heartbeat, a report of a failure or a probe's reply counts as current.
constexpr Duration kValidityTime = 3s;

std::string describe_failure(NodeId id, const std::string& address) {
  return fmt::format("node {} accepts no connection at {}: check its advertise setting and the firewalls", id, address);
}

// Any answer counts, also an error. A server with another name closes the connection.
bool has_answered(const rpc::Peer& peer, const Status& status) {
  return status.ok() || !peer.is_failing(Duration::zero());
}

}  // namespace

void NodeProber::record_failures(const FailureReporter& reporter, const std::vector<NodeId>& nodes) {
  const TimePoint now = runtime_.now();
  for (const NodeId node : nodes) {
    Suspicion& suspicion = suspicions_.try_emplace(node, Suspicion{now, now}).first->second;
    if (std::exchange(suspicion.report_time, now) < now - kValidityTime) suspicion = {now, now};
    suspicion.reporters[reporter] = now;
  }
}

bool NodeProber::is_suspected(NodeId node) const {
  const auto entry = suspicions_.find(node);
  return entry != suspicions_.end() && entry->second.report_time >= runtime_.now() - kValidityTime &&
         entry->second.report_time - entry->second.start_time >= kMinSuspicionTime;
}

Result<bool> NodeProber::check_heartbeat(const control::Heartbeat& heartbeat) {
  const Target target{heartbeat.identity.id, heartbeat.identity.address};
  const auto& [id, address] = target;
  heartbeat_times_[id] = runtime_.now();
  const bool is_new =
      !map_.groups.empty() && (id >= map_.nodes.size() || map_.nodes[id].address != address || map_.nodes[id].out);
  const auto known = targets_.find(target);
  const bool has_failed = known != targets_.end() && known->second.failure_count > 0;
  if (!is_new && !has_failed && !is_suspected(id)) return true;

  TargetState& state = targets_[target];
  const TimePoint now = state.heartbeat_time = runtime_.now();
  if (now >= state.next_probe_time) {
    state.next_probe_time = kNever;
    tasks_.spawn(probe_target(target, /*needs_reference=*/!is_new));
  }
  if (state.failure_count < kMaxFailureCount) return !is_new || state.reply_time >= now - kValidityTime;
  return absl::FailedPreconditionError(describe_failure(id, address));
}

Task<> NodeProber::probe_target(Target target, bool needs_reference) {
  const bool has_replied = co_await call_target(target);
  const std::optional<Target> reference =
      !has_replied && needs_reference ? select_reference(target.first) : std::nullopt;
  const bool is_conclusive = !needs_reference || (reference && co_await call_target(*reference));
  TargetState& state = targets_[target];
  state.next_probe_time = runtime_.now() + kProbeInterval;
  state.is_last_probe_failed = !has_replied;
  if (has_replied) {
    state.reply_time = runtime_.now();
    state.failure_count = 0;
  } else if (is_conclusive) {
    state.failure_count = std::min(state.failure_count + 1, kMaxFailureCount);
  }
}

Task<bool> NodeProber::call_target(Target target) {
  rpc::Peer& peer = client_.get_peer(target.second, get_server_name(target.first));
  const auto reply = co_await rpc::call(peer, control::DescribeReplicas{}, runtime_.now() + kProbeTimeout);
  co_return has_answered(peer, reply.status());
}

void NodeProber::check_running(NodeId node, std::function<void(const Status&)> on_checked) {
  tasks_.spawn(wait_for_heartbeat(node, std::move(on_checked)));
}

Task<> NodeProber::wait_for_heartbeat(NodeId node, std::function<void(const Status&)> on_checked) {
  constexpr Duration kPollInterval = 10ms;
  const TimePoint start_time = runtime_.now();
  const auto is_heard = [&] {
    return heartbeat_times_.contains(node) && heartbeat_times_.at(node) >= start_time + kPollInterval;
  };
  while (!is_heard() && runtime_.now() < start_time + kProbeTimeout) co_await sleep_for(runtime_, kPollInterval);
  on_checked(is_heard()
                 ? absl::OkStatus()
                 : absl::UnavailableError(fmt::format("node {} sends no heartbeats, but is not down yet", node)));
}

std::optional<NodeProber::Target> NodeProber::select_reference(NodeId excluded_node) {
  for (std::size_t count = 0; count < map_.nodes.size(); ++count) {
    const auto id = static_cast<NodeId>(reference_index_++ % map_.nodes.size());
    if (id != excluded_node && map_.nodes[id].up) return Target{id, map_.nodes[id].address};
  }
  return std::nullopt;
}

void NodeProber::mark_unreachable(NodeId node) {
  targets_[{node, map_.nodes[node].address}].failure_count = kMaxFailureCount;
}

bool NodeProber::is_unreachable(NodeId node) const {
  const auto entry = targets_.find({node, map_.nodes[node].address});
  return entry != targets_.end() && entry->second.failure_count >= kMaxFailureCount;
}

std::vector<std::string> NodeProber::describe_unreachable_nodes() const {
  std::vector<std::string> nodes;
  for (const auto& [target, state] : targets_) {
    if (state.failure_count >= kMaxFailureCount && state.heartbeat_time >= runtime_.now() - kValidityTime)
      nodes.push_back(describe_failure(target.first, target.second));
  }
  ReportedFailures failures;
  std::set<NodeId> confirmed_nodes;
  for (const auto& [id, suspicion] : suspicions_) {
    if (id >= map_.nodes.size() || !map_.nodes[id].up || !is_suspected(id) || is_unreachable(id)) continue;
    const auto target = targets_.find({id, map_.nodes[id].address});
    if (target != targets_.end() && target->second.is_last_probe_failed) confirmed_nodes.insert(id);
    for (const auto& [reporter, time] : suspicion.reporters) {
      if (time >= runtime_.now() - kValidityTime) failures[reporter].insert(id);
    }
  }
  std::ranges::move(attribute_failures(std::move(failures), confirmed_nodes, map_.nodes.size()),
                    std::back_inserter(nodes));
  return nodes;
}

}  // namespace tierq
