#pragma once

#include "server/node/usage/usage_service.h"

namespace tierq {

// Measures the stored bytes, and sends the successor of the newest ledger to all nodes that answer. Each group with a
// majority of voting members is counted once, so the result does not depend on which members are down, behind or
// moving. Fails with kUnavailable if no group has a majority, or if a node stops answering meanwhile. `ledger` is this
// node's copy.
Task<Status> update_usage_ledger(NodeId self, MapClient& maps, LedgerVersion version, UsageLedger ledger);

}  // namespace tierq
