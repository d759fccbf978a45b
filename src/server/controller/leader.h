#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "control/client/group_messages.h"
#include "control/client/job_table.h"
#include "control/client/upgrade_messages.h"
#include "net/rpc/server.h"
#include "server/controller/health/activity_monitor.h"
#include "server/controller/health/health_monitor.h"
#include "server/controller/health/status_confirmer.h"
#include "server/controller/lease_grantor.h"
#include "server/controller/membership/map_manager.h"
#include "server/controller/membership/node_prober.h"
#include "server/controller/query_queue.h"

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
  Leader(const ControllerConfig& config, rpc::Client& client, const ControlState& state, const NodeProber& prober,
         Duration leaderless_time);

  MapManager& get_maps() { return maps_; }
  HealthMonitor& get_health() { return health_; }
  ActivityMonitor& get_activity() { return activity_; }
  LeaseGrantor& get_leases() { return leases_; }
  StatusConfirmer& get_confirmer() { return confirmer_; }
  QueryQueue& get_queries() { return queries_; }
  JobTable& get_jobs() { return jobs_; }

  // Passes `callback` a status that is computed after this call. All callbacks that are waiting by then share it.
  using StatusCallback = absl::AnyInvocable<void(const ClusterStatus&)>;
  void request_status(StatusCallback callback);

  // Returns no value if nothing is due.
  std::optional<Proposal> take_proposal();

  // Queues an administrative change. If the term ends first, the request gets no reply and its client repeats it.
  // It succeeds once the holders of a majority of all slots have stored its epoch. A node stores only one history, so
  // no leader with a copy of etcd can then complete a change, and a restoration of etcd does not go unnoticed.
  template <typename Request>
  void queue_request(Request request, rpc::Responder<Request> responder) {
    if (requests_.size() + pending_replies_.size() >= kMaxQueuedRequestCount) {
      responder.send_error(absl::UnavailableError("the controller's queue of administrative requests is full"));
      return;
    }
    requests_.emplace_back([this, request = std::move(request), responder] {
      PendingReply reply{.send_reply = [responder](const Status& status) {
        status.ok() ? responder.send_reply({}) : responder.send_error(status);
      }};
      if (!state_.has_applied(request.request_id)) return make_proposal(plan_change(request), std::move(reply));
      queue_reply(std::move(reply));
      return std::optional<Proposal>();
    });
  }

  // Answers the committed requests that enough nodes have stored, or whose wait has timed out.
  void send_due_replies();

  // Forgets a removed tenant whose keys are all deleted.
  void finish_removal(TenantId tenant) { collected_tenants_.insert(tenant); }

 private:
  static constexpr std::size_t kMaxQueuedRequestCount = 1024;

  struct PendingReply {
    Epoch epoch = 0;
    TimePoint deadline;
    std::function<void(const Status&)> send_reply;
  };

  Result<StateChange> plan_change(const control::ChangeNode& request);
  Result<StateChange> plan_change(const control::ChangeDisk& request);
  Result<StateChange> plan_change(const control::AbandonGroups& request);
  Result<StateChange> plan_change(const control::FinalizeUpgrade& request);
  [[nodiscard]] Result<StateChange> plan_change(const control::SetMaintenance& request) const;
  [[nodiscard]] Result<StateChange> plan_change(const control::PauseRebalance& request) const;
  [[nodiscard]] Result<StateChange> plan_change(const control::ChangeRepairSettings& request) const;

  // Replies itself if `change` is an error.
  std::optional<Proposal> make_proposal(Result<StateChange> change, PendingReply reply);
  void queue_reply(PendingReply reply);
  [[nodiscard]] Status check_stored(const PendingReply& reply) const;

  const ControllerConfig& config_;
  Runtime& runtime_;
  const ControlState& state_;
  const NodeProber& prober_;
  MapManager maps_;
  HealthMonitor health_;
  ActivityMonitor activity_;
  StatusConfirmer confirmer_{maps_.get_map(), runtime_};
  LeaseGrantor leases_{state_.get_map()};
  QueryQueue queries_{runtime_};
  JobTable jobs_;
  std::vector<StatusCallback> status_callbacks_;
  std::set<TenantId> collected_tenants_;
  std::deque<absl::AnyInvocable<std::optional<Proposal>()>> requests_;
  std::deque<PendingReply> pending_replies_;
};

}  // namespace tierq
