#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <set>

#include "net/rpc/server.h"
#include "server/controller/activity_monitor.h"
#include "server/controller/health_monitor.h"
#include "server/controller/map_manager.h"
#include "server/controller/status_confirmer.h"
#include "server/controller/storage_quotas.h"

namespace tierq {

// A change to commit, and the reply to send once it is committed.
struct Proposal {
  StateChange change;
  absl::AnyInvocable<void()> send_reply;
};

// The decisions of one term. It performs no I/O to the consensus store: its owner commits each proposal before it asks
// for the next, and destroys the leader if that fails.
class Leader {
 public:
  Leader(const ControllerConfig& config, Runtime& runtime, const ControlState& state, Duration leaderless_time);

  MapManager& get_maps() { return maps_; }
  HealthMonitor& get_health() { return health_; }
  ActivityMonitor& get_activity() { return activity_; }
  StorageQuotas& get_quotas() { return quotas_; }
  StatusConfirmer& get_confirmer() { return confirmer_; }

  // Returns no value if nothing is due.
  std::optional<Proposal> take_proposal();

  // Queues an administrative change. If the term ends first, the request gets no reply and its client repeats it.
  template <typename Request>
  void queue_request(Request request, rpc::Responder<Request> responder) {
    if (requests_.size() >= kMaxQueuedRequestCount) {
      responder.send_error(absl::UnavailableError("the controller's queue of administrative requests is full"));
      return;
    }
    requests_.emplace_back(
        [this, request = std::move(request), responder] { return propose_change(request, responder); });
  }

  // Forgets a removed tenant whose keys are all deleted.
  void finish_removal(TenantId tenant) { collected_tenants_.insert(tenant); }

 private:
  static constexpr std::size_t kMaxQueuedRequestCount = 1024;

  // These reply themselves if there is nothing to commit.
  std::optional<Proposal> propose_change(const control::ChangeNode& request,
                                         rpc::Responder<control::ChangeNode> responder);
  std::optional<Proposal> propose_change(const control::SetMaintenance& request,
                                         rpc::Responder<control::SetMaintenance> responder);
  std::optional<Proposal> propose_change(const control::PauseRebalance& request,
                                         rpc::Responder<control::PauseRebalance> responder);
  std::optional<Proposal> propose_change(const control::ChangeRepairSettings& request,
                                         rpc::Responder<control::ChangeRepairSettings> responder);

  const ControllerConfig& config_;
  Runtime& runtime_;
  const ControlState& state_;
  MapManager maps_;
  HealthMonitor health_;
  ActivityMonitor activity_;
  StorageQuotas quotas_{state_, health_.get_storage()};
  StatusConfirmer confirmer_{maps_.get_map(), runtime_};
  std::set<TenantId> collected_tenants_;
  std::deque<absl::AnyInvocable<std::optional<Proposal>()>> requests_;
};

}  // namespace tierq
