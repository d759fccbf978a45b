#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/client/admin_client.h"

namespace tierq {

// What an interrupted rollout needs to go on.
struct RolloutState {
  std::set<NodeId> finished_nodes;
  std::map<NodeId, Epoch> restarting_nodes;  // Their commands have succeeded. The value is the earlier `boot_epoch`.
  std::set<NodeId> maintenance_nodes;        // The rollout has put these into maintenance, or is about to.
  std::map<NodeId, Epoch> running_nodes;     // Their commands may still run. The value is as in `restarting_nodes`.
  std::set<NodeId> failed_nodes;             // Their last commands have failed, and may have left them down.

  // Tells the rollout's maintenance from that of others. 0 if the controllers store no owners: the rollout then relies
  // on the maintenance that a node already has.
  std::uint64_t owner_id = 0;
};

// Restarts every node that is up, one failure domain at a time, and each only when the leader judges that safe.
class Rollout {
 public:
  struct Options {
    std::function<std::string(const NodeStatus&)> get_domain;  // Nodes with equal values restart together.
    Duration max_downtime = 30min;  // From the start of a node's command until it is up again.
    Duration wait_timeout = 30min;  // For the next nodes to become safe to stop.

    // Makes the node restart, now or soon. Runs concurrently for the nodes of a domain, and ends by `deadline`:
    // with kDeadlineExceeded if the command still runs.
    std::function<Task<Status>(const NodeStatus& node, TimePoint deadline)> restart_node;

    // Yields the result of the `restart_node` of an earlier rollout. kAborted if that has failed or has not started.
    std::function<Task<Status>(NodeId node, Epoch boot_epoch, TimePoint deadline)> wait_for_command;

    std::function<Status(const RolloutState&)> save_state;
    std::function<void(const RolloutProgress&)> on_progress;
  };

  Rollout(AdminClient& admin, Options options, RolloutState state = {})
      : admin_(admin), runtime_(admin.get_runtime()), options_(std::move(options)), state_(std::move(state)) {}

  // Yields the nodes that were skipped because they are down. After a failure, a node that is down stays in
  // maintenance, and a new rollout can go on from the last saved state.
  Task<Result<std::vector<NodeId>>> restart_all_nodes();

 private:
  Task<Status> restart_domains();
  Task<Status> refresh_nodes();

  // The nodes of the first domain that are up and not restarted. Empty if there are none in any domain.
  [[nodiscard]] std::vector<NodeId> list_next_nodes() const;

  // Those whose commands have failed, that are down, and that the operator has not given up.
  [[nodiscard]] std::vector<NodeId> list_stopped_nodes() const;

  // Waits until some of the next nodes may stop, and puts them into maintenance. Yields none at the end of the rollout.
  Task<Result<std::vector<NodeId>>> acquire_nodes();
  Task<Status> start_maintenance(std::vector<NodeId> nodes);
  Task<Status> end_maintenance();

  Task<Status> restart_nodes(std::vector<NodeId> nodes);
  Task<Status> wait_for_earlier_commands();
  Status record_command_result(NodeId node, const Status& result);
  Task<Status> wait_for_restarts(TimePoint deadline);
  Task<Status> wait_for_votes();

  void set_activity(std::string activity);
  Task<> report_progress();

  AdminClient& admin_;
  Runtime& runtime_;
  Options options_;
  RolloutState state_;
  std::map<NodeId, NodeStatus> nodes_;
  RolloutProgress progress_;
};

}  // namespace tierq
