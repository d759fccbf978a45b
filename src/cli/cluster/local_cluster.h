#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/process.h"
#include "runtime/real/real_runtime.h"

namespace tierq {

class AdminClient;

struct LaunchOptions {
  std::filesystem::path program;  // The tierq program. Defaults to the running one.

  // The processes are killed when this object is destroyed or the calling thread ends, however that happens.
  bool die_with_parent = false;

  // Returns the CPUs that a process may use, or none for all. Optional.
  std::function<std::vector<int>(ProcessId)> select_cpus;

  bool create_default_tenant = true;  // Also writes the file `env`.
  Duration start_timeout = 120s;

  // Told every few seconds what a blocking method is waiting for. Optional.
  std::function<void(const std::string&)> report_delay;
};

struct ProcessInfo {
  ProcessId id;
  std::optional<pid_t> pid;  // No value unless it is running.
  std::string address;
  std::string s3_url;  // Of a gateway.
  std::string monitoring_url;
  std::filesystem::path data_directory;  // Of a gateway or controller, which have no data, the directory of its log.
  std::filesystem::path log_file;
};

// What a process finds on its disk when it restarts.
enum class RestartData : std::uint8_t {
  kSame,
  kEmpty,
  kStale,  // The state at the last `save_disk_snapshot`.
};

// The etcd members, controllers, nodes and gateways of one cluster on this machine, each a process of its own.
//
// The methods marked "blocking" run the event loop, so they must not be called from it. They fail with kCancelled once
// `RealRuntime::stop` was called. The others return within milliseconds, and may be called from tasks.
class LocalCluster {
 public:
  // Blocking. Creates the cluster if `directory` holds none, starts every process that is not running, except
  // removed nodes, and returns once the cluster serves. After a failure, none of the processes that it started runs,
  // and the earlier settings stay, unless it is kDataLoss: a recovery needs them. An existing cluster keeps its data
  // and ports, and at least its numbers of nodes and gateways. `runtime` outlives the result.
  static Result<std::unique_ptr<LocalCluster>> start(RealRuntime& runtime, const std::filesystem::path& directory,
                                                     config::LocalClusterConfig config, LaunchOptions options = {});

  // Attaches to an existing cluster, running or not. Fails with kNotFound if there is none.
  //
  // Both functions lock the directory against other managers for the lifetime of the result.
  static Result<std::unique_ptr<LocalCluster>> open(RealRuntime& runtime, const std::filesystem::path& directory,
                                                    LaunchOptions options = {});

  // Needs no lock. Sorted by id.
  static Result<std::vector<ProcessInfo>> list_processes(const std::filesystem::path& directory);

  ~LocalCluster();

  // The settings, addresses, secret and paths.
  [[nodiscard]] const ClusterLayout& get_layout() const { return layout_; }
  [[nodiscard]] ClusterAccess get_access() const { return layout_.get_access(); }
  [[nodiscard]] std::string get_address(ProcessId id) const {
    return format_loopback_address(layout_.get_entry(id).port);
  }

  // The nodes that `start` found not to be removed.
  [[nodiscard]] std::size_t get_member_count() const { return layout_.config.node_count - removed_nodes_.size(); }

  bool is_running(ProcessId id);

  // Summed over all the process's incarnations that this object has known. About 2 us per call.
  Duration get_cpu_time(ProcessId id);
  std::uint64_t get_resident_bytes(ProcessId id);

  // Fails if a process has exited that this object did not kill. The error quotes the end of its log.
  Status check_for_crashes();

  // Faults. They do nothing to a process that is not running, and a controller's etcd member shares them.
  void kill_process(ProcessId id);
  void pause_process(ProcessId id);
  void resume_process(ProcessId id);

  // These need `test_mode`. An etcd member cannot drop its own packets, so it is paused during a partition.
  void set_partition(ProcessId id, Partition partition);
  void set_clock_offset(ProcessId id, Duration offset);
  void set_link_fault(ProcessId id, const LinkFault& fault);

  // Kills the process if it runs, and starts it without waiting for it to serve. A controller's etcd member is started
  // too if it is not running. An etcd member that loses data is replaced, which blocks, and needs a quorum of the rest.
  Status restart_process(ProcessId id, RestartData data = RestartData::kSame);

  // Copies a node's store as a crash would leave it. The node is stopped for the few milliseconds that this takes.
  Status save_disk_snapshot(ProcessId node);

  // Starts `count` empty nodes without waiting for them to join.
  Result<std::vector<ProcessId>> add_nodes(std::uint32_t count);

  // Blocking.
  Status wait_until_listening(ProcessId id);
  Status wait_until_admitted(ProcessId node);  // Succeeds at once if no controller can decide.
  Status wait_until_nodes_up(const std::vector<ProcessId>& nodes);

  // Ends all processes, paused ones included, and returns when they have exited.
  Status stop_processes();

 private:
  struct Incarnations {
    std::optional<Process> current;  // No value after a kill by this object.
    Duration earlier_cpu_time{};
  };

  LocalCluster(RealRuntime& runtime, FileDescriptor lock, ClusterLayout layout, LaunchOptions options);

  static Result<FileDescriptor> lock_directory(const std::filesystem::path& directory);

  // Creates a missing certificate. Fails if a process runs although that or `needs_restart` would cut it off.
  Status prepare_tls(bool needs_restart = false);
  Status upgrade_etcd_members();
  Status start_missing_processes(std::vector<ProcessId>& started);
  Status start_missing_processes(ProcessRole role, std::vector<ProcessId>& started);
  Status find_removed_nodes(AdminClient& admin);
  Status discard_etcd_minority();
  Status start_etcd_members(std::vector<ProcessId>& started);
  Status spawn_process(ProcessId id, bool is_replacement = false);
  Status reset_data(ProcessId id, RestartData data);
  Status end_processes(const std::vector<ProcessId>& ids, int signal_number);
  Status stop_in_order(const std::vector<ProcessId>& ids);
  void send_signal(ProcessId id, int number, std::int64_t value = 0);
  Status poll_until_ok(const std::function<Status()>& check);

  RealRuntime& runtime_;
  FileDescriptor lock_;
  ClusterLayout layout_;
  LaunchOptions options_;
  PortAllocator ports_;
  std::set<ProcessId> removed_nodes_;
  std::map<ProcessId, Incarnations> processes_;
};

// Such as "http://127.0.0.1:20001".
std::string get_s3_url(const ClusterLayout& layout, ProcessId gateway);

}  // namespace tierq
