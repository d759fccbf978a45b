#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "control/client/map_client.h"
#include "control/client/tenant_client.h"

namespace tierq {

// Gives a gateway its first map and tenant table from the nodes' copies, if no controller does. It applies them only if
// a majority of every group serves and has nothing that they lack, so the table has every acknowledged revocation.
// `node_addresses` are by node id, and one that is still valid suffices. Ends once the gateway has both.
Task<> load_state_from_nodes(MapClient& maps, TenantClient& tenants, std::uint64_t cluster_id,
                             std::vector<std::string> node_addresses);

// By node id. An unused id has an empty address.
std::vector<std::string> list_node_addresses(const ClusterMap& map);

}  // namespace tierq
