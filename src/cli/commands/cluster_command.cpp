#include <fmt/format.h>

#include "cli/cluster/local_cluster.h"
#include "cli/commands/command.h"
#include "cli/commands/output.h"

namespace tierq::cli {
namespace {

struct ClusterOptions {
  std::string directory;
  std::string config_file;
  std::optional<std::uint32_t> node_count;
  std::optional<std::uint32_t> gateway_count;
  std::string process_name;
  bool empty_disk = false;
  bool json = false;
};

// Flags override the config file, which overrides the settings of an existing cluster.
Result<config::LocalClusterConfig> make_config(const ClusterOptions& options) {
  const Result<ClusterLayout> existing = ClusterLayout::load(options.directory);
  if (!existing.ok() && !absl::IsNotFound(existing.status())) return existing.status();
  Result<config::LocalClusterConfig> config = existing.ok() ? existing->config : config::LocalClusterConfig();
  if (!options.config_file.empty()) config = config::load_cluster_file(options.config_file, *config);
  if (!config.ok()) return to_input_error(config.status());
  config->node_count = options.node_count.value_or(config->node_count);
  config->gateway_count = options.gateway_count.value_or(config->gateway_count);
  return config;
}

Json describe_processes(const std::vector<ProcessInfo>& processes) {
  Json list = Json::array();
  for (const ProcessInfo& process : processes) {
    list.push_back({{"role", get_role_name(process.id.role)},
                    {"id", process.id.get_name()},
                    {"pid", to_json_or_null(process.pid)},
                    {"address", process.address},
                    {"data_directory", process.data_directory.string()},
                    {"log_file", process.log_file.string()}});
    if (!process.s3_url.empty()) list.back()["s3_url"] = process.s3_url;
    if (!process.monitoring_url.empty()) list.back()["monitoring_url"] = process.monitoring_url;
  }
  return list;
}

// The changed settings that a running process would not take.
std::vector<std::string> find_pending_keys(const std::string& directory, config::LocalClusterConfig requested) {
  const Result<ClusterLayout> existing = ClusterLayout::load(directory);
  const auto processes = LocalCluster::list_processes(directory).value_or(std::vector<ProcessInfo>());
  if (!existing.ok() || std::ranges::none_of(processes, [](const auto& process) { return process.pid.has_value(); }))
    return {};
  requested.node_count = existing->config.node_count;
  requested.gateway_count = existing->config.gateway_count;
  return config::find_changed_keys(existing->config, requested);
}

Status start_cluster(const ClusterOptions& options) {
  const Result<config::LocalClusterConfig> requested = make_config(options);
  if (!requested.ok()) return requested.status();
  const std::vector<std::string> pending_keys = find_pending_keys(options.directory, *requested);
  RealRuntime runtime;
  runtime.catch_termination_signals();
  const auto cluster = LocalCluster::start(
      runtime, options.directory, *requested,
      {.report_delay = [](const std::string& reason) { fmt::print(stderr, "tierq: waiting: {}\n", reason); }});
  if (!cluster.ok()) return cluster.status();
  const ClusterLayout& layout = (*cluster)->get_layout();
  if (layout.config.node_count != requested->node_count || layout.config.gateway_count != requested->gateway_count) {
    fmt::print(stderr, "tierq: an existing cluster keeps all its nodes and gateways\n");
  }
  if (!pending_keys.empty()) {
    fmt::print(stderr, "tierq: the processes that were running keep the old values of {} until they restart\n",
               fmt::join(pending_keys, ", "));
  }
  if (options.json) return absl::OkStatus();
  fmt::print("The cluster serves: nodes {}, gateways {}, controllers {}.\nS3 endpoint: {}\n",
             (*cluster)->get_member_count(), layout.config.gateway_count, layout.config.controller_count,
             get_s3_url(layout, {ProcessRole::kGateway, 0}));
  fmt::print("To use it, source {}\n", (layout.directory / "env").string());
  fmt::print("Dashboard: {} (sign in with the value of TIERQ_ADMIN_TOKEN)\n",
             layout.get_monitoring_url({ProcessRole::kController, 0}));
  return absl::OkStatus();
}

Status list_processes(const ClusterOptions& options) {
  const Result<std::vector<ProcessInfo>> processes = LocalCluster::list_processes(options.directory);
  if (!processes.ok()) return processes.status();
  std::vector<Row> rows = {{"ID", "PID", "ADDRESS", "MONITORING", "S3"}};
  for (const ProcessInfo& process : *processes) {
    rows.push_back({process.id.get_name(), process.pid ? std::to_string(*process.pid) : "down", process.address,
                    process.monitoring_url, process.s3_url});
  }
  options.json ? print_json(describe_processes(*processes)) : print_table(rows);
  return absl::OkStatus();
}

Status restart_process(LocalCluster& cluster, const ClusterOptions& options) {
  const std::vector<ProcessEntry>& entries = cluster.get_layout().processes;
  const auto entry =
      std::ranges::find(entries, options.process_name, [](const auto& item) { return item.id.get_name(); });
  if (entry == entries.end()) {
    return absl::InvalidArgumentError(
        fmt::format("the cluster has no process \"{}\"; expected an id from `tierq cluster list`, such as node-0",
                    options.process_name));
  }
  Status status = cluster.restart_process(entry->id, options.empty_disk ? RestartData::kEmpty : RestartData::kSame);
  if (status.ok()) status = cluster.wait_until_listening(entry->id);
  return status.ok() && entry->id.role == ProcessRole::kNode ? cluster.wait_until_admitted(entry->id) : status;
}

Status add_nodes(LocalCluster& cluster, const ClusterOptions& options) {
  const Result<std::vector<ProcessId>> nodes = cluster.add_nodes(*options.node_count);
  Status status = nodes.ok() ? cluster.wait_until_nodes_up(*nodes) : nodes.status();
  if (!status.ok() || options.json) return status;
  for (const ProcessId id : *nodes) fmt::print("{} has joined.\n", id.get_name());
  return absl::OkStatus();
}

Status stop_cluster(LocalCluster& cluster, const ClusterOptions& /*options*/) { return cluster.stop_processes(); }

template <Status (*action)(LocalCluster&, const ClusterOptions&)>
Status run_on_existing_cluster(const ClusterOptions& options) {
  RealRuntime runtime;
  const auto cluster = LocalCluster::open(runtime, options.directory);
  if (!cluster.ok()) return cluster.status();
  runtime.catch_termination_signals();  // So that no process starts without its pid file.
  return action(**cluster, options);
}

}  // namespace

void add_cluster_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("cluster", "Run a whole cluster on this machine")->require_subcommand(1);
  const auto options = std::make_shared<ClusterOptions>();
  const auto add_command = [&](const char* name, const char* description, Status (*action)(const ClusterOptions&)) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("--directory", options->directory, "Holds the cluster's config files, data and logs")
        ->required()
        ->check([](const std::string& value) { return value.empty() ? "expected a path" : ""; });
    command->add_flag("--json", options->json, "Print the processes as JSON");
    set_action(*command, [options, action] {
      const Status status = action(*options);
      return status.ok() && options->json && action != list_processes ? list_processes(*options) : status;
    });
    return command;
  };

  CLI::App* up =
      add_command("up", "Start every process that is not running, and wait until the cluster serves", start_cluster);
  up->add_option("--nodes", options->node_count, "Storage nodes (default 12)")
      ->check(CLI::Range(static_cast<int>(kGroupSize), static_cast<int>(config::kMaxLocalNodeCount)));
  up->add_option("--gateways", options->gateway_count, "Gateways (default 2)")
      ->check(CLI::Range(1, static_cast<int>(config::kMaxLocalGatewayCount)));
  up->add_option("--config", options->config_file, "A TOML file with further settings");

  add_command("list", "List the processes", list_processes);

  CLI::App* restart = add_command("restart", "Kill one process if it runs, and start it again",
                                  run_on_existing_cluster<restart_process>);
  restart->add_option("ID", options->process_name, "Such as node-3, gateway-0, controller-1 or etcd-1")->required();
  restart->add_flag("--empty-disk", options->empty_disk, "Delete the process's data first, and declare its disk new");

  add_command("add-nodes", "Start empty nodes; rebalancing begins when they join", run_on_existing_cluster<add_nodes>)
      ->add_option("N", options->node_count, "How many")
      ->required()
      ->check(CLI::Range(1, static_cast<int>(config::kMaxLocalNodeCount)));

  add_command("down", "Stop all processes and keep the data", run_on_existing_cluster<stop_cluster>);
}

}  // namespace tierq::cli
