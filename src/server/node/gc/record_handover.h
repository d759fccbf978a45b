#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/node/node_state.h"

namespace tierq {

// Commits those of `records` that `group` has lost, because its other holders were rolled back while this node was
// absent. Yields the keys of those that only `tierq node import` may commit, which the node must keep. Call it before
// erasing the records of an ended membership interval, and keep them all if it fails. See spec/handover.pml.
Task<Result<absl::flat_hash_set<Bytes>>> hand_over_records(NodeState node, GroupId group,
                                                           const std::vector<KeyedRecord>& records);

}  // namespace tierq
