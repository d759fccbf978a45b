#include "scheduling/registry/policies.h"
#include "storage/campaign/campaign.h"
#include "storage/campaign/fault_schedule.h"
#include "storage/campaign/retrying_client.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 60;
constexpr std::size_t kS3WorkerCount = 3;
constexpr int kGatewayFaultCount = 8;
constexpr Duration kConvergenceTimeout = 120s;

// Repair takes long enough for a node to return during it.
SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = 10 + random.draw_below(5),
                          .gateway_count = 2 + random.draw_below(2),
                          .serves_s3 = true};
  config.node.disk_count = static_cast<std::uint8_t>(1 + random.draw_below(2));
  config.node.disk_profile.io_time = random.draw_duration(500us, 4ms);
  config.node.disk_profile.bytes_per_second = std::uint64_t{200'000'000} >> random.draw_below(5);
  config.node.collection_delay = random.draw_duration(2s, 10s);
  if (random.draw_bool(0.3)) config.node.sweep_interval = random.draw_duration(2s, 10s);
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(6));
  config.controller.out_timeout = random.draw_duration(1500ms, 4s);
  config.controller.mass_failure_timeout = random.draw_duration(4s, 8s);
  if (random.draw_bool(0.5)) config.controller.write_timeout = random.draw_duration(12s, 20s);
  config.storage.maximum_sync_latency = random.draw_duration(200us, 10ms);
  return config;
}

// Between two healthy states, at most two nodes lose data.
class OutageRounds {
 public:
  OutageRounds(SimCluster& cluster, const SimClusterConfig& config, const Tenant& tenant, Random& random)
      : cluster_(cluster),
        config_(config),
        random_(random),
        checker_(cluster, config, tenant.id),
        client_(cluster, tenant.id, kKeyCount, random.draw_bits()),
        s3_client_(cluster, checker_, tenant, random.draw_bits()),
        faults_(cluster, config, checker_, random.draw_bits(),
                {.on_stop = [this](std::size_t gateway) { client_.excuse_pending_requests(gateway); },
                 .on_start =
                     [this](std::size_t gateway) {
                       if (is_loaded_) client_.start_writers(gateway);
                     }}) {
    client_.set_checker(checker_);
  }

  CampaignResult run_and_summarize() {
    const Status liveness = run_rounds();
    cluster_.get_simulator().cancel_all_tasks();
    CampaignResult result = summarize_run(cluster_, client_, checker_);
    result.attempt_count += s3_client_.get_attempt_count();
    result.success_count += s3_client_.get_success_count();
    result.add_failure(s3_client_.get_violation());
    result.add_failure(liveness);
    return result;
  }

 private:
  Status run_rounds() {
    Status status = s3_client_.create_bucket();
    for (std::uint32_t key = 0; key < kKeyCount && status.ok(); ++key)
      status = client_.write_key(key, client_.draw_layout());
    std::array rounds = {&OutageRounds::fail_nodes_during_writes, &OutageRounds::keep_nodes_away_briefly,
                         &OutageRounds::keep_nodes_away_until_out, &OutageRounds::interrupt_gateways};
    random_.shuffle(rounds);
    for (const auto apply_faults : rounds) {
      if (!status.ok()) return status;
      start_load();
      (this->*apply_faults)();
      status = end_round();
    }
    if (!status.ok()) return status;
    for (int count = 0; count < 2; ++count) faults_.destroy_random_node();
    status = client_.read_all_keys();
    return status.ok() ? s3_client_.read_all_keys() : status;
  }

  // The writes end before or after the repair begins, and the gateways may get no map that shows the failures.
  void fail_nodes_during_writes() {
    run_random_time(300ms, 1500ms);
    const double choice = random_.draw_fraction();
    if (choice < 0.2) faults_.cut_off_gateways_from_controllers();
    if (choice > 0.8) faults_.kill_controllers();
    for (int count = 0; count < 2; ++count) {
      random_.draw_bool(0.3) ? faults_.restart_random_node(RestartDisk::kEmpty) : faults_.stop_random_node();
      run_random_time(0ms, random_.draw_bool(0.5) ? 20ms : 1s);
    }
    run_random_time(1500ms, 3s);
  }

  // The nodes miss writes, and return before `out_timeout`. A restarted gateway cannot tell them what they have missed.
  void keep_nodes_away_briefly() {
    for (int count = 0; count < 2; ++count)
      random_.draw_bool(0.8) ? faults_.silence_random_node() : faults_.stop_random_node();
    run_random_time(config_.controller.out_timeout / 3, config_.controller.out_timeout * 2 / 3);
    stop_load();
    run_random_time(0ms, 200ms);
    if (random_.draw_bool(0.8)) faults_.restart_gateways();
  }

  // The nodes return while their slots are being rebuilt, and one of their substitutes may be lost by then.
  void keep_nodes_away_until_out() {
    for (int count = 0; count < 2; ++count) faults_.stop_random_node();
    const Duration out_timeout = config_.controller.out_timeout;
    run_random_time(out_timeout * 2 / 3, out_timeout * 2 / 3);
    if (random_.draw_bool(0.3)) faults_.restart_gateways();
    if (random_.draw_bool(0.7)) replace_substitute();
    run_random_time(out_timeout / 3, (out_timeout / 3) + (random_.draw_bool(0.7) ? 300ms : 2s));
  }

  // Replaces the disks of the node that has taken the most shards for others.
  void replace_substitute() {
    const std::optional<NodeId> node = checker_.find_busiest_substitute();
    node ? faults_.restart_node(*node, RestartDisk::kEmpty) : faults_.restart_random_node(RestartDisk::kEmpty);
  }

  // Commits stop on a few members. A node's restart then has the group merge its records.
  void interrupt_gateways() {
    for (int count = 0; count < kGatewayFaultCount; ++count) {
      run_random_time(50ms, 300ms);
      faults_.interrupt_gateway();
    }
    stop_load();
    faults_.restart_random_node(RestartDisk::kSame);
  }

  // The operator replaces disks as soon as the status allows it, as the manual says.
  Status end_round() {
    stop_load();
    Status status = faults_.end_all_faults();
    if (status.ok()) status = checker_.wait_until_healthy(kConvergenceTimeout);
    if (status.ok() && random_.draw_bool(0.7)) {
      replace_substitute();
      if (random_.draw_bool(0.3)) faults_.restart_random_node(RestartDisk::kEmpty);
      status = checker_.wait_until_healthy(kConvergenceTimeout);
    }
    if (!status.ok()) return status;
    if (!cluster_.get_simulator().run_until([&] { return s3_client_.is_idle(); }, kConvergenceTimeout))
      return absl::DeadlineExceededError("an S3 worker did not end");
    return absl::OkStatus();
  }

  void start_load() {
    is_loaded_ = true;
    for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway) client_.start_writers(gateway);
    s3_client_.start_workers(kS3WorkerCount);
  }

  // Requests in progress go on.
  void stop_load() {
    is_loaded_ = false;
    client_.stop_workers();
    s3_client_.stop_workers();
  }

  void run_random_time(Duration minimum, Duration maximum) {
    cluster_.get_simulator().run_for(random_.draw_duration(minimum, maximum));
  }

  SimCluster& cluster_;
  const SimClusterConfig& config_;
  Random& random_;
  DurabilityChecker checker_;
  RegisterClient client_;
  RetryingClient s3_client_;
  FaultSchedule faults_;
  bool is_loaded_ = false;
};

}  // namespace

CampaignResult run_outage_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = draw_config(random);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return OutageRounds(cluster, config, *tenant, random).run_and_summarize();
}

}  // namespace tierq::campaign
