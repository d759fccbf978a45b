#include "bench/sim_cluster/sim_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/sim_cluster/cpu_costs.h"
#include "bench/sim_cluster/frame_s3_server.h"

#include "runtime/storage_keys.h"
#include "storage/store/log/log_format.h"

namespace tierq {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kTenantPropagationTimeout = 30s;

SimClusterConfig derive_settings(SimClusterConfig config) {
  config.controller.disk_profile = config.node.disk_profile;
  config.controller.initial_node_count = static_cast<std::uint32_t>(config.node_count);
  config.consensus.member_count = config.controller_count;
  return config;
}

// The operator who declares a wiped disk declares all its volumes.
void declare_wiped_volumes(SimDisk& disk, std::size_t disk_count) {
  for (std::size_t index = 0; index < disk_count; ++index) {
    if (!disk.get_directory(index).files.empty()) return;
  }
  for (std::size_t index = 0; index < disk_count; ++index) disk.get_directory(index).files[kEmptyDiskMarkerName];
}

bool is_healthy(const SimProcess& process) {
  return !process.is_crashed() && !process.is_paused() && process.get_isolation() == Isolation::kNone;
}

template <typename Host>
Host* find_host(std::deque<Host>& hosts, const SimProcess& process) {
  const auto host = std::ranges::find(hosts, &process, &Host::process);
  return host == hosts.end() ? nullptr : &*host;
}

template <typename Host, typename Role>
Status install_role(Host& host, Result<std::unique_ptr<Role>> role) {
  if (!role.ok()) return {role.status().code(), host.process->get_name() + ": " + get_message(role.status())};
  host.role = std::move(*role);
  return absl::OkStatus();
}

template <typename T>
T& get_live_object(const std::unique_ptr<T>& object) {
  check_invariant(object != nullptr, "the process is dead or has not been started");
  return *object;
}

}  // namespace

SimCluster::SimCluster(SimClusterConfig config, const Policy& policy)
    : config_(derive_settings(std::move(config))),
      policy_(policy),
      simulator_(config_.simulator),
      consensus_(config_.consensus),
      access_(create_controller_hosts()),
      rpc_client_(simulator_.get_supervisor(), access_.cluster_secret),
      admin_(simulator_.get_supervisor(), access_) {
  while (nodes_.size() < config_.node_count) create_node_host();
  while (gateways_.size() < config_.gateway_count) {
    gateways_.push_back({.process = &simulator_.add_process(fmt::format("gateway-{}", gateways_.size()))});
    if (config_.gateway_cores) gateways_.back().process->set_cpu(kGatewayCpuCosts, *config_.gateway_cores);
  }
}

// Spawned tasks may refer to the roles and to the admin client.
SimCluster::~SimCluster() { simulator_.cancel_all_tasks(); }

Status SimCluster::start(Duration timeout) {
  Status status;
  for (ControllerHost& host : controllers_) status.Update(start_role(host));
  for (NodeHost& host : nodes_) status.Update(start_role(host));
  for (GatewayHost& host : gateways_) status.Update(start_role(host));
  return status.ok() ? wait_until_serving(timeout) : status;
}

Status SimCluster::wait_until_serving(Duration timeout) {
  return poll_until_ok([this] { return check_serving(/*require_settled=*/false); }, timeout);
}

Status SimCluster::wait_until_settled(Duration timeout) {
  return poll_until_ok([this] { return check_serving(/*require_settled=*/true); }, timeout);
}

Result<Tenant> SimCluster::add_tenant(std::string name, const TenantPolicy& policy) {
  auto tenants = add_tenants({TenantChange::for_policy(TenantAction::kAdd, std::move(name), policy)});
  if (!tenants.ok()) return tenants.status();
  return tenants->front();
}

Result<std::vector<Tenant>> SimCluster::add_tenants(std::vector<TenantChange> changes, TenantChangeOptions options) {
  auto tenants = simulator_.run_task(admin_.change_tenants(std::move(changes), options));
  if (!tenants.ok()) return tenants;
  const auto check_gateways = [&] {
    for (const GatewayHost& host : gateways_) {
      const auto is_known = [&](const Tenant& tenant) { return host.role->get_tenants().find_tenant(tenant.id); };
      if (!host.role || !is_healthy(*host.process) || std::ranges::all_of(*tenants, is_known)) continue;
      return absl::UnavailableError(host.process->get_name() + " lacks a new tenant");
    }
    return absl::OkStatus();
  };
  if (Status status = poll_until_ok(check_gateways, kTenantPropagationTimeout); !status.ok()) return status;
  return tenants;
}

Result<NodeId> SimCluster::add_node() {
  NodeHost& host = create_node_host();
  if (Status status = start_role(host); !status.ok()) return status;
  return host.id;
}

SimProcess& SimCluster::add_client() { return simulator_.add_process(fmt::format("client-{}", client_count_++)); }

void SimCluster::kill_process(SimProcess& process, CrashKind kind) {
  if (process.is_crashed()) return;
  process.crash(kind);
  if (NodeHost* host = find_host(nodes_, process)) {
    host->role.reset();
    host->storage.reset();
    if (kind != CrashKind::kKill) ++host->boot_count;
  }
  if (GatewayHost* host = find_host(gateways_, process)) {
    host->s3_server.reset();
    host->role.reset();
  }
  if (ControllerHost* host = find_host(controllers_, process)) {
    host->role.reset();
    host->store.reset();
  }
  update_consensus_members();
}

Status SimCluster::restart_process(SimProcess& process, RestartDisk disk) {
  NodeHost* node = find_host(nodes_, process);
  if (node != nullptr && disk == RestartDisk::kStale && !node->snapshot) {
    return absl::FailedPreconditionError(process.get_name() + " has no disk snapshot: call save_disk_snapshot first");
  }
  kill_process(process);
  process.restart();
  update_consensus_members();
  if (GatewayHost* host = find_host(gateways_, process)) return start_role(*host);
  if (ControllerHost* host = find_host(controllers_, process)) return start_role(*host);
  if (node == nullptr) return absl::OkStatus();
  if (disk == RestartDisk::kEmpty) {
    node->disk.wipe_contents();
    node->is_declared_empty = true;
  }
  if (disk == RestartDisk::kStale && node->snapshot) roll_back_disk(node->id, *node->snapshot);
  return start_role(*node);
}

void SimCluster::roll_back_disk(NodeId node, SimDisk snapshot) {
  SimDisk& disk = nodes_.at(node).disk;
  WriteBatch batch;
  for (const std::string_view name : {"processes", "writes"}) {
    const Bytes key = make_storage_key(KeySpace::kNodeMetadata, name);
    if (const std::optional<Bytes> value =
            SimStorage(simulator_.get_supervisor(), disk).get(key).value_or(std::nullopt))
      batch.put(key, *value);
  }
  disk = std::move(snapshot);
  disk.apply_batch(batch).IgnoreError();  // The controllers detect the rollback of a full or failing disk.
}

void SimCluster::pause_process(SimProcess& process) {
  process.pause();
  update_consensus_members();
}

void SimCluster::resume_process(SimProcess& process) {
  process.resume();
  update_consensus_members();
}

void SimCluster::isolate_process(SimProcess& process, Isolation isolation) {
  process.set_isolation(isolation);
  update_consensus_members();
}

void SimCluster::heal_partitions() {
  simulator_.get_network().heal_partitions();
  update_consensus_members();
}

void SimCluster::save_disk_snapshot(NodeId node) { nodes_.at(node).snapshot = nodes_.at(node).disk; }

Gateway& SimCluster::get_gateway(std::size_t index) { return get_live_object(gateways_.at(index).role); }

Controller& SimCluster::get_controller(std::size_t index) { return get_live_object(controllers_.at(index).role); }

Node& SimCluster::get_node(NodeId node) { return get_live_object(nodes_.at(node).role); }

Storage& SimCluster::get_node_storage(NodeId node) { return get_live_object(nodes_.at(node).storage); }

std::optional<std::size_t> SimCluster::find_leader() const {
  for (std::size_t index = 0; index < controllers_.size(); ++index) {
    const ControllerHost& host = controllers_[index];
    if (host.role && is_healthy(*host.process) && host.role->is_leader()) return index;
  }
  return std::nullopt;
}

ClusterAccess SimCluster::create_controller_hosts() {
  ClusterAccess access{.cluster_secret = simulator_.get_supervisor().generate_secret(32), .admin_token = "admin token"};
  while (controllers_.size() < config_.controller_count) {
    // The controllers share `consensus_`.
    controllers_.push_back(
        {.process = &simulator_.add_process(fmt::format("controller-{}", controllers_.size()), StateSharing::kShared)});
    access.controller_addresses.push_back(make_address(*controllers_.back().process));
  }
  return access;
}

SimCluster::NodeHost& SimCluster::create_node_host() {
  const auto id = static_cast<NodeId>(nodes_.size());
  SimProcess& process = simulator_.add_process(fmt::format("node-{}", id));
  if (config_.node_cores) process.set_cpu(kNodeCpuCosts, *config_.node_cores);
  return nodes_.emplace_back(&process, id, SimDisk(config_.storage));
}

Status SimCluster::start_role(NodeHost& host) {
  NodeConfig config = config_.node;
  config.id = host.id;
  config.is_declared_empty = host.is_declared_empty;
  const auto list_disks = [&host, initial_count = config.disk_count] {
    return std::vector<DiskLocation>(initial_count + host.added_disk_count, {.path = "mount"});
  };
  config.disk_source = std::make_shared<DiskSource>(DiskSource{list_disks(), list_disks});
  if (host.is_declared_empty) declare_wiped_volumes(host.disk, config.disk_source->disks.size());
  config.lock_id = host.boot_count;
  config.listen_address = make_address(*host.process);
  config.access = access_;
  if (config_.rack_count > 0) config.rack = fmt::format("rack-{}", host.id % config_.rack_count);
  config.rack = host.rack.value_or(config.rack);
  if (config_.zone_count > 0) config.zone = fmt::format("zone-{}", host.id % config_.zone_count);
  config.zone = host.zone.value_or(config.zone);
  for (const ControllerHost& controller : controllers_) {
    if (controller.role) host.start_epoch = std::max(host.start_epoch, controller.role->get_map().epoch);
  }
  host.storage = std::make_unique<SimStorage>(*host.process, host.disk);
  if (config_.scan_budget) host.storage->set_scan_budget(*host.process, *config_.scan_budget);
  return install_role(host, Node::start(config, *host.process, *host.storage, policy_));
}

Status SimCluster::start_role(GatewayHost& host) {
  GatewayConfig config = config_.gateway;
  config.listen_address = make_address(*host.process);
  config.access = access_;
  config.cache = host.cache;
  config.save_cache = [&host](Bytes cache) { host.cache = std::move(cache); };
  Status status = install_role(host, Gateway::start(config, *host.process, policy_));
  if (status.ok() && config_.reports_usage) host.role->start_usage_reports();
  if (!status.ok() || !config_.serves_s3) return status;
  auto s3_server = start_frame_s3_server(*host.process, *host.role, make_s3_address(*host.process));
  if (s3_server.ok()) host.s3_server = std::move(*s3_server);
  return s3_server.status();
}

Status SimCluster::start_role(ControllerHost& host) {
  ControllerConfig config = config_.controller;
  config.listen_address = make_address(*host.process);
  config.cluster_secret = access_.cluster_secret;
  config.admin_token = access_.admin_token;
  host.store = consensus_.connect(*host.process,
                                  [process = host.process] { return process->get_isolation() == Isolation::kNone; });
  return install_role(host, Controller::start(config, *host.process, *host.store));
}

void SimCluster::update_consensus_members() {
  for (std::size_t index = 0; index < controllers_.size(); ++index) {
    consensus_.set_member_running(index, is_healthy(*controllers_[index].process));
  }
}

// Returns the first reason why the cluster does not serve.
Status SimCluster::check_serving(bool require_settled) {
  const std::optional<std::size_t> leader_index = find_leader();
  if (!leader_index) return absl::UnavailableError("no controller leads");
  Controller& leader = get_controller(*leader_index);
  const ClusterMap& map = leader.get_map();
  for (const NodeHost& host : nodes_) {
    const bool is_up = host.id < map.nodes.size() && map.nodes[host.id].up;
    const bool is_running = host.role && is_healthy(*host.process);
    if (is_up && is_running && map.nodes[host.id].boot_epoch <= host.start_epoch) {
      return absl::UnavailableError(host.process->get_name() + " has not registered its new process");
    }
    if (is_up != is_running && (is_running || require_settled)) {
      return absl::UnavailableError(
          fmt::format("{} is {} in the map", host.process->get_name(), is_up ? "up" : "down"));
    }
  }
  for (const GatewayHost& host : gateways_) {
    if (host.role && is_healthy(*host.process) && !host.role->is_ready()) {
      return absl::UnavailableError(host.process->get_name() + " is not ready");
    }
  }
  const Result<ClusterStatus> status = leader.get_status();
  if (!status.ok()) return status.status();
  if (!status->is_serving) return absl::UnavailableError("a node does not vote in all its groups");
  if (require_settled && !status->is_settled) {
    return absl::UnavailableError(fmt::format("{} of {} groups are complete, {} slots are moving",
                                              status->groups_by_missing_count[0], status->group_count,
                                              status->moving_slot_count));
  }
  return absl::OkStatus();
}

Status SimCluster::poll_until_ok(absl::FunctionRef<Status()> check, Duration timeout) {
  const TimePoint deadline = simulator_.now() + timeout;
  for (Status status = check(); !status.ok(); status = check()) {
    if (simulator_.now() >= deadline) {
      return absl::DeadlineExceededError(fmt::format("after {} s: {}", to_seconds(timeout), get_message(status)));
    }
    simulator_.run_for(kPollInterval);
  }
  return absl::OkStatus();
}

}  // namespace tierq
