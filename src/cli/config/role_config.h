#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/config/secrets.h"
#include "runtime/tcp/encryption_mode.h"
#include "runtime/tls/tls_files.h"
#include "server/controller/controller_config.h"
#include "server/gateway/gateway_config.h"
#include "server/monitoring/monitoring_config.h"
#include "server/node/node_config.h"
#include "server/s3/s3_config.h"

// The config files of docs/operators/deployment.md and docs/operators/cli.md. Loading resolves relative paths against
// the file's directory and reads the secret file. Formatting never writes the secret.
namespace tierq::config {

inline constexpr std::uint32_t kMaxLocalNodeCount = 2000;
inline constexpr std::uint32_t kMaxLocalGatewayCount = 256;
inline constexpr std::uint32_t kMaxLocalControllerCount = 7;

struct NodeFile {
  NodeConfig node;
  std::string data_directory;  // Of the index. It is the key `index_directory` if there are `disks`.
  std::string secret_file;
  std::string policy = "tierq";
  std::string alternate_secret_file;
  TlsFiles tls;
  EncryptionMode encryption = EncryptionMode::kRemote;
  MonitoringConfig monitoring;
  std::optional<Duration> batch_interval;
  std::vector<DiskLocation> disks;  // Without any, the disks are subdirectories of `data_directory`.
  std::optional<std::uint64_t> index_memory;
  std::uint64_t reserved_space = 64 * kMiB;  // Allocated beside the index, for deletes on a full volume.

  // The smaller default lets a thousand nodes share a machine.
  [[nodiscard]] std::uint64_t get_index_memory() const {
    return index_memory.value_or(disks.empty() ? 8 * kMiB : kGiB);
  }

  // A longer interval saves CPU time. Its delay is small only beside a modeled I/O
  // (journal/451-batching-and-the-tail.md).
  [[nodiscard]] Duration get_batch_interval() const {
    return batch_interval.value_or(node.simulate_disks ? 400us : 250us);
  }
};

inline constexpr std::uint64_t kMinBufferMemory = 64 * kMiB;  // For each thread of a gateway.

struct GatewayFile {
  GatewayConfig gateway;
  S3Config s3;
  std::string secret_file;
  std::string policy = "tierq";
  std::string alternate_secret_file;
  TlsFiles tls;
  EncryptionMode encryption = EncryptionMode::kRemote;
  MonitoringConfig monitoring;

  // Fewer passes and packets. No minimum, because it delays every request, and `SendPacer` batches on a slow network
  // anyway. Set it where a network with short round trips limits the packet rate (journal/160-send-pacing.md).
  Duration batch_interval{};
  Duration drain_timeout = 30s;  // For the requests in progress at SIGTERM.

  bool allows_plain_s3 = false;
  std::uint32_t thread_count = 0;  // 0 chooses by the usable cores.
};

struct ControllerFile {
  ControllerConfig controller;
  std::vector<std::string> etcd_addresses;
  std::string secret_file;
  bool test_mode = false;
  std::string alternate_secret_file;
  TlsFiles tls;
  EncryptionMode encryption = EncryptionMode::kRemote;
  std::string admin_token_file;
  TlsFiles etcd_tls;
  MonitoringConfig monitoring;
  bool allows_plain_etcd = false;
  bool allows_plain_monitoring = false;
};

struct LocalClusterConfig {
  std::uint32_t node_count = 12;
  std::uint32_t gateway_count = 2;
  std::uint32_t controller_count = 0;  // Each has one etcd member. 0 means 3, or 5 for 50 nodes or more.
  std::uint32_t rack_count = 0;        // Nodes are labelled with racks in turn; 0 for no labels.
  std::uint32_t zone_count = 0;        // The same for zones.
  std::string policy = "tierq";
  bool test_mode = false;  // For all roles.
  bool tls =
      false;  // For admin and internal connections. Off for its CPU cost (journal/094-tls.md); on for shared machines.
  std::uint32_t gateway_thread_count = 0;               // 0 chooses by the usable cores.
  EncryptionMode encryption = EncryptionMode::kRemote;  // Of nodes and gateways. Not stored: for benchmarks.
  bool has_disk_volumes = false;  // Nodes list a directory for each disk, which must exist. Not stored either.

  // Templates for every process of a role. The cluster sets the ids, racks, addresses, secrets and `test_mode`, and
  // derives the controller's `disk_profile` and `initial_node_count`.
  NodeConfig node;
  ControllerConfig controller;
  S3Config s3;
};

Result<NodeFile> load_node_file(const std::filesystem::path& path);
Result<GatewayFile> load_gateway_file(const std::filesystem::path& path);
Result<ControllerFile> load_controller_file(const std::filesystem::path& path);

// Keys that the file lacks keep their value in `defaults`.
Result<LocalClusterConfig> load_cluster_file(const std::filesystem::path& path, LocalClusterConfig defaults = {});

std::string format_config(NodeFile file);
std::string format_config(GatewayFile file);
std::string format_config(ControllerFile file);
std::string format_config(LocalClusterConfig config);

// Returns the keys, such as "disk.io_time", whose values differ.
std::vector<std::string> find_changed_keys(LocalClusterConfig before, LocalClusterConfig after);

// Fails if a certificate is set and does not load, or other users can access its key.
Status check_certificate_files(const TlsFiles& files);

}  // namespace tierq::config
