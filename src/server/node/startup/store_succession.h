#pragma once

#include <vector>

#include "storage/store/node_metadata.h"

// How a node's storage and its processes relate to those that the map records.
namespace tierq {

// Whether `map` records other storage for the node of `metadata`.
bool is_store_superseded(const ClusterMap& map, const NodeMetadata& metadata);

// Returns `StoreState::process_ids` for a new process of `node`. `stored_map` is the map that `storage` holds.
std::vector<std::uint64_t> make_process_ids(Storage& storage, const ClusterMap& stored_map, NodeId node,
                                            std::uint64_t random_bits);

// `batch` must be durable before the process registers.
void stage_process_ids(WriteBatch& batch, const std::vector<std::uint64_t>& process_ids);

}  // namespace tierq
