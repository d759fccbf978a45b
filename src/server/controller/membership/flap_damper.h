#pragma once

#include <deque>
#include <string>
#include <vector>

#include "server/controller/membership/failure_detector.h"

namespace tierq {

// Holds down a node whose process keeps falling silent, until it has sent heartbeats without a gap for its hold time.
// A node is held down only while the cluster has no other fault that it could compensate for.
class FlapDamper {
 public:
  // Call after `FailureDetector::advance_time`.
  void advance_time(const ClusterMap& map, const FailureDetector& detector, Duration elapsed);

  // Call when `node` registers a new process.
  void reset_node(NodeId node);

  [[nodiscard]] bool is_held_down(NodeId node) const { return node < nodes_.size() && nodes_[node].is_held_down; }

  // One status message for each node that is held down.
  [[nodiscard]] std::vector<std::string> describe_held_nodes() const;

 private:
  struct NodeState {
    bool is_silent = false;
    bool is_held_down = false;
    std::deque<Duration> outage_times;  // The starts of the latest outages, oldest first.
    Duration last_silent_time{};
    Epoch checked_epoch = 0;  // The last map whose groups were found not to need the node.

    [[nodiscard]] Duration get_hold_time() const;
  };

  [[nodiscard]] bool is_dispensable(const ClusterMap& map, NodeId node);

  Duration now_{};
  std::vector<NodeState> nodes_;
};

}  // namespace tierq
