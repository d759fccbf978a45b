#pragma once

#include "control/client/store_state.h"

// Compares a volume that has versions which a state lacks with that state. Either the state was rolled back, and the
// volume may hold the only newer records, or the cluster has gone on in another history than the volume.
namespace tierq {

// A refused node that sends no heartbeat for this long has stopped.
inline constexpr Duration kRefusalRetention = 3s;

// The id that operators see and pass to `recover --incarnation`. That of the first incarnation is the cluster's.
inline std::uint64_t get_displayed_incarnation_id(const FeedCursor& cursor) {
  const std::uint64_t id = cursor.incarnation_id.value_or(0);
  return id != 0 ? id : cursor.cluster_id;
}

// Whether `map` has node `id`, with other storage than `store`.
bool has_other_store(const ClusterMap& map, NodeId id, const StoreState& store);

// Whether `map`, the last of `history`, shows that its cluster does not depend on `store`, the volume of node `id`:
// every group has voted in an epoch that the volume lacks, or the node has registered with another volume or another
// copy.
bool has_gone_on_without(const ClusterMap& map, const FeedHistory& history, NodeId id, const StoreState& store);

}  // namespace tierq
