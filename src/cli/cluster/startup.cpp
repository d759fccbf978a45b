// Brings a local cluster up, and waits for its processes to serve.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <set>

#include "base/config/files.h"
#include "base/config/units.h"
#include "cli/cluster/certificate.h"
#include "cli/cluster/etcd_member.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/pid_file.h"
#include "control/client/admin_client.h"
#include "net/rpc/call.h"
#include "storage/protocol/test_messages.h"

namespace tierq {
namespace {

constexpr Duration kPollInterval = 50ms;

// Short, so that a crashed process or an interrupt is noticed soon.
constexpr Duration kCallTimeout = 1s;

constexpr Duration kReportInterval = 5s;

constexpr const char* kDefaultTenantName = "default";

// From this size on, two controllers and their etcd members may fail at once.
constexpr std::uint32_t kFiveControllerNodeCount = 50;

// These decide the groups and the prices.
constexpr std::array<std::string_view, 4> kCreationKeys = {"cluster.groups_per_disk", "cluster.scatter_width",
                                                           "disk.io_time", "disk.bandwidth"};

bool has_any_etcd_data(const ClusterLayout& layout) {
  return std::ranges::any_of(layout.get_ids(ProcessRole::kEtcd),
                             [&](ProcessId id) { return has_etcd_data(layout, id); });
}

// Completes `config` for the cluster of `layout`, which has no processes if it is new.
Status reconcile_config(const ClusterLayout& layout, config::LocalClusterConfig& config) {
  if (layout.processes.empty()) {
    if (config.controller_count == 0) config.controller_count = config.node_count >= kFiveControllerNodeCount ? 5 : 3;
  } else {
    const config::LocalClusterConfig& stored = layout.config;
    if (config.controller_count == 0) config.controller_count = stored.controller_count;
    if (config.controller_count != stored.controller_count || config.node.disk_count != stored.node.disk_count) {
      return absl::InvalidArgumentError(fmt::format(
          "the cluster in {} has controllers = {} and disks_per_node = {}, which cannot change to {} and {}",
          layout.directory.string(), stored.controller_count, stored.node.disk_count, config.controller_count,
          config.node.disk_count));
    }
    std::vector<std::string> fixed_keys = config::find_changed_keys(stored, config);
    std::erase_if(fixed_keys, [](const std::string& key) { return std::ranges::count(kCreationKeys, key) == 0; });
    if (!fixed_keys.empty() && has_any_etcd_data(layout)) {
      return absl::InvalidArgumentError(fmt::format("the cluster in {} cannot change {}, which it took at its creation",
                                                    layout.directory.string(), fmt::join(fixed_keys, ", ")));
    }
    config.node_count = std::max(config.node_count, stored.node_count);
    config.gateway_count = std::max(config.gateway_count, stored.gateway_count);
  }
  ControllerConfig controller = config.controller;
  controller.cluster_secret = layout.secret;
  controller.disk_profile = config.node.disk_profile;
  controller.initial_node_count = config.node_count;
  return validate_config(controller);
}

Task<Status> check_serving(AdminClient& admin, std::size_t node_count) {
  const Result<ClusterStatus> status = co_await admin.get_status();
  if (!status.ok()) co_return status.status();
  if (status->is_serving && status->up_node_count + status->refused_volumes.size() >= node_count)
    co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::format("{} of {} nodes are up, and {} group members have not caught up",
                                               status->up_node_count, node_count, status->unsynced_slot_count));
}

Task<Status> check_gateway_ready(rpc::Peer& gateway, TimePoint deadline) {
  const Result<GatewayStats> stats = co_await rpc::call(gateway, GetGatewayStats{}, deadline);
  if (!stats.ok() || stats->ready) co_return stats.status();
  co_return absl::UnavailableError(fmt::format("the gateway at {} is not ready", gateway.get_address()));
}

std::string quote_for_shell(const std::string& text) { return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'"; }

// Creates the default tenant if it is missing.
Task<Status> write_environment_file(AdminClient& admin, const ClusterLayout& layout) {
  Result<Tenant> tenant = co_await admin.get_tenant(kDefaultTenantName);
  if (absl::IsNotFound(tenant.status())) tenant = co_await admin.add_tenant(kDefaultTenantName, {});
  if (!tenant.ok()) co_return tenant.status();
  const std::string s3_url = get_s3_url(layout, {ProcessRole::kGateway, 0});
  std::vector<std::pair<std::string, std::string>> variables = {
      {"TIERQ_CONTROLLERS", fmt::format("{}", fmt::join(layout.get_access().controller_addresses, ","))},
      {"TIERQ_ADMIN_TOKEN", layout.admin_token},
      {"TIERQ_BACKUP_KEY_FILE", ClusterLayout::get_backup_key_file(layout.directory)},
      {"TIERQ_DASHBOARD_URL", layout.get_monitoring_url({ProcessRole::kController, 0})},
      {"AWS_ENDPOINT_URL", s3_url},
      {"AWS_ACCESS_KEY_ID", tenant->access_key},
      {"AWS_SECRET_ACCESS_KEY", tenant->secret_key},
      {"AWS_DEFAULT_REGION", "us-east-1"},
      {"AWS_EC2_METADATA_DISABLED", "true"}};
  if (s3_url.starts_with("https")) variables.emplace_back("AWS_CA_BUNDLE", layout.config.s3.tls_certificate_file);
  if (layout.config.tls) variables.emplace_back("TIERQ_CA_FILE", layout.get_tls_files().ca_file);
  std::string text = "unset AWS_SESSION_TOKEN TIERQ_CA_FILE\n";
  for (const auto& [name, value] : variables) text += fmt::format("export {}={}\n", name, quote_for_shell(value));
  co_return config::write_private_file(layout.directory / "env", text);
}

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(RealRuntime& runtime, const std::filesystem::path& directory,
                                                          config::LocalClusterConfig config, LaunchOptions options) {
  Status status = create_private_directory(ClusterLayout::get_state_directory(directory));
  if (!status.ok()) return status;
  Result<FileDescriptor> lock = lock_directory(directory);
  if (!lock.ok()) return lock.status();
  Result<ClusterLayout> layout = ClusterLayout::load(directory);
  if (absl::IsNotFound(layout.status())) {
    layout = ClusterLayout{.directory = std::filesystem::absolute(directory).lexically_normal()};
  }
  status = layout.ok() ? reconcile_config(*layout, config) : layout.status();
  if (status.ok()) status = check_not_running_copy(*layout);
  if (!status.ok()) return status;
  bool needs_restart = layout->config.tls != config.tls;
  for (std::string* secret : {&layout->secret, &layout->admin_token}) {
    if (config::is_generated_secret(*secret)) continue;
    *secret = config::generate_secret_text(runtime);
    needs_restart = true;
  }
  // The entries of added processes stay after a failure, and so do their counts.
  std::optional<config::LocalClusterConfig> earlier_config;
  if (has_any_etcd_data(*layout)) {
    earlier_config = layout->config;
    earlier_config->node_count = config.node_count;
    earlier_config->gateway_count = config.gateway_count;
  }
  layout->config = std::move(config);

  std::unique_ptr<LocalCluster> cluster(
      new LocalCluster(runtime, std::move(*lock), std::move(*layout), std::move(options)));
  std::vector<ProcessId> started;
  status = cluster->prepare_tls(needs_restart);
  if (status.ok()) status = cluster->layout_.add_missing_entries(cluster->ports_);
  if (status.ok()) {
    const Status created = config::create_secret_file(runtime, ClusterLayout::get_backup_key_file(directory));
    if (!absl::IsAlreadyExists(created)) status = created;
  }
  if (status.ok()) status = cluster->layout_.save();
  const bool is_saved = status.ok();
  if (status.ok()) status = cluster->start_missing_processes(started);
  if (status.ok()) return cluster;
  if (absl::IsDataLoss(status)) {
    return absl::DataLossError(
        fmt::format("{0}.\nThe controllers and nodes keep running. Run `tierq recover --directory {1}`, "
                    "and then `tierq cluster up --directory {1}`",
                    get_message(status), directory.string()));
  }
  cluster->stop_in_order(started).IgnoreError();
  if (is_saved && earlier_config) {
    cluster->layout_.config = std::move(*earlier_config);
    cluster->layout_.save().IgnoreError();
  }
  return status;
}

Status LocalCluster::prepare_tls(bool needs_restart) {
  const TlsFiles files = layout_.get_tls_files();
  std::error_code error;
  const bool has_certificate = std::filesystem::exists(files.certificate_file, error);
  if ((needs_restart || !has_certificate) &&
      std::ranges::any_of(layout_.processes, [&](const ProcessEntry& entry) { return is_running(entry.id); })) {
    return absl::FailedPreconditionError(
        "the running processes have an earlier version, secret, admin token, certificate or value of tls: run "
        "`tierq cluster down` and then `tierq cluster up`");
  }
  const Status status = has_certificate ? absl::OkStatus() : write_loopback_certificate(files);
  return status.ok() ? runtime_.enable_tls(layout_.get_internal_tls_files()) : status;
}

// etcd stores its members' peer URLs. One member changes at a time, so that the others keep a quorum. If this is
// interrupted, the next call repeats the unfinished member.
Status LocalCluster::upgrade_etcd_members() {
  for (ProcessEntry& entry : layout_.processes) {
    if (entry.id.role != ProcessRole::kEtcd || entry.has_peer_tls) continue;
    Status status = poll_until_ok([&] { return announce_peer_tls(layout_, entry.id); });
    if (status.ok()) status = end_processes({entry.id}, SIGKILL);
    entry.has_peer_tls = status.ok();
    if (status.ok()) status = layout_.save();
    if (status.ok()) status = spawn_process(entry.id);
    if (!status.ok()) return status;
  }
  return absl::OkStatus();
}

// The gateways start last, so that a ready gateway has the complete map and knows the default tenant.
Status LocalCluster::start_missing_processes(std::vector<ProcessId>& started) {
  Status status = discard_etcd_minority();
  if (status.ok()) status = start_etcd_members(started);
  if (status.ok()) status = upgrade_etcd_members();
  if (status.ok()) status = start_missing_processes(ProcessRole::kController, started);
  rpc::Client client(runtime_, layout_.secret);
  AdminClient admin(runtime_, get_access(), kCallTimeout);
  if (status.ok()) status = find_removed_nodes(admin);
  if (status.ok()) status = start_missing_processes(ProcessRole::kNode, started);
  if (status.ok()) {
    status = poll_until_ok([&] { return runtime_.run_task(check_serving(admin, get_member_count())); });
  }
  if (status.ok() && options_.create_default_tenant) {
    status = poll_until_ok([&] { return runtime_.run_task(write_environment_file(admin, layout_)); });
  }
  if (status.ok()) status = start_missing_processes(ProcessRole::kGateway, started);
  for (const std::string& address : layout_.get_addresses(ProcessRole::kGateway)) {
    if (!status.ok()) break;
    status = poll_until_ok([&] {
      return runtime_.run_task(check_gateway_ready(client.get_peer(address), runtime_.now() + kCallTimeout));
    });
  }
  return status;
}

// Only a node that has run before can have been removed. After a rollback, the recovery decides.
Status LocalCluster::find_removed_nodes(AdminClient& admin) {
  const std::vector<ProcessId> nodes = layout_.get_ids(ProcessRole::kNode);
  const auto has_run = [&](ProcessId id) {
    std::error_code error;
    return std::filesystem::exists(layout_.get_process_directory(id), error);
  };
  if (std::ranges::none_of(nodes, has_run)) return absl::OkStatus();
  // A removed node that ran during a recovery exits at any moment, which is no failure.
  std::map<ProcessId, std::optional<Process>> unwatched;
  for (const ProcessId id : nodes) unwatched[id] = std::exchange(processes_[id].current, std::nullopt);
  Status status = poll_until_ok([&] {
    const Result<ClusterMap> map = runtime_.run_task(admin.fetch_map());
    if (!map.ok()) return absl::IsDataLoss(map.status()) ? absl::OkStatus() : map.status();
    for (const ProcessId id : nodes) {
      if (id.index < map->nodes.size() && map->nodes[id.index].is_removed()) removed_nodes_.insert(id);
    }
    return absl::OkStatus();
  });
  for (auto& [id, process] : unwatched) processes_[id].current = std::move(process);
  return status;
}

// Empty members that found a cluster have the earlier members' ids. As a majority they could elect a leader whose log
// has the same terms and indexes as that of a member with data, which would then keep its other entries for good.
Status LocalCluster::discard_etcd_minority() {
  std::vector<ProcessId> members = layout_.get_ids(ProcessRole::kEtcd);
  std::erase_if(members, [&](ProcessId id) { return !has_etcd_data(layout_, id) && !is_running(id); });
  if (members.size() > layout_.config.controller_count / 2) return absl::OkStatus();
  Status status = end_processes(members, SIGKILL);
  for (const ProcessId id : members) {
    if (status.ok() && has_etcd_data(layout_, id)) status = set_etcd_data_aside(layout_, id);
  }
  return status;
}

// If a majority of the members has data, the others have lost theirs. They are replaced once that majority runs.
Status LocalCluster::start_etcd_members(std::vector<ProcessId>& started) {
  std::vector<ProcessId> members = layout_.get_ids(ProcessRole::kEtcd);
  const auto empty_members = std::ranges::partition(members, [&](ProcessId id) { return has_etcd_data(layout_, id); });
  const std::size_t data_count = members.size() - empty_members.size();
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (is_running(members[index])) continue;
    started.push_back(members[index]);
    const bool is_replacement = index >= data_count && data_count > members.size() / 2;
    if (Status status = spawn_process(members[index], is_replacement); !status.ok()) return status;
  }
  return absl::OkStatus();
}

Status LocalCluster::start_missing_processes(ProcessRole role, std::vector<ProcessId>& started) {
  for (const ProcessId id : layout_.get_ids(role)) {
    if (is_running(id) || removed_nodes_.contains(id)) continue;
    started.push_back(id);
    if (Status status = spawn_process(id); !status.ok()) return status;
  }
  return absl::OkStatus();
}

// The monitoring port opens last.
Status LocalCluster::wait_until_listening(ProcessId id) {
  return poll_until_ok([&] {
    const ProcessEntry& entry = layout_.get_entry(id);
    return is_port_listening(entry.monitoring_port != 0 ? entry.monitoring_port
                                                        : std::max(entry.port, entry.second_port))
               ? absl::OkStatus()
               : absl::UnavailableError(id.get_name() + " does not accept connections");
  });
}

Status LocalCluster::wait_until_admitted(ProcessId node) {
  rpc::Client client(runtime_, layout_.secret);
  AdminClient admin(runtime_, get_access(), kCallTimeout);
  return poll_until_ok([&] {
    const Result<NodeStats> stats =
        runtime_.run_task(rpc::call(client.get_peer(get_address(node)), GetNodeStats{}, runtime_.now() + kCallTimeout));
    if (stats.ok()) return absl::OkStatus();
    const Result<ClusterMap> map = runtime_.run_task(admin.fetch_map());
    if (!map.ok() || map->groups.empty()) return absl::OkStatus();
    return absl::UnavailableError(node.get_name() + " has not been admitted");
  });
}

Status LocalCluster::wait_until_nodes_up(const std::vector<ProcessId>& nodes) {
  AdminClient admin(runtime_, get_access(), kCallTimeout);
  return poll_until_ok([&] {
    const Result<std::vector<NodeStatus>> known = runtime_.run_task(admin.list_nodes());
    if (!known.ok()) return known.status();
    for (const ProcessId id : nodes) {
      const auto node = std::ranges::find(*known, id.index, &NodeStatus::id);
      if (node == known->end() || !node->info.up) return absl::UnavailableError(id.get_name() + " has not joined");
    }
    return absl::OkStatus();
  });
}

Status LocalCluster::poll_until_ok(const std::function<Status()>& check) {
  // Catching up takes time in proportion to the stored objects, so each new state of the cluster extends the deadline.
  std::set<std::string> seen_states;
  TimePoint deadline;
  TimePoint report_time = runtime_.now() + kReportInterval;
  while (!runtime_.is_stop_requested()) {
    Status status = check();
    if (absl::IsDataLoss(status)) return status;
    if (Status crash = check_for_crashes(); status.ok() || !crash.ok()) return crash;
    if (seen_states.insert(get_message(status)).second) deadline = runtime_.now() + options_.start_timeout;
    if (options_.report_delay && runtime_.now() >= report_time) {
      options_.report_delay(get_message(status));
      report_time = runtime_.now() + kReportInterval;
    }
    if (runtime_.now() > deadline) {
      return absl::DeadlineExceededError(fmt::format("not ready after {} without progress: {}; the logs are in {}",
                                                     config::format_duration(options_.start_timeout),
                                                     get_message(status), layout_.directory.string()));
    }
    runtime_.run_task(sleep_for(runtime_, kPollInterval));
  }
  return absl::CancelledError("interrupted");
}

}  // namespace tierq
