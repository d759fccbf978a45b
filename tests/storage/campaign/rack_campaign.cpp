#include "storage/campaign/rack_campaign.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "net/rpc/call.h"
#include "runtime/storage_keys.h"
#include "scheduling/registry/policies.h"
#include "storage/campaign/disk_inspector.h"
#include "storage/protocol/test_messages.h"
#include "storage/store/tail_stripe.h"

namespace tierq::campaign {
namespace {

constexpr std::uint32_t kKeyCount = 40;
constexpr std::string_view kUploadKey = "upload";
constexpr std::uint32_t kUploadStripeCount = 4;

SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = kMinAvailableNodeCount + random.draw_below(6),
                          .controller_count = 1,
                          .rack_count = 3 + random.draw_below(5)};
  config.node.disk_count = 1;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(2 + random.draw_below(4));
  config.controller.out_timeout = random.draw_bool(0.3) ? random.draw_duration(1s, 3s) : 1h;
  return config;
}

class RackLossRun {
 public:
  RackLossRun(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        rack_count_(config.zone_count > 0 ? config.zone_count : config.rack_count),
        tenant_(tenant),
        random_(random),
        client_(cluster, tenant, kKeyCount, random.draw_bits()),
        inspector_(cluster, config.node.disk_count, cluster.get_controller(0).get_map().groups.size()) {}

  CampaignResult run_and_summarize() {
    Status status = write_during_faults();
    if (status.ok()) status = destroy_rack(random_.draw_below(rack_count_));
    if (status.ok()) status = client_.read_all_keys();
    return summarize_run(status);
  }

  // Only a gateway's link is cut, so the node stays up, and misses the commits and their notices.
  CampaignResult run_with_cut_link() {
    client_.start_writers(0);
    simulator_.run_for(random_.draw_duration(0ms, 300ms));
    const auto node = static_cast<NodeId>(random_.draw_below(cluster_.get_node_count()));
    simulator_.get_network().add_partition({&cluster_.get_gateway_process(0)}, {&cluster_.get_node_process(node)});
    simulator_.run_for(random_.draw_duration(0ms, 300ms));
    client_.stop_workers();
    Status status;
    for (int round = 0; round < 8 && status.ok(); ++round) {
      status = check_unnamed_racks();
      simulator_.run_for(random_.draw_duration(0ms, 500ms));
    }
    return summarize_run(status);
  }

 private:
  CampaignResult summarize_run(const Status& status) { return summarize_history(cluster_, client_, status, result_); }

  // The status covers the writes that were acknowledged before its request. The writers have stopped, so only a
  // pending write can replace one of those.
  Status check_unnamed_racks() {
    std::map<std::uint32_t, Version> earlier_versions;
    const auto read_key_record = [&](std::uint32_t key) {
      return read_newest_record(make_tenant_key(tenant_, RegisterClient::get_key_name(key)));
    };
    for (const std::uint32_t key : client_.list_pending_keys()) earlier_versions[key] = read_key_record(key).version;
    const Result<ClusterStatus> status = simulator_.run_task(cluster_.get_admin().get_confirmed_status());
    if (!status.ok()) return status.status();
    named_racks_ = status->outlook.rack.value_or(RackOutlook{}).unprotected_racks;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      const Record record = read_key_record(key);
      const auto earlier = earlier_versions.find(key);
      if (!record.exists || (earlier != earlier_versions.end() && earlier->second != record.version)) continue;
      if (Status result = check_object(RegisterClient::get_key_name(key)); !result.ok()) return result;
    }
    return absl::OkStatus();
  }

  [[nodiscard]] RequestContext make_context() const {
    return {.tenant = tenant_, .deadline = cluster_.get_gateway_process(0).now() + 30s};
  }

  // Writes all stripes of `kUploadKey`, but does not commit it.
  Result<std::unique_ptr<ObjectWriter>> start_upload() {
    const Layout layout{std::uint64_t{64} * kUploadStripeCount, kStripeSize * kUploadStripeCount};
    const RequestContext context = make_context();
    auto writer =
        simulator_.run_task(cluster_.get_gateway(0).get_objects().create_object(context, Bytes(kUploadKey), layout));
    for (std::uint32_t stripe = 0; writer.ok() && stripe < kUploadStripeCount; ++stripe) {
      const Bytes data(layout.get_stripe_size(stripe), 'x');
      if (Status status = simulator_.run_task((*writer)->write_stripe(stripe, data, context.deadline)); !status.ok())
        return status;
    }
    return writer;
  }

  Status write_during_faults() {
    const Result<std::unique_ptr<ObjectWriter>> upload = start_upload();
    if (!upload.ok()) return upload.status();
    // The faults meet writes in progress, whose shards then have to be restored.
    client_.start_writers(0);
    for (int count = 0; count < 2; ++count) {
      simulator_.run_for(random_.draw_duration(0ms, 300ms));
      fail_random_node();
    }
    client_.stop_workers();
    simulator_.run_for(random_.draw_duration(300ms, 3s));
    if (Status status = simulator_.run_task((*upload)->commit({}, make_context().deadline)); !status.ok())
      return status;
    result_.add_failure(check_object(kUploadKey));
    for (std::uint32_t key = 0; key < kKeyCount * 3 / 4; ++key) {
      if (Status status = client_.write_key(key, client_.draw_layout(), 10s); !status.ok()) return status;
      if (result_.status.ok()) result_.add_failure(check_object(RegisterClient::get_key_name(key)));
    }
    return absl::OkStatus();
  }

  // Whether the nodes that are not faulty can take nine shards with three per rack, or eight with two per rack.
  [[nodiscard]] bool can_spread_shards() const {
    std::vector<std::size_t> node_counts(rack_count_);
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      node_counts[node % rack_count_] += faulty_nodes_.contains(node) ? 0 : 1;
    return std::ranges::any_of(std::array<std::size_t, 2>{2, 3}, [&](std::size_t limit) {
      std::size_t shard_count = 0;
      for (const std::size_t node_count : node_counts) shard_count += std::min(node_count, limit);
      return shard_count >= kDataShardCount + limit;
    });
  }

  void fail_random_node() {
    const auto node = static_cast<NodeId>(random_.draw_below(cluster_.get_node_count()));
    if (!faulty_nodes_.insert(node).second) return;
    if (!can_spread_shards()) {
      faulty_nodes_.erase(node);
      return;
    }
    const double choice = random_.draw_fraction();
    if (choice < 0.7) unreachable_nodes_.insert(node);
    if (choice < 0.5) {
      cluster_.kill_process(cluster_.get_node_process(node));
    } else if (choice < 0.7) {
      cluster_.isolate_process(cluster_.get_node_process(node));
    } else if (choice < 0.85) {
      cluster_.get_node_disk(node).set_config({.capacity_bytes = NodeConfig().min_free_bytes});
    } else {
      const InjectFault fault{.kind = FaultKind::kSlowDisk, .amount = 30};
      rpc::Peer& peer = cluster_.get_rpc_client().get_peer(cluster_.get_node_address(node));
      result_.add_failure(simulator_.run_task(rpc::call(peer, fault, simulator_.now() + 1s)).status());
    }
  }

  Record read_newest_record(const Bytes& stored_key) {
    Record record;
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      record = std::ranges::max(record, inspector_.read_record(node, stored_key), {}, &Record::get_rank);
    return record;
  }

  Status check_object(std::string_view key) {
    const Bytes stored_key = make_tenant_key(tenant_, key);
    const Record head = read_newest_record(stored_key);
    ++result_.write_check_count;
    for (std::uint32_t stripe = 0; stripe < head.get_object_layout().get_stripe_count(); ++stripe) {
      const Status status =
          check_stripe(stripe == 0 ? stored_key : make_tail_stripe_key(stored_key, head.version, stripe));
      if (!status.ok()) return absl::DataLossError(fmt::format("stripe {} of {} {}", stripe, key, get_message(status)));
    }
    return absl::OkStatus();
  }

  // The shards on nodes that were unreachable at the acknowledgement do not count.
  Status check_stripe(const Bytes& stored_key) {
    const Record record = read_newest_record(stored_key);
    const ShardLocations locations = inspector_.find_shards(stored_key, record, 0);
    for (std::size_t rack = 0; rack < rack_count_; ++rack) {
      if (std::ranges::count(named_racks_, fmt::format("rack-{}", rack)) > 0) continue;
      std::set<std::uint8_t> outside_shards;
      for (const ShardLocation location : locations) {
        if (location.disk.node % rack_count_ != rack && !unreachable_nodes_.contains(location.disk.node))
          outside_shards.insert(location.shard_index);
      }
      if (outside_shards.size() < record.layout.get_required_shard_count()) {
        return absl::DataLossError(
            fmt::format("was acknowledged with {} shards outside rack {}", outside_shards.size(), rack));
      }
    }
    return absl::OkStatus();
  }

  // The faulty nodes return with their data, and the nodes of `rack` with empty disks.
  Status destroy_rack(std::size_t rack) {
    const auto is_lost = [&](NodeId node) { return node % rack_count_ == rack; };
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (is_lost(node)) cluster_.kill_process(cluster_.get_node_process(node));
    }
    cluster_.heal_partitions();
    Status status;
    for (const NodeId node : faulty_nodes_) {
      if (!is_lost(node)) status.Update(cluster_.restart_process(cluster_.get_node_process(node)));
    }
    simulator_.run_for(random_.draw_duration(0s, 2s));
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (is_lost(node)) status.Update(cluster_.restart_process(cluster_.get_node_process(node), RestartDisk::kEmpty));
    }
    return status.ok() ? cluster_.wait_until_serving() : status;
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  std::size_t rack_count_;  // Or that of the zones, if there are any.
  TenantId tenant_;
  Random& random_;
  RegisterClient client_;
  DiskInspector inspector_;
  std::set<NodeId> faulty_nodes_;
  std::set<NodeId> unreachable_nodes_;    // The faulty nodes that are stopped or cut off.
  std::vector<std::string> named_racks_;  // Unprotected according to the last status.
  CampaignResult result_;
};

CampaignResult run_cluster(const SimClusterConfig& config, Random& random, CampaignResult (RackLossRun::*run)()) {
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(config, *policy);
  const Status status = cluster.start();
  const Result<Tenant> tenant = status.ok() ? cluster.add_tenant("campaign") : status;
  if (!tenant.ok()) return {tenant.status()};
  return (RackLossRun(cluster, config, tenant->id, random).*run)();
}

}  // namespace

CampaignResult summarize_history(SimCluster& cluster, const RegisterClient& client, const Status& status,
                                 CampaignResult result) {
  cluster.get_simulator().cancel_all_tasks();
  result.add_failure(status);
  result.add_failure(client.check_history());
  result.attempt_count = client.get_attempts().size();
  result.success_count = std::ranges::count_if(client.get_attempts(), &history::Attempt::is_success);
  result.trace_hash = cluster.get_simulator().get_trace_hash();
  return result;
}

CampaignResult run_zone_loss(std::uint64_t seed) {
  Random random(seed);
  SimClusterConfig config = draw_config(random);
  config.zone_count = config.rack_count;
  config.rack_count *= random.draw_below(3);
  return run_cluster(config, random, &RackLossRun::run_and_summarize);
}

CampaignResult run_rack_campaign(std::uint64_t seed) {
  Random random(seed);
  SimClusterConfig config = draw_config(random);
  CampaignResult result = run_cluster(config, random, &RackLossRun::run_and_summarize);
  config.node_count = kGroupSize + random.draw_below(2);
  config.rack_count = 3;
  result.add_failure(run_cluster(config, random, &RackLossRun::run_with_cut_link).status);
  return result;
}

}  // namespace tierq::campaign
