#pragma once

#include <vector>

#include "base/task.h"
#include "control/client/recovery_messages.h"
#include "net/rpc/client.h"

namespace tierq {

// Advances `reader` to at least `version` from the copy of the node `peer`, and yields the updates that it applied.
Task<Result<std::vector<FeedUpdate>>> download_replica(Runtime& runtime, rpc::Peer& peer, control::FeedKind kind,
                                                       std::uint64_t version, FeedReader& reader,
                                                       bool is_recovery = false);

}  // namespace tierq
