#include "cli/testbed/real_run.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/config/files.h"
#include "bench/run/footprint.h"
#include "cli/cluster/cpu_affinity.h"
#include "cli/cluster/local_cluster.h"
#include "cli/testbed/block_devices.h"
#include "cli/testbed/cpu_plan.h"
#include "cli/testbed/host.h"
#include "runtime/tcp/test_signals.h"

namespace tierq::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kExitTimeout = 10s;

// Each device takes a thread, and its file system's journal in memory.
constexpr std::size_t kMaxDeviceCount = 256;

// Covers the file system's metadata and a disk's free space reserve. Unused space takes no memory.
constexpr std::uint64_t kDeviceBaseSize = 2 * kGiB;

class RealTestbed final : public Testbed {
 public:
  // `devices` is null with modeled disks.
  RealTestbed(RealRuntime& runtime, LocalCluster& cluster, BlockDevices* devices, fs::path program, const CpuPlan& cpus)
      : runtime_(runtime),
        cluster_(cluster),
        devices_(devices),
        program_(std::move(program)),
        cpus_(cpus),
        access_(cluster.get_access()),
        ports_(runtime.get_random().draw_bits()) {}
  RealTestbed(const RealTestbed&) = delete;
  RealTestbed& operator=(const RealTestbed&) = delete;
  ~RealTestbed() override {
    for (Client& client : clients_) kill_client(client);
    if (devices_ != nullptr) devices_->remove_delays();
  }

  Status start_clients(std::uint32_t count) {
    Status status = config::write_private_file(get_secret_file(), access_.cluster_secret);
    while (status.ok() && clients_.size() < count) {
      const Result<std::uint16_t> port = ports_.allocate_port();
      if (!port.ok()) return port.status();
      clients_.push_back({.address = format_loopback_address(*port)});
      status = spawn_client(clients_.size() - 1);
    }
    return status;
  }

  void add_measurements(history::RunMetadata& metadata) const {
    metadata.max_node_resident_bytes = max_node_resident_bytes_;
    metadata.packet_count = packet_count_;
    metadata.wakeup_count = wakeup_count_;
    if (devices_ != nullptr) metadata.device_activity = device_activity_;
  }

  Runtime& get_runtime() override { return runtime_; }
  [[nodiscard]] const ClusterAccess& get_access() const override { return access_; }

  std::string get_address(ProcessId process) override {
    return process.role == Role::kClient ? clients_.at(process.index).address
                                         : cluster_.get_address(to_cluster_id(process));
  }

  std::string get_s3_address(std::uint16_t gateway) override {
    const std::string url = get_s3_url(cluster_.get_layout(), {ProcessRole::kGateway, gateway});
    return url.substr(url.rfind('/') + 1);
  }

  Status check_health() override {
    if (runtime_.is_stop_requested()) return absl::CancelledError("interrupted");
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      std::optional<Process>& process = clients_[index].process;
      if (!process || process->is_running()) continue;
      return absl::InternalError(
          fmt::format("client-{} exited with code {}", index, process->get_exit_code().value_or(-1)));
    }
    const Status status = devices_ == nullptr ? absl::OkStatus() : devices_->check_health();
    return status.ok() ? cluster_.check_for_crashes() : status;
  }

  Status save_disk_snapshot(NodeId node) override { return cluster_.save_disk_snapshot({ProcessRole::kNode, node}); }

  void begin_measurement() override {
    for (const auto& [id, pid] : list_data_path_pids()) wakeup_baselines_[id] = {pid, count_wakeups(pid)};
    packet_count_ = count_sent_packets();
    initial_cpu_time_ = read_cpu_time();
    if (devices_ != nullptr) device_activity_ = devices_->get_activity();
  }

  std::optional<history::CpuTime> end_measurement() override {
    const history::CpuTime total = read_cpu_time();
    packet_count_ = count_sent_packets() - packet_count_;
    if (devices_ != nullptr) {
      const history::DeviceActivity activity = devices_->get_activity();
      device_activity_ = {.busy_time = activity.busy_time - device_activity_.busy_time,
                          .read_count = activity.read_count - device_activity_.read_count,
                          .write_count = activity.write_count - device_activity_.write_count};
    }
    for (const auto& [id, pid] : list_data_path_pids()) {
      wakeup_baselines_.try_emplace(id, WakeupBaseline{pid});
      collect_wakeups(id);
    }
    for (const tierq::ProcessId id : cluster_.get_layout().get_ids(ProcessRole::kNode)) {
      max_node_resident_bytes_ = std::max(max_node_resident_bytes_, cluster_.get_resident_bytes(id));
    }
    return history::CpuTime{.gateways = total.gateways - initial_cpu_time_.gateways,
                            .nodes = total.nodes - initial_cpu_time_.nodes,
                            .controllers = total.controllers - initial_cpu_time_.controllers,
                            .clients = total.clients - initial_cpu_time_.clients,
                            .core_count = count_usable_cores()};
  }

  Status kill_process(ProcessId process) override {
    if (process.role != Role::kClient) collect_wakeups(to_cluster_id(process));
    process.role == Role::kClient ? kill_client(clients_.at(process.index))
                                  : cluster_.kill_process(to_cluster_id(process));
    return absl::OkStatus();
  }

  Status restart_process(ProcessId process, scenario::DiskState disk_state) override {
    constexpr std::array kData{RestartData::kSame, RestartData::kEmpty, RestartData::kStale};
    if (process.role == Role::kClient) return spawn_client(process.index);
    return cluster_.restart_process(to_cluster_id(process), kData.at(static_cast<std::size_t>(disk_state)));
  }

  Status change_faults(ProcessId process, const ProcessFaults& current, const ProcessFaults& next) override {
    constexpr std::array kPartitions{Partition::kNone, Partition::kOneWay, Partition::kTwoWay};
    const Partition partition = kPartitions.at(static_cast<std::size_t>(next.reachability));
    if (process.role == Role::kClient) {
      const Process& client = *clients_.at(process.index).process;
      client.send_signal(get_partition_signal(), static_cast<int>(partition));
      client.send_signal(get_clock_offset_signal(), next.clock_offset.count());
      client.send_signal(get_link_fault_signal(), encode_link_fault(next.link));
      client.send_signal(next.paused ? SIGSTOP : SIGCONT);
      return absl::OkStatus();
    }
    const tierq::ProcessId id = to_cluster_id(process);
    if (next.clock_offset != current.clock_offset) cluster_.set_clock_offset(id, next.clock_offset);
    if (next.link != current.link) cluster_.set_link_fault(id, next.link);

    // Both faults stop a controller's etcd member, so the one that remains is applied last.
    if (current.paused && !next.paused) cluster_.resume_process(id);
    if (partition != Partition::kNone || next.reachability != current.reachability)
      cluster_.set_partition(id, partition);
    if (next.paused) cluster_.pause_process(id);
    return absl::OkStatus();
  }

  bool set_device_slowdown(DiskId disk, double factor) override {
    const std::size_t disk_count = cluster_.get_layout().config.node.disk_count;
    if (devices_ != nullptr) devices_->set_slowdown((disk.node * disk_count) + disk.index, factor);
    return devices_ != nullptr;
  }

  Status add_nodes(std::uint32_t count) override { return cluster_.add_nodes(count).status(); }

 private:
  struct Client {
    std::string address;
    std::optional<Process> process;
    Duration earlier_cpu_time{};
  };

  struct WakeupBaseline {
    pid_t pid = 0;
    std::uint64_t count = 0;
  };

  // Of the running gateways and nodes.
  [[nodiscard]] std::map<tierq::ProcessId, pid_t> list_data_path_pids() const {
    std::map<tierq::ProcessId, pid_t> pids;
    for (const ProcessInfo& info :
         LocalCluster::list_processes(cluster_.get_layout().directory).value_or(std::vector<ProcessInfo>{})) {
      if (info.pid && (info.id.role == ProcessRole::kGateway || info.id.role == ProcessRole::kNode))
        pids[info.id] = *info.pid;
    }
    return pids;
  }

  void collect_wakeups(tierq::ProcessId id) {
    if (const auto entry = wakeup_baselines_.extract(id)) {
      const WakeupBaseline& baseline = entry.mapped();
      wakeup_count_ += std::max(count_wakeups(baseline.pid), baseline.count) - baseline.count;
    }
  }

  static tierq::ProcessId to_cluster_id(ProcessId process) {
    constexpr std::array kRoles{ProcessRole::kNode, ProcessRole::kGateway, ProcessRole::kController};
    return {kRoles.at(static_cast<std::size_t>(process.role)), process.index};
  }

  [[nodiscard]] fs::path get_secret_file() const { return cluster_.get_layout().directory / "client-secret"; }

  Status spawn_client(std::uint16_t index) {
    const fs::path directory = cluster_.get_layout().directory / fmt::format("client-{}", index);
    if (Status status = create_private_directory(directory); !status.ok()) return status;
    std::vector<std::string> arguments{program_,        "load-generator", "--listen", clients_[index].address,
                                       "--secret-file", get_secret_file()};
    if (const std::string& ca_file = cluster_.get_layout().config.s3.tls_certificate_file; !ca_file.empty()) {
      arguments.insert(arguments.end(), {"--s3-ca-file", ca_file});
    }
    if (cpus_.are_clients_pinned()) arguments.emplace_back("--busy-poll");
    Result<Process> process = Process::spawn({.arguments = std::move(arguments),
                                              .log_file = directory / "log",
                                              .die_with_parent = true,
                                              .cpus = cpus_.select_cpus({Role::kClient, index})});
    if (process.ok()) clients_[index].process = std::move(*process);
    return process.status();
  }

  static void kill_client(Client& client) {
    if (!client.process) return;
    client.process->send_signal(SIGKILL);
    client.process->wait_for_exit(kExitTimeout);
    client.earlier_cpu_time += client.process->get_cpu_time();
    client.process.reset();
  }

  history::CpuTime read_cpu_time() {
    const auto sum_role = [&](ProcessRole role) {
      Duration sum{};
      for (const tierq::ProcessId id : cluster_.get_layout().get_ids(role)) sum += cluster_.get_cpu_time(id);
      return sum;
    };
    history::CpuTime time{.gateways = sum_role(ProcessRole::kGateway),
                          .nodes = sum_role(ProcessRole::kNode),
                          .controllers = sum_role(ProcessRole::kController) + sum_role(ProcessRole::kEtcd)};
    for (Client& client : clients_) {
      time.clients += client.earlier_cpu_time + (client.process ? client.process->get_cpu_time() : Duration::zero());
    }
    return time;
  }

  RealRuntime& runtime_;
  LocalCluster& cluster_;
  BlockDevices* devices_;
  fs::path program_;
  const CpuPlan& cpus_;
  ClusterAccess access_;
  PortAllocator ports_;
  std::vector<Client> clients_;
  history::CpuTime initial_cpu_time_;
  history::DeviceActivity device_activity_;
  std::uint64_t max_node_resident_bytes_ = 0;
  std::uint64_t packet_count_ = 0;
  std::uint64_t wakeup_count_ = 0;
  std::map<tierq::ProcessId, WakeupBaseline> wakeup_baselines_;
};

config::LocalClusterConfig make_cluster_config(const scenario::Scenario& scenario, const std::string& policy,
                                               const fs::path& directory) {
  config::LocalClusterConfig config{.node_count = scenario.node_count,
                                    .gateway_count = scenario.gateway_count,
                                    .controller_count = scenario.controller_count,
                                    .policy = policy,
                                    .test_mode = true};
  apply_scenario(scenario, config.node, config.controller);
  config.has_disk_volumes = scenario.device.has_value();
  if (scenario.is_encrypted) {
    const TlsFiles files = ClusterLayout{.directory = directory}.get_tls_files();
    config.encryption = EncryptionMode::kAlways;
    config.s3.tls_certificate_file = files.certificate_file;
    config.s3.tls_key_file = files.key_file;
  }
  return config;
}

// One for each disk, those of the nodes that the scenario adds included. Returns null for modeled disks.
Result<std::unique_ptr<BlockDevices>> create_devices(const scenario::Scenario& scenario, const fs::path& program,
                                                     const fs::path& directory) {
  if (!scenario.device) return nullptr;
  if (scenario.size_scale != 1 || (scenario.cold_bytes_per_node > 0 && scenario.cold_size_scale != 1)) {
    return absl::InvalidArgumentError(
        "block devices move real bytes: set data.size_scale = 1 and data.cold_size_scale = 1, or use --runtime sim");
  }
  std::size_t node_count = scenario.node_count;
  for (const scenario::Event& event : scenario.events) {
    if (event.action == scenario::Action::kAddNodes)
      node_count += std::size_t{event.count.value_or(0)} * event.repeat_count;
  }
  if (node_count * scenario.disks_per_node > kMaxDeviceCount) {
    return absl::InvalidArgumentError(fmt::format("{} nodes with disks_per_node = {} need more than {} block devices",
                                                  node_count, scenario.disks_per_node, kMaxDeviceCount));
  }
  BlockDevices::Options options{.program = program,
                                .directory = directory / "devices",
                                .profile = *scenario.device,
                                .byte_count = kDeviceBaseSize + (2 * estimate_directory_size(scenario) /
                                                                 scenario.node_count / scenario.disks_per_node)};
  for (std::uint32_t node = 0; node < node_count; ++node) {
    for (std::size_t index = 0; index < scenario.disks_per_node; ++index)
      options.mount_points.push_back(
          ClusterLayout{.directory = directory}.get_disk_directory({ProcessRole::kNode, node}, index));
  }
  return BlockDevices::create(options);
}

// Copies each NAME/log of `cluster_directory` to NAME.log. A log that cannot be copied is no reason to fail the run.
void copy_logs(const fs::path& cluster_directory, const fs::path& log_directory) {
  if (log_directory.empty()) return;
  std::error_code error;
  fs::create_directories(log_directory, error);
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster_directory, error)) {
    fs::copy_file(entry.path() / "log", log_directory / (entry.path().filename().string() + ".log"),
                  fs::copy_options::overwrite_existing, error);
  }
}

}  // namespace

Result<history::RunRecord> run_on_processes(const scenario::Scenario& scenario, const std::string& policy,
                                            const RealRunOptions& options) {
  RealRuntime runtime("bench");
  runtime.catch_termination_signals();
  std::error_code error;
  const fs::path program = fs::canonical(options.program, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot find " + options.program.string());
  const Result<ScratchDirectory> directory = ScratchDirectory::create(
      options.data_directory.empty() ? std::vector<fs::path>{"/dev/shm", fs::temp_directory_path(error)}
                                     : std::vector{options.data_directory},
      estimate_directory_size(scenario));
  if (!directory.ok()) return directory.status();
  const std::string file_system = find_file_system_type(directory->get_path());
  const Deployment deployment =
      file_system == "tmpfs" || scenario.device ? Deployment::kProcessesOnTmpfs : Deployment::kProcessesOnDisk;
  if (Status status = check_memory(scenario, deployment, get_memory_size()); !status.ok()) return status;
  const absl::Cleanup keep_logs = [&] { copy_logs(directory->get_path(), options.log_directory); };

  const Result<std::unique_ptr<BlockDevices>> devices = create_devices(scenario, program, directory->get_path());
  if (!devices.ok()) return devices.status();

  if (options.run.show_progress) options.run.show_progress(fmt::format("starting {} nodes", scenario.node_count));
  std::vector<int> usable_cpus = list_allowed_cpus();
  usable_cpus.resize(options.pin_cpus ? static_cast<std::size_t>(count_usable_cores()) : 0);
  const CpuPlan cpus(scenario, std::move(usable_cpus));
  const auto select_cpus = [&](tierq::ProcessId id) {
    const Role role = id.role == ProcessRole::kGateway ? Role::kGateway
                      : id.role == ProcessRole::kNode  ? Role::kNode
                                                       : Role::kController;
    return cpus.select_cpus({role, static_cast<std::uint16_t>(id.index)});
  };
  const TimePoint start_time = runtime.now();
  const auto cluster = LocalCluster::start(
      runtime, directory->get_path(), make_cluster_config(scenario, policy, directory->get_path()),
      {.program = program, .die_with_parent = true, .select_cpus = select_cpus, .create_default_tenant = false});
  if (!cluster.ok()) return cluster.status();
  const Result<std::vector<ProcessInfo>> processes = LocalCluster::list_processes(directory->get_path());
  if (!processes.ok()) return processes.status();
  for (const ProcessInfo& process : *processes) {
    if (process.pid) cpus.move_background_threads(*process.pid);
  }
  const Duration startup_time = runtime.now() - start_time;
  RealTestbed testbed(runtime, **cluster, devices->get(), program, cpus);
  if (Status status = testbed.start_clients(scenario.client_count); !status.ok()) return status;
  Result<history::RunRecord> record = runtime.run_task(run_scenario(scenario, testbed, options.run));
  if (record.ok()) {
    record->metadata.runtime = "real";
    record->metadata.startup_seconds = to_seconds(startup_time);
    testbed.add_measurements(record->metadata);
    record->metadata.file_system = file_system;
    record->metadata.is_encrypted = scenario.is_encrypted;
  }
  return record;
}

}  // namespace tierq::bench
