#pragma once

#include "server/node/node_state.h"
#include "storage/protocol/messages.h"

// A node's side of a listing.
namespace tierq {

// Bounds how long one request holds the event loop.
inline constexpr std::uint32_t kMaxListedKeys = 1024;

// Requires `request.max_count` in [1, kMaxListedKeys]. With `uncached_key`, a read that fails with kUnavailable ends
// the page early, and sets that to the page's `next_key`.
Result<ListRecords::Reply> list_node_records(const NodeState& node, const ListRecords& request,
                                             std::optional<Bytes>* uncached_key = nullptr);

// Takes those of `deletions` that are the node's latest records out of its key index.
void unlist_deleted_keys(const NodeState& node, const std::vector<Deletion>& deletions);

}  // namespace tierq
