#include "cli/testbed/remote_run.h"

#include <fmt/format.h>

#include <set>

#include "bench/load/load_generator.h"
#include "bench/scenario/parser.h"
#include "bench/stream/tcp_stream.h"
#include "cli/config/setting_visitors.h"
#include "net/rpc/call.h"
#include "runtime/real/real_runtime.h"

namespace tierq::bench {
namespace {

constexpr int kClockSampleCount = 20;
constexpr Duration kConnectTimeout = 20s;
constexpr Duration kRetryDelay = 100ms;

// A process whose samples end this long before those of the cluster's status is lost.
constexpr Duration kLossTimeout = 3s;

struct RemoteClient {
  std::string address;
  Duration clock_offset{};  // Its monotonic clock minus the runner's.
};

// The offset comes from the shortest round trip, and is wrong by at most half of that.
Task<Result<RemoteClient>> connect_client(Runtime& runtime, std::string cluster_secret, std::string address) {
  rpc::Client client(runtime, std::move(cluster_secret));
  Duration shortest_round_trip = Duration::max();
  Duration clock_offset{};
  const TimePoint deadline = runtime.now() + kConnectTimeout;
  for (int sample_count = 0; sample_count < kClockSampleCount;) {
    const TimePoint send_time = runtime.now();
    const auto state = co_await rpc::call(client.get_peer(address), load::GetGeneratorState{}, deadline);
    if (absl::IsUnavailable(state.status()) && runtime.now() + kRetryDelay < deadline) {
      co_await sleep_for(runtime, kRetryDelay);
      continue;
    }
    if (!state.ok()) {
      co_return absl::UnavailableError(
          fmt::format("the load generator at {} does not answer: {}", address, get_message(state.status())));
    }
    if (state->is_configured) {
      co_return absl::FailedPreconditionError(
          fmt::format("the load generator at {} has been used by another run; restart it", address));
    }
    ++sample_count;
    const Duration round_trip = runtime.now() - send_time;
    if (round_trip >= shortest_round_trip) continue;
    shortest_round_trip = round_trip;
    clock_offset = state->time - (send_time + round_trip / 2).time_since_epoch();
  }
  co_return RemoteClient{.address = std::move(address), .clock_offset = clock_offset};
}

class RemoteTestbed final : public Testbed {
 public:
  RemoteTestbed(RealRuntime& runtime, const RemoteRun& run, std::vector<RemoteClient> clients)
      : runtime_(runtime), run_(run), clients_(std::move(clients)) {}

  Runtime& get_runtime() override { return runtime_; }
  [[nodiscard]] const ClusterAccess& get_access() const override { return run_.access; }

  std::string get_address(ProcessId process) override {
    if (process.role == Role::kClient) return clients_.at(process.index).address;
    return (process.role == Role::kGateway ? run_.gateway_addresses : run_.access.controller_addresses)
        .at(process.index);
  }

  std::string get_s3_address(std::uint16_t gateway) override { return run_.s3_addresses.at(gateway); }

  TimePoint to_client_time(std::uint16_t client, TimePoint time) override {
    return time + clients_.at(client).clock_offset;
  }

  Status check_health() override {
    return runtime_.is_stop_requested() ? absl::CancelledError("interrupted") : absl::OkStatus();
  }

  void begin_measurement() override {}
  std::optional<history::CpuTime> end_measurement() override { return std::nullopt; }

  Status save_disk_snapshot(NodeId /*node*/) override { return make_fault_error(); }
  Status kill_process(ProcessId /*process*/) override { return make_fault_error(); }
  Status restart_process(ProcessId /*process*/, scenario::DiskState /*disk_state*/) override {
    return make_fault_error();
  }
  Status change_faults(ProcessId /*process*/, const ProcessFaults& /*current*/,
                       const ProcessFaults& /*next*/) override {
    return make_fault_error();
  }
  Status add_nodes(std::uint32_t /*count*/) override { return make_fault_error(); }

 private:
  static Status make_fault_error() {
    return absl::FailedPreconditionError("the processes of a remote cluster cannot be controlled");
  }

  RealRuntime& runtime_;
  const RemoteRun& run_;
  std::vector<RemoteClient> clients_;
};

}  // namespace

Result<RemoteRun> read_remote_run_file(const std::filesystem::path& path) {
  RemoteRun run;
  std::string scenario_path;
  Status status = config::read_toml_file(path, [&](const config::Field& root) {
    const config::SettingReader reader(root, std::filesystem::absolute(path).parent_path());
    for (const std::string_view key : {"scenario", "controllers", "gateways", "secret_file"}) reader.require_key(key);
    std::string secret_file;
    reader.visit_path("scenario", scenario_path);
    reader.visit_addresses("controllers", run.access.controller_addresses);
    reader.visit_addresses("gateways", run.gateway_addresses);
    if (reader.find_field("s3_gateways").is_present()) reader.visit_addresses("s3_gateways", run.s3_addresses);
    if (reader.find_field("clients").is_present()) reader.visit_addresses("clients", run.client_addresses);
    reader.check_value(
        "clients",
        std::set(run.client_addresses.begin(), run.client_addresses.end()).size() == run.client_addresses.size(),
        "an address is repeated");
    reader.visit_secret_file("secret_file", secret_file, run.access.cluster_secret);
    reader.require_key("admin_token_file");
    reader.visit_secret_file("admin_token_file", secret_file, run.access.admin_token);
  });
  if (!status.ok()) return status;
  Result<scenario::Scenario> scenario = scenario::read_scenario_file(scenario_path);
  if (!scenario.ok()) return scenario.status();
  run.scenario = std::move(*scenario);
  run.scenario.client_count = std::max<std::size_t>(run.client_addresses.size(), 1);
  run.scenario.gateway_count = run.gateway_addresses.size();
  run.scenario.controller_count = run.access.controller_addresses.size();
  if (run.scenario.protocol == scenario::Protocol::kS3 && run.s3_addresses.size() != run.gateway_addresses.size()) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the scenario uses S3, so s3_gateways must list the S3 address of each of the {} gateways",
                    path.string(), run.gateway_addresses.size()));
  }
  for (const scenario::Event& event : run.scenario.events) {
    if (event.action == scenario::Action::kSetTenants) continue;
    return absl::InvalidArgumentError(fmt::format("{}: the action {} cannot be applied to a remote cluster",
                                                  scenario_path, scenario::get_action_name(event.action)));
  }
  for (const scenario::TenantGroup& group : run.scenario.groups) {
    if (group.gateway_count.value_or(0) <= run.scenario.gateway_count) continue;
    return absl::InvalidArgumentError(fmt::format("{}: gateways lists {} addresses, but the tenants {} use {}",
                                                  path.string(), run.scenario.gateway_count, group.name,
                                                  *group.gateway_count));
  }
  return run;
}

std::vector<history::Fault> find_lost_processes(const history::Samples& samples, Duration duration) {
  if (samples.status.empty()) return {};
  const Duration latest_loss = std::min(duration, samples.status.back().time - kLossTimeout);
  std::vector<history::Fault> faults;
  const auto add_faults = [&](Role role, const auto& processes) {
    for (std::size_t index = 0; index < processes.size(); ++index) {
      if (processes[index].empty() || processes[index].back().time >= latest_loss) continue;
      faults.push_back({.role = role,
                        .targets = {static_cast<std::uint16_t>(index)},
                        .interval = {.begin = processes[index].back().time, .end = history::kForever}});
    }
  };
  add_faults(Role::kNode, samples.nodes);
  add_faults(Role::kGateway, samples.gateways);
  std::ranges::sort(faults, {}, [](const history::Fault& fault) { return fault.interval.begin; });
  return faults;
}

Result<history::RunRecord> run_on_remote_cluster(const RemoteRun& run, const RunOptions& options) {
  RealRuntime runtime("load");
  runtime.catch_termination_signals();
  std::vector<RemoteClient> clients;
  for (const std::string& address : run.client_addresses) {
    Result<RemoteClient> client = runtime.run_task(connect_client(runtime, run.access.cluster_secret, address));
    if (!client.ok()) return client.status();
    clients.push_back(std::move(*client));
  }
  std::unique_ptr<load::LoadGenerator> local_generator;
  if (clients.empty()) {
    auto generator = load::LoadGenerator::start(runtime, "127.0.0.1:0", run.access.cluster_secret,
                                                stream::make_tcp_connector(runtime));
    if (!generator.ok()) return generator.status();
    local_generator = std::move(*generator);
    clients.push_back({.address = local_generator->get_address()});
  }
  RemoteTestbed testbed(runtime, run, std::move(clients));
  Result<history::RunRecord> record = runtime.run_task(run_scenario(run.scenario, testbed, options));
  if (!record.ok()) return record;
  record->metadata.runtime = "real";
  record->faults = find_lost_processes(record->samples, record->duration);
  return record;
}

}  // namespace tierq::bench
