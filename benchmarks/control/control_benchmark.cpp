// Measures the control plane on real processes: five controllers, and nodes that only follow the map and send
// heartbeats. Usage: control_benchmark ETCD_ENDPOINT NODE_COUNT FIRST_CONTROLLER_PORT

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <span>

#include "base/check.h"
#include "control/client/admin_client.h"
#include "control/client/heartbeat_sender.h"
#include "control/consensus/etcd/etcd_store.h"
#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "server/controller/controller.h"

namespace tierq {
namespace {

constexpr std::size_t kControllerCount = 5;

// Shared between the processes: when a node first saw that node 0 is out.
using OutTime = std::atomic<TimePoint>;

template <typename Function>
pid_t fork_process(Function function) {
  const pid_t pid = fork();
  check_invariant(pid >= 0, "fork failed");
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  function();
  _exit(0);
}

void run_controller(const ControllerConfig& config, const std::string& etcd_endpoint) {
  RealRuntime runtime(config.listen_address);
  const auto store = make_etcd_store(runtime, runtime.get_io_context(), {etcd_endpoint});
  check_invariant(store.ok(), get_message(store.status()));
  const auto controller = Controller::start(config, runtime, **store);
  check_invariant(controller.ok(), get_message(controller.status()));
  runtime.run();
}

void run_node(NodeId id, const ClusterAccess& access, OutTime& out_time) {
  RealRuntime runtime;
  rpc::Client client(runtime, access.cluster_secret);
  MapClient maps(client, access);
  const HeartbeatSender heartbeats(maps, access, {.id = id, .address = fmt::format("node{}", id)}, [&] {
    return NodeReport{.map_epoch = maps.get_map().epoch, .disks = std::vector<DiskReport>(12)};
  });
  maps.add_listener([&] {
    const ClusterMap& map = maps.get_map();
    if (!map.nodes.empty() && map.nodes[0].out && out_time.load() == TimePoint()) out_time = runtime.now();
  });
  runtime.run();
}

double get_cpu_seconds(std::span<const pid_t> pids) {
  double seconds = 0;
  for (const pid_t pid : pids) {
    clockid_t clock = 0;
    timespec time{};
    check_invariant(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0, "a process has exited");
    seconds += static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
  }
  return seconds;
}

Task<> measure_cluster(Runtime& runtime, ClusterAccess access, std::span<const pid_t> pids,
                       std::span<OutTime> out_times) {
  AdminClient admin(runtime, access, 60s);
  TimePoint start = runtime.now();
  const auto get_elapsed_ms = [&] { return 1e3 * to_seconds(runtime.now() - std::exchange(start, runtime.now())); };
  ClusterStatus status;
  while (!status.is_settled) {
    check_invariant(runtime.now() - start < 2min, "the cluster did not settle within 2 minutes");
    co_await sleep_for(runtime, 200ms);
    status = (co_await admin.get_status()).value();
  }
  fmt::print("settled after {:.0f} ms: {} groups, {} epochs\n", get_elapsed_ms(), status.group_count, status.epoch);

  const auto controllers = pids.first(kControllerCount);
  const auto nodes = pids.subspan(kControllerCount);
  const double controller_seconds = get_cpu_seconds(controllers);
  const double node_seconds = get_cpu_seconds(nodes);
  co_await sleep_for(runtime, 10s);
  fmt::print("idle: controllers {:.3f} cores, nodes {:.3f} cores\n",
             (get_cpu_seconds(controllers) - controller_seconds) / 10, (get_cpu_seconds(nodes) - node_seconds) / 10);

  start = runtime.now();
  status = (co_await admin.get_status()).value();
  fmt::print("status: {:.1f} ms\n", get_elapsed_ms());
  std::vector<TenantChange> changes(30'000);
  for (std::size_t index = 0; index < changes.size(); ++index) changes[index].name = fmt::format("tenant-{}", index);
  check_invariant((co_await admin.change_tenants(changes)).ok(), "the tenants were refused");
  fmt::print("adding 30,000 tenants: {:.0f} ms\n", get_elapsed_ms());

  co_await sleep_for(runtime, 2s);
  const TimePoint kill_time = runtime.now();
  kill(nodes[0], SIGKILL);
  co_await sleep_for(runtime, 5s);
  const auto [first, last] = std::minmax_element(out_times.begin() + 1, out_times.end(),
                                                 [](auto& left, auto& right) { return left.load() < right.load(); });
  fmt::print("node killed, out_timeout 2 s: the first node knows after {:.0f} ms, the last {:.1f} ms later\n",
             1e3 * to_seconds(first->load() - kill_time), 1e3 * to_seconds(last->load() - first->load()));

  status = (co_await admin.get_status()).value();
  const auto leader = std::ranges::find(access.controller_addresses, status.leader_address);
  kill(controllers[leader - access.controller_addresses.begin()], SIGKILL);
  start = runtime.now();
  std::ignore = (co_await admin.get_status()).value();
  const double failover_ms = get_elapsed_ms();
  co_await sleep_for(runtime, 4s);
  fmt::print("leader killed: its successor answers after {:.0f} ms, and makes {} epochs\n", failover_ms,
             (co_await admin.get_status()).value().epoch - status.epoch);
}

void run_benchmark(const std::string& etcd_endpoint, std::uint32_t node_count, std::uint32_t first_port) {
  void* memory = mmap(nullptr, node_count * sizeof(OutTime), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_invariant(memory != MAP_FAILED, "mmap failed");
  const std::span out_times(static_cast<OutTime*>(memory), node_count);
  ControllerConfig config{.cluster_secret = "benchmark",
                          .admin_token = "token",
                          .key_prefix = fmt::format("/benchmark-{}/", getpid()),
                          .initial_node_count = node_count,
                          .out_timeout = 2s};
  ClusterAccess access{.cluster_secret = config.cluster_secret, .admin_token = config.admin_token};
  std::vector<pid_t> pids;
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    config.listen_address = access.controller_addresses.emplace_back(fmt::format("127.0.0.1:{}", first_port + index));
    pids.push_back(fork_process([&] { run_controller(config, etcd_endpoint); }));
  }
  for (std::uint32_t id = 0; id < node_count; ++id) {
    pids.push_back(fork_process([&] { run_node(static_cast<NodeId>(id), access, out_times[id]); }));
  }
  RealRuntime runtime;
  runtime.run_task(measure_cluster(runtime, access, pids, out_times));
  for (const pid_t pid : pids) kill(pid, SIGKILL);
  for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace tierq

int main(int argc, char** argv) {
  std::uint32_t node_count = 0;
  std::uint32_t first_port = 0;
  if (argc != 4 || !absl::SimpleAtoi(argv[2], &node_count) || node_count < 10 || node_count > 2000 ||
      !absl::SimpleAtoi(argv[3], &first_port)) {
    fmt::print(stderr, "usage: control_benchmark ETCD_ENDPOINT NODE_COUNT FIRST_CONTROLLER_PORT (10 to 2000 nodes)\n");
    return 2;
  }
  tierq::run_benchmark(argv[1], node_count, first_port);
}
