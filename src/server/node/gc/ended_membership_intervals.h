#pragma once

#include "server/node/node_state.h"

namespace tierq {

// Erases the records of the groups that the node has left. That marks their keys as dirty, which erases the shards.
// Records that could not be handed over stay until a later call, and so do those that only an import may commit.
Task<> erase_ended_membership_intervals(NodeState node);

// Whether any membership interval of the node has the record of the shard `id`. True after a failed read.
bool has_stored_record(const NodeState& node, const ShardId& id);

}  // namespace tierq
