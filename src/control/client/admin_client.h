#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/task.h"
#include "control/client/cluster_access.h"
#include "control/client/disk_messages.h"
#include "control/client/group_messages.h"
#include "control/client/overview.h"
#include "control/client/service_record.h"
#include "control/client/tenant_change.h"
#include "net/rpc/client.h"

namespace tierq {

class ControllerLink;
struct RecordSample;
struct StopVerdict;

enum class NodeAction : std::uint8_t {
  kDrain,        // Moves the node's slots to other nodes.
  kUndrain,      // Lets the node hold slots again.
  kRemove,       // Frees the id of a stopped node that holds no slots.
  kDeclareLost,  // Drains a node that is down, and lets its groups go on without a read quorum of their members.
  kMaxValue = kDeclareLost,
};

// The operator's decisions on which volumes a recovery uses.
struct RecoveryScope {
  std::vector<NodeId> lost_nodes;  // Lost for good. The recovery neither asks nor waits for them.

  // Lets the recovery leave out the volumes of other histories. The first incarnation has the cluster's id.
  std::optional<std::uint64_t> incarnation_id;

  // Whether the operator has restored volumes from snapshots. No value if the operator has not said.
  std::optional<bool> are_volumes_restored;
};

struct RecoveryResult {
  bool was_needed = false;  // False if no process has seen a state that the controllers lack. Nothing has changed then.
  Epoch epoch = 0;
  std::uint32_t node_count = 0;
  std::uint32_t tenant_count = 0;
  std::vector<std::string> unknown_tenants;  // Created for ids that the nodes' records have, but no tenant table.
  std::vector<std::string> rekeyed_tenants;  // Have new keys, because their earlier ones may have been revoked.
  std::uint64_t incarnation_id = 0;
  std::vector<NodeId> refused_nodes;      // Their volumes are of another history.
  std::vector<std::string> kept_tenants;  // The volumes have them, although a later state has removed them.
  bool has_restored_groups = false;       // Their lifecycle rules, ACLs and CORS rules are disabled.
};

// Administers a cluster through its leading controller. Every call finds the leader and retries across failovers for
// up to `timeout`. A change is applied at most once; after kUnavailable it may or may not have been applied. A wrong
// token fails with kUnauthenticated. Calls may run concurrently, and the client outlives them.
class AdminClient {
 public:
  AdminClient(Runtime& runtime, const ClusterAccess& access, Duration timeout = 10s);
  ~AdminClient();

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }

  Task<Result<ClusterStatus>> get_status();

  // Reflects every failure from before the call, which `get_status` can miss for a second. Takes up to that long.
  Task<Result<ClusterStatus>> get_confirmed_status();
  Task<Result<Overview>> get_overview(OverviewQuery query);
  Task<Result<ServiceHistory>> get_service_history(std::string tenant_name, TimeRange range);
  Task<Result<std::optional<double>>> get_credit_units(TenantId tenant);  // No value if no sequencer knows the tenant.
  Task<Result<std::string>> get_leader_address();
  Task<Result<ClusterMap>> fetch_map();

  // Applies all of `changes` in order or none, and returns the tenant of each change, with its keys. A batch may hold
  // up to `kMaxTenantCount` changes. Fails with kFailedPrecondition if it raises the reservations to more than
  // `kMaxReservedFraction` of the capacity. Succeeds only once enough nodes have stored the change.
  Task<Result<std::vector<Tenant>>> change_tenants(std::vector<TenantChange> changes, TenantChangeOptions options = {});

  Task<Result<Tenant>> add_tenant(std::string name, TenantPolicy policy);
  Task<Result<Tenant>> get_tenant(std::string name);
  Task<Result<std::vector<Tenant>>> list_tenants();                   // In order of id.
  Task<Result<std::map<TenantId, TenantTerms>>> list_tenant_terms();  // Omits default terms.

  Task<Result<std::vector<NodeStatus>>> list_nodes();  // In order of id.
  Task<Status> change_node(NodeId node, NodeAction action);

  Task<Result<std::vector<DiskStatus>>> list_disks(std::optional<NodeId> node);  // In order of id.
  Task<Status> change_disk(DiskId disk, DiskAction action);

  // Delays the repair of `node` until it has been down for `max_downtime`, each time. No value ends the maintenance.
  // Fails with kFailedPrecondition if `check_stop` would find an obstacle. With an `owner_id`, this changes no other
  // owner's maintenance.
  Task<Status> set_maintenance(NodeId node, std::optional<Duration> max_downtime, std::uint64_t owner_id = 0);

  Task<Result<StopVerdict>> check_stop(std::vector<NodeId> nodes);
  Task<Status> report_rollout(RolloutProgress progress);

  // Of one page of the records of `group`, from the key `begin` on.
  Task<Result<RecordSample>> sample_records(GroupId group, Bytes begin);

  // A pause stops new moves, except those of repair and draining.
  Task<Status> set_rebalance_paused(bool paused);

  Task<Status> change_repair_settings(RepairOverrides change, bool resets_others = false);

  Task<Result<std::vector<LostGroup>>> list_lost_groups();

  // Irreversible: each group goes on with the records of its survivors. Fails unless all are lost and await no node.
  Task<Status> abandon_groups(std::vector<GroupId> groups);

  // Switches the cluster to the current storage format, for good. Fails with kFailedPrecondition while a process runs
  // that the cluster would then refuse.
  Task<Status> finalize_upgrade();

  // Returns the controllers' whole state, which includes the tenants' keys.
  Task<Result<Bytes>> fetch_backup();

  // Rebuilds a state that was rolled back or lost from the nodes' copies, and from `backup` unless it is empty. Waits
  // for every node that is not out, or with `allow_missing_nodes` for a majority of each group. If the newest tenant
  // table is unreadable, it fails, or with `replace_keys` gives all tenants of an older one new keys.
  Task<Result<RecoveryResult>> recover_state(Bytes backup, bool allow_missing_nodes, bool replace_keys = false,
                                             RecoveryScope scope = {});

  // Lets a node join with its shards, but without its records, after it has followed another history of this
  // or an earlier incarnation. Fails with kFailedPrecondition for a foreign volume.
  Task<Status> adopt_node(NodeId node);

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> call_leader(Request request);

  Runtime& runtime_;
  rpc::Client client_;
  std::unique_ptr<ControllerLink> link_;
  Duration timeout_;
};

}  // namespace tierq
