#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/task.h"
#include "control/client/admin_client.h"
#include "net/rpc/client.h"
#include "server/controller/log/control_state.h"

namespace tierq {

struct RecoveryInput {
  std::vector<StateSnapshot> snapshots;  // The controllers' own state, and then a backup if there is one.
  std::map<NodeId, std::string> node_addresses;
  std::map<NodeId, std::uint64_t> process_ids;  // Of the same nodes.
  std::set<NodeId> restored_nodes;              // Their volumes become current, although they are older copies.
  bool allow_missing_nodes = false;
  bool replace_keys = false;
  RecoveryScope scope;
  std::uint64_t incarnation_id = 0;  // Of the recovered state. No state with it may have been proposed.
};

struct RecoveredState {
  StateSnapshot snapshot;
  std::vector<NodeId> excluded_nodes;
  std::vector<std::string> unknown_tenants;
  std::vector<std::string> rekeyed_tenants;
  std::vector<std::string> kept_tenants;
  bool has_restored_groups = false;
};

// Asks the nodes for their copies of the map and the tenant table, selects the newest of one history among those and
// `input.snapshots`, and prepares the nodes of that history for the new incarnation. Nothing else changes. Fails with
// kUnavailable while too few nodes answer, and with kFailedPrecondition if the operator must decide something.
Task<Result<RecoveredState>> recover_state(rpc::Client& client, RecoveryInput input);

}  // namespace tierq
