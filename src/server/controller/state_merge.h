#pragma once

#include <set>
#include <vector>

#include "control/client/feed.h"
#include "control/client/tenant_table.h"
#include "control/placement/cluster_map.h"

// Combines copies of the state that have diverged since a rollback, for a recovery.
namespace tierq {

// A group acts under a map only after a majority has stored it, so it has acted under at most one of the two maps.
// Takes the groups of `other` that have more members in `other_nodes` than they have in `map_nodes` according to `map`.
// Each set has the nodes that stored an epoch which only that map contains.
void merge_maps(ClusterMap& map, const std::set<NodeId>& map_nodes, const ClusterMap& other,
                const std::set<NodeId>& other_nodes);

// The epoch of an operator's drain, undrain or removal of `node` has a term id of its own, so that the lineage records
// the command. Nodes of version 0.5.0 store that too, but no new field of the map. The id is even, unlike that of a
// leader's term, and has `node` in bits 1 to 16.
std::uint64_t draw_node_change_id(Random& random, NodeId node);

// The nodes that an operator has changed in the epochs of `history` that `base` lacks.
std::set<NodeId> list_changed_nodes(const FeedHistory& history, const FeedHistory& base);

// Makes those of `nodes` that `map` has draining if `source` has drained or removed them, and otherwise not.
void copy_drains(ClusterMap& map, const std::vector<NodeInfo>& source, const std::set<NodeId>& nodes);

struct MergedTenants {
  TenantDelta snapshot;
  std::set<TenantId> disputed_key_ids;  // A table has other keys for these tenants, and so may have revoked theirs.
};

// Keeps the tenants whose id has the same name in all `tables` that have assigned it. Any other id may hold the objects
// of two owners, or its keys were revoked. Where they differ otherwise, the first table wins.
MergedTenants merge_tenant_tables(const std::vector<TenantTable>& tables);

}  // namespace tierq
