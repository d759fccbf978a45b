#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <set>

#include "net/rpc/call.h"
#include "runtime/storage_keys.h"
#include "scheduling/registry/policies.h"
#include "storage/campaign/register_client.h"
#include "storage/campaign/storage_audit.h"
#include "storage/protocol/messages.h"
#include "storage/protocol/test_messages.h"
#include "storage/store/key_location.h"
#include "storage/store/shard_catalog.h"

namespace tierq {

// A simulated cluster with one tenant whose keys are all written. The history is checked when the test ends.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr std::uint32_t kKeyCount = 200;

  ClusterFixture() {
    config_.node.disk_count = 2;
    config_.controller.groups_per_disk = 20;
  }

  void start_cluster() {
    cluster_ = std::make_unique<SimCluster>(config_, *policy_);
    expect_ok(cluster_->start());
    tenant_ = cluster_->add_tenant("tenant").value().id;
    client_ = std::make_unique<campaign::RegisterClient>(*cluster_, tenant_, kKeyCount, 1);
    write_all_keys();
    expect_whole();
  }

  void TearDown() override {
    cluster_->get_simulator().cancel_all_tasks();
    expect_ok(client_->check_history());
  }

  static void expect_ok(const Status& status) { EXPECT_TRUE(status.ok()) << status; }

  void write_all_keys() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, client_->draw_layout()));
  }

  void read_all_keys() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->read_key(key).status());
  }

  void expect_whole() {
    expect_ok(cluster_->wait_until_settled(2min));
    expect_ok(campaign::wait_for_audit(*cluster_, &campaign::StorageAudit::is_whole, 30s));
  }

  void expect_clean(Duration timeout) {
    expect_ok(campaign::wait_for_audit(*cluster_, &campaign::StorageAudit::is_clean, timeout));
  }

  void expect_clean_except_tail_stripe_traces(Duration timeout) {
    expect_ok(
        campaign::wait_for_audit(*cluster_, &campaign::StorageAudit::is_clean_except_tail_stripe_traces, timeout));
  }

  void shorten_collection() {
    config_.node.collection_delay = 2s;
    config_.node.sweep_interval = 5s;
    config_.controller.write_timeout = 5s;
  }

  // Nodes 0 and 1 get snapshots that hold every key. Then the keys are deleted and their tombstones collected.
  void start_with_snapshots_of_deleted_keys() {
    shorten_collection();
    start_cluster();
    cluster_->save_disk_snapshot(0);
    cluster_->save_disk_snapshot(1);
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
    expect_clean(60s);
  }

  std::unique_ptr<ObjectWriter> write_without_commit(std::uint32_t key) {
    std::unique_ptr<ObjectWriter> writer =
        run_task(
            get_objects().create_object(make_context(), campaign::RegisterClient::get_key_name(key), {100, 512 * kKiB}))
            .value();
    expect_ok(run_task(writer->write_stripe(0, Bytes(100, 'x'), get_deadline())));
    return writer;
  }

  void run_for(Duration duration) { cluster_->get_simulator().run_for(duration); }

  template <typename T>
  T run_task(Task<T> task) {
    return cluster_->get_simulator().run_task(std::move(task));
  }

  void kill_node(NodeId node, CrashKind kind = CrashKind::kKill) {
    cluster_->kill_process(cluster_->get_node_process(node), kind);
  }

  void restart_node(NodeId node, RestartDisk disk = RestartDisk::kSame) {
    expect_ok(cluster_->restart_process(cluster_->get_node_process(node), disk));
  }

  // Cuts the gateway off from all other nodes, and waits until its connections reflect that.
  void restrict_gateway_to(const std::set<NodeId>& reachable_nodes) {
    cluster_->heal_partitions();
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (reachable_nodes.contains(node)) continue;
      cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                            {&cluster_->get_node_process(node)});
    }
    run_for(2s);
  }

  // Produces the state after a gateway has died during the commit of a delete of key 0.
  void store_unacknowledged_delete(const std::set<NodeId>& holders) {
    restrict_gateway_to({});
    ASSERT_FALSE(client_->delete_key(0).ok());
    const ClusterMap map = fetch_map();
    const Bytes key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(0));
    const CommitRecord request{.key = key,
                               .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
                               .record = {.version = {.epoch = map.epoch, .counter = 1000}}};
    for (const NodeId node : holders) expect_ok(call_node(node, request).status());
  }

  // The durable shards of the highest version of `key`, on the nodes that have not crashed.
  std::vector<std::pair<DiskId, ShardId>> find_shards(std::uint32_t key) {
    const Bytes stored_key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(key));
    std::map<Version, std::vector<std::pair<DiskId, ShardId>>> by_version{{}};
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (cluster_->get_node_process(node).is_crashed()) continue;
      for (std::uint8_t index = 0; index < config_.node.disk_count; ++index) {
        ShardCatalog catalog(cluster_->get_node_storage(node), index);
        std::vector<CatalogEntry> entries =
            catalog.find_older_shards(stored_key, {.epoch = std::numeric_limits<Epoch>::max()}, 10'000).value();
        for (const CatalogEntry& entry : catalog.scan_log_tail().value_or(std::vector<CatalogEntry>())) {
          if (entry.id.key == stored_key && std::ranges::count(entries, entry.id, &CatalogEntry::id) == 0)
            entries.push_back(entry);
        }
        for (const CatalogEntry& entry : entries)
          by_version[entry.id.version].emplace_back(DiskId{node, index}, entry.id);
      }
    }
    return by_version.rbegin()->second;
  }

  template <typename Request>
  Result<typename Request::Reply> call_node(NodeId node, Request request, Duration timeout = 1s) {
    return run_task(rpc::call(cluster_->get_rpc_client().get_peer(cluster_->get_node_address(node)), std::move(request),
                              cluster_->get_simulator().now() + timeout));
  }

  std::uint64_t sum_node_stats(std::uint64_t NodeStats::* counter) {
    std::uint64_t sum = 0;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      sum += call_node(node, GetNodeStats{}).value_or(NodeStats{}).*counter;
    return sum;
  }

  ClusterMap fetch_map() { return run_task(cluster_->get_admin().fetch_map()).value(); }
  ObjectService& get_objects() { return cluster_->get_gateway(0).get_objects(); }
  TimePoint get_deadline() { return cluster_->get_gateway_process(0).now() + 10s; }
  RequestContext make_context() { return {.tenant = tenant_, .deadline = get_deadline()}; }

  std::unique_ptr<Policy> policy_ = make_policy("tierq").value();
  SimClusterConfig config_;
  std::unique_ptr<SimCluster> cluster_;
  TenantId tenant_ = 0;
  std::unique_ptr<campaign::RegisterClient> client_;
};

}  // namespace tierq
