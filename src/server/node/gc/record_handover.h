#pragma once

#include "server/node/node_state.h"

namespace tierq {

// Commits those of `records` that `group` has lost, because its other holders were rolled back while this node was
// absent. Call it before erasing the records of an ended membership interval, and keep them if it fails.
// See spec/handover.pml.
Task<Status> hand_over_records(NodeState node, GroupId group, const std::vector<KeyedRecord>& records);

}  // namespace tierq
