#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// A slot has moved, and its new holder does not have the records yet.
class JoiningMemberTest : public HealthFixture {
 protected:
  JoiningMemberTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
  }

  // The new node reaches no other node, and so lacks the records for as long as the new member of a large group.
  void start_expansion() {
    start_with_small_objects();
    const NodeId new_node = cluster_->add_node().value();
    for (NodeId node = 0; node < new_node; ++node) {
      cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(new_node)},
                                                            {&cluster_->get_node_process(node)});
    }
    run_for(3s);
    ASSERT_GT(fetch_status().moving_slot_count, 0);
  }

  void cut_gateway_from_two_nodes() {
    cluster_->get_simulator().get_network().add_partition(
        {&cluster_->get_gateway_process(0)}, {&cluster_->get_node_process(0), &cluster_->get_node_process(1)});
    run_for(2s);
  }
};

TEST_F(JoiningMemberTest, WritesContinueWithTwoNodesCutOff) {
  start_expansion();
  cut_gateway_from_two_nodes();
  expect_ok(try_writes());
  expect_ok(try_reads());
  expect_ok(try_put("large", std::nullopt, {2000, 20 * kStripeSize}));
  cluster_->heal_partitions();
  expect_whole();
  expect_ok(try_reads());
}

TEST_F(JoiningMemberTest, ConditionalWritesContinueWithTwoNodesDown) {
  start_expansion();
  for (const NodeId node : {0, 1}) kill_node(node);
  for (int index = 0; index < 50; ++index) {
    const Bytes key = "new" + std::to_string(index);
    ASSERT_EQ(try_put(key, Version{}), absl::OkStatus());
    const Version version = run_task(get_objects().head_object(make_context(), key)).value().version;
    expect_ok(try_put(key, version));
    EXPECT_TRUE(absl::IsAlreadyExists(try_put(key, version)));
  }
}

// Nodes 0 and 1 and the migration sources miss the deletes, and every other member that has caught up is lost.
TEST_F(JoiningMemberTest, ItsVoteSurvivesASalvageFromItsMigrationSource) {
  config_.node_count = 9;
  start_expansion();
  for (const NodeId node : {0, 1}) kill_node(node);
  for (std::uint32_t key = 0; key < kKeyCount; ++key) ASSERT_EQ(client_->delete_key(key), absl::OkStatus());
  const ClusterMap map = fetch_map();
  const auto group = std::ranges::find_if(
      map.groups, [](const Group& other) { return !other.backfills.empty() && other.backfills[0].source.node > 1; });
  ASSERT_NE(group, map.groups.end());
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) kill_node(node);
  cluster_->heal_partitions();
  // The new node still cannot catch up, because one member does not answer it.
  const NodeId emptied_node = group->backfills[0].source.node == 2 ? 3 : 2;
  cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(kGroupSize)},
                                                        {&cluster_->get_node_process(emptied_node)});
  run_for(3s);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    const bool is_lost = node > 1 && node < config_.node_count && node != group->backfills[0].source.node;
    restart_node(node, is_lost ? RestartDisk::kEmpty : RestartDisk::kSame);
  }
  run_for(30s);
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    const Bytes name = campaign::RegisterClient::get_key_name(key);
    if (&map.groups[KeyLocation(make_tenant_key(tenant_, name), map.groups.size()).get_group()] != &*group) continue;
    EXPECT_EQ(run_task(get_objects().head_object(make_context(), name)).status().code(), absl::StatusCode::kNotFound);
  }
}

// The disks are too slow to move more than a few shards meanwhile.
TEST_F(JoiningMemberTest, VotesSoonAlthoughItsShardsMoveSlowly) {
  config_.controller.groups_per_disk = 4;
  start_cluster();
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    const auto writer = run_task(get_objects().create_object(make_context(), std::to_string(index), kSmallLayout));
    expect_ok(run_task(writer.value()->write_stripe(0, Bytes(kSmallLayout.size, 'x'), get_deadline())));
    expect_ok(run_task(writer.value()->commit({}, get_deadline())));
  }
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 100}).status());
  expect_ok(cluster_->add_node().status());
  ASSERT_TRUE(wait_until([&] { return fetch_status().moving_slot_count > 0; }));
  run_for(2s);
  EXPECT_GT(fetch_status().moving_slot_count, 0);
  EXPECT_EQ(fetch_status().unsynced_slot_count, 0);
}

TEST_F(JoiningMemberTest, ReadsContinueAfterARestartWithoutTwoNodes) {
  start_expansion();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
  cluster_->heal_partitions();
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(20s);
  expect_ok(try_reads());
}

TEST_F(JoiningMemberTest, ThreeSurvivorsRestoreTheirGroups) {
  config_.node_count = 9;
  config_.controller.out_timeout = 5s;
  config_.controller.mass_failure_timeout = 5s;
  start_expansion();
  for (NodeId node = 0; node < 6; ++node) kill_node(node);
  cluster_->heal_partitions();
  run_for(3s);
  for (NodeId node = 0; node < 6; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(1min);
  expect_ok(try_listing());
}

}  // namespace
}  // namespace tierq
