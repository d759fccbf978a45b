#pragma once

#include "base/task.h"
#include "control/client/credit_messages.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/client.h"
#include "net/rpc/server.h"

namespace tierq {

// Answers with the first credit that a member of the tenant's group reports. Reads `map` before its first suspension.
Task<> forward_credit_query(rpc::Client& client, const ClusterMap& map, control::GetTenantCredit request,
                            rpc::Responder<control::GetTenantCredit> responder);

}  // namespace tierq
