#pragma once

#include "runtime/sim/sim_storage.h"
#include "scheduling/share/share_server.h"
#include "scheduling/share/test_gateway.h"

namespace tierq::test {

// The most that a tenant with a limit may complete in a window, in I/O units.
double get_window_bound(const TenantPolicy& policy);

struct ShareClusterConfig {
  std::size_t node_count = 12;
  std::size_t gateway_count = 4;
  std::size_t unleased_node_count = 0;  // The first nodes never have a membership lease.
  std::size_t group_count = 1;
  std::uint64_t seed = 1;
  std::uint32_t format_version = kCurrentFormatVersion;
};

// Nodes that run only a `ShareServer`, and `TestGateway`s. There is no controller: this class edits the map and sends
// it to one node, from which it spreads when group epochs disagree. Group 0 starts on nodes 0 to 8.
class ShareCluster {
 public:
  ShareCluster(const ShareClusterConfig& config, std::deque<TestTenant> tenants);
  ~ShareCluster();

  Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] Duration now() const { return simulator_.now().time_since_epoch(); }
  void run_for(Duration duration) { simulator_.run_for(duration); }

  [[nodiscard]] const std::deque<TestTenant>& get_tenants() const { return tenants_; }
  std::vector<TenantHistory> take_histories();
  Admission& get_admission(std::size_t gateway) {
    return hosts_[get_gateway_host(gateway)].program->gateway->get_admission();
  }
  void set_policy(std::size_t index, const TenantPolicy& policy);

  // Changes the tenant tables of the nodes from `first_node` on, and no gateway's.
  void store_tenants(const TenantDelta& delta, std::size_t first_node = 0);

  // Hosts are numbered with the nodes first, then the gateways.
  [[nodiscard]] std::size_t get_gateway_host(std::size_t gateway) const { return config_.node_count + gateway; }
  SimProcess& get_process(std::size_t host) { return hosts_[host].process; }
  MapClient& get_maps(std::size_t host) { return hosts_[host].program->maps; }
  const TenantTable& get_tenant_table(std::size_t node) { return hosts_[node].tenant_table; }
  SimDisk& get_disk(std::size_t host) { return hosts_[host].disk; }
  void crash_host(std::size_t host, CrashKind kind = CrashKind::kKill);
  void restart_host(std::size_t host);

  // The simulation must not run afterwards.
  void destroy_share_server(std::size_t node);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }

  // Gives a slot of group 0 to `node`. Its previous holder is not told.
  void replace_member(std::size_t slot, NodeId node);

  void send_map_to_all();
  void set_drop_probability(double probability);
  void set_drop_probability(std::size_t node, double probability) {
    hosts_[node].program->share_server->set_drop_probability(probability);
  }

 private:
  struct Program {
    Program(SimProcess& process, SimDisk& disk, const TenantTable& tenants, NodeId id)
        : client(process, "secret"),
          server(process, "secret", get_server_name(id)),
          maps(client, {}),
          storage(process, disk),
          raises(tenants, storage) {
      raises.load_limits(process.now());
    }

    rpc::Client client;
    rpc::Server server;
    MapClient maps;
    SimStorage storage;
    share::RaiseTracker raises;
    std::unique_ptr<ShareServer> share_server;
    std::unique_ptr<TestGateway> gateway;
  };

  struct Host {
    SimProcess& process;
    SimDisk disk = SimDisk();
    TenantTable tenant_table;
    std::unique_ptr<Program> program;
  };

  void start_program(std::size_t host);
  void start_role(std::size_t host);
  Task<> send_map(std::size_t host);

  ShareClusterConfig config_;
  Simulator simulator_;
  std::deque<TestTenant> tenants_;
  ClusterMap map_;
  double drop_probability_ = 0;
  std::deque<Host> hosts_;
};

}  // namespace tierq::test
