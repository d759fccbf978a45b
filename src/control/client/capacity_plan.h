#pragma once

#include <set>

#include "control/client/admin_client.h"
#include "control/client/repair_estimate.h"

// What a loss or an addition of nodes would do to a cluster. Nothing here changes the cluster.
namespace tierq {

struct ClusterSnapshot {
  ClusterMap map;
  Overview overview;  // With its nodes and history.
  SlotCost slot_cost;
};

// Reads the records of a few groups. Waits up to a minute until the leader knows what the cluster stores.
Task<Result<ClusterSnapshot>> fetch_snapshot(AdminClient& admin);

// Rates are in I/O units per second.
struct CapacityPlan {
  // Right after the loss, with the nodes that are down already.
  std::uint32_t unwritable_group_count = 0;
  std::uint32_t interrupted_group_count = 0;  // These take writes again once they have temporary members.
  std::uint32_t unreadable_group_count = 0;   // These have fewer shards left than restore a stripe.

  double capacity = 0;
  std::vector<std::string> shedding;  // A prefix of `kSheddingOrder`.

  std::uint32_t unplaced_slot_count = 0;  // No node can take these, so their groups stay short of a member.
  std::uint64_t moved_bytes = 0;          // Rebuilt, or moved to the new nodes.
  std::int64_t free_bytes = 0;            // After that. Negative if the data does not fit.
  Duration duration{};                    // Of the repair from its start, or of the rebalancing.
};

CapacityPlan plan_loss(const ClusterSnapshot& cluster, const std::set<NodeId>& lost_nodes);

// The new nodes are like the mean of the nodes that are up.
CapacityPlan plan_addition(const ClusterSnapshot& cluster, std::size_t node_count);

}  // namespace tierq
