#pragma once

#include "server/node/node_state.h"

namespace tierq {

// Collects the tail stripes of `membership` whose head or anchors were lost in an abandonment, up to that of
// `abandonment_epoch`. Requires that no import can add a lost key any more, and that no object is incomplete: a stripe
// of such an object looks the same.
Task<Status> collect_orphaned_stripes(NodeState node, MembershipPtr membership, Epoch abandonment_epoch);

}  // namespace tierq
