#include "scheduling/registry/policies.h"
#include "server/monitoring/status_view.h"
#include "server/node/disks/device_monitor.h"
#include "storage/campaign/campaign.h"
#include "storage/campaign/conditional_client.h"
#include "storage/campaign/fault_schedule.h"
#include "storage/campaign/storage_audit.h"

namespace tierq::campaign {
namespace {

constexpr int kRoundCount = 2;
constexpr std::uint32_t kKeyCount = 60;
constexpr Duration kRequestTimeout = 10s;  // A hung device delays each read of a stripe by about 1 s.
constexpr Duration kConvergenceTimeout = 120s;

// Moves take long enough for faults to meet them.
SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = kMinAvailableNodeCount + random.draw_below(5),
                          .gateway_count = 2,
                          .reports_usage = true};
  config.node.disk_count = static_cast<std::uint8_t>(1 + random.draw_below(2));
  config.node.disk_profile.io_time = random.draw_duration(200us, 2ms);
  config.node.sweep_interval = random.draw_duration(5s, 20s);
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(6));
  config.controller.out_timeout = random.draw_duration(1s, 6s);
  config.storage.maximum_sync_latency = random.draw_duration(200us, 10ms);
  config.storage.read_miss_probability = 0.1;
  return config;
}

class AvailabilityRounds {
 public:
  AvailabilityRounds(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        random_(random),
        checker_(cluster, config, tenant),
        client_(cluster, tenant, kKeyCount, random.draw_bits()),
        conditional_client_(cluster, checker_, tenant, random.draw_bits()),
        faults_(cluster, config, checker_, random.draw_bits(), {}) {
    client_.set_checker(checker_);
    client_.set_timeout(kRequestTimeout);
    client_.set_success_required(true);
    client_.set_extra_step([this](std::size_t gateway) { return conditional_client_.run_step(gateway); });
    conditional_client_.require_success(kRequestTimeout);
  }

  CampaignResult run_and_summarize() {
    Status status;
    for (std::uint32_t key = 0; key < kKeyCount && status.ok(); ++key)
      status = client_.write_key(key, client_.draw_layout());
    for (int round = 0; round < kRoundCount && status.ok(); ++round) status = run_round();
    simulator_.cancel_all_tasks();
    CampaignResult result = summarize_run(cluster_, client_, checker_);
    result.add_failure(conditional_client_.check_history());
    result.add_failure(status);
    return result;
  }

 private:
  Status run_round() {
    for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway) client_.start_workers(gateway, 1);
    has_stalls_ = false;
    std::array steps = {&AvailabilityRounds::start_moves, &AvailabilityRounds::fail_node,
                        &AvailabilityRounds::fail_node};
    random_.shuffle(steps);
    for (const auto apply_step : steps) {
      simulator_.run_for(random_.draw_duration(0ms, random_.draw_bool(0.5) ? 20ms : 2s));
      (this->*apply_step)();
    }
    simulator_.run_for(random_.draw_duration(2s, 12s));
    client_.stop_workers();
    Status status = has_stalls_ ? absl::OkStatus() : wait_for_repair();
    if (!status.ok()) return status;

    // The restarts that end the faults are no further faults, because they hit the same nodes.
    status = faults_.end_all_faults();
    if (status.ok()) status = checker_.wait_until_healthy(kConvergenceTimeout);
    if (status.ok()) status = wait_for_repair();
    if (status.ok()) status = client_.read_all_keys();
    return status.ok() ? conditional_client_.read_all_keys() : status;
  }

  void start_moves() {
    const double choice = random_.draw_fraction();
    if (choice < 0.4) faults_.add_node();
    if (choice > 0.6 && faults_.count_undrained_nodes() > kMinAvailableNodeCount) faults_.drain_random_node();
  }

  void fail_node() {
    const double choice = random_.draw_fraction();
    if (choice < 0.2) {
      faults_.stop_random_node();
    } else if (choice < 0.4) {
      faults_.hang_random_device();
    } else if (choice < 0.5) {
      faults_.delay_random_device(random_.draw_duration(20ms, DeviceMonitor::kIoTimeout));
    } else if (choice < 0.6) {
      faults_.delay_random_device(random_.draw_duration(DeviceMonitor::kIoTimeout, 2 * DeviceMonitor::kStallTimeout));
      has_stalls_ = true;
    } else {
      faults_.cut_random_links();
    }
  }

  // Unlike `SimCluster::wait_until_settled`, it accepts that a node with a partial fault is up or down.
  Status wait_for_repair() {
    for (const TimePoint deadline = simulator_.now() + kConvergenceTimeout;; simulator_.run_for(100ms)) {
      const Result<ClusterStatus> status = simulator_.run_task(cluster_.get_admin().get_status());
      if (status.ok() && status->is_settled) return absl::OkStatus();
      if (simulator_.now() < deadline) continue;
      return absl::DeadlineExceededError(
          "repair did not end: " + (status.ok() ? monitoring::format_health(*status) : get_message(status.status())));
    }
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  DurabilityChecker checker_;
  RegisterClient client_;
  ConditionalClient conditional_client_;
  FaultSchedule faults_;
  bool has_stalls_ = false;  // A device completes all its I/O late. It keeps its slots, but may not get their shards.
};

}  // namespace

CampaignResult run_availability_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = draw_config(random);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return AvailabilityRounds(cluster, config, tenant->id, random).run_and_summarize();
}

}  // namespace tierq::campaign
