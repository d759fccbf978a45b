#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using MembershipTest = ClusterFixture;

TEST_F(MembershipTest, AnyTwoOfElevenNodesMayFailUnderLoad) {
  start_cluster();
  client_->start_workers(0, 8);
  for (NodeId first = 0; first < 11; ++first) {
    const auto second = static_cast<NodeId>((first + 1 + (first % 5)) % 11);
    kill_node(first, CrashKind::kPowerLoss);
    run_for(first * 1ms);
    kill_node(second);
    run_for(1500ms);
    restart_node(first);
    restart_node(second);
    expect_ok(cluster_->wait_until_serving());
    run_for(1s);
  }
  client_->stop_workers();
  expect_whole();
  for (const history::Attempt& attempt : client_->get_attempts()) {
    // A tenth of the workers' requests have a timeout of 3 ms.
    if (attempt.completed - attempt.sent > 3ms)
      EXPECT_TRUE(attempt.is_success()) << "sent at " << to_seconds(attempt.sent);
    EXPECT_LT(attempt.completed - attempt.sent, 200ms);
  }
}

TEST_F(MembershipTest, WriteWithTwoNodesDownSurvivesTheLossOfTwoMore) {
  config_.node_count = 15;
  config_.controller.out_timeout = 20s;
  config_.controller.mass_failure_timeout = 20s;
  start_cluster();
  kill_node(0);
  kill_node(1);
  write_all_keys();
  kill_node(2);
  kill_node(3);
  read_all_keys();
  expect_whole();
  read_all_keys();
}

TEST_F(MembershipTest, ReadsFailClearlyWithTooManyNodesDownAndRecover) {
  config_.controller.out_timeout = 2s;
  config_.controller.mass_failure_timeout = 4s;
  start_cluster();
  for (NodeId node = 0; node < 6; ++node) kill_node(node);
  run_for(20s);
  std::size_t failure_count = 0;
  for (std::uint32_t key = 0; key < 40; ++key) {
    const Status status = client_->read_key(key).status();
    EXPECT_TRUE(status.ok() || absl::IsUnavailable(status)) << status;
    failure_count += status.ok() ? 0 : 1;
  }
  EXPECT_GT(failure_count, 10);
  for (NodeId node = 0; node < 6; ++node) restart_node(node);
  expect_whole();
  read_all_keys();
}

TEST_F(MembershipTest, FlappingNodeCausesNoRebuild) {
  start_cluster();
  for (int round = 0; round < 10; ++round) {
    kill_node(3);
    run_for(15s);
    restart_node(3);
    run_for(2s);
  }
  expect_whole();
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes) + sum_node_stats(&NodeStats::rebalanced_bytes), 0);
}

TEST_F(MembershipTest, PauseOfManyNodesCausesNoRepairStorm) {
  start_cluster();
  for (NodeId node = 0; node < 4; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  run_for(5 * config_.controller.out_timeout);
  for (NodeId node = 0; node < 4; ++node) {
    cluster_->resume_process(cluster_->get_node_process(node));
    run_for(10s);
  }
  expect_whole();
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes) + sum_node_stats(&NodeStats::rebalanced_bytes), 0);
}

TEST_F(MembershipTest, LossOfARackOfFourNodesStopsNoRequest) {
  config_.node_count = 20;
  config_.rack_count = 5;
  start_cluster();
  for (NodeId node = 0; node < 20; node += 5) kill_node(node, CrashKind::kPowerLoss);
  read_all_keys();
  write_all_keys();
  read_all_keys();
}

class ReturningDiskTest : public ClusterFixture, public testing::WithParamInterface<RestartDisk> {};

TEST_P(ReturningDiskTest, TwoNodesCatchUpAfterPowerLossOfTheWholeCluster) {
  start_cluster();
  cluster_->save_disk_snapshot(0);
  cluster_->save_disk_snapshot(1);
  // Two other members miss the writes, so the two old disks and they make four members without them.
  cluster_->isolate_process(cluster_->get_node_process(2));
  cluster_->isolate_process(cluster_->get_node_process(3));
  write_all_keys();
  for (NodeId node = 0; node < 11; ++node) kill_node(node, CrashKind::kPowerLoss);
  cluster_->heal_partitions();
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  client_->start_workers(0, 4);
  for (NodeId node = 0; node < 11; ++node) {
    restart_node(node, node < 2 ? GetParam() : RestartDisk::kSame);
    run_for(1s);
  }
  client_->stop_workers();
  expect_whole();
  read_all_keys();
}

INSTANTIATE_TEST_SUITE_P(, ReturningDiskTest,
                         testing::Values(RestartDisk::kSame, RestartDisk::kEmpty, RestartDisk::kStale));

TEST_F(MembershipTest, TrafficGoesOnWithoutControllersAndTwoNodes) {
  start_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  kill_node(4, CrashKind::kPowerLoss);
  cluster_->pause_process(cluster_->get_node_process(5));
  run_for(2min);
  write_all_keys();
  read_all_keys();
}

TEST_F(MembershipTest, NodeWithFailedSyncAcknowledgesNothingAndIsRebuilt) {
  start_cluster();
  cluster_->get_node_disk(0).set_write_failure(true);
  write_all_keys();
  run_for(10s);
  expect_whole();
  for (const Group& group : fetch_map().groups) EXPECT_EQ(std::ranges::count(group.disks, 0, &DiskId::node), 0);
  read_all_keys();
}

}  // namespace
}  // namespace tierq
