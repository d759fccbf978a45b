#pragma once

#include <functional>

#include "runtime/signal.h"
#include "server/controller/leader.h"
#include "server/controller/log/election.h"
#include "server/controller/membership/node_prober.h"
#include "server/controller/recovery/recovery_service.h"
#include "server/controller/recovery/rollback_detector.h"
#include "server/controller/tenants/tenant_administrator.h"
#include "server/controller/tenants/tenant_remover.h"

namespace tierq {

// Follows the controllers' log, stands for election, and commits the leader's proposals while it holds a term.
class TermRunner {
 public:
  // What the answer to a waiting poll may depend on.
  enum class Change : std::uint8_t { kElection, kMap, kTenants, kTime };

  // `config`, `client` and `store` outlive this object.
  TermRunner(const ControllerConfig& config, rpc::Client& client, ConsensusStore& store,
             std::function<void(Change)> on_change);

  // Call once `config` has its advertised address.
  void start_terms();

  [[nodiscard]] bool is_leader() const;
  [[nodiscard]] bool is_rolled_back() const { return !state_.check_no_rollback().ok(); }
  [[nodiscard]] bool has_caught_up() const { return election_.has_caught_up(); }
  [[nodiscard]] const ReplicatedLog& get_log() const { return log_; }
  ControlState& get_state() { return state_; }
  RollbackDetector& get_rollback_detector() { return rollback_detector_; }
  RecoveryService& get_recovery() { return recovery_; }

  // These are null outside a term.
  NodeProber* find_prober() { return prober_ ? &*prober_ : nullptr; }
  Leader* find_leader() { return leader_ ? &*leader_ : nullptr; }
  TenantAdministrator* find_tenant_administrator() { return tenant_administrator_ ? &*tenant_administrator_ : nullptr; }

  // Call for a message whose sender had heard this controller.
  void record_contact() { last_contact_time_ = runtime_.now(); }

  // Call when the leader may have a new proposal.
  void notify_work() { work_signal_.notify(); }

 private:
  Task<> run_terms();
  void start_leader(Duration leaderless_time);
  Task<> run_term();
  Task<bool> renew_term();
  [[nodiscard]] bool may_have_later_format_entries();
  Task<bool> cut_log();
  void stage_observations();
  std::optional<Proposal> take_proposal();
  Task<bool> verify_suspicions();
  Task<bool> append_change(StateChange change);
  Task<bool> commit_proposal(Proposal proposal);
  [[nodiscard]] bool is_isolated() const;
  void run_tick();
  void age_epochs(TimePoint now);

  const ControllerConfig& config_;
  Runtime& runtime_;
  rpc::Client& client_;
  std::function<void(Change)> on_change_;
  ControlState state_;
  ReplicatedLog log_;
  Election election_;
  std::optional<Leader> leader_;
  TimePoint last_contact_time_;
  TimePoint leading_tick_time_ = kNever;  // The last tick of this term with a valid lease.
  TimePoint last_tick_time_;
  Epoch aging_epoch_ = 0;  // Becomes `min_write_epoch` once it is `write_timeout` old.
  TimePoint aging_start_time_;
  std::uint64_t term_id_ = 0;
  Signal work_signal_;
  RollbackDetector rollback_detector_{runtime_, state_, work_signal_};
  RecoveryService recovery_{client_, state_, rollback_detector_, work_signal_};
  std::optional<TenantRemover> remover_;  // Set while `leader_` is, like the next two.
  std::optional<NodeProber> prober_;
  std::optional<TenantAdministrator> tenant_administrator_;
  Timer tick_timer_;
  TaskScope scope_;
};

}  // namespace tierq
