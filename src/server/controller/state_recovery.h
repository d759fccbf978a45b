#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/task.h"
#include "control/placement/group_quorum.h"
#include "net/rpc/client.h"
#include "server/controller/control_state.h"

namespace tierq {

// A process that takes no part in the recovery may have seen later versions than those that do, but not this many.
inline constexpr std::uint32_t kVersionGap = 1'000'000;

// Of the majority that has reserved a recovery, this many nodes remain after two losses.
inline constexpr std::size_t kMinSupporterCount = kGroupMajority - 2;

struct RecoveryInput {
  std::vector<StateSnapshot> snapshots;  // The controllers' own state, and then a backup if there is one.
  std::map<NodeId, std::string> node_addresses;
  bool allow_missing_nodes = false;
  bool replace_keys = false;
  std::uint64_t reservation_id = 0;  // No state with the versions that were reserved under it may have been proposed.
};

struct RecoveredState {
  StateSnapshot snapshot;  // Its history is not valid.
  Epoch epoch = 0;
  std::uint64_t replaced_cluster_id = 0;
  std::vector<std::string> unknown_tenants;
  std::vector<std::string> rekeyed_tenants;
};

// Asks the nodes for their copies of the map and the tenant table, and selects the newest of each that agrees with the
// most nodes, among those and `input.snapshots`. If groups have served under copies that have diverged, it merges them.
// The versions then skip all that any process can have seen. The nodes store a reservation of them, and nothing else
// changes. Fails with kUnavailable while too few nodes answer.
Task<Result<RecoveredState>> recover_state(rpc::Client& client, RecoveryInput input);

}  // namespace tierq
