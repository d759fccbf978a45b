#pragma once

#include <string>

#include "control/consensus/consensus_store.h"

namespace tierq {

// A compaction discards the history of all keys, which another application's watches and reads may need. So this fails
// with kFailedPrecondition, and names the key, if `store` has one that belongs neither to the cluster with `key_prefix`
// nor to another cluster's log. Any other error means that the store did not answer.
Task<Status> check_no_foreign_keys(ConsensusStore& store, std::string key_prefix, TimePoint deadline);

}  // namespace tierq
