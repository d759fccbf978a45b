#pragma once

#include <map>
#include <string>

#include "control/client/cluster_status.h"
#include "net/rpc/server.h"

namespace tierq {

// Decides which releases a controller serves, and tracks the blockers: the running processes that a finalized cluster
// would refuse. Safety does not rest on that list. A process that it misses is refused after the finalization.
class UpgradeTracker {
 public:
  // `map` outlives this object.
  UpgradeTracker(Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  // Records the sender as a blocker, and fails if the cluster does not accept its release.
  Status check_request(const rpc::EarlierReleaseRequest& request);

  // Call at every tick. Only a leader hears from all processes.
  void update_role(bool is_leader);

  [[nodiscard]] UpgradeStatus get_status() const;

  // Fails with kFailedPrecondition and names the blockers, or with kUnavailable while some may be unknown.
  [[nodiscard]] Status check_finalizable() const;

 private:
  Runtime& runtime_;
  const ClusterMap& map_;
  TimePoint leading_since_ = kNever;
  std::map<std::string, TimePoint> blocker_expiries_;  // By description.
};

}  // namespace tierq
