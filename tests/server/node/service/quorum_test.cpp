// tests/storage/planted_bugs runs these tests against mutated nodes and gateways too.
#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Every node is a member of every group.
class QuorumTest : public ClusterFixture {
 protected:
  QuorumTest() { config_.node_count = kGroupSize; }

  std::size_t count_durable_records(const Bytes& key, Version version) {
    const ClusterMap& map = cluster_->get_controller(cluster_->find_leader().value_or(0)).get_map();
    const MembershipInterval membership_interval{KeyLocation(key, map.groups.size()).get_group(), map.creation_epoch};
    std::size_t count = 0;
    for (NodeId node = 0; node < kGroupSize; ++node)
      count += RecordStore(cluster_->get_node_storage(node)).get_record(membership_interval, key)->version == version
                   ? 1
                   : 0;
    return count;
  }

  void expect_deleted_via(const std::set<NodeId>& nodes) {
    restrict_gateway_to(nodes);
    expect_deleted();
  }

  void expect_deleted() {
    const Result<history::ValueId> value_id = client_->read_key(0);
    ASSERT_TRUE(value_id.ok()) << value_id.status();
    EXPECT_EQ(*value_id, history::kNoValue) << "a read returned a deleted value";
  }

  // Replaces all partitions: neither the gateway nor `nodes` reach nodes 0 to 3.
  void cut_off_holders(const std::set<NodeId>& nodes) {
    cluster_->heal_partitions();
    std::vector<SimProcess*> others = {&cluster_->get_gateway_process(0)};
    for (const NodeId node : nodes) others.push_back(&cluster_->get_node_process(node));
    for (const NodeId holder : {0, 1, 2, 3})
      cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(holder)}, others);
    run_for(2s);
  }

  void expect_catch_up_before_vote(RestartDisk disk) {
    start_cluster();
    cluster_->save_disk_snapshot(4);
    store_unacknowledged_delete({0, 1, 2, 3, 4});
    expect_deleted_via({0, 1, 2, 3, 4});

    // Node 4 cannot reach a holder of the delete, so a read must fail rather than count its vote.
    cut_off_holders({4, 5, 6, 7, 8});
    restart_node(4, disk);
    run_for(2s);
    EXPECT_EQ(client_->read_key(0).value_or(history::kNoValue), history::kNoValue) << "a read returned a deleted value";

    // The restart makes every member merge. Nodes 5 to 8 must not learn of the delete except through node 4.
    cut_off_holders({5, 6, 7, 8});
    run_for(2s);
    expect_deleted();
  }
};

TEST_F(QuorumTest, ShardsAreDurableWhenAcknowledged) {
  config_.storage.maximum_sync_latency = 20ms;
  start_cluster();
  for (std::uint32_t key = kKeyCount; key < kKeyCount + 20; ++key) {
    const std::unique_ptr<ObjectWriter> writer = write_without_commit(key);
    ASSERT_GE(find_shards(key).size(), kGroupSize - 1) << "an acknowledged write is not durable";
  }
}

TEST_F(QuorumTest, RecordIsDurableWhenAcknowledged) {
  config_.storage.maximum_sync_latency = 20ms;
  start_cluster();
  for (std::uint32_t key = 0; key < 20; ++key) {
    expect_ok(client_->write_key(key, {100, 512 * kKiB}));
    const ShardId id = find_shards(key).front().second;
    ASSERT_GE(count_durable_records(id.key, id.version), kCommitQuorum) << "an acknowledged write is not durable";
  }
}

TEST_F(QuorumTest, ReadWritesBackAnUnacknowledgedVersion) {
  start_cluster();
  store_unacknowledged_delete({0});
  expect_deleted_via({0, 1, 2, 3, 4});
  expect_deleted_via({4, 5, 6, 7, 8});
}

TEST_F(QuorumTest, EmptyNodeCatchesUpBeforeItVotes) { expect_catch_up_before_vote(RestartDisk::kEmpty); }

TEST_F(QuorumTest, StaleNodeCatchesUpBeforeItVotes) { expect_catch_up_before_vote(RestartDisk::kStale); }

}  // namespace
}  // namespace tierq
