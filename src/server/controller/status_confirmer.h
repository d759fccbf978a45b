#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <optional>
#include <vector>

#include "control/client/messages.h"

namespace tierq {

// Delays requests for the status until every live node has sent a heartbeat after their arrival. Without that, a node
// that has just stopped counts as up and complete until the failure detector's timeout.
class StatusConfirmer {
 public:
  // Gets the number of nodes that are listed as up, but have sent no such heartbeat in time.
  using Callback = absl::AnyInvocable<void(std::uint32_t silent_node_count)>;

  // `map` outlives this object. Callbacks that are pending at its destruction do not run.
  StatusConfirmer(const ClusterMap& map, Runtime& runtime) : map_(map), runtime_(runtime) {}

  void add_request(Callback callback);

  // Returns the `confirmation_id` for the reply.
  std::uint64_t record_heartbeat(const control::Heartbeat& heartbeat);

  // Runs the callbacks that are due. Call it after the heartbeats' reports have been stored, at least every 100 ms.
  void finish_requests();

 private:
  struct Request {
    std::uint64_t id = 0;
    TimePoint deadline;
    Callback callback;
  };

  [[nodiscard]] std::uint32_t count_silent_nodes(std::uint64_t request_id) const;

  const ClusterMap& map_;
  Runtime& runtime_;
  std::uint64_t last_id_ = 0;                 // Starts at a random value, so that the ids of two terms differ.
  std::vector<std::uint64_t> confirmed_ids_;  // By node.
  std::deque<Request> requests_;
};

}  // namespace tierq
