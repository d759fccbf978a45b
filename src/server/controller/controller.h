#pragma once

#include <memory>

#include "control/client/overview.h"
#include "control/consensus/consensus_store.h"
#include "runtime/runtime.h"
#include "server/controller/controller_config.h"

namespace tierq {

// The controller role. It runs until it is destroyed. One controller leads, and the others follow its log.
class Controller {
 public:
  // `runtime` and `store` outlive the controller. Fails if `config` is invalid or the address cannot be bound.
  static Result<std::unique_ptr<Controller>> start(const ControllerConfig& config, Runtime& runtime,
                                                   ConsensusStore& store);

  virtual ~Controller() = default;

  [[nodiscard]] virtual std::string get_address() const = 0;

  // Of the last leader that this controller knows, or empty.
  [[nodiscard]] virtual std::string get_leader_address() const = 0;

  // True from an election until this controller learns of its successor or loses the consensus store.
  [[nodiscard]] virtual bool is_leader() const = 0;

  // The last committed map that this controller knows. Updated in place from the event loop.
  [[nodiscard]] virtual const ClusterMap& get_map() const = 0;

  // These fail with kUnavailable unless this controller leads.
  virtual Result<ClusterStatus> get_status() = 0;
  virtual Result<Overview> get_overview(const OverviewQuery& query) = 0;

  // Like `get_overview`, but it waits in the leader's `QueryQueue`, and fails as busy if that is too long.
  virtual Task<Result<Overview>> wait_for_overview(OverviewQuery query) = 0;

  // The same, but a follower asks the leader.
  virtual Task<Result<Overview>> fetch_overview(OverviewQuery query) = 0;

  // Fails if no leader answers, or if the state has no node although etcd has keys of another `key_prefix`.
  virtual Task<Status> check_readiness() = 0;
};

}  // namespace tierq
