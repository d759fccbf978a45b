#include <gmock/gmock.h>

#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class DrainedLossTest : public HealthFixture {
 protected:
  DrainedLossTest() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
  }

  void shorten_failure_timeouts() {
    config_.controller.out_timeout = 5s;
    config_.controller.mass_failure_timeout = 5s;
  }

  void recover_without_nodes(NodeId begin, NodeId end) {
    RecoveryScope scope;
    for (NodeId node = begin; node < end; ++node) scope.lost_nodes.push_back(node);
    expect_ok(run_task(cluster_->get_admin().recover_state({}, false, false, scope)).status());
  }

  // Replaces the nodes 4 to 8, which are down.
  void declare_nodes_lost() {
    run_for(8s);
    for (NodeId node = 4; node < 9; ++node) expect_ok(cluster_->add_node().status());
    run_for(3s);
    recover_without_nodes(4, 9);
    run_for(2min);
  }
};

TEST_F(DrainedLossTest, DeclarationOfFiveLostNodesRestoresServiceBeforeTheMassFailureTimeout) {
  start_with_small_objects();
  for (NodeId node = 4; node < 9; ++node) kill_node(node);
  declare_nodes_lost();
  expect_ok(try_listing());
}

TEST_F(DrainedLossTest, DeclarationDirectlyAfterTheLossRestoresService) {
  start_with_small_objects();
  expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
  for (NodeId node = 4; node < 9; ++node) expect_ok(cluster_->add_node().status());
  run_for(3s);
  for (NodeId node = 4; node < 9; ++node) kill_node(node);
  recover_without_nodes(4, 9);
  run_for(2min);
  expect_ok(try_listing());
}

TEST_F(DrainedLossTest, RestartedRepairTargetsCountAsSurvivors) {
  shorten_failure_timeouts();
  start_cluster();
  write_keys({700, kStripeSize});
  for (NodeId node = 2; node < 9; ++node)
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 100}).status());
  replace_disks(0);
  replace_disks(1);
  run_for(1s);
  ASSERT_TRUE(wait_until([&] { return fetch_status().unsynced_slot_count == 0; }));
  ASSERT_EQ(fetch_status().groups_by_missing_count[2], fetch_status().group_count);
  for (NodeId node = 4; node < 9; ++node) kill_node(node);
  for (NodeId node = 0; node < 4; ++node) restart_node(node);
  declare_nodes_lost();
  expect_ok(try_listing());
}

TEST_F(DrainedLossTest, OnlyANodeThatIsDownIsDeclaredLostAndOnlyUntilItReturns) {
  config_.node_count = 10;
  start_cluster();
  EXPECT_THAT(get_message(change_node(0, NodeAction::kDeclareLost)), testing::HasSubstr("node 0 is up"));
  kill_node(0);
  expect_ok(change_node(0, NodeAction::kDeclareLost));
  EXPECT_TRUE(fetch_map().nodes[0].is_declared_lost);
  restart_node(0);
  ASSERT_TRUE(wait_until([&] { return fetch_map().nodes[0].up; }));
  EXPECT_FALSE(fetch_map().nodes[0].is_declared_lost);
}

TEST_F(DrainedLossTest, NoNodeIsDeclaredLostBeforeTheUpgradeIsFinalized) {
  config_.node_count = 10;
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_cluster();
  kill_node(0);
  EXPECT_THAT(get_message(change_node(0, NodeAction::kDeclareLost)), testing::HasSubstr("tierq upgrade finalize"));
}

TEST_F(DrainedLossTest, RecoveryWithoutAMajorityRestoresServiceAfterTheFinalization) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_with_small_objects();
  for (NodeId node = 4; node < 9; ++node) kill_node(node);
  declare_nodes_lost();
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().finalize_upgrade())), testing::HasSubstr("is committed"));
  recover_without_nodes(4, 9);
  run_for(2min);
  expect_ok(try_listing());
}

// Nodes 0 to 5 are members of every group, and six empty nodes can replace them.
class PartitionedDrainTest : public DrainedLossTest {
 protected:
  static constexpr NodeId kOldNodeCount = 6;

  PartitionedDrainTest() {
    config_.gateway_count = 2;
    shorten_failure_timeouts();
    start_with_small_objects();
    expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
    for (NodeId count = 0; count < kOldNodeCount; ++count) expect_ok(cluster_->add_node().status());
    run_for(3s);
  }

  void drain_old_nodes() {
    for (NodeId node = 0; node < kOldNodeCount; ++node) expect_ok(change_node(node, NodeAction::kDrain));
  }

  void set_new_disk_slowdown(double factor) {
    for (NodeId node = kGroupSize; node < cluster_->get_node_count(); ++node)
      expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = factor}).status());
  }

  // Gateway 1 stays with them.
  void partition_old_nodes() {
    std::vector<SimProcess*> old_side = {&cluster_->get_gateway_process(1)};
    std::vector<SimProcess*> new_side = {&cluster_->get_gateway_process(0)};
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      (node < kOldNodeCount ? old_side : new_side).push_back(&cluster_->get_node_process(node));
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      new_side.push_back(&cluster_->get_controller_process(index));
    cluster_->get_simulator().get_network().add_partition(old_side, new_side);
    run_for(30s);
  }

  // Counts the keys that gateway 1 still finds after gateway 0 has deleted them.
  int count_stale_reads() {
    int count = 0;
    for (std::uint32_t key = 0; key < 10; ++key) {
      if (!client_->delete_key(key).ok()) continue;
      ObjectService& objects = cluster_->get_gateway(1).get_objects();
      count += run_task(objects.head_object(make_context(), campaign::RegisterClient::get_key_name(key))).ok() ? 1 : 0;
    }
    return count;
  }
};

TEST_F(PartitionedDrainTest, NodesThatWereDrainedWhileRunningAreSalvagedOnlyOnceDeclaredLost) {
  set_new_disk_slowdown(300);
  drain_old_nodes();
  partition_old_nodes();
  set_new_disk_slowdown(1);
  run_for(30s);
  EXPECT_EQ(count_stale_reads(), 0);

  for (NodeId node = 0; node < kOldNodeCount; ++node) kill_node(node);
  recover_without_nodes(0, kOldNodeCount);
  run_for(30s);
  expect_ok(try_writes());
}

TEST_F(PartitionedDrainTest, NodesThatARecoveryDeclaresLostDuringAPartitionServeNoStaleRead) {
  partition_old_nodes();
  recover_without_nodes(0, kOldNodeCount);
  run_for(30s);
  EXPECT_EQ(count_stale_reads(), 0);
  expect_ok(try_writes());
}

}  // namespace
}  // namespace tierq
