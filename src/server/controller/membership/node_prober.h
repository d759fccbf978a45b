#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/task.h"
#include "control/client/messages.h"
#include "net/rpc/client.h"
#include "server/controller/membership/failure_attribution.h"

namespace tierq {

// Finds the nodes that send heartbeats but accept no connection at their address, for one term. A node is called before
// it can get slots at a new address or after it was out, and while other processes fail to reach it.
class NodeProber {
 public:
  // `client` and `map` outlive this object.
  NodeProber(rpc::Client& client, const ClusterMap& map) : client_(client), runtime_(client.get_runtime()), map_(map) {}

  // Takes a process's `MapClient::list_failing_nodes`.
  void record_failures(const FailureReporter& reporter, const std::vector<NodeId>& nodes);

  // Returns whether the heartbeat may count. That is false before the first reply at a new address, and an error while
  // the node is unreachable.
  Result<bool> check_heartbeat(const control::Heartbeat& heartbeat);

  // For the verdict of an earlier leader. `node` is in the map.
  void mark_unreachable(NodeId node);

  // Whether `node`, which is in the map, was found unreachable at the address there.
  [[nodiscard]] bool is_unreachable(NodeId node) const;

  // Whether other processes have lately kept failing to reach `node`.
  [[nodiscard]] bool is_suspected(NodeId node) const;

  // Names each unreachable node that still sends heartbeats, and its address. Further elements explain the failures to
  // reach nodes that are up. See `attribute_failures`.
  [[nodiscard]] std::vector<std::string> describe_unreachable_nodes() const;

  // `on_checked` runs after the next heartbeat of `node`, or with kUnavailable if that is overdue.
  void check_running(NodeId node, std::function<void(const Status&)> on_checked);

 private:
  using Target = std::pair<NodeId, std::string>;

  struct TargetState {
    TimePoint heartbeat_time = TimePoint::min();
    TimePoint reply_time = TimePoint::min();       // Of the last probe that succeeded.
    TimePoint next_probe_time = TimePoint::min();  // `kNever` during a probe.
    int failure_count = 0;                         // Of consecutive probes.
    bool is_last_probe_failed = false;             // Even if the reference did not answer either.
  };

  struct Suspicion {
    TimePoint start_time;
    TimePoint report_time;
    std::map<FailureReporter, TimePoint> reporters;  // With the time of their last report.
  };

  // With `needs_reference`, a failure counts only if another node answers, so a fault of this process blames nobody.
  Task<> probe_target(Target target, bool needs_reference);
  Task<bool> call_target(Target target);
  Task<> wait_for_heartbeat(NodeId node, std::function<void(const Status&)> on_checked);
  std::optional<Target> select_reference(NodeId excluded_node);

  rpc::Client& client_;
  Runtime& runtime_;
  const ClusterMap& map_;
  std::map<Target, TargetState> targets_;
  std::map<NodeId, Suspicion> suspicions_;
  std::map<NodeId, TimePoint> heartbeat_times_;  // Also of heartbeats that do not count.
  std::size_t reference_index_ = 0;
  TaskScope tasks_;
};

}  // namespace tierq
