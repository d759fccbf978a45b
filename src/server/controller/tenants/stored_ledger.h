#pragma once

#include <optional>

#include "control/client/usage_ledger.h"
#include "control/consensus/consensus_store.h"

// The usage ledger in the consensus store. Its encoding starts in the value of one key. What exceeds a transaction is
// in chunks under `key/VERSION/`, which are written first. Any number of controllers may save it concurrently.
namespace tierq {

struct StoredLedger {
  std::uint64_t cluster_id = 0;
  LedgerVersion version;
  UsageLedger ledger;
};

struct LoadedLedger {
  Revision revision = 0;               // Of `key`.
  std::optional<StoredLedger> stored;  // No value if it is missing or damaged.
};

Task<Result<LoadedLedger>> load_ledger(ConsensusStore& store, std::string key, TimePoint deadline);

// Yields the new revision of `key`. Fails with kAborted unless that key still has `revision`.
Task<Result<Revision>> save_ledger(ConsensusStore& store, std::string key, Revision revision, StoredLedger stored,
                                   TimePoint deadline);

}  // namespace tierq
