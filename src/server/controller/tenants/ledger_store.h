#pragma once

#include "control/client/ledger_reader.h"
#include "control/consensus/consensus_store.h"
#include "server/controller/log/control_state.h"

namespace tierq {

// The leader's copy of the usage ledger. While groups are frozen, their nodes miss the ledger, so it is also kept in
// the consensus store. They get it from there even if every process that knew it has stopped before their return.
class LedgerStore {
 public:
  // `client`, `store` and `state`, whose map has groups, outlive this object.
  LedgerStore(rpc::Client& client, ConsensusStore& store, const std::string& key_prefix, ControlState& state);

  LedgerReader& get_reader() { return reader_; }

 private:
  Task<> maintain_stored_ledger();

  // These yield the revision of the key.
  Task<Result<Revision>> load_ledger();
  Task<Result<Revision>> save_ledger(Revision revision);

  Runtime& runtime_;
  ConsensusStore& store_;
  std::string key_;
  const ClusterMap& map_;
  LedgerReader reader_;
  LedgerVersion stored_version_;
  TaskScope tasks_;
};

}  // namespace tierq
