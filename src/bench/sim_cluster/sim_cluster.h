#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/client/admin_client.h"
#include "control/consensus/memory_consensus.h"
#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "server/controller/controller.h"
#include "server/gateway/gateway.h"
#include "server/node/node.h"

namespace tierq {

struct SimClusterConfig {
  SimulatorConfig simulator;
  std::size_t node_count = 11;
  std::size_t gateway_count = 1;
  std::size_t controller_count = 3;
  bool serves_s3 = false;
  bool reports_usage = false;

  // The part of a core that each process of the role has. Without a value, its work takes no time.
  std::optional<double> gateway_cores;
  std::optional<double> node_cores;
  std::size_t rack_count = 0;  // Nodes are labelled with racks in turn; 0 for no labels.
  std::size_t zone_count = 0;  // The same for zones. It divides `rack_count`.

  // Templates for every process of a role. The cluster sets the ids, racks, addresses and secrets, and derives the
  // controller's `disk_profile` and `initial_node_count` and the consensus store's `member_count`.
  NodeConfig node{.test_mode = true};
  GatewayConfig gateway{.test_mode = true};
  ControllerConfig controller;
  MemoryConsensusConfig consensus;
  SimDiskConfig storage;

  // See `SimStorage::set_scan_budget`. The default would take a real node about 25 ms.
  std::optional<std::size_t> scan_budget = 16'384;
};

// What a node finds on its disk when it restarts.
enum class RestartDisk : std::uint8_t {
  kSame,
  kEmpty,  // Declared as a replacement.
  kStale,  // The state at the last `save_disk_snapshot`, through `roll_back_disk`.
};

// A whole cluster in one simulator. The methods marked "blocking" advance virtual time, and must not be called from an
// event. All others may also be called from the supervisor's tasks.
class SimCluster {
 public:
  // Creates the processes without starting their roles. `policy` outlives the cluster.
  SimCluster(SimClusterConfig config, const Policy& policy);
  SimCluster(const SimCluster&) = delete;
  SimCluster& operator=(const SimCluster&) = delete;
  ~SimCluster();

  // Blocking. Starts all roles and waits until the cluster serves.
  Status start(Duration timeout = 60s);

  // Blocking. Waits until every running node votes in all its groups and every running gateway is ready.
  Status wait_until_serving(Duration timeout = 60s);

  // Blocking. Waits until, in addition, every group has nine complete, live members and no move is planned.
  Status wait_until_settled(Duration timeout = 10min);

  // Blocking. Adds a tenant and waits until every running gateway knows it.
  Result<Tenant> add_tenant(std::string name, const TenantPolicy& policy = {});

  // Blocking. The same for a batch of `kAdd` changes.
  Result<std::vector<Tenant>> add_tenants(std::vector<TenantChange> changes, TenantChangeOptions options = {});

  // Starts an empty node, whose id is the previous node count.
  Result<NodeId> add_node();

  // Adds a process without a role. Run its logic with `SimProcess::spawn`, so that it ends with the process.
  SimProcess& add_client();

  // Faults, for any process of this cluster. A controller's member of the consensus store shares its faults.
  // For clock skew and other network faults, see `SimProcess` and `SimNetwork`.
  void kill_process(SimProcess& process, CrashKind kind = CrashKind::kKill);  // Does nothing if it is already dead.
  Status restart_process(SimProcess& process, RestartDisk disk = RestartDisk::kSame);  // Kills it first if need be.
  void pause_process(SimProcess& process);
  void resume_process(SimProcess& process);
  void isolate_process(SimProcess& process, Isolation isolation = Isolation::kTwoWay);
  void heal_partitions();
  void save_disk_snapshot(NodeId node);

  // For a consensus store that gets an earlier state: the waits then expect no epoch above those of the replaced one.
  void reset_start_epochs() {
    for (NodeHost& host : nodes_) host.start_epoch = 0;
  }

  // Gives the dead `node` the disk `snapshot`, but keeps its write count and process ids. So the controllers cannot
  // detect the rollback, as after the loss of their state.
  void roll_back_disk(NodeId node, SimDisk snapshot);

  [[nodiscard]] NodeId get_node_count() const { return static_cast<NodeId>(nodes_.size()); }
  [[nodiscard]] std::size_t get_gateway_count() const { return gateways_.size(); }
  [[nodiscard]] std::size_t get_controller_count() const { return controllers_.size(); }

  SimProcess& get_node_process(NodeId node) { return *nodes_.at(node).process; }
  SimProcess& get_gateway_process(std::size_t index) { return *gateways_.at(index).process; }
  SimProcess& get_controller_process(std::size_t index) { return *controllers_.at(index).process; }

  // Addresses stay the same across restarts.
  [[nodiscard]] std::string get_node_address(NodeId node) const { return make_address(*nodes_.at(node).process); }
  [[nodiscard]] std::string get_gateway_address(std::size_t index) const {
    return make_address(*gateways_.at(index).process);
  }

  [[nodiscard]] std::string get_s3_address(std::size_t gateway) const {
    return make_s3_address(*gateways_.at(gateway).process);
  }

  // These abort if the process is dead, and the reference is invalid after a kill. A task that may still be using a
  // gateway at that time must have been spawned on the gateway's process.
  Gateway& get_gateway(std::size_t index);
  Controller& get_controller(std::size_t index);
  Storage& get_node_storage(NodeId node);

  Node& get_node(NodeId node);
  MemoryConsensus& get_consensus() { return consensus_; }

  // Whether the node's later processes are told that an unused disk replaces their earlier one. `RestartDisk::kEmpty`
  // sets it.
  // Applies from the node's next start.
  void set_rack(NodeId node, std::string rack) { nodes_.at(node).rack = std::move(rack); }
  void set_zone(NodeId node, std::string zone) { nodes_.at(node).zone = std::move(zone); }

  // Appends a disk to the node's configuration.
  void configure_disk(NodeId node) { ++nodes_.at(node).added_disk_count; }

  void set_disk_declared_empty(NodeId node, bool is_declared) { nodes_.at(node).is_declared_empty = is_declared; }

  // For the controllers' later processes.
  void set_groups_per_disk(std::uint32_t count) { config_.controller.groups_per_disk = count; }

  SimDisk& get_node_disk(NodeId node) { return nodes_.at(node).disk; }

  // Returns the index of the leading controller, ignoring those that are paused or isolated.
  [[nodiscard]] std::optional<std::size_t> find_leader() const;

  // Both run in the supervisor. The first presents the admin token, and the second the cluster secret.
  AdminClient& get_admin() { return admin_; }
  rpc::Client& get_rpc_client() { return rpc_client_; }

  [[nodiscard]] const ClusterAccess& get_access() const { return access_; }
  Simulator& get_simulator() { return simulator_; }

 private:
  // In each of these, `role` is null while the process is dead.
  struct NodeHost {
    SimProcess* process;
    NodeId id;
    SimDisk disk;
    std::optional<SimDisk> snapshot;
    Epoch start_epoch = 0;  // The newest epoch that a controller knew when `role` started.
    bool is_declared_empty = false;
    std::uint8_t added_disk_count = 0;
    std::optional<std::string> rack;
    std::optional<std::string> zone;
    std::uint64_t boot_count = 1;  // Of the machine.
    std::unique_ptr<SimStorage> storage;
    std::unique_ptr<Node> role;
  };

  struct GatewayHost {
    SimProcess* process;
    std::unique_ptr<Gateway> role;
    std::unique_ptr<Listener> s3_server;
    Bytes cache;
  };

  struct ControllerHost {
    SimProcess* process;
    std::unique_ptr<ConsensusStore> store;
    std::unique_ptr<Controller> role;
  };

  static std::string make_address(const SimProcess& process) { return process.get_name() + ":7000"; }
  static std::string make_s3_address(const SimProcess& process) { return process.get_name() + ":9000"; }

  ClusterAccess create_controller_hosts();
  NodeHost& create_node_host();
  Status start_role(NodeHost& host);
  Status start_role(GatewayHost& host);
  Status start_role(ControllerHost& host);
  void update_consensus_members();
  Status check_serving(bool require_settled);
  Status poll_until_ok(absl::FunctionRef<Status()> check, Duration timeout);

  SimClusterConfig config_;
  const Policy& policy_;
  Simulator simulator_;
  MemoryConsensus consensus_;
  std::deque<ControllerHost> controllers_;
  std::deque<NodeHost> nodes_;
  std::deque<GatewayHost> gateways_;
  std::size_t client_count_ = 0;
  ClusterAccess access_;
  rpc::Client rpc_client_;
  AdminClient admin_;
};

}  // namespace tierq
