#pragma once

#include <optional>

#include "net/rpc/client.h"
#include "server/controller/leader.h"
#include "server/controller/recovery/rollback_detector.h"
#include "server/controller/recovery/state_recovery.h"

namespace tierq {

// Fails with kInvalidArgument unless `input` is an intact file of `tierq backup`.
Result<StateSnapshot> decode_backup(std::string_view input);

// Answers the leader's requests for a backup, a recovery and an adoption. One recovery runs at a time.
class RecoveryService {
 public:
  // `signal` is notified when `take_proposal` has a value.
  RecoveryService(rpc::Client& client, ControlState& state, const RollbackDetector& detector, Signal& signal)
      : client_(client), state_(state), detector_(detector), signal_(signal) {}

  Result<control::ReadBackup::Reply> read_backup(const control::ReadBackup& request);
  Result<EmptyReply> write_backup(const control::WriteBackup& request);

  // A repetition of the running recovery's request takes over its reply. Another request replaces that recovery, unless
  // it is proposed already.
  void start_recovery(const control::RecoverState& request, rpc::Responder<control::RecoverState> responder);
  void cancel_recovery();

  void start_adoption(NodeId node, rpc::Responder<control::AdoptNode> responder);

  // Call for each heartbeat that is refused. Prepares `node` if it is a `RollbackDetector::is_late_member`.
  void prepare_late_member(NodeId node);

  // The change that answers a request. After a rollback, it installs the new state.
  std::optional<Proposal> take_proposal();

 private:
  [[nodiscard]] Result<StateChange> plan_stop(const RecoveryScope& scope) const;
  [[nodiscard]] RecoveryResult describe_state(bool was_needed) const;
  rpc::Peer& get_peer(NodeId node);
  Task<> run_recovery(control::RecoverState request);
  Task<> run_adoption(NodeId node, rpc::Responder<control::AdoptNode> responder);

  rpc::Client& client_;
  ControlState& state_;
  const RollbackDetector& detector_;
  Signal& signal_;
  std::uint64_t download_id_ = 0;
  Bytes download_;
  Bytes upload_;
  std::uint64_t request_id_ = 0;
  std::uint64_t incarnation_id_ = 0;  // Shared by the attempts of one request, up to the first that is proposed.
  std::optional<rpc::Responder<control::RecoverState>> responder_;  // Set during a recovery.
  std::optional<RecoveredState> recovered_;
  std::optional<Proposal> preliminary_proposal_;  // For a request that has found no rollback.
  TaskScope scope_;
};

}  // namespace tierq
