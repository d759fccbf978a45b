#pragma once

#include "base/task.h"
#include "control/client/map_client.h"

namespace tierq {

// Connects `node` to the live nodes that share a group with it, one at a time. After a failure, every node needs
// hundreds of these connections at the same moment, and their handshakes would cost more than the merges themselves.
// `maps` outlives the task.
Task<> connect_to_peers(MapClient& maps, NodeId node);

}  // namespace tierq
