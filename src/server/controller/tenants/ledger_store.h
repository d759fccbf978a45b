#pragma once

#include "control/client/ledger_reader.h"
#include "control/consensus/consensus_store.h"
#include "server/controller/log/control_state.h"

namespace tierq {

// A controller's copy of the usage ledger. While groups are frozen, their nodes miss the ledger, so it is also kept in
// the consensus store. They get it from there even if every process that knew it has stopped before their return.
// Followers do the same as the leader, since any of them may be the only one that reaches the nodes.
class LedgerStore {
 public:
  // `client`, `store` and `state`, whose map has groups, outlive this object. `find_leader` returns null in the leader.
  LedgerStore(rpc::Client& client, ConsensusStore& store, const std::string& key_prefix, ControlState& state,
              LedgerReader::ControllerFinder find_leader);

  LedgerReader& get_reader() { return reader_; }

  // False once the state is that of another cluster or incarnation.
  [[nodiscard]] bool matches_state() const;

 private:
  [[nodiscard]] std::uint64_t get_incarnation_id() const;
  Task<> maintain_stored_ledger();

  // Yields the revision of the key.
  Task<Result<Revision>> adopt_stored_ledger();

  Runtime& runtime_;
  ConsensusStore& store_;
  std::string key_;
  ControlState& state_;
  std::uint64_t cluster_id_ = state_.get_map().cluster_id;
  std::uint64_t incarnation_id_ = get_incarnation_id();
  LedgerReader reader_;
  LedgerVersion stored_version_;
  TaskScope tasks_;
};

}  // namespace tierq
