#include "scheduling/registry/policies.h"
#include "storage/campaign/campaign.h"
#include "storage/campaign/fault_schedule.h"
#include "storage/campaign/storage_audit.h"

namespace tierq::campaign {
namespace {

constexpr int kRoundCount = 2;
constexpr std::uint32_t kKeyCount = 2500;
constexpr Duration kConvergenceTimeout = 5min;

// Few groups, so that each misses several chunks of its log. Tombstones may be collected between the rounds.
SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = kMinAvailableNodeCount + random.draw_below(2),
                          .reports_usage = true};
  config.node.disk_count = 1;
  config.node.disk_profile.io_time = 50us;
  config.node.collection_delay = 2s;
  config.node.sweep_interval = random.draw_bool(0.5) ? 5s : 10min;
  config.controller.write_timeout = 5s;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(1 + random.draw_below(2));
  config.controller.out_timeout = 1h;
  config.storage.maximum_sync_latency = random.draw_duration(200us, 5ms);
  return config;
}

class RebootRounds {
 public:
  RebootRounds(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        random_(random),
        checker_(cluster, config, tenant),
        client_(cluster, tenant, kKeyCount, random.draw_bits()),
        faults_(cluster, config, checker_, random.draw_bits(), {}) {
    client_.set_checker(checker_);
  }

  CampaignResult run_and_summarize() {
    Status status = change_keys(kKeyCount / 2);
    for (int round = 0; round < kRoundCount && status.ok(); ++round) status = run_round();
    simulator_.cancel_all_tasks();
    CampaignResult result = summarize_run(cluster_, client_, checker_);
    result.add_failure(status);
    return result;
  }

 private:
  Status change_keys(std::size_t count) {
    Status status;
    for (std::size_t index = 0; index < count && status.ok(); ++index) {
      const auto key = static_cast<std::uint32_t>(random_.draw_below(kKeyCount));
      status = random_.draw_bool(0.25) ? client_.delete_key(key) : client_.write_key(key, {100, 4 * kKiB});
    }
    return status;
  }

  Status run_round() {
    const std::vector<Group> groups = simulator_.run_task(cluster_.get_admin().fetch_map()).value().groups;
    auto members = groups[random_.draw_below(groups.size())].disks;
    random_.shuffle(members);
    const std::span absent_members = std::span(members).first(1 + random_.draw_below(2));
    for (const DiskId member : absent_members) cluster_.save_disk_snapshot(member.node);
    Status status = change_keys(random_.draw_below(300));
    if (random_.draw_bool(0.3)) simulator_.run_for(40s);

    client_.start_workers(0, 2);
    for (const DiskId member : absent_members) {
      stop_node(member.node);
      status.Update(change_keys(300 + random_.draw_below(1500)));
    }
    if (!status.ok()) return status;
    simulator_.run_for(random_.draw_duration(0s, 15s));
    // A source loses its log.
    if (random_.draw_bool(0.3)) faults_.restart_node(members.back().node, RestartDisk::kSame);

    for (const DiskId member : absent_members) {
      start_node(member.node);
      for (std::size_t count = random_.draw_below(3); count > 0; --count) interrupt_replay(member.node);
    }
    simulator_.run_for(random_.draw_duration(0s, 3s));
    client_.stop_workers();
    status = faults_.end_all_faults();
    if (status.ok()) status = checker_.wait_until_healthy(kConvergenceTimeout);
    if (status.ok()) status = wait_for_audit(cluster_, &StorageAudit::is_whole, kConvergenceTimeout);
    return status.ok() ? client_.read_all_keys() : status;
  }

  void stop_node(NodeId node) {
    SimProcess& process = cluster_.get_node_process(node);
    checker_.record_loss(node);
    random_.draw_bool(0.3) ? cluster_.pause_process(process) : cluster_.kill_process(process, CrashKind::kPowerLoss);
  }

  void start_node(NodeId node) {
    SimProcess& process = cluster_.get_node_process(node);
    if (process.is_crashed()) {
      faults_.restart_node(node, random_.draw_bool(0.4) ? RestartDisk::kStale : RestartDisk::kSame);
    } else {
      cluster_.resume_process(process);
    }
  }

  void interrupt_replay(NodeId node) {
    simulator_.run_for(random_.draw_duration(0ms, random_.draw_bool(0.5) ? 100ms : 500ms));
    const double choice = random_.draw_fraction();
    if (choice < 0.4) {
      faults_.restart_node(node, RestartDisk::kSame);
    } else if (choice < 0.7) {
      faults_.restart_random_node(RestartDisk::kSame);
    } else {
      faults_.cut_random_links();
    }
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  DurabilityChecker checker_;
  RegisterClient client_;
  FaultSchedule faults_;
};

}  // namespace

CampaignResult run_reboot_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = draw_config(random);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return RebootRounds(cluster, config, tenant->id, random).run_and_summarize();
}

}  // namespace tierq::campaign
