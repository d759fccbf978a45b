#pragma once

#include "base/types.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

namespace tierq::control {

// Sent by a writer before it omits a shard that only `node` could store to protect a failure domain.
struct ReportLateNode {
  static constexpr MessageType kType = MessageType::kReportLateNode;
  using Reply = EmptyReply;

  // After a reply, writes may omit such shards until this long after the request was sent.
  static constexpr Duration kSenderLifetime = 8s;

  // The status names the node and all domains for this long. The voters of those writes report them from their commits
  // on.
  static constexpr Duration kLeaderLifetime = 15s;

  NodeId node = 0;
};

}  // namespace tierq::control
