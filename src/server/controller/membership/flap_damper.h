#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "server/controller/membership/failure_detector.h"

namespace tierq {

// Holds down a node whose process keeps falling silent, until it has sent heartbeats without a gap for its hold time.
// A node is held down only while the cluster has no other fault that it could compensate for, apart from one more node
// that is held down.
class FlapDamper {
 public:
  // What the next leader needs to go on counting a node's outages.
  struct Outages {
    std::uint8_t count = 0;
    Duration last_age{};  // Since the start of the latest one.
  };

  [[nodiscard]] Outages describe_outages(NodeId node) const;

  // Call before the first `advance_time`. A flapping node that is not up starts its hold time anew.
  void adopt_outages(const ClusterMap& map, NodeId node, Outages outages);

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

    // The last map whose groups were found not to need the node, and the nodes that were held down then.
    std::pair<Epoch, std::set<NodeId>> checked_state;

    [[nodiscard]] Duration get_hold_time() const;
  };

  [[nodiscard]] bool is_dispensable(const ClusterMap& map, NodeId node);

  Duration now_{};
  std::vector<NodeState> nodes_;
};

}  // namespace tierq
