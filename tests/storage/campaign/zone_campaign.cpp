#include <fmt/core.h>

#include "scheduling/registry/policies.h"
#include "storage/campaign/rack_campaign.h"
#include "storage/campaign/storage_audit.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 30;

// From the last fault to the acknowledgement of a write.
constexpr Duration kMaxWriteDelay = 10s;

// At least nine nodes remain outside any zone.
SimClusterConfig draw_config(Random& random) {
  const std::size_t zone_count = random.draw_bool(0.7) ? 3 : 4 + random.draw_below(2);
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = 14 + random.draw_below(5),
                          .rack_count = zone_count * random.draw_below(3),
                          .zone_count = zone_count};
  config.node.disk_count = static_cast<std::uint8_t>(1 + random.draw_below(2));
  config.node.collection_delay = 2s;
  config.node.sweep_interval = random.draw_duration(2s, 10s);
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(3));
  config.controller.max_moves_per_disk = static_cast<std::uint32_t>(1 + random.draw_below(8));
  config.controller.out_timeout = random.draw_bool(0.3) ? random.draw_duration(6s, 15s) : 1h;
  config.controller.mass_failure_timeout = config.controller.out_timeout;
  return config;
}

class ZoneOutageRun {
 public:
  ZoneOutageRun(SimCluster& cluster, std::size_t zone_count, TenantId tenant, TenantId idle_tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        random_(random),
        client_(cluster, tenant, kKeyCount, random.draw_bits()),
        idle_client_(cluster, idle_tenant, kKeyCount, random.draw_bits()) {
    const std::size_t zone = random.draw_below(zone_count);
    for (NodeId node = 0; node < cluster.get_node_count(); ++node)
      (node % zone_count == zone ? zone_nodes_ : other_nodes_).push_back(node);
  }

  CampaignResult run_and_summarize(bool delays_copies) {
    Status status = write_all_keys(idle_client_);
    if (status.ok()) status = delays_copies ? write_during_copies() : write_through_outage();
    if (status.ok()) status = end_outage();
    if (status.ok()) status = cluster_.wait_until_settled();
    if (status.ok()) status = wait_for_audit(cluster_, &StorageAudit::is_whole, 1min);
    if (status.ok()) status = client_.read_all_keys();
    if (status.ok()) status = idle_client_.read_all_keys();
    CampaignResult result = summarize_history(cluster_, client_, status);
    result.add_failure(idle_client_.check_history());
    return result;
  }

 private:
  static Status write_all_keys(RegisterClient& client) {
    Status status;
    for (std::uint32_t key = 0; key < kKeyCount && status.ok(); ++key)
      status = client.write_key(key, client.draw_layout());
    return status;
  }

  SimProcess& get_process(NodeId node) { return cluster_.get_node_process(node); }

  // Restarts the leader, or one of `nodes`, at up to three random times within `period`.
  Status crash_processes(const std::vector<NodeId>& nodes, Duration period) {
    Status status;
    for (std::uint64_t count = random_.draw_below(4); count > 0; --count) {
      simulator_.run_for(random_.draw_duration(0s, period / 3));
      const std::optional<std::size_t> leader = random_.draw_bool(0.25) ? cluster_.find_leader() : std::nullopt;
      if (leader) {
        status.Update(cluster_.restart_process(cluster_.get_controller_process(*leader)));
        continue;
      }
      const NodeId node = nodes[random_.draw_below(nodes.size())];
      status.Update(cluster_.restart_process(get_process(node)));
    }
    return status;
  }

  Status write_through_outage() {
    client_.start_workers(0, 3);
    simulator_.run_for(random_.draw_duration(0ms, 500ms));
    const bool is_isolated = random_.draw_bool(0.4);
    for (const NodeId node : zone_nodes_)
      is_isolated ? cluster_.isolate_process(get_process(node)) : cluster_.kill_process(get_process(node));
    if (Status status = crash_processes(other_nodes_, 12s); !status.ok()) return status;
    const TimePoint deadline = simulator_.now() + kMaxWriteDelay;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      Status status = client_.write_key(key, client_.draw_layout(), 1s);
      for (; !status.ok() && simulator_.now() < deadline; simulator_.run_for(50ms))
        status = client_.write_key(key, client_.draw_layout(), 1s);
      if (!status.ok()) return absl::UnavailableError("no write during the outage: " + get_message(status));
    }
    return idle_client_.read_all_keys();
  }

  // No merge between the remaining nodes succeeds, so each write needs the vote of a joining member. The merges may
  // then have to do without two more nodes.
  Status write_during_copies() {
    client_.start_workers(0, 3);
    simulator_.run_for(random_.draw_duration(0ms, 500ms));
    for (const NodeId node : zone_nodes_) cluster_.kill_process(get_process(node));
    simulator_.run_for(4s);
    for (auto node = other_nodes_.begin(); node != other_nodes_.end(); ++node) {
      for (auto other = other_nodes_.begin(); other != node; ++other)
        simulator_.get_network().add_partition({&get_process(*node)}, {&get_process(*other)});
    }
    simulator_.run_for(random_.draw_duration(2s, 5s));
    random_.shuffle(other_nodes_);
    const std::vector<NodeId> stopped_nodes(other_nodes_.begin(), other_nodes_.begin() + 2);
    for (const NodeId node : stopped_nodes) cluster_.kill_process(get_process(node));
    cluster_.heal_partitions();
    simulator_.run_for(random_.draw_duration(0s, 15s));
    Status status;
    for (const NodeId node : stopped_nodes) status.Update(cluster_.restart_process(get_process(node)));
    simulator_.run_for(kMaxWriteDelay);
    return status.ok() ? write_all_keys(client_) : status;
  }

  // Either the zone or two other nodes lose their disks, or none does.
  Status end_outage() {
    const double choice = random_.draw_fraction();
    std::vector<NodeId> lost_nodes;
    Status status;
    if (choice < 0.35) {
      client_.stop_workers();
      simulator_.run_for(2s);
      random_.shuffle(other_nodes_);
      lost_nodes.assign(other_nodes_.begin(), other_nodes_.begin() + 2);
      for (const NodeId node : lost_nodes) cluster_.kill_process(get_process(node));
      status = client_.read_all_keys();
    } else if (choice < 0.55) {
      lost_nodes = zone_nodes_;
      for (const NodeId node : lost_nodes) cluster_.kill_process(get_process(node));
    }
    cluster_.heal_partitions();
    random_.shuffle(zone_nodes_);
    for (const NodeId node : zone_nodes_) {
      simulator_.run_for(random_.draw_duration(0ms, 500ms));
      if (get_process(node).is_crashed() && std::ranges::count(lost_nodes, node) == 0)
        status.Update(cluster_.restart_process(get_process(node)));
    }
    if (lost_nodes.empty()) status.Update(crash_processes(random_.draw_bool(0.5) ? zone_nodes_ : other_nodes_, 2s));
    for (const NodeId node : lost_nodes)
      status.Update(cluster_.restart_process(get_process(node), RestartDisk::kEmpty));
    simulator_.run_for(random_.draw_duration(0s, 3s));
    client_.stop_workers();
    return status;
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  RegisterClient client_;
  RegisterClient idle_client_;  // Writes only before the outage.
  std::vector<NodeId> zone_nodes_;
  std::vector<NodeId> other_nodes_;
};

CampaignResult run_zone_outage(Random& random, bool delays_copies) {
  const SimClusterConfig config = draw_config(random);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(config, *policy);
  const Status status = cluster.start();
  const Result<Tenant> tenant = status.ok() ? cluster.add_tenant("campaign") : status;
  const Result<Tenant> idle_tenant = tenant.ok() ? cluster.add_tenant("idle") : tenant;
  if (!idle_tenant.ok()) return {idle_tenant.status()};
  return ZoneOutageRun(cluster, config.zone_count, tenant->id, idle_tenant->id, random)
      .run_and_summarize(delays_copies);
}

}  // namespace

CampaignResult run_zone_campaign(std::uint64_t seed) {
  Random random(seed);
  CampaignResult result = run_zone_outage(random, /*delays_copies=*/false);
  result.add_failure(run_zone_loss(random.draw_bits()).status);
  result.add_failure(run_zone_outage(random, /*delays_copies=*/true).status);
  return result;
}

}  // namespace tierq::campaign
