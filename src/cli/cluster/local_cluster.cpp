// The processes of a local cluster: starting, signalling and ending them. startup.cpp brings a whole cluster up.
#include "cli/cluster/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <fstream>

#include "base/config/files.h"
#include "cli/cluster/empty_disk.h"
#include "cli/cluster/etcd_member.h"
#include "cli/cluster/pid_file.h"
#include "cli/cluster/store_copy.h"

namespace tierq {
namespace {

constexpr Duration kTerminationTimeout = 5s;
constexpr Duration kKillTimeout = 60s;

// Defers the signals that would end this process between the start of a child and the write of its pid file.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) sigaddset(&signals, number);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_, nullptr); }

 private:
  sigset_t previous_{};
};

// A controller's etcd member comes second.
std::vector<ProcessId> get_fault_targets(ProcessId id) {
  if (id.role == ProcessRole::kController) return {id, {ProcessRole::kEtcd, id.index}};
  return {id};
}

std::string read_log_tail(const std::filesystem::path& path) {
  constexpr std::streamoff kTailSize = 1500;
  std::ifstream log(path, std::ios::ate);
  const bool truncated = log.tellg() > kTailSize;
  log.seekg(truncated ? log.tellg() - kTailSize : std::streampos(0));
  const std::string tail(std::istreambuf_iterator<char>(log), {});
  return (truncated ? "..." : "") + tail.substr(0, tail.find_last_not_of('\n') + 1);
}

std::filesystem::path get_snapshot_directory(const std::filesystem::path& volume) {
  return volume.string() + "-snapshot";
}

}  // namespace

std::string get_s3_url(const ClusterLayout& layout, ProcessId gateway) {
  return (layout.config.s3.tls_certificate_file.empty() ? "http://" : "https://") +
         format_loopback_address(layout.get_entry(gateway).second_port);
}

LocalCluster::LocalCluster(RealRuntime& runtime, FileDescriptor lock, ClusterLayout layout, LaunchOptions options)
    : runtime_(runtime),
      lock_(std::move(lock)),
      layout_(std::move(layout)),
      options_(std::move(options)),
      ports_(runtime.get_random().draw_bits()) {
  if (options_.program.empty()) options_.program = std::filesystem::read_symlink("/proc/self/exe");
  for (const ProcessEntry& entry : layout_.processes) {
    processes_[entry.id].current = find_process(layout_, entry.id);
    for (const std::uint16_t port : entry.get_ports()) {
      if (port != 0) ports_.adopt_port(port);
    }
  }
}

LocalCluster::~LocalCluster() {
  if (options_.die_with_parent) stop_processes().IgnoreError();
}

Result<FileDescriptor> LocalCluster::lock_directory(const std::filesystem::path& directory) {
  const std::filesystem::path state = ClusterLayout::get_state_directory(directory);
  FileDescriptor lock(::open(state.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.is_open() && flock(lock.get(), LOCK_EX) == 0) return lock;
  if (errno == ENOENT) return absl::NotFoundError(fmt::format("{} holds no cluster", directory.string()));
  return absl::ErrnoToStatus(errno, "cannot lock " + state.string());
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::open(RealRuntime& runtime, const std::filesystem::path& directory,
                                                         LaunchOptions options) {
  Result<FileDescriptor> lock = lock_directory(directory);
  if (!lock.ok()) return lock.status();
  Result<ClusterLayout> layout = ClusterLayout::load(directory);
  if (!layout.ok()) return layout.status();
  return std::unique_ptr<LocalCluster>(
      new LocalCluster(runtime, std::move(*lock), std::move(*layout), std::move(options)));
}

Result<std::vector<ProcessInfo>> LocalCluster::list_processes(const std::filesystem::path& directory) {
  const Result<ClusterLayout> layout = ClusterLayout::load(directory);
  if (!layout.ok()) return layout.status();
  std::vector<ProcessInfo> result;
  for (const ProcessEntry& entry : layout->processes) {
    const ProcessId id = entry.id;
    const std::optional<Process> process = find_process(*layout, id);
    const bool has_data = id.role == ProcessRole::kNode || id.role == ProcessRole::kEtcd;
    result.push_back({.id = id,
                      .pid = process ? std::optional(process->get_pid()) : std::nullopt,
                      .address = format_loopback_address(entry.port),
                      .s3_url = id.role == ProcessRole::kGateway ? get_s3_url(*layout, id) : "",
                      .monitoring_url = layout->get_monitoring_url(id),
                      .data_directory = has_data ? layout->get_data_directory(id) : layout->get_process_directory(id),
                      .log_file = layout->get_log_file(id)});
  }
  std::ranges::sort(result, {}, &ProcessInfo::id);
  return result;
}

bool LocalCluster::is_running(ProcessId id) {
  std::optional<Process>& process = processes_[id].current;
  return process && process->is_running();
}

Duration LocalCluster::get_cpu_time(ProcessId id) {
  auto& [current, earlier_cpu_time] = processes_[id];
  return earlier_cpu_time + (current ? current->get_cpu_time() : Duration::zero());
}

std::uint64_t LocalCluster::get_resident_bytes(ProcessId id) {
  return is_running(id) ? processes_[id].current->get_resident_bytes() : 0;
}

Status LocalCluster::check_for_crashes() {
  for (auto& [id, incarnations] : processes_) {
    if (!incarnations.current || incarnations.current->is_running() || removed_nodes_.contains(id)) continue;
    const std::optional<int> code = incarnations.current->get_exit_code();
    return absl::InternalError(fmt::format("{} exited{}. The end of {}:\n{}", id.get_name(),
                                           code ? fmt::format(" with code {}", *code) : "",
                                           layout_.get_log_file(id).string(), read_log_tail(layout_.get_log_file(id))));
  }
  return absl::OkStatus();
}

void LocalCluster::kill_process(ProcessId id) { end_processes(get_fault_targets(id), SIGKILL).IgnoreError(); }

void LocalCluster::pause_process(ProcessId id) {
  for (const ProcessId target : get_fault_targets(id)) send_signal(target, SIGSTOP);
}

void LocalCluster::resume_process(ProcessId id) {
  for (const ProcessId target : get_fault_targets(id)) send_signal(target, SIGCONT);
}

void LocalCluster::set_partition(ProcessId id, Partition partition) {
  for (const ProcessId target : get_fault_targets(id)) {
    if (target.role == ProcessRole::kEtcd) {
      send_signal(target, partition == Partition::kNone ? SIGCONT : SIGSTOP);
    } else {
      send_signal(target, get_partition_signal(), static_cast<std::int64_t>(partition));
    }
  }
}

void LocalCluster::set_clock_offset(ProcessId id, Duration offset) {
  if (id.role != ProcessRole::kEtcd) send_signal(id, get_clock_offset_signal(), offset.count());
}

void LocalCluster::set_link_fault(ProcessId id, const LinkFault& fault) {
  if (id.role != ProcessRole::kEtcd) send_signal(id, get_link_fault_signal(), encode_link_fault(fault));
}

Status LocalCluster::restart_process(ProcessId id, RestartData data) {
  if (Status status = check_not_running_copy(layout_); !status.ok()) return status;
  if (data != RestartData::kSame && get_fault_targets(id).back().role == ProcessRole::kEtcd) {
    if (Status status = check_etcd_replaceable(layout_); !status.ok()) return status;
  }
  for (const ProcessId target : get_fault_targets(id)) {
    if (target != id && data == RestartData::kSame && is_running(target)) continue;
    Status status = end_processes({target}, SIGKILL);
    if (status.ok()) status = reset_data(target, data);
    if (status.ok())
      status = spawn_process(target, target.role == ProcessRole::kEtcd && !has_etcd_data(layout_, target));
    if (!status.ok()) return status;
  }
  return absl::OkStatus();
}

// An etcd member cannot rejoin with stale data, so it loses all of it.
Status LocalCluster::reset_data(ProcessId id, RestartData data) {
  if (data == RestartData::kSame) return absl::OkStatus();
  const bool is_stale = data == RestartData::kStale && id.role == ProcessRole::kNode;
  Status status;
  for (const std::filesystem::path& volume : layout_.list_volumes(id))
    status.Update(is_stale ? copy_store(get_snapshot_directory(volume), volume) : empty_directory(volume));
  if (!status.ok() || is_stale || id.role != ProcessRole::kNode) return status;
  for (const std::filesystem::path& volume : layout_.list_volumes(id))
    status.Update(declare_disk(volume, DiskDeclaration::kEmpty));
  return status;
}

Status LocalCluster::save_disk_snapshot(ProcessId node) {
  if (node.role != ProcessRole::kNode) return absl::OkStatus();
  const bool must_stop = is_running(node) && !processes_[node].current->is_stopped();
  Status status = must_stop && !processes_[node].current->stop_all_threads(kKillTimeout)
                      ? absl::DeadlineExceededError(node.get_name() + " did not stop for its snapshot")
                      : absl::OkStatus();
  for (const std::filesystem::path& volume : layout_.list_volumes(node)) {
    if (status.ok()) status = copy_store(volume, get_snapshot_directory(volume));
  }
  if (must_stop) resume_process(node);
  return status;
}

Result<std::vector<ProcessId>> LocalCluster::add_nodes(std::uint32_t count) {
  const std::uint32_t first_index = layout_.config.node_count;
  if (count > config::kMaxLocalNodeCount - first_index) {
    return absl::InvalidArgumentError(fmt::format("cannot add {} nodes to {}: a local cluster has at most {}", count,
                                                  first_index, config::kMaxLocalNodeCount));
  }
  if (Status status = check_not_running_copy(layout_); !status.ok()) return status;
  layout_.config.node_count += count;
  Status status = layout_.add_missing_entries(ports_);
  if (status.ok()) status = layout_.save();
  std::vector<ProcessId> nodes;
  while (status.ok() && nodes.size() < count) {
    nodes.push_back({ProcessRole::kNode, static_cast<std::uint32_t>(first_index + nodes.size())});
    status = spawn_process(nodes.back());
  }
  if (!status.ok()) return status;
  return nodes;
}

Status LocalCluster::stop_processes() {
  std::vector<ProcessId> ids;
  ids.reserve(processes_.size());
  for (const auto& entry : processes_) ids.push_back(entry.first);
  return stop_in_order(ids);
}

// etcd goes first, so that no controller can record the shutdown as a failure of nodes. It is killed because its
// graceful shutdown waits for a transfer of leadership, and it has synced all that it has acknowledged.
Status LocalCluster::stop_in_order(const std::vector<ProcessId>& ids) {
  std::vector<ProcessId> etcd_members;
  std::ranges::copy_if(ids, std::back_inserter(etcd_members),
                       [](ProcessId id) { return id.role == ProcessRole::kEtcd; });
  Status status = end_processes(etcd_members, SIGKILL);
  status.Update(end_processes(ids, SIGTERM));
  return status;
}

// Escalates to SIGKILL after `kTerminationTimeout`.
Status LocalCluster::end_processes(const std::vector<ProcessId>& ids, int signal_number) {
  for (const ProcessId id : ids) {
    send_signal(id, signal_number);
    send_signal(id, SIGCONT);
  }
  const TimePoint deadline = runtime_.now() + kTerminationTimeout;
  Status status;
  for (const ProcessId id : ids) {
    auto& [current, earlier_cpu_time] = processes_[id];
    if (!current) continue;
    if (!current->wait_for_exit(deadline - runtime_.now())) current->send_signal(SIGKILL);
    if (!current->wait_for_exit(kKillTimeout)) {
      status.Update(absl::DeadlineExceededError(
          fmt::format("{} (pid {}) did not exit after SIGKILL", id.get_name(), current->get_pid())));
      continue;
    }
    earlier_cpu_time += current->get_cpu_time();
    current.reset();
  }
  return status;
}

Status LocalCluster::spawn_process(ProcessId id, bool is_replacement) {
  if (Status status = prepare_tls(); !status.ok()) return status;
  const ProcessEntry& entry = layout_.get_entry(id);
  for (const std::uint16_t port : entry.get_ports()) {
    if (port != 0 && !is_port_free(port)) {
      return absl::UnavailableError(fmt::format("cannot start {}: another program uses port {}", id.get_name(), port));
    }
  }
  const bool is_etcd = id.role == ProcessRole::kEtcd;
  const std::string config_file = layout_.get_process_directory(id) / (is_etcd ? "config.yaml" : "config.toml");
  Status status = create_private_directory(layout_.get_process_directory(id));
  if (status.ok() && is_replacement) status = replace_etcd_member(layout_, id);
  if (!status.ok()) return status;
  status = config::write_private_file(
      config_file, is_etcd ? format_etcd_config(layout_, id, is_replacement) : layout_.format_role_config(id));
  if (!status.ok()) return status;

  SpawnOptions options{.arguments = {options_.program, std::string(get_role_name(id.role)), "--config", config_file},
                       .log_file = layout_.get_log_file(id),
                       .die_with_parent = options_.die_with_parent};
  // With more threads, Go's scheduler spends most of an idle member's CPU time on looking for work.
  if (is_etcd) options.arguments = {"env", "GOMAXPROCS=1", "etcd", "--config-file", config_file};
  if (options_.select_cpus) options.cpus = options_.select_cpus(id);
  const SignalBlocker blocker;
  Result<Process> process = Process::spawn(options);
  if (!process.ok()) return process.status();
  const Process& current = processes_[id].current.emplace(std::move(*process));
  status = write_pid_file(layout_, id, current);
  if (!status.ok()) end_processes({id}, SIGKILL).IgnoreError();  // No later command could find it.
  return status;
}

void LocalCluster::send_signal(ProcessId id, int number, std::int64_t value) {
  if (const std::optional<Process>& process = processes_[id].current) process->send_signal(number, value);
}

}  // namespace tierq
