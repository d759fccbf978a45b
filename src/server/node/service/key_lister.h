#pragma once

#include "server/node/node_state.h"
#include "storage/protocol/messages.h"

// A node's side of a listing.
namespace tierq {

Result<ListRecords::Reply> list_node_records(const NodeState& node, const ListRecords& request);

// Takes those of `deletions` that are the node's latest records out of its key index.
void unlist_deleted_keys(const NodeState& node, const std::vector<Deletion>& deletions);

}  // namespace tierq
