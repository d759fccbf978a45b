#include "scheduling/share/share_cluster.h"

#include <fmt/format.h>

#include "control/client/messages.h"
#include "control/placement/map_delta.h"
#include "control/placement/price.h"
#include "net/rpc/call.h"

namespace tierq::test {

double get_window_bound(const TenantPolicy& policy) { return (*policy.limit * 10) + get_burst_units(policy, {}); }

ShareCluster::ShareCluster(const ShareClusterConfig& config, std::deque<TestTenant> tenants)
    : config_(config), simulator_({.seed = config.seed}), tenants_(std::move(tenants)) {
  map_ = {.cluster_id = 1, .epoch = 1, .creation_epoch = 1, .format_version = config.format_version};
  for (std::size_t host = 0; host < config.node_count + config.gateway_count; ++host) {
    const std::string name = fmt::format("host-{}", host);
    hosts_.push_back({simulator_.add_process(name)});
    if (host < config.node_count)
      map_.nodes.push_back({.address = name + ":1", .up = true, .boot_epoch = 1, .disks = std::vector<DiskInfo>(12)});
  }
  map_.groups.resize(config.group_count);
  std::size_t next_node = 0;
  for (Group& group : map_.groups) {
    for (DiskId& disk : group.disks) disk.node = static_cast<NodeId>(next_node++ % config.node_count);
    group.join_epochs.fill(1);
  }
  // Only a few groups serve shares, so the other nodes need no process and no copy of the map.
  std::vector<bool> is_member(config.node_count, config.group_count == 1);
  for (const GroupId group : share::select_claim_groups(map_)) {
    for (const DiskId disk : map_.groups[group].disks) is_member[disk.node] = true;
  }
  TenantDelta table;
  for (const TestTenant& tenant : tenants_)
    table.changed.push_back({.id = static_cast<TenantId>(table.changed.size() + 1), .policy = tenant.policy});
  for (std::size_t host = 0; host < hosts_.size(); ++host) {
    if (host < config.node_count && is_member[host]) hosts_[host].tenant_table.apply_delta(table);
    if (host >= config.node_count || is_member[host]) start_program(host);
  }
}

ShareCluster::~ShareCluster() { simulator_.cancel_all_tasks(); }

void ShareCluster::start_program(std::size_t host) {
  Program& program = *(hosts_[host].program = std::make_unique<Program>(
                           get_process(host), get_disk(host), hosts_[host].tenant_table, static_cast<NodeId>(host)));
  check_invariant(program.server.listen("0.0.0.0:1").ok(), "cannot listen on port 1");
  program.maps.register_handlers(program.server);
  if (host >= config_.unleased_node_count) program.maps.extend_lease(kNever);
  program.maps.add_listener([this, host] { start_role(host); });
  simulator_.get_supervisor().spawn(send_map(host));
}

void ShareCluster::start_role(std::size_t host) {
  Program& program = *hosts_[host].program;
  if (program.gateway || program.share_server) return;
  if (host >= config_.node_count) {
    program.gateway =
        std::make_unique<TestGateway>(simulator_, get_process(host), host - config_.node_count, program.maps, tenants_);
    return;
  }
  if (program.maps.get_map().nodes[host].boot_epoch != map_.nodes[host].boot_epoch) return;
  // Like the storage protocol's catch-up, this succeeds once a majority is at the member's group epoch or a later one.
  const auto is_synced = [this, &program](GroupId group) {
    const Epoch epoch = program.maps.get_map().get_group_epoch(group);
    return std::ranges::count_if(program.maps.get_map().groups[group].disks, [&](DiskId disk) {
             const Program* member = hosts_[disk.node].program.get();
             return member != nullptr && member->maps.get_map().epoch >= epoch;
           }) > static_cast<std::ptrdiff_t>(share::kMajority);
  };
  program.share_server =
      std::make_unique<ShareServer>(static_cast<NodeId>(host), program.maps, hosts_[host].tenant_table, program.raises,
                                    program.storage, program.server, is_synced);
  program.share_server->set_drop_probability(drop_probability_);
}

Task<> ShareCluster::send_map(std::size_t host) {
  SimProcess& supervisor = simulator_.get_supervisor();
  rpc::Client client(supervisor, "secret");
  const Bytes snapshot = encode_map(map_);
  const control::ExchangeMap request{
      .cursor = {.cluster_id = 1, .version = map_.epoch},
      .update = {.cluster_id = 1,
                 .latest_version = map_.epoch,
                 .chunk = SnapshotChunk{.version = map_.epoch, .total_size = snapshot.size(), .data = snapshot}}};
  std::ignore = co_await rpc::call(client.get_peer(get_process(host).get_name() + ":1"), request, kNever);
}

std::vector<TenantHistory> ShareCluster::take_histories() {
  std::vector<TenantHistory> histories;
  histories.reserve(tenants_.size());
  for (TestTenant& tenant : tenants_) histories.push_back(std::exchange(tenant.history, {}));
  return histories;
}

void ShareCluster::destroy_share_server(std::size_t node) {
  if (hosts_[node].program) hosts_[node].program->share_server.reset();
}

void ShareCluster::set_policy(std::size_t index, const TenantPolicy& policy) {
  tenants_[index].policy = policy;
  for (Host& host : hosts_) {
    if (host.program && host.program->gateway) host.program->gateway->get_admission().set_tenant(index + 1, policy);
  }
}

void ShareCluster::store_tenants(const TenantDelta& delta, std::size_t first_node) {
  for (std::size_t node = first_node; node < config_.node_count; ++node) {
    hosts_[node].tenant_table.apply_delta(delta);
    if (hosts_[node].program) hosts_[node].program->raises.update_limits(get_process(node).now());
  }
}

void ShareCluster::crash_host(std::size_t host, CrashKind kind) {
  get_process(host).crash(kind);
  hosts_[host].program.reset();
}

void ShareCluster::restart_host(std::size_t host) {
  get_process(host).restart();
  if (host < config_.node_count) map_.nodes[host].boot_epoch = ++map_.epoch;
  start_program(host);
}

void ShareCluster::replace_member(std::size_t slot, NodeId node) {
  map_.groups[0].disks[slot].node = node;
  map_.groups[0].join_epochs[slot] = ++map_.epoch;
  simulator_.get_supervisor().spawn(send_map(node));
}

void ShareCluster::send_map_to_all() {
  for (std::size_t host = 0; host < hosts_.size(); ++host) simulator_.get_supervisor().spawn(send_map(host));
}

void ShareCluster::set_drop_probability(double probability) {
  drop_probability_ = probability;
  for (Host& host : hosts_) {
    if (host.program && host.program->share_server) host.program->share_server->set_drop_probability(probability);
  }
}

}  // namespace tierq::test
