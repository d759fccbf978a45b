#include "storage/campaign/campaign.h"

#include "scheduling/registry/policies.h"
#include "storage/campaign/conditional_client.h"
#include "storage/campaign/fault_schedule.h"
#include "storage/campaign/operator_mistakes.h"
#include "storage/campaign/register_client.h"
#include "storage/campaign/storage_audit.h"

namespace tierq::campaign {
namespace {

constexpr int kRoundCount = 2;
constexpr int kFaultsPerRound = 20;
constexpr std::uint32_t kKeyCount = 60;
constexpr std::size_t kWorkersPerGateway = 2;
constexpr Duration kConvergenceTimeout = 120s;
constexpr Duration kMaxCommitDelay = 2s;
constexpr Duration kMaxRequestDuration = kMaxCommitDelay + 2s;

// A read from a hung device fails after 1 s, and may then meet the second one.
constexpr Duration kHangRequestTimeout = 4s;

struct Variant {
  bool has_volume_faults = false;
  bool has_splits = false;
};

// All periods are a few seconds, so that collection, replacement and the faults overlap.
SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = 9 + random.draw_below(7),
                          .gateway_count = 2 + random.draw_below(2)};
  config.node.disk_count = static_cast<std::uint8_t>(1 + random.draw_below(3));
  config.node.collection_delay = random.draw_duration(10ms, 2s);
  config.node.sweep_interval = random.draw_duration(500ms, 4s);
  config.controller.groups_per_disk = static_cast<std::uint32_t>(1 + random.draw_below(5));
  config.controller.out_timeout = random.draw_duration(500ms, 3s);
  config.controller.mass_failure_timeout = random.draw_duration(3s, 10s);
  config.controller.write_timeout = random.draw_duration(2s, 4s);
  config.storage.maximum_sync_latency = random.draw_duration(200us, 20ms);
  config.storage.read_miss_probability = 0.1;
  if (random.draw_bool(0.3)) config.rack_count = 3 + random.draw_below(8);
  return config;
}

void start_all_workers(SimCluster& cluster, RegisterClient& client) {
  for (std::size_t gateway = 0; gateway < cluster.get_gateway_count(); ++gateway)
    client.start_workers(gateway, kWorkersPerGateway);
}

void run_random_time(SimCluster& cluster, Random& random) {
  cluster.get_simulator().run_for(random.draw_duration(0ms, random.draw_bool(0.5) ? 20ms : 1500ms));
}

Status end_round(SimCluster& cluster, RegisterClient& client, FaultSchedule& faults) {
  Status status = faults.end_all_faults();
  cluster.get_simulator().run_for(500ms);
  client.stop_workers();
  if (status.ok()) status = cluster.wait_until_settled(kConvergenceTimeout);
  if (status.ok()) status = wait_for_audit(cluster, &StorageAudit::is_whole, kConvergenceTimeout);
  if (status.ok()) status = client.read_all_keys();
  return status;
}

Status run_fault_round(SimCluster& cluster, RegisterClient& client, FaultSchedule& faults, bool has_splits,
                       Random& random) {
  start_all_workers(cluster, client);
  for (int index = 0; index < kFaultsPerRound; ++index) {
    run_random_time(cluster, random);
    if (has_splits && index % (kFaultsPerRound / 2) == 0) faults.split_groups();
    faults.apply_random_fault();
  }
  return end_round(cluster, client, faults);
}

// Two nodes stop, the second possibly during the repair of the first or during an expansion, and controllers may too.
// No request may fail.
Status run_availability_round(SimCluster& cluster, RegisterClient& client, FaultSchedule& faults, Random& random) {
  cluster.get_simulator().run_for(kMaxRequestDuration);
  client.set_success_required(true);
  client.set_max_commit_delay(500ms);  // Well below `write_timeout`.
  start_all_workers(cluster, client);
  if (random.draw_bool(0.5)) faults.add_node();
  for (int index = 0; index < 2; ++index) {
    run_random_time(cluster, random);
    faults.stop_random_node();
    if (random.draw_bool(0.25)) {
      run_random_time(cluster, random);
      faults.kill_controllers();
    }
  }
  cluster.get_simulator().run_for(random.draw_duration(1s, 4s));
  return end_round(cluster, client, faults);
}

Status run_hang_round(SimCluster& cluster, RegisterClient& client, FaultSchedule& faults, Random& random) {
  cluster.get_simulator().run_for(kMaxRequestDuration);
  const Duration timeout = client.get_timeout();
  client.set_timeout(kHangRequestTimeout);
  client.set_success_required(true);
  start_all_workers(cluster, client);
  for (int index = 0; index < 2; ++index) {
    run_random_time(cluster, random);
    faults.hang_random_disk();
  }
  cluster.get_simulator().run_for(random.draw_duration(2s, 14s));
  const Status status = end_round(cluster, client, faults);
  client.set_timeout(timeout);
  return status;
}

Status run_mistake_round(SimCluster& cluster, RegisterClient& client, FaultSchedule& faults, OperatorMistakes& mistakes,
                         Random& random) {
  start_all_workers(cluster, client);
  run_random_time(cluster, random);
  const Status status = mistakes.apply_random_mistake(random);
  return status.ok() ? end_round(cluster, client, faults) : status;
}

// Bits flip in transit while shards are written, read and rebuilt. Then a node is retired beside full ones.
Status run_corruption_and_retirement_rounds(SimCluster& cluster, RegisterClient& client, FaultSchedule& faults,
                                            Random& random) {
  cluster.get_simulator().run_for(kMaxRequestDuration);
  client.set_success_required(false);
  client.set_large_shards(true);
  start_all_workers(cluster, client);
  for (int index = 0; index < kFaultsPerRound / 4; ++index) {
    faults.corrupt_frames();
    run_random_time(cluster, random);
    faults.apply_random_fault();
  }
  client.set_large_shards(false);
  if (Status status = end_round(cluster, client, faults); !status.ok()) return status;

  start_all_workers(cluster, client);
  faults.retire_node_beside_full_ones();
  return end_round(cluster, client, faults);
}

Status run_rounds(SimCluster& cluster, RegisterClient& client, DurabilityChecker& checker,
                  const SimClusterConfig& config, Variant variant, Random& random) {
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    if (Status status = client.write_key(key, client.draw_layout()); !status.ok()) return status;
  }
  FaultSchedule faults(cluster, config, checker, random.draw_bits(),
                       {.on_stop = [&](std::size_t gateway) { client.excuse_pending_requests(gateway); },
                        .on_start = [&](std::size_t gateway) { client.start_workers(gateway, kWorkersPerGateway); }});
  if (variant.has_volume_faults) faults.enable_volume_faults();
  client.set_max_commit_delay(random.draw_bool(0.3) ? kMaxCommitDelay : 20ms);
  OperatorMistakes mistakes(cluster);
  for (int round = 0; round < kRoundCount; ++round) {
    mistakes.save_control_state();
    if (Status status = run_fault_round(cluster, client, faults, variant.has_splits, random); !status.ok())
      return status;
  }
  if (variant.has_volume_faults) cluster.get_simulator().run_task(cluster.get_admin().finalize_upgrade()).IgnoreError();
  checker.set_enabled(false);  // The operator takes volumes away and brings them back, which is not a loss.
  if (Status status = run_mistake_round(cluster, client, faults, mistakes, random); !status.ok()) return status;
  checker.set_enabled(true);
  if (faults.count_surviving_nodes() >= kMinAvailableNodeCount) {
    if (Status status = run_availability_round(cluster, client, faults, random); !status.ok()) return status;
    if (config.node.simulated_device) {
      if (Status status = run_hang_round(cluster, client, faults, random); !status.ok()) return status;
    }
  }
  if (Status status = run_corruption_and_retirement_rounds(cluster, client, faults, random); !status.ok())
    return status;
  if (Status status = wait_for_audit(cluster, &StorageAudit::is_clean, kConvergenceTimeout); !status.ok())
    return status;
  return client.read_all_keys();
}

CampaignResult run_on_cluster(const SimClusterConfig& config, std::uint64_t seed, Random& random,
                              Variant variant = {}) {
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};

  RegisterClient client(cluster, tenant->id, kKeyCount, random.draw_bits());
  DurabilityChecker checker(cluster, config, tenant->id);
  client.set_checker(checker);
  ConditionalClient conditional_client(cluster, checker, tenant->id, seed);
  client.set_extra_step([&](std::size_t gateway) { return conditional_client.run_step(gateway); });
  Status liveness = run_rounds(cluster, client, checker, config, variant, random);
  if (liveness.ok()) liveness = conditional_client.read_all_keys();
  if (liveness.ok() && variant.has_splits &&
      cluster.get_controller(cluster.find_leader().value_or(0)).get_map().split.count == 0)
    liveness = absl::InternalError("the groups have never split");
  cluster.get_simulator().cancel_all_tasks();
  CampaignResult result = summarize_run(cluster, client, checker);
  result.add_failure(conditional_client.check_history());
  result.add_failure(liveness);
  return result;
}

}  // namespace

void CampaignResult::add_failure(const Status& failure) {
  if (failure.ok()) return;
  status = status.ok() ? failure : Status(status.code(), get_message(status) + "; " + get_message(failure));
}

CampaignResult summarize_run(SimCluster& cluster, const RegisterClient& client, const DurabilityChecker& checker) {
  CampaignResult result{.status = client.check_history(),
                        .attempt_count = client.get_attempts().size(),
                        .success_count = static_cast<std::size_t>(
                            std::ranges::count_if(client.get_attempts(), &history::Attempt::is_success)),
                        .write_check_count = checker.get_write_check_count(),
                        .health_check_count = checker.get_health_check_count(),
                        .trace_hash = cluster.get_simulator().get_trace_hash()};
  for (const Status& violation : checker.list_violations()) result.add_failure(violation);
  return result;
}

CampaignResult run_campaign(std::uint64_t seed) {
  Random random(seed);
  const SimClusterConfig config = draw_config(random);
  return run_on_cluster(config, seed, random);
}

CampaignResult run_device_campaign(std::uint64_t seed) {
  Random random(seed);
  SimClusterConfig config = draw_config(random);
  config.node.simulate_disks = false;
  config.node.simulated_device = {.speed = {.io_time = random.draw_duration(50us, 2ms),
                                            .bytes_per_second = std::uint64_t{1'600'000'000} >> random.draw_below(5)},
                                  .sync_time = random.draw_duration(0ms, 4ms),
                                  .jitter = 0.9 * random.draw_fraction()};
  return run_on_cluster(config, seed, random);
}

CampaignResult run_log_campaign(std::uint64_t seed) {
  Random random(mix_bits(seed));
  SimClusterConfig config = draw_config(random);
  if (random.draw_bool(0.5)) config.controller.initial_format_version = kPreviousFormatVersion;
  return run_on_cluster(config, seed, random, {.has_volume_faults = true});
}

CampaignResult run_split_campaign(std::uint64_t seed) {
  Random random(mix_bits(mix_bits(seed)));
  SimClusterConfig config = draw_config(random);
  config.controller.groups_per_disk = 2;
  return run_on_cluster(config, seed, random, {.has_volume_faults = random.draw_bool(0.3), .has_splits = true});
}

}  // namespace tierq::campaign
