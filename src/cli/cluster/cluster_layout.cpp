#include "cli/cluster/cluster_layout.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/config/files.h"
#include "base/config/toml_reader.h"
#include "cli/cluster/cpu_affinity.h"

namespace tierq {
namespace {

constexpr const char* kSettingsFile = "settings.toml";
constexpr const char* kProcessesFile = "processes.toml";
constexpr const char* kSecretFile = "secret";
constexpr const char* kAdminTokenFile = "admin-token";

ProcessEntry read_entry(const config::Field& table) {
  using enum ProcessRole;
  ProcessEntry entry;
  table.get("role").require().read_choice(entry.id.role, {{get_role_name(kEtcd), kEtcd},
                                                          {get_role_name(kController), kController},
                                                          {get_role_name(kNode), kNode},
                                                          {get_role_name(kGateway), kGateway}});
  table.get("index").require().read_integer(entry.id.index);
  table.get("port").require().read_integer(entry.port, 1);
  table.get("second_port").read_integer(entry.second_port);
  table.get("peer_tls").read_bool(entry.has_peer_tls);
  table.get("monitoring_port").read_integer(entry.monitoring_port);
  return entry;
}

// Simulated disks serve less than one thread does. With real ones, the nodes need half of the cores.
std::uint32_t choose_gateway_thread_count(const config::LocalClusterConfig& config) {
  if (config.gateway_thread_count > 0) return config.gateway_thread_count;
  if (config.test_mode || config.node.simulate_disks) return 1;
  return std::clamp(static_cast<std::uint32_t>(count_usable_cores()) / (2 * config.gateway_count), 1U, 8U);
}

}  // namespace

std::string_view get_role_name(ProcessRole role) {
  constexpr std::array<std::string_view, 4> kNames = {"etcd", "controller", "node", "gateway"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::string ProcessId::get_name() const { return fmt::format("{}-{}", get_role_name(role), index); }

std::string format_loopback_address(std::uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

Result<ClusterLayout> ClusterLayout::load(const std::filesystem::path& directory) {
  ClusterLayout layout{.directory = std::filesystem::absolute(directory).lexically_normal()};
  const std::filesystem::path state = get_state_directory(layout.directory);
  Status status = config::read_toml_file(state / kProcessesFile, [&](const config::Field& root) {
    for (const config::Field& table : root.get("process").get_elements()) layout.processes.push_back(read_entry(table));
  });
  if (absl::IsNotFound(status)) return absl::NotFoundError(fmt::format("{} holds no cluster", directory.string()));
  if (!status.ok()) return status;

  // Not kNotFound, which would let the caller create a new cluster over this one.
  const Result<config::LocalClusterConfig> settings = config::load_cluster_file(state / kSettingsFile);
  if (!settings.ok()) return absl::FailedPreconditionError(settings.status().message());
  const Result<std::string> secret = config::read_secret_file(state / kSecretFile);
  if (!secret.ok()) return absl::FailedPreconditionError(secret.status().message());
  const Result<std::string> token = config::read_secret_file(state / kAdminTokenFile);
  if (!token.ok() && !absl::IsNotFound(token.status())) return absl::FailedPreconditionError(token.status().message());
  layout.admin_token = token.value_or("");
  layout.config = *settings;
  layout.secret = *secret;
  return layout;
}

// The process list comes last, because its presence marks the cluster as created.
Status ClusterLayout::save() const {
  std::string process_list;
  for (const ProcessEntry& entry : processes) {
    process_list +=
        fmt::format("[[process]]\nrole = \"{}\"\nindex = {}\nport = {}\nsecond_port = {}\nmonitoring_port = {}\n{}\n",
                    get_role_name(entry.id.role), entry.id.index, entry.port, entry.second_port, entry.monitoring_port,
                    entry.has_peer_tls ? "peer_tls = true\n" : "");
  }
  const std::filesystem::path state = get_state_directory(directory);
  Status status = config::write_private_file(state / kSecretFile, secret + "\n", /*sync=*/true);
  if (status.ok() && !admin_token.empty()) {
    status = config::write_private_file(state / kAdminTokenFile, admin_token + "\n", /*sync=*/true);
  }
  if (status.ok()) status = config::write_private_file(state / kSettingsFile, format_config(config), /*sync=*/true);
  if (status.ok()) status = config::write_private_file(state / kProcessesFile, process_list, /*sync=*/true);
  return status;
}

Status ClusterLayout::add_missing_entries(PortAllocator& ports) {
  using enum ProcessRole;
  for (const auto& [role, count] :
       {std::pair(kEtcd, config.controller_count), std::pair(kController, config.controller_count),
        std::pair(kGateway, config.gateway_count), std::pair(kNode, config.node_count)}) {
    for (auto index = static_cast<std::uint32_t>(get_ids(role).size()); index < count; ++index) {
      const Result<std::uint16_t> port = ports.allocate_port();
      if (!port.ok()) return port.status();
      const Result<std::uint16_t> second_port = role == kEtcd || role == kGateway ? ports.allocate_port() : 0;
      if (!second_port.ok()) return second_port.status();
      processes.push_back(
          {.id = {role, index}, .port = *port, .second_port = *second_port, .has_peer_tls = role == kEtcd});
    }
  }
  for (ProcessEntry& entry : processes) {
    if (entry.id.role == kEtcd || entry.monitoring_port != 0) continue;
    const Result<std::uint16_t> port = ports.allocate_port();
    if (!port.ok()) return port.status();
    entry.monitoring_port = *port;
  }
  return absl::OkStatus();
}

const ProcessEntry& ClusterLayout::get_entry(ProcessId id) const {
  const auto entry = std::ranges::find(processes, id, &ProcessEntry::id);
  if (entry == processes.end()) abort_process("the cluster has no process " + id.get_name());
  return *entry;
}

std::vector<ProcessId> ClusterLayout::get_ids(ProcessRole role) const {
  std::vector<ProcessId> ids;
  for (const ProcessEntry& entry : processes) {
    if (entry.id.role == role) ids.push_back(entry.id);
  }
  return ids;
}

std::vector<std::string> ClusterLayout::get_addresses(ProcessRole role) const {
  std::vector<std::string> addresses;
  for (const ProcessEntry& entry : processes) {
    if (entry.id.role == role) addresses.push_back(format_loopback_address(entry.port));
  }
  return addresses;
}

TlsFiles ClusterLayout::get_tls_files() const {
  const std::filesystem::path state = get_state_directory(directory);
  return {state / "certificate.pem", state / "certificate.pem", state / "key.pem"};
}

std::string ClusterLayout::get_monitoring_url(ProcessId id) const {
  const std::uint16_t port = get_entry(id).monitoring_port;
  return port == 0 ? "" : "http://" + format_loopback_address(port);
}

std::string ClusterLayout::format_role_config(ProcessId id) const {
  const ProcessEntry& entry = get_entry(id);
  const std::string address = format_loopback_address(entry.port);
  const std::string secret_file = get_state_directory("..") / kSecretFile;
  const std::string monitoring_address =
      entry.monitoring_port == 0 ? "" : format_loopback_address(entry.monitoring_port);
  if (id.role == ProcessRole::kNode) {
    config::NodeFile file{config.node, get_data_directory(id).filename(), secret_file, config.policy};
    file.node.id = static_cast<NodeId>(id.index);
    file.node.listen_address = address;
    for (std::size_t index = 0; config.has_disk_volumes && index < config.node.disk_count; ++index)
      file.disks.push_back({get_disk_directory(id, index).filename()});
    file.reserved_space = 0;  // Up to 2,000 nodes share a volume, which may be in memory.
    file.monitoring.http.listen_address = monitoring_address;
    file.node.rack = config.rack_count == 0 ? "" : fmt::format("rack-{}", id.index % config.rack_count);
    file.node.zone = config.zone_count == 0 ? "" : fmt::format("zone-{}", id.index % config.zone_count);
    file.node.access = get_access();
    file.node.test_mode = config.test_mode;
    file.encryption = config.encryption;
    file.tls = get_internal_tls_files();
    return format_config(file);
  }
  if (id.role == ProcessRole::kGateway) {
    config::GatewayFile file{{.listen_address = address, .access = get_access(), .test_mode = config.test_mode},
                             config.s3,
                             secret_file,
                             config.policy};
    file.monitoring.http.listen_address = monitoring_address;
    file.thread_count = choose_gateway_thread_count(config);
    file.s3.listen_address = format_loopback_address(entry.second_port);
    file.encryption = config.encryption;
    file.tls = get_internal_tls_files();
    return format_config(file);
  }
  config::ControllerFile file{config.controller, get_addresses(ProcessRole::kEtcd), secret_file, config.test_mode};
  std::ranges::rotate(file.etcd_addresses, file.etcd_addresses.begin() + id.index);  // Its own member first.
  if (!admin_token.empty()) file.admin_token_file = get_state_directory("..") / kAdminTokenFile;
  file.tls = get_internal_tls_files();
  file.etcd_tls = get_tls_files();
  file.controller.listen_address = address;
  file.monitoring.http.listen_address = monitoring_address;
  file.controller.disk_profile = config.node.disk_profile;
  file.controller.initial_node_count = config.node_count;
  return format_config(file);
}

std::vector<std::filesystem::path> ClusterLayout::list_volumes(ProcessId id) const {
  std::vector volumes{get_data_directory(id)};
  const std::size_t disk_count = config.has_disk_volumes && id.role == ProcessRole::kNode ? config.node.disk_count : 0;
  for (std::size_t index = 0; index < disk_count; ++index) volumes.push_back(get_disk_directory(id, index));
  return volumes;
}

Status create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  return error ? absl::ErrnoToStatus(error.value(), "cannot create " + path.string()) : absl::OkStatus();
}

}  // namespace tierq
