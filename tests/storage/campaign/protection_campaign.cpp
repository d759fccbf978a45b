#include "storage/campaign/protection_campaign.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "control/client/rollout_messages.h"
#include "net/rpc/call.h"
#include "runtime/storage_keys.h"
#include "scheduling/registry/policies.h"
#include "storage/campaign/disk_inspector.h"
#include "storage/campaign/rack_campaign.h"
#include "storage/protocol/test_messages.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 48;
constexpr std::uint8_t kDiskCount = 2;
constexpr int kFaultCount = 4;
constexpr Duration kWriteTimeout = 10s;
constexpr Layout kSmallLayout{100, 4 * kKiB};
constexpr Layout kStripeLayout{700, 512 * kKiB};

// One character for each node: the label of its rack or zone, or '-' for none.
constexpr std::array<std::string_view, 10> kTopologies = {"aaabbbccc",  "aaabbbcccc",   "aaaabbbcc",  "aaaaabbbcc",
                                                          "aabbccddee", "aaaabbbbcccc", "aaabbbcccd", "---------",
                                                          "----------", "-----------"};

using NodeSet = std::set<NodeId>;

class ProtectionRun {
 public:
  ProtectionRun(SimCluster& cluster, std::string_view labels, TenantId tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        tenant_(tenant),
        random_(random),
        client_(cluster, tenant, kKeyCount, random.draw_bits()),
        inspector_(cluster, kDiskCount, cluster.get_controller(0).get_map().groups.size()) {
    for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
      if (labels[node] != '-') domains_[std::string(1, labels[node])].insert(node);
    }
  }

  CampaignResult run_and_summarize() {
    Status status = write_keys(kKeyCount);
    for (int count = 0; count < kFaultCount && status.ok(); ++count) {
      status = inject_fault();
      for (int round = 0; round < 3 && status.ok(); ++round) {
        status = write_keys(kKeyCount / 6);
        if (status.ok()) status = check_status().status();
        simulator_.run_for(random_.draw_duration(0ms, 500ms));
      }
      configure_disks({});
      if (status.ok() && random_.draw_bool(0.5)) status = stop_permitted_nodes();
    }
    if (status.ok()) status = destroy_worst_set();
    return summarize_history(cluster_, client_, status, result_);
  }

 private:
  struct Stripe {
    std::uint32_t key = 0;
    std::size_t required_count = 0;
    ShardLocations locations;

    [[nodiscard]] std::string format_locations() const {
      std::string text = "shard@node.disk";
      for (const auto [shard_index, disk] : locations)
        text += fmt::format(" {}@{}.{}", shard_index, disk.node, disk.index);
      return text;
    }

    // The distinct shards outside `nodes` that a read does not need. Negative if the stripe is unreadable.
    [[nodiscard]] int count_spare_shards(const NodeSet& nodes) const {
      std::bitset<kGroupSize> shards;
      for (const ShardLocation location : locations) {
        if (!nodes.contains(location.disk.node)) shards.set(location.shard_index);
      }
      return static_cast<int>(shards.count()) - static_cast<int>(required_count);
    }
  };

  NodeId draw_node() { return static_cast<NodeId>(random_.draw_below(cluster_.get_node_count())); }

  Status wait_until(absl::FunctionRef<bool()> condition, std::string_view description) {
    for (const TimePoint deadline = simulator_.now() + 2min; !condition(); simulator_.run_for(100ms)) {
      if (simulator_.now() >= deadline) return absl::DeadlineExceededError(fmt::format("{} timed out", description));
    }
    return absl::OkStatus();
  }

  // Every node keeps one disk that works and has space, and the gateway reaches all nodes but one.
  Status inject_fault() {
    const DiskId disk{draw_node(), static_cast<std::uint8_t>(random_.draw_below(kDiskCount))};
    const double choice = random_.draw_fraction();
    const auto log_fault = [&](std::string_view fault) {
      simulator_.get_supervisor().get_logger().info("node {}, disk {}: {}", disk.node, disk.index, fault);
    };
    if (choice < 0.2) {
      if (cluster_.get_node_count() - draining_nodes_.size() <= kGroupSize) return absl::OkStatus();
      log_fault("the node is drained");
      return start_drain(disk.node);
    }
    if (choice < 0.4) {
      if (cut_off_node_) return absl::OkStatus();
      log_fault("the link to the gateway is cut");
      cut_off_node_ = disk.node;
      simulator_.get_network().add_partition({&cluster_.get_gateway_process(0)},
                                             {&cluster_.get_node_process(disk.node)});
      return absl::OkStatus();
    }
    if (!nodes_with_disk_fault_.insert(disk.node).second) return absl::OkStatus();
    if (choice < 0.6) {
      log_fault("the disk is full");
      cluster_.get_node_disk(disk.node).get_directory(disk.index).capacity_bytes = NodeConfig().min_free_bytes / 4;
      simulator_.run_for(1s);
      return absl::OkStatus();
    }
    const bool is_drained = choice < 0.8;
    log_fault(is_drained ? "the disk is retired" : "the disk fails");
    return detach_disk(disk, is_drained);
  }

  void configure_disks(const SimDiskConfig& config) {
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) cluster_.get_node_disk(node).set_config(config);
  }

  // Slow reads make the moves last through the next writes and checks.
  Status start_drain(NodeId node) {
    draining_nodes_.insert(node);
    configure_disks({.read_miss_probability = 1, .read_miss_latency = random_.draw_duration(0ms, 900ms)});
    Status status = simulator_.run_task(cluster_.get_admin().change_node(node, NodeAction::kDrain));
    simulator_.run_for(random_.draw_duration(0s, 1s));
    return status;
  }

  Status detach_disk(DiskId disk, bool is_drained) {
    AdminClient& admin = cluster_.get_admin();
    rpc::Peer& peer = cluster_.get_rpc_client().get_peer(cluster_.get_node_address(disk.node));
    const InjectFault failure{.kind = FaultKind::kFailDisk, .disk_index = disk.index};
    Status status = is_drained ? simulator_.run_task(admin.change_disk(disk, DiskAction::kDrain))
                               : simulator_.run_task(rpc::call(peer, failure, simulator_.now() + 1s)).status();
    if (!status.ok()) return status;
    status = wait_until([&] { return simulator_.run_task(admin.change_disk(disk, DiskAction::kDetach)).ok(); },
                        fmt::format("the detachment of disk {} of node {}", disk.index, disk.node));
    detached_disks_.insert(disk);
    simulator_.run_for(1s);
    return status;
  }

  // Whether writes must protect every domain: nine of the nodes that take shards have at most three in each.
  [[nodiscard]] bool can_protect_domains() const {
    std::size_t member_count = 0;
    for (const auto& [label, nodes] : domains_) {
      const auto is_counted = [&](NodeId node) {
        return node != cut_off_node_ && !stopped_nodes_.contains(node) && !draining_nodes_.contains(node);
      };
      member_count += std::min<std::size_t>(std::ranges::count_if(nodes, is_counted), kGroupSize - kDataShardCount);
    }
    return member_count >= kGroupSize;
  }

  Status write_keys(std::uint32_t key_count) {
    for (std::uint32_t count = 0; count < key_count; ++count) {
      const std::uint32_t key = write_count_++ % kKeyCount;
      const Layout layout = random_.draw_bool(0.2) ? kSmallLayout : kStripeLayout;
      if (const Status status = client_.write_key(key, layout, kWriteTimeout); !status.ok()) {
        return absl::UnavailableError(fmt::format("a write failed while nodes [{}] were stopped: {}",
                                                  fmt::join(stopped_nodes_, ", "), get_message(status)));
      }
      if (!can_protect_domains()) continue;
      ++result_.write_check_count;
      const Stripe stripe = find_stripe(key);
      for (const auto& [label, nodes] : domains_) {
        if (stripe.count_spare_shards(nodes) < 0)
          return absl::DataLossError(fmt::format("key {} was acknowledged without protection from {}: {}", key, label,
                                                 stripe.format_locations()));
      }
    }
    return absl::OkStatus();
  }

  Stripe find_stripe(std::uint32_t key) {
    const Bytes stored_key = make_tenant_key(tenant_, RegisterClient::get_key_name(key));
    Record record;
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      record = std::ranges::max(record, inspector_.read_record(node, stored_key), {}, &Record::get_rank);
    Stripe stripe{key, record.layout.get_required_shard_count()};
    for (const ShardLocation location : inspector_.find_shards(stored_key, record, 0)) {
      if (!detached_disks_.contains(location.disk)) stripe.locations.push_back(location);
    }
    return stripe;
  }

  // The sets of nodes whose loss every object survives according to `status`.
  [[nodiscard]] std::vector<NodeSet> list_tolerated_sets(const ClusterStatus& status) const {
    const std::vector<std::string> named_labels = status.outlook.zone
                                                      ? status.outlook.zone->unprotected_zones
                                                      : status.outlook.rack.value_or(RackOutlook{}).unprotected_racks;
    std::vector<NodeSet> sets;
    for (const auto& [label, nodes] : domains_) {
      if (std::ranges::count(named_labels, label) == 0) sets.push_back(nodes);
    }
    if (status.groups_by_missing_count[0] < status.group_count || status.unchecked_slot_count > 0) return sets;
    for (NodeId first = 0; first < cluster_.get_node_count(); ++first) {
      for (NodeId second = 0; second < first; ++second) sets.push_back({second, first});
    }
    return sets;
  }

  // Returns the tolerated set that leaves a stripe the fewest spare shards, or an empty one if there is none.
  Result<NodeSet> check_status() {
    const Result<ClusterStatus> status = simulator_.run_task(cluster_.get_admin().get_confirmed_status());
    if (!status.ok()) return status.status();
    ++result_.health_check_count;
    const std::vector<NodeSet> sets = list_tolerated_sets(*status);
    std::pair<int, NodeSet> worst{kGroupSize, {}};
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      const Stripe stripe = find_stripe(key);
      for (const NodeSet& nodes : sets) {
        const int spare_count = stripe.count_spare_shards(nodes);
        if (spare_count < 0) {
          return absl::DataLossError(
              fmt::format("the status tolerates the loss of nodes [{}], but key {} needs them: {}",
                          fmt::join(nodes, ", "), key, stripe.format_locations()));
        }
        if (spare_count < worst.first) worst = {spare_count, nodes};
      }
    }
    return worst.second;
  }

  // Stops as many of five random nodes as the stop check permits.
  Status stop_permitted_nodes() {
    // The leader learns of a cut link from the gateway's periodic reports.
    if (cut_off_node_) simulator_.run_for(6s);
    std::vector<NodeId> nodes(5);
    std::ranges::generate(nodes, [this] { return draw_node(); });
    Result<StopVerdict> verdict = simulator_.run_task(cluster_.get_admin().check_stop(nodes));
    if (verdict.ok()) {
      nodes = verdict->stoppable_nodes;
      verdict = simulator_.run_task(cluster_.get_admin().check_stop(nodes));
    }
    if (!verdict.ok() || !verdict->obstacle.empty()) return absl::OkStatus();
    stopped_nodes_.insert(nodes.begin(), nodes.end());
    for (const NodeId node : nodes) cluster_.kill_process(cluster_.get_node_process(node));
    Status status = write_keys(kKeyCount / 2);
    if (status.ok()) status = client_.read_all_keys();
    return status.ok() ? restart_nodes(std::exchange(stopped_nodes_, {}), RestartDisk::kSame) : status;
  }

  // A node is live for a writer once the gateway has connected to it again.
  Status restart_nodes(const NodeSet& nodes, RestartDisk disk) {
    Status status;
    for (const NodeId node : nodes) status.Update(cluster_.restart_process(cluster_.get_node_process(node), disk));
    if (status.ok()) status = cluster_.wait_until_serving();
    simulator_.run_for(1s);
    return status;
  }

  Status destroy_worst_set() {
    const Result<NodeSet> nodes = check_status();
    if (!nodes.ok()) return nodes.status();
    for (const NodeId node : *nodes) cluster_.kill_process(cluster_.get_node_process(node));
    cluster_.heal_partitions();
    simulator_.run_for(3s);
    Status status = client_.read_all_keys();
    std::erase_if(detached_disks_, [&](DiskId disk) { return nodes->contains(disk.node); });
    if (status.ok()) status = restart_nodes(*nodes, RestartDisk::kEmpty);
    if (status.ok()) status = client_.read_all_keys();
    return status.ok() ? write_keys(kKeyCount) : status;
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  TenantId tenant_;
  Random& random_;
  RegisterClient client_;
  DiskInspector inspector_;
  std::map<std::string, NodeSet> domains_;  // By label.
  NodeSet draining_nodes_;
  NodeSet nodes_with_disk_fault_;
  NodeSet stopped_nodes_;
  std::set<DiskId> detached_disks_;
  std::optional<NodeId> cut_off_node_;
  std::uint32_t write_count_ = 0;
  CampaignResult result_;
};

}  // namespace

CampaignResult run_protection_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::string_view labels = kTopologies[random.draw_below(kTopologies.size())];
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = labels.size(),
                          .controller_count = 1,
                          .reports_usage = true};
  config.node.disk_count = kDiskCount;
  config.node.disk_profile.io_time = random.draw_bool(0.5) ? 500us : 20ms;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(1 + random.draw_below(4));
  config.controller.out_timeout = 1h;
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(config, *policy);
  const auto set_label = random.draw_bool(0.5) ? &SimCluster::set_zone : &SimCluster::set_rack;
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    if (labels[node] != '-') (cluster.*set_label)(node, std::string(1, labels[node]));
  }
  cluster.get_simulator().get_supervisor().get_logger().info("the nodes have the labels {}", labels);
  const Status status = cluster.start();
  const Result<Tenant> tenant = status.ok() ? cluster.add_tenant("campaign") : status;
  if (!tenant.ok()) return {tenant.status()};
  return ProtectionRun(cluster, labels, tenant->id, random).run_and_summarize();
}

}  // namespace tierq::campaign
