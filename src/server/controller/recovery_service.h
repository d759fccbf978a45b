#pragma once

#include <optional>

#include "net/rpc/client.h"
#include "server/controller/leader.h"
#include "server/controller/rollback_detector.h"
#include "server/controller/state_recovery.h"

namespace tierq {

// Fails with kInvalidArgument unless `input` is an intact file of `tierq backup`.
Result<StateSnapshot> decode_backup(std::string_view input);

// Answers the leader's requests for a backup and for a recovery. One recovery runs at a time.
class RecoveryService {
 public:
  // `signal` is notified when `take_proposal` has a value.
  RecoveryService(rpc::Client& client, ControlState& state, const RollbackDetector& detector, Signal& signal)
      : client_(client), state_(state), detector_(detector), signal_(signal) {}

  Result<control::ReadBackup::Reply> read_backup(const control::ReadBackup& request);
  Result<EmptyReply> write_backup(const control::WriteBackup& request);

  // A request during a recovery takes over its reply.
  void start_recovery(const control::RecoverState& request, rpc::Responder<control::RecoverState> responder);
  void cancel_recovery();

  // The change that answers a request, as written by the term `term_id`. After a rollback, it installs the new state.
  std::optional<Proposal> take_proposal(std::uint64_t term_id);

 private:
  Task<> run_recovery(control::RecoverState request);

  rpc::Client& client_;
  ControlState& state_;
  const RollbackDetector& detector_;
  Signal& signal_;
  std::uint64_t download_id_ = 0;
  Bytes download_;
  Bytes upload_;
  std::uint64_t request_id_ = 0;
  std::uint64_t reservation_id_ = 0;  // Kept until a proposal, so that attempts that fail consume no further epochs.
  std::optional<rpc::Responder<control::RecoverState>> responder_;  // Set during a recovery.
  std::optional<RecoveredState> recovered_;
  std::optional<rpc::Responder<control::RecoverState>> unneeded_request_;
  TaskScope scope_;
};

}  // namespace tierq
