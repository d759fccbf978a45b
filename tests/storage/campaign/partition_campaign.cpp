#include <absl/strings/match.h>

#include <ranges>

#include "runtime/storage_keys.h"
#include "scheduling/registry/policies.h"
#include "storage/campaign/campaign.h"
#include "storage/store/key_location.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 30;
constexpr std::size_t kMaxCutOffCount = 6;  // Every group keeps three survivors.
constexpr std::size_t kMaxFrozenCount = 4;  // Beside a frozen gateway: the fault model in docs/developers/failures.md.
constexpr Duration kReadInterval = 250ms;
constexpr Duration kConvergenceTimeout = 120s;

// `out_timeout` is shorter than a lease, so that only the wait for the lease delays a salvage.
SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = kGroupSize + kMaxCutOffCount + random.draw_below(3),
                          .gateway_count = 2};
  config.node.disk_count = 1;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(3));
  config.controller.out_timeout = random.draw_duration(500ms, 3s);
  config.storage.maximum_sync_latency = random.draw_duration(200us, 5ms);
  return config;
}

// Gateway 0 is cut off with the nodes, and reads every key throughout. Gateway 1 stays with the majority, and writes.
class PartitionRun {
 public:
  PartitionRun(SimCluster& cluster, RegisterClient& client, TenantId tenant, Random& random)
      : cluster_(cluster), client_(client), tenant_(tenant), random_(random) {}

  Status run_steps() {
    if (Status status = write_all_keys(); !status.ok()) return status;
    select_nodes();
    client_.start_workers(1, 2);
    if (random_.draw_bool(0.3)) {
      start_partition();
      read_for(random_.draw_duration(1s, 7s));
      cluster_.heal_partitions();
    }
    read_for(random_.draw_duration(0s, 2s));
    start_partition();
    read_for(random_.draw_duration(0s, 1s));
    // Its member of the consensus store shares an isolation, but no partition.
    if (cut_off_controller_ != nullptr) cluster_.isolate_process(*cut_off_controller_);
    if (random_.draw_bool(0.4)) freeze_clocks();
    if (Status status = declare_nodes_lost(); !status.ok()) return status;
    if (const auto leader = cluster_.find_leader(); leader && random_.draw_bool(0.3)) {
      read_for(random_.draw_duration(0s, 5s));
      if (Status status = cluster_.restart_process(cluster_.get_controller_process(*leader)); !status.ok())
        return status;
    }
    read_for(random_.draw_duration(6s, 12s));
    for (SimProcess* process : frozen_processes_) process->resume();
    read_for(2s);
    return end_partition();
  }

 private:
  Status write_all_keys() {
    Status status;
    for (std::uint32_t key = 0; key < kKeyCount && status.ok(); ++key)
      status = client_.write_key(key, client_.draw_layout());
    return status;
  }

  // Selects a read quorum or more of the group of key 0.
  void select_nodes() {
    const ClusterMap& map = cluster_.get_controller(cluster_.find_leader().value_or(0)).get_map();
    const KeyLocation location(make_tenant_key(tenant_, RegisterClient::get_key_name(0)), map.groups.size());
    for (std::size_t index = 0; index < kGroupSize; ++index) nodes_.push_back(location.get_member(map, index).node);
    random_.shuffle(nodes_);
    nodes_.resize(kMaxCutOffCount - random_.draw_below(2));
  }

  // One controller, possibly the leader, may be on the side of the nodes.
  void start_partition() {
    std::vector<SimProcess*> minority = {&cluster_.get_gateway_process(0)};
    std::vector<SimProcess*> majority = {&cluster_.get_gateway_process(1)};
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      (std::ranges::count(nodes_, node) > 0 ? minority : majority).push_back(&cluster_.get_node_process(node));
    const std::size_t cut_off_index = random_.draw_below(2 * cluster_.get_controller_count());
    cut_off_controller_ = nullptr;
    for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index) {
      (index == cut_off_index ? minority : majority).push_back(&cluster_.get_controller_process(index));
      if (index == cut_off_index) cut_off_controller_ = minority.back();
    }
    cluster_.get_simulator().get_network().add_partition(minority, majority);
  }

  void freeze_clocks() {
    std::size_t node_count = nodes_.size();
    if (random_.draw_bool(0.5)) {
      client_.excuse_pending_requests(0);
      frozen_processes_.push_back(&cluster_.get_gateway_process(0));
      node_count = random_.draw_below(kMaxFrozenCount + 1);
    }
    for (const NodeId node : nodes_ | std::views::take(node_count))
      frozen_processes_.push_back(&cluster_.get_node_process(node));
    for (SimProcess* process : frozen_processes_) process->freeze();
  }

  // The operator repeats the command until the node is down, and follows its advice if no majority remains.
  Status declare_nodes_lost() {
    Simulator& simulator = cluster_.get_simulator();
    AdminClient& admin = cluster_.get_admin();
    const TimePoint deadline = simulator.now() + kConvergenceTimeout;
    for (const NodeId node : nodes_) {
      while (true) {
        Status status = simulator.run_task(admin.change_node(node, NodeAction::kDeclareLost));
        if (absl::StrContains(status.message(), "recover --lost")) {
          status = simulator.run_task(admin.recover_state({}, false, false, {.lost_nodes = nodes_})).status();
          if (status.ok()) return status;
        }
        if (status.ok()) break;
        if (simulator.now() >= deadline) return status;
        read_for(kReadInterval);
      }
    }
    return absl::OkStatus();
  }

  // Stripes with more than three shards on the lost nodes may be gone, so every key is written again.
  Status end_partition() {
    cluster_.heal_partitions();
    read_for(3s);
    client_.stop_workers();
    Status status = cluster_.wait_until_serving(kConvergenceTimeout);
    read_for(3s);
    if (status.ok()) status = write_all_keys();
    if (status.ok()) status = cluster_.wait_until_settled(kConvergenceTimeout);
    return status.ok() ? client_.read_all_keys() : status;
  }

  // The history has the outcomes.
  void read_for(Duration duration) {
    for (; duration > 0s; duration -= kReadInterval) {
      if (!cluster_.get_gateway_process(0).is_paused()) client_.start_reads(kReadInterval);
      cluster_.get_simulator().run_for(std::min(duration, kReadInterval));
    }
  }

  SimCluster& cluster_;
  RegisterClient& client_;
  TenantId tenant_;
  Random& random_;
  std::vector<NodeId> nodes_;  // Those that are cut off.
  std::vector<SimProcess*> frozen_processes_;
  SimProcess* cut_off_controller_ = nullptr;
};

}  // namespace

CampaignResult run_partition_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = draw_config(random);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};

  RegisterClient client(cluster, tenant->id, kKeyCount, random.draw_bits());
  DurabilityChecker checker(cluster, config, tenant->id);
  checker.set_enabled(false);  // It allows only two losses.
  const Status liveness = PartitionRun(cluster, client, tenant->id, random).run_steps();
  cluster.get_simulator().cancel_all_tasks();
  CampaignResult result = summarize_run(cluster, client, checker);
  result.add_failure(liveness);
  return result;
}

}  // namespace tierq::campaign
