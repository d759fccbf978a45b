#include "cli/config/role_config.h"

#include "base/config/files.h"
#include "cli/config/encryption_settings.h"
#include "cli/config/setting_visitors.h"
#include "runtime/tls/tls_context.h"

namespace tierq::config {
namespace {

bool is_wildcard(std::string_view address) { return address.starts_with("0.0.0.0:") || address.starts_with("[::]:"); }

void visit_listener(auto& visitor, std::string& listen_address, std::string& advertised_address) {
  visitor.visit_address("listen", listen_address);
  visitor.visit_address("advertise", advertised_address);
  visitor.check_value("listen", !is_wildcard(listen_address) || !advertised_address.empty(),
                      "other machines cannot connect to a wildcard address, so `advertise` is required");
  visitor.check_value("advertise", !is_wildcard(advertised_address) && !advertised_address.ends_with(":0"),
                      "other machines cannot connect to a wildcard address or to port 0");
}

// `secrets` is a `ClusterAccess` or a `ControllerConfig`.
void visit_security(auto& visitor, auto& file, auto& secrets) {
  visitor.require_key("secret_file");
  visitor.visit_secret_file("secret_file", file.secret_file, secrets.cluster_secret);
  visitor.visit_secret_file("alternate_secret_file", file.alternate_secret_file, secrets.alternate_secret);
  visitor.visit_tls_files("tls", file.tls);
  visit_encryption_mode(visitor, file.encryption);
}

void visit_disk_profile(auto& visitor, DiskProfile& profile) {
  visitor.visit_duration("disk.io_time", profile.io_time, 1us);
  visitor.visit_bandwidth("disk.bandwidth", profile.bytes_per_second);
}

// `prefix` is the section that holds these keys in a cluster file, with its dot.
void visit_node_tuning(auto& visitor, const std::string& prefix, NodeConfig& node) {
  visitor.visit_duration(prefix + "collection_delay", node.collection_delay, 0s);
  visitor.visit_duration(prefix + "sweep_interval", node.sweep_interval, 1s);
  visitor.visit_duration(prefix + "scrub_interval", node.scrub_interval, 1s);
  visitor.visit_size(prefix + "min_free_space", node.min_free_bytes);
}

void visit_disk_model(auto& visitor, const std::string& prefix, NodeConfig& node) {
  visitor.visit_integer(prefix + "disks_per_node", node.disk_count, 1);
  visit_disk_profile(visitor, node.disk_profile);
  visitor.visit_bool("disk.simulate", node.simulate_disks);
}

void visit_node_storage(auto& visitor, NodeFile& file) {
  const auto is_same_path = [](const std::string& left, const std::string& right) {
    return (std::filesystem::path(left) / "").lexically_normal() ==
           (std::filesystem::path(right) / "").lexically_normal();
  };
  const auto count_path = [&](const std::string& path) {
    return std::ranges::count_if(file.disks, [&](const DiskLocation& disk) { return is_same_path(disk.path, path); });
  };
  visitor.visit_tables("disk", file.disks, [&](auto& table, DiskLocation& disk) {
    table.require_key("path");
    table.visit_path("path", disk.path);
    table.check_value("path", count_path(disk.path) == 1, "an earlier disk has this path");
    table.visit_bool("failed", disk.is_failed);
  });
  const bool has_disks = !file.disks.empty();
  const char* directory_key = has_disks ? "index_directory" : "data_directory";
  visitor.forbid_key(has_disks ? "data_directory" : "index_directory",
                     has_disks ? "a node with [[disk]] tables has an index_directory instead"
                               : "it needs a [[disk]] table for each disk; without those, set data_directory");
  visitor.require_key(directory_key);
  visitor.visit_path(directory_key, file.data_directory);
  visitor.check_value(directory_key, count_path(file.data_directory) == 0, "a disk has this path");
  visitor.visit_size("index_memory", file.index_memory.emplace(file.get_index_memory()));
  visitor.check_value("index_memory", file.get_index_memory() >= kMiB, "expected at least 1MiB");
  visitor.visit_size("reserved_space", file.reserved_space);
  if (!has_disks) {
    visit_disk_model(visitor, "", file.node);
    return;
  }
  visitor.forbid_key("disks_per_node", "the [[disk]] tables give the number of disks");
  visitor.check_value("disk", std::in_range<std::uint8_t>(file.disks.size()), "expected at most 255 disks");
  file.node.disk_count = static_cast<std::uint8_t>(file.disks.size());
  file.node.simulate_disks = false;
}

void visit_controller_tuning(auto& visitor, const std::string& prefix, ControllerConfig& controller) {
  visitor.visit_integer(prefix + "groups_per_disk", controller.groups_per_disk, 1, 1000);
  visitor.visit_integer(prefix + "scatter_width", controller.scatter_width, 0);
  visitor.check_value(prefix + "scatter_width",
                      controller.scatter_width == 0 || controller.scatter_width >= kGroupSize - 1,
                      "expected at least 8, because a stripe spans 9 nodes, or 0 for all nodes");
  visitor.visit_duration(prefix + "out_timeout", controller.out_timeout, 0s);
  visitor.visit_duration(prefix + "mass_failure_timeout", controller.mass_failure_timeout, 0s);
  visitor.visit_duration(prefix + "repair_deadline", controller.repair_deadline, 0s);
  visitor.visit_duration(prefix + "write_timeout", controller.write_timeout, 1s);
  visitor.visit_integer(prefix + "max_moves_per_disk", controller.max_moves_per_disk, 1);
}

void visit_thread_count(auto& visitor, std::string_view key, std::uint32_t& count, bool test_mode) {
  visitor.visit_integer(key, count, 0, 256);
  visitor.check_value(key, count <= 1 || !test_mode, "expected 1 in test mode, whose faults reach only one thread");
}

void visit_batch_interval(auto& visitor, Duration& interval) {
  visitor.visit_duration("batch_interval", interval, 0s);
  visitor.check_value("batch_interval", interval <= 5ms, "expected at most 5ms, or live nodes would seem silent");
}

void visit_s3_tuning(auto& visitor, S3Config& s3) {
  visitor.visit_host_names("s3.domains", s3.domains);
  visitor.visit_path("s3.tls_certificate_file", s3.tls_certificate_file);
  visitor.visit_path("s3.tls_key_file", s3.tls_key_file);
  visitor.visit_integer("s3.max_connections", s3.max_connection_count, 1);
  visitor.visit_duration("s3.client_timeout", s3.client_timeout, 1ms);
}

void check_certificate(auto& visitor, const std::string& section, const http::ServerConfig& server) {
  visitor.check_certificate(section,
                            {.certificate_file = server.tls_certificate_file, .key_file = server.tls_key_file});
}

void visit_monitoring(auto& visitor, http::ServerConfig& server) {
  visitor.visit_address("monitoring.listen", server.listen_address);
  visitor.visit_path("monitoring.tls_certificate_file", server.tls_certificate_file);
  visitor.visit_path("monitoring.tls_key_file", server.tls_key_file);
  check_certificate(visitor, "monitoring", server);
}

void visit_settings(auto& visitor, NodeFile& file) {
  visitor.require_key("id");
  visitor.visit_integer("id", file.node.id, 0);
  visit_listener(visitor, file.node.listen_address, file.node.advertised_address);
  visitor.visit_string("rack", file.node.rack);
  visitor.visit_string("zone", file.node.zone);
  visit_node_storage(visitor, file);
  visitor.visit_addresses("controllers", file.node.access.controller_addresses);
  visit_security(visitor, file, file.node.access);
  visitor.visit_policy("policy", file.policy);
  visitor.visit_bool("test_mode", file.node.test_mode);
  visit_node_tuning(visitor, "", file.node);
  visit_batch_interval(visitor, file.batch_interval.emplace(file.get_batch_interval()));
  visit_monitoring(visitor, file.monitoring.http);
}

void visit_settings(auto& visitor, GatewayFile& file) {
  visitor.visit_address("listen", file.gateway.listen_address);
  visitor.visit_addresses("controllers", file.gateway.access.controller_addresses);
  visit_security(visitor, file, file.gateway.access);
  visitor.visit_policy("policy", file.policy);
  visitor.visit_bool("test_mode", file.gateway.test_mode);
  visit_batch_interval(visitor, file.batch_interval);
  visitor.visit_size("buffer_memory", file.gateway.buffer_memory);
  visit_thread_count(visitor, "threads", file.thread_count, file.gateway.test_mode);
  visitor.check_value("buffer_memory", file.gateway.buffer_memory >= kMinBufferMemory * std::max(file.thread_count, 1U),
                      "expected at least 64MiB for each of the threads");
  visitor.visit_duration("drain_timeout", file.drain_timeout, 0s);
  visitor.visit_address("s3.listen", file.s3.listen_address);
  visit_s3_tuning(visitor, file.s3);
  check_certificate(visitor, "s3", file.s3);
  visit_plain_listener(visitor, "s3", file.s3, file.allows_plain_s3, "tenants' objects");
  visit_monitoring(visitor, file.monitoring.http);
}

void visit_settings(auto& visitor, ControllerFile& file) {
  visitor.require_key("listen");
  visit_listener(visitor, file.controller.listen_address, file.controller.advertised_address);
  visitor.visit_tls_files("etcd_tls", file.etcd_tls);
  visitor.visit_endpoints("etcd", file.etcd_addresses, !file.etcd_tls.ca_file.empty());
  visit_plain_etcd(visitor, file.etcd_addresses, file.etcd_tls, file.allows_plain_etcd);
  visitor.visit_string("key_prefix", file.controller.key_prefix);
  visit_security(visitor, file, file.controller);
  visitor.visit_secret_file("admin_token_file", file.admin_token_file, file.controller.admin_token);
  visitor.check_value(
      "admin_token_file",
      file.controller.admin_token.empty() || (file.controller.admin_token != file.controller.cluster_secret &&
                                              file.controller.admin_token != file.controller.alternate_secret),
      "expected a token that differs from the cluster secret");
  visitor.visit_bool("test_mode", file.test_mode);
  visitor.visit_integer("initial_nodes", file.controller.initial_node_count, kGroupSize,
                        std::numeric_limits<NodeId>::max());
  visit_controller_tuning(visitor, "", file.controller);
  visit_disk_profile(visitor, file.controller.disk_profile);
  visit_monitoring(visitor, file.monitoring.http);
  visit_plain_listener(visitor, "monitoring", file.monitoring.http, file.allows_plain_monitoring, "tokens");
  visitor.visit_secret_file("monitoring.token_file", file.monitoring.token_file, file.monitoring.token);
}

void visit_settings(auto& visitor, LocalClusterConfig& config) {
  visitor.visit_integer("cluster.nodes", config.node_count, kGroupSize, kMaxLocalNodeCount);
  visitor.visit_integer("cluster.gateways", config.gateway_count, 1, kMaxLocalGatewayCount);
  visitor.visit_integer("cluster.controllers", config.controller_count, 1, kMaxLocalControllerCount);
  visitor.visit_integer("cluster.racks", config.rack_count, 0, kMaxLocalNodeCount);
  visitor.visit_optional_count("cluster.zones", config.zone_count, kMaxLocalNodeCount);
  visitor.check_value("cluster.zones", config.zone_count == 0 || config.rack_count % config.zone_count == 0,
                      "expected a divisor of cluster.racks, because a rack lies in one zone");
  visitor.visit_policy("cluster.policy", config.policy);
  visitor.visit_bool("cluster.test_mode", config.test_mode);
  visit_thread_count(visitor, "cluster.gateway_threads", config.gateway_thread_count, config.test_mode);
  visitor.visit_bool("cluster.tls", config.tls);
  visit_node_tuning(visitor, "cluster.", config.node);
  visit_disk_model(visitor, "cluster.", config.node);
  visit_controller_tuning(visitor, "cluster.", config.controller);
  visit_s3_tuning(visitor, config.s3);
}

template <typename File>
Result<File> load_settings(const std::filesystem::path& path, File file = {}) {
  Status status = read_toml_file(path, [&](const Field& root) {
    const SettingReader reader(root, std::filesystem::absolute(path).parent_path());
    visit_settings(reader, file);
  });
  if (!status.ok()) return status;
  return file;
}

std::string format_settings(auto& file) {
  SettingWriter writer;
  visit_settings(writer, file);
  return writer.get_text();
}

}  // namespace

Result<NodeFile> load_node_file(const std::filesystem::path& path) { return load_settings<NodeFile>(path); }

Result<GatewayFile> load_gateway_file(const std::filesystem::path& path) { return load_settings<GatewayFile>(path); }

Result<ControllerFile> load_controller_file(const std::filesystem::path& path) {
  return load_settings<ControllerFile>(path);
}

Result<LocalClusterConfig> load_cluster_file(const std::filesystem::path& path, LocalClusterConfig defaults) {
  return load_settings(path, std::move(defaults));
}

std::string format_config(NodeFile file) { return format_settings(file); }
std::string format_config(GatewayFile file) { return format_settings(file); }
std::string format_config(ControllerFile file) { return format_settings(file); }
std::string format_config(LocalClusterConfig config) { return format_settings(config); }

std::vector<std::string> find_changed_keys(LocalClusterConfig before, LocalClusterConfig after) {
  SettingWriter before_writer;
  SettingWriter after_writer;
  visit_settings(before_writer, before);
  visit_settings(after_writer, after);
  std::vector<std::string> keys;
  for (const auto& [key, value] : after_writer.get_values()) {
    const auto earlier = before_writer.get_values().find(key);
    if (earlier == before_writer.get_values().end() || earlier->second != value) keys.push_back(key);
  }
  return keys;
}

Status check_certificate_files(const TlsFiles& files) {
  if (files.certificate_file.empty() && files.key_file.empty()) return absl::OkStatus();
  const Status status = load_tls_context(files).status();
  return status.ok() ? check_private_file(files.key_file) : status;
}

}  // namespace tierq::config
