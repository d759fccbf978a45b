#pragma once

#include <vector>

#include "server/node/node_state.h"

namespace tierq {

// Ends once a `Storage::get` of any of `storage_keys` is unlikely to make the event loop wait for the device.
Task<> prefetch_index_keys(NodeState node, std::vector<Bytes> storage_keys);

}  // namespace tierq
