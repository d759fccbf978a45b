#pragma once

#include "control/client/cluster_status.h"
#include "net/rpc/message_type.h"

// A controller that does not lead answers these with kUnavailable.
namespace tierq {

// What stopping some nodes would do, with the nodes in maintenance taken as stopped too.
struct StopVerdict {
  std::uint32_t affected_group_count = 0;
  std::uint32_t blocked_group_count = 0;  // These would stop their writes, or might stop their reads.
  std::string obstacle;                   // Empty if the nodes may stop.

  // As many of the nodes as may stop together once all members that are up have caught up.
  std::vector<NodeId> stoppable_nodes;
};

namespace control {

// Reflects every failure from before the call, so the reply takes up to a second.
struct CheckStop {
  static constexpr MessageType kType = MessageType::kCheckStop;
  using Reply = StopVerdict;

  std::vector<NodeId> nodes;
};

// The leader shows `progress` in its status for a while, and does not store it.
struct ReportRollout {
  static constexpr MessageType kType = MessageType::kReportRollout;
  using Reply = EmptyReply;

  RolloutProgress progress;
};

}  // namespace control
}  // namespace tierq
