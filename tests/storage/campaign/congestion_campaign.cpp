#include "storage/campaign/congestion_campaign.h"

#include <cmath>
#include <memory>
#include <vector>

#include "scheduling/registry/policies.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 60;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kDrainTime = 20s;  // For the requests that have begun, and the queues that they have left.
constexpr Duration kConvergenceTimeout = 120s;

// From 2 to 100 Mbit/s, with a queue of up to 2 s.
LinkCapacity draw_capacity(Random& random) {
  const double bits_per_second = 2e6 * std::pow(50, random.draw_fraction());
  const double segments_per_second = bits_per_second / 8 / LinkCapacity::kSegmentSize;
  return {.bits_per_second = bits_per_second,
          .queue_length = 10 + static_cast<std::size_t>(2 * segments_per_second * random.draw_fraction())};
}

class CongestionRounds {
 public:
  CongestionRounds(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        random_(random),
        checker_(cluster, config, tenant),
        client_(cluster, tenant, kKeyCount, random.draw_bits()) {
    client_.set_checker(checker_);
    client_.set_timeout(kRequestTimeout);
    client_.set_large_shards(true);
  }

  CampaignResult run_and_summarize() {
    Status status;
    for (std::uint32_t key = 0; key < kKeyCount && status.ok(); ++key)
      status = client_.write_key(key, client_.draw_layout());
    if (status.ok()) status = congest_nodes();
    if (status.ok()) status = congest_gateway();
    simulator_.cancel_all_tasks();
    CampaignResult result = summarize_run(cluster_, client_, checker_);
    result.add_failure(status);
    return result;
  }

 private:
  void run_load(const std::vector<SimProcess*>& slow_processes, std::size_t worker_count) {
    for (SimProcess* process : slow_processes) process->set_link_capacity(draw_capacity(random_));
    client_.start_workers(0, worker_count);
    simulator_.run_for(random_.draw_duration(1s, 4s));
    if (random_.draw_bool(0.5)) {
      for (SimProcess* process : slow_processes) cluster_.isolate_process(*process);
      simulator_.run_for(random_.draw_duration(1s, 6s));
      cluster_.heal_partitions();
    }
    simulator_.run_for(random_.draw_duration(2s, 8s));
    client_.stop_workers();
    simulator_.run_for(kDrainTime);
  }

  Status congest_nodes() {
    std::vector<SimProcess*> nodes;
    nodes.reserve(cluster_.get_node_count());
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) nodes.push_back(&cluster_.get_node_process(node));
    random_.shuffle(nodes);
    nodes.resize(2);
    client_.set_success_required(true);
    run_load(nodes, 4);
    const Status status = cluster_.wait_until_settled(kConvergenceTimeout);
    for (SimProcess* node : nodes) node->set_link_capacity({});
    return status.ok() ? client_.read_all_keys() : status;
  }

  Status congest_gateway() {
    client_.set_success_required(false);
    run_load({&cluster_.get_gateway_process(0)}, 1 + random_.draw_below(32));
    client_.set_success_required(true);
    client_.start_workers(0, 1);
    simulator_.run_for(5s);
    client_.stop_workers();
    simulator_.run_for(kRequestTimeout);
    const Status status = client_.read_all_keys();
    return status.ok() ? cluster_.wait_until_settled(kConvergenceTimeout) : status;
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  DurabilityChecker checker_;
  RegisterClient client_;
};

}  // namespace

CampaignResult run_congestion_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = kMinAvailableNodeCount + random.draw_below(5),
                          .reports_usage = true};
  config.node.disk_count = 2;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(6));
  config.controller.out_timeout = random.draw_duration(2s, 30s);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return CongestionRounds(cluster, config, tenant->id, random).run_and_summarize();
}

}  // namespace tierq::campaign
