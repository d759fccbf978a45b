#include "cli/commands/role_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "cli/cluster/empty_disk.h"
#include "cli/commands/command.h"
#include "cli/commands/gateway_process.h"
#include "cli/commands/output.h"
#include "cli/commands/role_process.h"
#include "cli/config/role_config.h"
#include "control/consensus/etcd/etcd_store.h"
#include "runtime/signal.h"
#include "runtime/storage_keys.h"
#include "runtime/tls/tls_context.h"
#include "scheduling/registry/policies.h"
#include "server/controller/controller.h"
#include "server/node/node.h"
#include "server/node/startup/storage_reopener.h"
#include "storage/engine/lock_id.h"
#include "storage/engine/rocks_storage.h"
#include "storage/store/node_metadata.h"

namespace tierq::cli {
namespace {

Status run_controller(const std::filesystem::path& config_file) {
  Result<config::ControllerFile> file = config::load_controller_file(config_file);
  if (!file.ok()) return to_input_error(file.status());
  RealRuntime runtime("controller");
  if (Status status = configure_process(runtime, file->test_mode, *file); !status.ok()) return status;
  if (file->admin_token_file.empty()) {
    runtime.get_logger().warn("admin_token_file is not set, so this controller refuses all administration");
  }
  if (file->etcd_tls.ca_file.empty()) {
    runtime.get_logger().warn("etcd_tls is not set, so whoever can connect to etcd can read the tenants' keys");
  }
  const auto store = make_etcd_store(runtime, runtime.get_io_context(), file->etcd_addresses, file->etcd_tls);
  if (!store.ok()) return store.status();
  const ControllerConfig& config = file->controller;
  const auto started = Controller::start(config, runtime, **store);
  if (!started.ok()) return started.status();
  Controller& controller = **started;
  return serve_until_stopped(runtime, monitoring::make_routes(controller), file->monitoring, controller.get_address(),
                             config.admin_token);
}

// A node that has exited leaves its data directory free for the right volume.
Task<> stop_at_fatal_error(RealRuntime& runtime, const Node& node) {
  while (node.get_fatal_error().ok()) co_await sleep_until(runtime, runtime.get_next_tick(250ms));
  runtime.stop();
}

// Closing the storage waits for the running jobs of its volumes, which never end on a hung device. A node survives a
// crash at any point, so it can exit without them.
void limit_exit_duration(bool is_success) {
  constexpr unsigned kExitTimeoutSeconds = 5;
  (void)std::signal(SIGALRM, is_success ? +[](int) { _exit(kExitSuccess); } : +[](int) { _exit(kExitFailure); });
  alarm(kExitTimeoutSeconds);
}

// Storage that this process reopens, or that a later one finds, is not declared.
Task<> withdraw_declarations(RealRuntime& runtime, Node& node, config::NodeFile& file) {
  while (!node.get_stats().ok()) co_await sleep_for(runtime, 50ms);
  file.node.is_declared_empty = false;
  file.node.is_declared_moved = false;
  if (const Status status = remove_disk_declarations(file.data_directory); !status.ok()) {
    runtime.get_logger().error("{}", get_message(status));
  }
}

// The flag must not stay in a service's command line, where it would also accept a later failed mount.
Status check_storage_unused(Storage& storage, const std::filesystem::path& directory) {
  const Result<std::optional<NodeMetadata>> metadata = load_node_metadata(storage);
  if (!metadata.ok()) return metadata.status();
  if (metadata->value_or(NodeMetadata()).cluster_id == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--empty-disk: {} holds a node's data; start the node without this flag", directory.string()));
}

std::vector<DiskLocation> list_disk_locations(const config::NodeFile& file) {
  return file.disks.empty() ? std::vector<DiskLocation>(file.node.disk_count) : file.disks;
}

// `index_directory` is that of the running node.
Result<std::vector<DiskLocation>> load_disk_locations(const std::filesystem::path& config_file,
                                                      const std::string& index_directory) {
  const Result<config::NodeFile> file = config::load_node_file(config_file);
  if (!file.ok()) return file.status();
  if (file->data_directory == index_directory) return list_disk_locations(*file);
  return absl::InvalidArgumentError(fmt::format("{} has the index in {}, but the node runs with {}",
                                                config_file.string(), file->data_directory, index_directory));
}

void add_role_command(CLI::App& program, const char* name, const char* description,
                      Status (*run)(const std::filesystem::path&)) {
  const auto config_file = std::make_shared<std::string>();
  CLI::App* command = program.add_subcommand(name, description);
  command->add_option("--config", *config_file, "The process's TOML file")->required();
  set_action(*command, [config_file, run] { return run(*config_file); });
}

// A process starts with an expired certificate, because its other listeners still work.
Status check_certificate_periods(const std::vector<std::string>& certificate_files) {
  Status status;
  for (const std::string& file : certificate_files) {
    if (!file.empty()) status.Update(check_certificate_period(file));
  }
  return status;
}

Status check_config_file(const std::string& kind, const std::filesystem::path& path) {
  if (kind == "node") {
    const Result<config::NodeFile> file = config::load_node_file(path);
    if (!file.ok()) return file.status();
    return check_certificate_periods({file->tls.certificate_file, file->monitoring.http.tls_certificate_file});
  }
  if (kind == "gateway") {
    const Result<config::GatewayFile> file = config::load_gateway_file(path);
    if (!file.ok()) return file.status();
    return check_certificate_periods(
        {file->tls.certificate_file, file->monitoring.http.tls_certificate_file, file->s3.tls_certificate_file});
  }
  if (kind == "controller") {
    const Result<config::ControllerFile> file = config::load_controller_file(path);
    if (Status status = file.ok() ? validate_config(file->controller) : file.status(); !status.ok()) return status;
    return check_certificate_periods(
        {file->tls.certificate_file, file->monitoring.http.tls_certificate_file, file->etcd_tls.certificate_file});
  }
  // A stored cluster file must load without its certificate, or the cluster could not be stopped.
  const Result<config::LocalClusterConfig> file = config::load_cluster_file(path);
  if (!file.ok()) return file.status();
  const Status status = config::check_certificate_files(
      {.certificate_file = file->s3.tls_certificate_file, .key_file = file->s3.tls_key_file});
  return status.ok() ? check_certificate_periods({file->s3.tls_certificate_file}) : status;
}

}  // namespace

Result<std::unique_ptr<Storage>> open_node_storage(RealRuntime& runtime, const std::filesystem::path& directory,
                                                   StorageLayout layout) {
  // `RecordCache` keeps the records that are written.
  layout.rows = {.read_spaces = {static_cast<char>(KeySpace::kShardCatalog), static_cast<char>(KeySpace::kRecord)},
                 .written_spaces = {static_cast<char>(KeySpace::kShardCatalog)}};
  layout.hint_spaces = {static_cast<char>(KeySpace::kChangeJournal)};
  return open_rocks_storage(runtime, directory,
                            {static_cast<char>(KeySpace::kRecord), static_cast<char>(KeySpace::kKeyIndex),
                             static_cast<char>(KeySpace::kTombstoneQueue), static_cast<char>(KeySpace::kDirtyKeyQueue),
                             static_cast<char>(KeySpace::kConfirmation)},
                            nullptr, std::move(layout));
}

Status run_node(const std::filesystem::path& config_file, bool is_empty_disk) {
  Result<config::NodeFile> file = config::load_node_file(config_file);
  if (!file.ok()) return to_input_error(file.status());
  const auto policy = make_policy(file->policy);
  if (!policy.ok()) return policy.status();
  RealRuntime runtime(fmt::format("node-{}", file->node.id));
  runtime.get_event_loop().set_batch_interval(file->get_batch_interval());
  if (Status status = configure_process(runtime, file->node.test_mode, *file); !status.ok()) return status;
  file->node.disk_source = std::make_shared<DiskSource>(
      DiskSource{list_disk_locations(*file), std::bind_front(load_disk_locations, config_file, file->data_directory)});
  const StorageOpener open_storage = [&] {
    StorageLayout layout{.cache_size = file->get_index_memory(), .reserve_size = file->reserved_space};
    for (const DiskLocation& disk : file->node.disk_source->disks)
      layout.volumes.push_back({disk.path, disk.is_failed});
    return open_node_storage(runtime, file->data_directory, std::move(layout));
  };
  file->node.is_declared_empty = is_empty_disk || is_disk_declared(file->data_directory, DiskDeclaration::kEmpty);
  file->node.is_declared_moved = is_disk_declared(file->data_directory, DiskDeclaration::kMoved);
  file->node.connects_ahead = true;
  const auto node = start_reopening_node(runtime, open_storage, [&](Storage& opened) -> Result<std::unique_ptr<Node>> {
    if (std::exchange(is_empty_disk, false)) {
      if (Status status = check_storage_unused(opened, file->data_directory); !status.ok()) return status;
    }
    file->node.lock_id = get_lock_id(file->data_directory);
    return Node::start(file->node, runtime, opened, **policy);
  });
  if (!node.ok()) return node.status();
  TaskScope scope;
  scope.spawn(stop_at_fatal_error(runtime, **node));
  scope.spawn(withdraw_declarations(runtime, **node, *file));
  const std::string address = (*node)->get_address();
  Status status = serve_until_stopped(runtime, monitoring::make_routes(**node), file->monitoring,
                                      address.empty() ? "no node port until its volume has space" : address);
  status.Update((*node)->get_fatal_error());
  limit_exit_duration(status.ok());
  return status;
}

void add_gateway_command(CLI::App& program) {
  add_role_command(program, "gateway", "Run one gateway until SIGTERM", run_gateway);
}

void add_controller_command(CLI::App& program) {
  add_role_command(program, "controller", "Run one controller until SIGTERM", run_controller);
}

void add_config_commands(CLI::App& program) {
  struct Options {
    std::string kind;
    std::string file;
    bool json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* check = program.add_subcommand("config", "Work with config files")
                        ->require_subcommand(1)
                        ->add_subcommand("check", "Read a config file and start nothing");
  check->add_option("KIND", options->kind, "What the file configures")
      ->required()
      ->check(CLI::IsMember({"node", "gateway", "controller", "cluster"}));
  check->add_option("FILE", options->file, "The TOML file")->required();
  check->add_flag("--json", options->json, "Print JSON");
  set_action(*check, [options] {
    const Status status = check_config_file(options->kind, options->file);
    if (options->json) {
      print_json({{"file", options->file},
                  {"valid", status.ok()},
                  {"error", status.ok() ? Json() : Json(get_message(status))}});
    } else if (status.ok()) {
      fmt::print("{} is valid.\n", options->file);
    }
    return status.ok() ? status : to_input_error(status);
  });
}

}  // namespace tierq::cli
