#pragma once

#include "server/node/node_state.h"

namespace tierq {

// Erases the records of the groups that the node has left. That marks their keys as dirty, which erases the shards.
// Records that could not be handed over stay until a later call.
Task<> erase_ended_membership_intervals(NodeState node);

}  // namespace tierq
