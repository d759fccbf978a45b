#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <optional>
#include <vector>

#include "control/client/messages.h"
#include "net/rpc/server.h"

namespace tierq {

// Delays requests for the status until every live node has sent a heartbeat after their arrival. Without that, a node
// that has just stopped counts as up and complete until the failure detector's timeout.
class StatusConfirmer {
 public:
  // Gets the number of nodes that are listed as up, but have sent no such heartbeat in time.
  using Callback = absl::AnyInvocable<void(std::uint32_t silent_node_count)>;

  // `map` outlives this object. Callbacks that are pending at its destruction do not run.
  StatusConfirmer(const ClusterMap& map, Runtime& runtime)
      : map_(map), runtime_(runtime), start_time_(runtime.now()), run_time_(start_time_) {}

  void add_request(Callback callback);

  // Returns the `confirmation_id` for the reply.
  std::uint64_t record_heartbeat(const control::Heartbeat& heartbeat, rpc::SessionId session_id);

  // A node whose last heartbeat came on that connection is overdue until its next one.
  void record_disconnection(rpc::SessionId session_id);

  // Runs the callbacks that are due. Call it after the heartbeats' reports have been stored, at least every 100 ms.
  void finish_requests();

  // For a status that is not delayed: the nodes that are listed as up, but have sent no recent heartbeat. The failure
  // detector spares them after a pause of this process, or while it may be the one that is cut off.
  [[nodiscard]] std::uint32_t count_overdue_nodes() const;

 private:
  struct Request {
    std::uint64_t id = 0;  // 0 until the next round begins.
    TimePoint deadline = kNever;
    Callback callback;
  };

  struct NodeState {
    std::uint64_t confirmed_id = 0;
    TimePoint heartbeat_time;
    std::optional<rpc::SessionId> session_id;
    bool is_disconnected = false;
  };

  std::uint64_t make_id();
  void detect_pause();
  void start_round();
  [[nodiscard]] NodeState get_state(std::size_t node) const;
  [[nodiscard]] std::uint32_t count_silent_nodes(std::uint64_t request_id) const;

  const ClusterMap& map_;
  Runtime& runtime_;
  TimePoint start_time_;
  TimePoint run_time_;          // When this process was last seen to run.
  std::uint64_t pause_id_ = 0;  // A heartbeat with a lower id may have waited in its socket during a pause.
  std::uint64_t last_id_ = 0;   // Starts at a random value, so that the ids of two terms differ.
  TimePoint round_time_ = TimePoint::min();  // No request gets a new id before.
  std::vector<NodeState> nodes_;
  std::deque<Request> requests_;
};

}  // namespace tierq
