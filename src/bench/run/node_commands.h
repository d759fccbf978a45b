#pragma once

#include <deque>
#include <map>

#include "bench/run/fault_state.h"
#include "control/client/map_client.h"
#include "storage/protocol/test_messages.h"

namespace tierq::bench {

// Delivers the faults that a node injects into itself. Each node gets its commands in order, as soon as it can be
// reached.
class NodeCommands {
 public:
  // The arguments outlive this object.
  NodeCommands(MapClient& maps, const FaultState& faults) : maps_(maps), faults_(faults) {}

  void send_command(NodeId node, const InjectFault& command);

  // The first refusal.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  Task<> deliver_commands(NodeId node);

  MapClient& maps_;
  const FaultState& faults_;
  std::map<NodeId, std::deque<InjectFault>> queues_;
  Status status_;
  TaskScope tasks_;
};

}  // namespace tierq::bench
