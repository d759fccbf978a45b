#include "bench/run/sim_run.h"

#include "bench/load/load_generator.h"
#include "bench/scenario/workload.h"
#include "bench/stream/frame_stream.h"

namespace tierq::bench {
namespace {

// Every phase of the runner has its own bound.
constexpr Duration kRunTimeout = 24h * 30;

// At this rate a window has about 20 frames, which take several times as long as starting and joining a thread's task.
constexpr double kStripeRatePerThread = 20'000;

class SimTestbed final : public Testbed {
 public:
  SimTestbed(SimCluster& cluster, const SimRunOptions& options) : cluster_(cluster), options_(options) {}

  Status start_clients(std::uint32_t count) {
    Status status;
    while (clients_.size() < count) status.Update(start_generator(clients_.emplace_back(&cluster_.add_client())));
    return status;
  }

  Runtime& get_runtime() override { return cluster_.get_simulator().get_supervisor(); }
  [[nodiscard]] const ClusterAccess& get_access() const override { return cluster_.get_access(); }

  std::string get_address(ProcessId process) override {
    if (process.role == Role::kController) return get_access().controller_addresses.at(process.index);
    if (process.role == Role::kGateway) return cluster_.get_gateway_address(process.index);
    return make_client_address(get_process(process));
  }

  std::string get_s3_address(std::uint16_t gateway) override { return cluster_.get_s3_address(gateway); }

  TimePoint to_client_time(std::uint16_t client, TimePoint time) override {
    return time + (clients_.at(client).process->now() - get_runtime().now());
  }

  Status check_health() override { return absl::OkStatus(); }

  Status save_disk_snapshot(NodeId node) override {
    cluster_.save_disk_snapshot(node);
    return absl::OkStatus();
  }

  void begin_measurement() override {
    cluster_.get_simulator().get_network().set_config(options_.measured_network);
    start_cpu_time_ = sum_cpu_time();
  }

  std::optional<history::CpuTime> end_measurement() override {
    cluster_.get_simulator().get_network().set_config(options_.cluster.simulator.network);
    const history::CpuTime time = sum_cpu_time();
    if (time.gateways + time.nodes == Duration::zero()) return std::nullopt;
    return history::CpuTime{.gateways = time.gateways - start_cpu_time_.gateways,
                            .nodes = time.nodes - start_cpu_time_.nodes};
  }

  Status kill_process(ProcessId process) override {
    set_faults(get_process(process), {.paused = get_process(process).is_paused()});
    cluster_.kill_process(get_process(process));
    if (process.role == Role::kClient) clients_.at(process.index).generator.reset();
    return absl::OkStatus();
  }

  Status restart_process(ProcessId process, scenario::DiskState disk_state) override {
    constexpr std::array kDisks{RestartDisk::kSame, RestartDisk::kEmpty, RestartDisk::kStale};
    const Status status =
        cluster_.restart_process(get_process(process), kDisks.at(static_cast<std::size_t>(disk_state)));
    return status.ok() && process.role == Role::kClient ? start_generator(clients_.at(process.index)) : status;
  }

  Status change_faults(ProcessId process, const ProcessFaults& /*current*/, const ProcessFaults& next) override {
    set_faults(get_process(process), next);
    return absl::OkStatus();
  }

  Status add_nodes(std::uint32_t count) override {
    Status status;
    for (std::uint32_t index = 0; index < count; ++index) status.Update(cluster_.add_node().status());
    return status;
  }

 private:
  struct ClientHost {
    SimProcess* process;
    std::unique_ptr<load::LoadGenerator> generator;
  };

  static std::string make_client_address(const SimProcess& process) { return process.get_name() + ":7000"; }

  [[nodiscard]] history::CpuTime sum_cpu_time() const {
    history::CpuTime time;
    for (std::size_t index = 0; index < cluster_.get_gateway_count(); ++index) {
      time.gateways += cluster_.get_gateway_process(index).get_cpu_time();
    }
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      time.nodes += cluster_.get_node_process(node).get_cpu_time();
    return time;
  }

  Status start_generator(ClientHost& host) const {
    auto generator =
        load::LoadGenerator::start(*host.process, make_client_address(*host.process), get_access().cluster_secret,
                                   stream::make_frame_connector(*host.process));
    if (generator.ok()) host.generator = std::move(*generator);
    return generator.status();
  }

  SimProcess& get_process(ProcessId process) {
    if (process.role == Role::kNode) return cluster_.get_node_process(process.index);
    if (process.role == Role::kGateway) return cluster_.get_gateway_process(process.index);
    if (process.role == Role::kController) return cluster_.get_controller_process(process.index);
    return *clients_.at(process.index).process;
  }

  void set_faults(SimProcess& process, const ProcessFaults& faults) {
    constexpr std::array kIsolations{Isolation::kNone, Isolation::kOutgoing, Isolation::kTwoWay};
    cluster_.isolate_process(process, kIsolations.at(static_cast<std::size_t>(faults.reachability)));
    process.set_link_fault(faults.link);
    process.set_wall_clock_skew(faults.clock_offset);
    if (faults.paused == process.is_paused()) return;
    faults.paused ? cluster_.pause_process(process) : cluster_.resume_process(process);
  }

  SimCluster& cluster_;
  const SimRunOptions& options_;
  std::deque<ClientHost> clients_;
  history::CpuTime start_cpu_time_;
};

SimClusterConfig make_cluster_config(const scenario::Scenario& scenario, SimClusterConfig config) {
  config.scan_budget.reset();  // A user's scenario must not abort.
  config.simulator.seed = scenario.seed;
  config.node_count = scenario.node_count;
  config.gateway_count = scenario.gateway_count;
  config.controller_count = scenario.controller_count;
  config.serves_s3 = scenario.protocol == scenario::Protocol::kS3;
  config.reports_usage = true;
  config.gateway_cores = scenario.gateway_cores;
  config.node_cores = scenario.node_cores;
  config.node.simulated_device = scenario.device;
  apply_scenario(scenario, config.node, config.controller);
  return config;
}

}  // namespace

std::size_t choose_sim_thread_count(const scenario::Scenario& scenario, double core_count) {
  return static_cast<std::size_t>(std::clamp(estimate_stripe_rate(scenario) / kStripeRatePerThread, 1.0, core_count));
}

Result<history::RunRecord> run_in_simulator(const scenario::Scenario& scenario, const Policy& policy,
                                            const SimRunOptions& options) {
  if (options.run.show_progress) options.run.show_progress("starting the simulated cluster");
  SimCluster cluster(make_cluster_config(scenario, options.cluster), policy);
  SimTestbed testbed(cluster, options);
  Status status = cluster.start();
  if (status.ok()) status = testbed.start_clients(scenario.client_count);
  if (!status.ok()) return status;
  if (options.gateway_cpu_costs && scenario.gateway_cores) {
    for (std::size_t index = 0; index < scenario.gateway_count; ++index)
      cluster.get_gateway_process(index).set_cpu(*options.gateway_cpu_costs, *scenario.gateway_cores);
  }
  Result<history::RunRecord> record =
      cluster.get_simulator().run_task(run_scenario(scenario, testbed, options.run), kRunTimeout);
  if (record.ok()) {
    record->reservation_margin = policy.get_reservation_margin();
    record->metadata.runtime = "sim";
    record->metadata.trace_hash = cluster.get_simulator().get_trace_hash();
  }
  return record;
}

}  // namespace tierq::bench
