#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "control/client/clock_monitor.h"
#include "control/client/cluster_access.h"
#include "control/client/node_delay_table.h"
#include "control/client/node_wall_clock.h"
#include "control/client/retry_budget.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/client.h"
#include "net/rpc/server.h"

namespace tierq {

class ControllerLink;
class FeedSource;
class ReadBarrier;
struct FeedUpdate;
struct PreparedIncarnation;

// What differs from the map of the previous listener call. An id may be listed more than once.
struct MapChanges {
  bool is_replaced = false;  // Anything may differ, and the lists are incomplete.
  std::vector<NodeId> nodes;
  std::vector<GroupId> groups;  // Their `Group` value changed. A node's restart is listed in `nodes` alone.
};

// The name of a node's `rpc::Server`, which the handshake verifies. With a `Lineage::incarnation_id` other than 0, only
// a node of that incarnation has the name.
inline std::string get_server_name(NodeId node, std::uint64_t incarnation_id = 0) {
  return "node-" + std::to_string(node) + (incarnation_id != 0 ? "/" + std::to_string(incarnation_id) : "");
}

// Keeps a process's copy of the cluster map current. Updates come from the controllers, and from nodes when the
// controllers are unreachable. The epoch never decreases.
class MapClient {
 public:
  // With `requires_groups`, the first map is one that has groups.
  MapClient(rpc::Client& client, const ClusterAccess& access, bool requires_groups = false);
  ~MapClient();

  // Updated in place from the event loop, so references into it are invalid after a suspension. Its epoch is 0 until
  // the first map arrives.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }

  // `listener` runs after every change, before any other event. It must stay callable while the event loop runs.
  void add_listener(std::function<void()> listener);

  // For listeners, to spare them a scan of all groups.
  [[nodiscard]] const MapChanges& get_changes() const { return changes_; }

  // Requires `node` to be in the map. Constant time.
  rpc::Peer& get_node_peer(NodeId node);

  // The nodes that are up in the map, although this process's last calls to them have failed. Pings them, so that
  // a node leaves the list once it answers again.
  std::vector<NodeId> list_failing_nodes();

  // Takes the monotonic clock of `node` from one of its replies, and tells the runtime if its own may have stalled.
  void record_node_time(NodeId node, std::optional<Duration> node_time);

  // Unlike `Runtime::may_have_stalled_since`, this ignores the first reply of a node. So it suffices only for a caller
  // whose replies since `start` include one from a node that had replied before.
  [[nodiscard]] bool has_stalled_since(TimePoint start) const { return stall_time_ > start; }

  // See `CommitRecord::Reply::revokes_leases`.
  void record_lease_revocation(TenantId tenant) { lease_revocation_times_[tenant] = client_.get_runtime().now(); }
  [[nodiscard]] TimePoint get_lease_revocation_time(TenantId tenant) const;

  // The process's membership lease; see control/placement/salvage.h. It is required before the upgrade is finalized
  // too, because a process that is cut off does not learn of the finalization.
  void extend_lease(TimePoint expiry) { lease_expiry_ = std::max(lease_expiry_, expiry); }
  [[nodiscard]] bool lacks_lease(TimePoint now) const { return now >= lease_expiry_; }

  // From now on, the leases of nodes count only while this process has one too. See `LeaseRenewer`.
  void require_own_lease() { requires_own_lease_ = true; }
  [[nodiscard]] bool trusts_leases() const { return !requires_own_lease_ || !lacks_lease(client_.get_runtime().now()); }

  // Whether the lease of `node` counts for a read that has started, and that has the group epoch of the current map.
  [[nodiscard]] bool trusts_lease(NodeId node) const {
    return !requires_own_lease_ || (map_.nodes[node].up && trusts_leases());
  }

  // Of a node: an earlier process of it may still serve reads under a lease. See `PredecessorTracker`.
  void set_predecessor_lease_expiry(TimePoint expiry) { predecessor_lease_expiry_ = expiry; }
  [[nodiscard]] bool has_leased_predecessor() const { return client_.get_runtime().now() < predecessor_lease_expiry_; }

  // While this is not null, each attempt of a lookup or listing must pass it first.
  [[nodiscard]] ReadBarrier* get_read_barrier() const { return read_barrier_; }
  void set_read_barrier(ReadBarrier* barrier) { read_barrier_ = barrier; }

  [[nodiscard]] std::uint64_t get_incarnation_id() const;

  [[nodiscard]] rpc::Client& get_client() const { return client_; }
  NodeWallClock& get_node_wall_clock() { return node_wall_clock_; }
  RetryBudget& get_retry_budget() { return retry_budget_; }
  NodeDelayTable& get_node_delays() { return node_delays_; }
  [[nodiscard]] ControllerLink& get_controller_link() const;

  // Starts an exchange with `node` after which both have the newer of their two maps. Returns at once, and does
  // nothing while an exchange with that node is running.
  void synchronize_with(NodeId node);

  // Answers other processes' `synchronize_with`. Called by nodes.
  void register_handlers(rpc::Server& server);

  // For a node's stored copy of the map: the source to save from, and the way to load.
  FeedSource& get_feed();
  void apply_update(const FeedUpdate& update);
  void set_prepared_incarnation(const PreparedIncarnation& prepared);  // See `FeedReader`.

  // See `FeedWatcher::get_refusal`.
  [[nodiscard]] const Status& get_refusal() const;

 private:
  class Updater;

  rpc::Client& client_;
  ClusterMap map_;
  MapChanges changes_;
  RetryBudget retry_budget_;
  NodeDelayTable node_delays_{client_.get_runtime()};
  ClockMonitor clock_monitor_;
  NodeWallClock node_wall_clock_{client_.get_runtime().get_wall_time().time_since_epoch(), client_.get_runtime().now()};
  absl::flat_hash_map<TenantId, TimePoint> lease_revocation_times_;
  TimePoint stall_time_ = TimePoint::min();
  TimePoint lease_expiry_ = TimePoint::min();
  TimePoint predecessor_lease_expiry_ = TimePoint::min();
  bool requires_own_lease_ = false;
  ReadBarrier* read_barrier_ = nullptr;
  std::vector<rpc::Peer*> peers_;  // By node id; null until first use.
  std::vector<std::function<void()>> listeners_;
  std::unique_ptr<Updater> updater_;
};

}  // namespace tierq
