#pragma once

#include <span>
#include <vector>

#include "server/node/node_state.h"

namespace tierq {

// Ends once a `Storage::get` of any of `storage_keys` is unlikely to make the event loop wait for the device.
Task<> prefetch_index_keys(NodeState node, std::vector<Bytes> storage_keys);

// The storage keys of those records of `keys` that are not in the `RecordStore`'s own cache.
std::vector<Bytes> list_record_keys(const NodeState& node, MembershipInterval membership_interval,
                                    std::span<const Bytes> keys);

// As `prefetch_index_keys`, for the records of `keys` in the node's current groups.
Task<> prefetch_records(NodeState node, std::vector<Bytes> keys);

// The same for those records, and for the check of their shards by the `MembershipTable`.
Task<> prefetch_key_checks(NodeState node, std::vector<Bytes> keys);

// The same for a `RecordStore::scan_records` with these arguments.
Task<> prefetch_record_page(NodeState node, MembershipInterval membership_interval, const Bytes& begin,
                            std::size_t max_count);

// The same for a page of `kStepSize` records of `membership`, and for the check of their shards.
Task<> prefetch_page_checks(NodeState node, const Membership& membership, Bytes begin);

}  // namespace tierq
