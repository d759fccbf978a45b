#pragma once

#include "server/node/node_state.h"

namespace tierq {

// Erases the records of the groups that the node has left. That queues their keys for review, which erases the shards.
Task<> erase_ended_tenures(NodeState node);

}  // namespace tierq
