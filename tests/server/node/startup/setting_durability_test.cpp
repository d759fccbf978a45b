#include <gmock/gmock.h>

#include "scheduling/share/messages.h"
#include "server/node/cluster_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {
namespace {

using SettingDurabilityTest = ClusterFixture;

TEST_F(SettingDurabilityTest, SettingThatNoNodeHasSeenIsNotLostUnnoticed) {
  start_cluster();
  const campaign::ConsensusSnapshot snapshot = cluster_->get_consensus().get_entries();
  cluster_->kill_process(cluster_->get_gateway_process(0));
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
  const bool is_acknowledged = run_task(cluster_->get_admin().set_rebalance_paused(true)).ok();
  campaign::OperatorMistakes(*cluster_).restore_consensus(snapshot, /*restart_controllers=*/true);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(10s);
  const Result<ClusterStatus> status = run_task(cluster_->get_admin().get_status());
  EXPECT_FALSE(is_acknowledged && status.ok() && !status->is_rebalance_paused);
}

TEST_F(SettingDurabilityTest, LossOfASettingThatSucceededJustBeforeAPowerLossIsDetected) {
  start_cluster();
  const campaign::ConsensusSnapshot snapshot = cluster_->get_consensus().get_entries();
  expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
  cluster_->kill_process(cluster_->get_gateway_process(0));
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node, CrashKind::kPowerLoss);
  campaign::OperatorMistakes(*cluster_).restore_consensus(snapshot, /*restart_controllers=*/true);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(10s);
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()), testing::HasSubstr("recover"));
}

TEST_F(SettingDurabilityTest, SettingThatTooFewNodesStoredFailsButApplies) {
  start_cluster();
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) kill_node(node);
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().set_rebalance_paused(true))),
              testing::HasSubstr("the change is committed"));
  EXPECT_TRUE(run_task(cluster_->get_admin().get_status()).value().is_rebalance_paused);
}

TEST_F(SettingDurabilityTest, NodesReportARaiseOfALimitThatSucceededJustBeforeAPowerLoss) {
  start_cluster();
  for (const double limit : {1000, 2000}) {
    const TenantChange change{.action = TenantAction::kSet, .name = "tenant", .limit = limit};
    expect_ok(run_task(cluster_->get_admin().change_tenants({change})).status());
  }
  const TimePoint raise_time = cluster_->get_simulator().now();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node, CrashKind::kPowerLoss);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(3s);
  const ClusterMap map = fetch_map();
  const share::WriteClaims request{.header = {.epoch = map.get_group_epoch(0), .gateway = 1}, .list_raises = true};
  for (const DiskId member : map.groups[0].disks) {
    const Result<share::WriteClaims::Reply> reply = call_node(member.node, request);
    ASSERT_TRUE(reply.ok()) << reply.status();
    ASSERT_EQ(reply->raises.size(), 1) << "node " << member.node;
    EXPECT_LE(reply->raises[0].rate_units, 10'000 + (1000 * to_seconds(cluster_->get_simulator().now() - raise_time)));
  }
}

}  // namespace
}  // namespace tierq
