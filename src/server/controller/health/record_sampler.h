#pragma once

#include "base/task.h"
#include "control/client/sample_messages.h"
#include "net/rpc/client.h"
#include "net/rpc/server.h"

namespace tierq {

// Asks a random member that is up, so a repeated request gets past one that fails. Reads `map` before its first
// suspension.
Task<> sample_records(rpc::Client& client, const ClusterMap& map, control::SampleRecords request,
                      rpc::Responder<control::SampleRecords> responder);

}  // namespace tierq
