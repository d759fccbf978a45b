#pragma once

#include <compare>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/cluster/port_allocator.h"
#include "cli/config/role_config.h"

namespace tierq {

enum class ProcessRole : std::uint8_t { kEtcd, kController, kNode, kGateway };

std::string_view get_role_name(ProcessRole role);

// A node's index is its `NodeId`. Controller i belongs with etcd member i.
struct ProcessId {
  ProcessRole role = ProcessRole::kNode;
  std::uint32_t index = 0;

  // Such as "node-3".
  [[nodiscard]] std::string get_name() const;

  friend auto operator<=>(const ProcessId&, const ProcessId&) = default;
};

struct ProcessEntry {
  ProcessId id;
  std::uint16_t port = 0;
  std::uint16_t second_port = 0;      // A gateway's S3 port, or an etcd member's peer port. Otherwise 0.
  bool has_peer_tls = false;          // Of an etcd member. Those of version 0.1.0 lack it until `LocalCluster::start`.
  std::uint16_t monitoring_port = 0;  // 0 for etcd, and in a cluster of version 0.1.0 until `add_missing_entries`.

  // Any of them but the first may be 0.
  [[nodiscard]] std::array<std::uint16_t, 3> get_ports() const { return {port, second_port, monitoring_port}; }
};

std::string format_loopback_address(std::uint16_t port);

// What a local cluster keeps in its directory, as docs/operators/cli.md lists it.
struct ClusterLayout {
  std::filesystem::path directory;  // Absolute.
  config::LocalClusterConfig config;
  std::string secret;
  std::string admin_token;              // Empty if its file is missing. `LocalCluster::start` then draws a new one.
  std::vector<ProcessEntry> processes;  // In order of creation.

  // Fails with kNotFound if `directory` holds no cluster.
  static Result<ClusterLayout> load(const std::filesystem::path& directory);
  [[nodiscard]] Status save() const;

  static std::filesystem::path get_state_directory(const std::filesystem::path& directory) {
    return directory / "state";
  }

  static std::filesystem::path get_backup_key_file(const std::filesystem::path& directory) {
    return get_state_directory(directory) / "backup-key";
  }

  // Adds entries until each role has the count in `config`, and assigns the missing monitoring ports.
  Status add_missing_entries(PortAllocator& ports);

  // Aborts if there is no such process.
  [[nodiscard]] const ProcessEntry& get_entry(ProcessId id) const;
  [[nodiscard]] std::vector<ProcessId> get_ids(ProcessRole role) const;
  [[nodiscard]] std::vector<std::string> get_addresses(ProcessRole role) const;
  [[nodiscard]] ClusterAccess get_access() const {
    return {get_addresses(ProcessRole::kController), secret, admin_token};
  }

  // One self-signed certificate serves every process, etcd's members and their clients.
  [[nodiscard]] TlsFiles get_tls_files() const;
  [[nodiscard]] TlsFiles get_internal_tls_files() const { return config.tls ? get_tls_files() : TlsFiles(); }

  [[nodiscard]] std::filesystem::path get_process_directory(ProcessId id) const { return directory / id.get_name(); }
  [[nodiscard]] std::filesystem::path get_data_directory(ProcessId id) const {
    return get_process_directory(id) / "data";
  }
  [[nodiscard]] std::filesystem::path get_disk_directory(ProcessId node, std::size_t disk_index) const {
    return get_process_directory(node) / ("disk-" + std::to_string(disk_index));
  }
  [[nodiscard]] std::filesystem::path get_log_file(ProcessId id) const { return get_process_directory(id) / "log"; }
  [[nodiscard]] std::filesystem::path get_pid_file(ProcessId id) const { return get_process_directory(id) / "pid"; }

  // The data directory, and the directories of a node's disks if it lists them.
  [[nodiscard]] std::vector<std::filesystem::path> list_volumes(ProcessId id) const;

  // Empty if the process has no monitoring port.
  [[nodiscard]] std::string get_monitoring_url(ProcessId id) const;

  // The config file of a node, gateway or controller.
  [[nodiscard]] std::string format_role_config(ProcessId id) const;
};

// Creates `path` and its parents. Only the owner can enter `path`.
Status create_private_directory(const std::filesystem::path& path);

}  // namespace tierq
