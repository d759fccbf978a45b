#include <gtest/gtest-spi.h>

#include <ranges>

#include "control/client/lease_renewer.h"
#include "control/placement/salvage.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// The old nodes are six members of the group of key 0. The other nodes hold a majority of all slots.
class MembershipLeaseTest : public HealthFixture {
 protected:
  MembershipLeaseTest() {
    config_.node_count = 15;
    config_.gateway_count = 2;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 3;
    config_.controller.out_timeout = 1s;
    config_.controller.mass_failure_timeout = 5s;
  }

  void SetUp() override {
    start_with_small_objects();
    const ClusterMap map = fetch_map();
    const KeyLocation location(make_tenant_key(tenant_, key_), map.groups.size());
    for (std::size_t index = 0; index < 6; ++index) old_nodes_.insert(location.get_member(map, index).node);
  }

  void change_old_nodes(NodeAction action) {
    for (const NodeId node : old_nodes_) expect_ok(change_node(node, action));
  }

  void set_new_disk_slowdown(double factor) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (!old_nodes_.contains(node))
        expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = factor}).status());
    }
  }

  // Gateway 1 stays with them.
  void partition_old_nodes() {
    std::vector<SimProcess*> old_side = {&cluster_->get_gateway_process(1)};
    std::vector<SimProcess*> new_side = {&cluster_->get_gateway_process(0)};
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      (old_nodes_.contains(node) ? old_side : new_side).push_back(&cluster_->get_node_process(node));
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      new_side.push_back(&cluster_->get_controller_process(index));
    cluster_->get_simulator().get_network().add_partition(old_side, new_side);
  }

  bool wait_until_key_deleted(Duration timeout = 1min) {
    return wait_until([&] { return client_->delete_key(0).ok(); }, timeout);
  }

  RequestContext make_old_context() {
    return {.tenant = tenant_, .deadline = cluster_->get_gateway_process(1).now() + 2s};
  }

  Status read_on_old_side() {
    return run_task(cluster_->get_gateway(1).get_objects().head_object(make_old_context(), key_)).status();
  }

  void restart_old_nodes(int node_count, CrashKind kind) {
    for (const NodeId node : old_nodes_ | std::views::take(node_count)) {
      cluster_->kill_process(cluster_->get_node_process(node), kind);
      restart_node(node);
    }
  }

  void kill_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->kill_process(cluster_->get_controller_process(index));
  }

  Bytes key_ = campaign::RegisterClient::get_key_name(0);
  std::set<NodeId> old_nodes_;
};

TEST_F(MembershipLeaseTest, OnlyADeclarationAndNoDrainPermitsASalvage) {
  set_new_disk_slowdown(300);
  change_old_nodes(NodeAction::kDrain);
  partition_old_nodes();
  run_for(30s);
  set_new_disk_slowdown(1);
  change_old_nodes(NodeAction::kDrain);
  EXPECT_FALSE(wait_until_key_deleted(30s));

  change_old_nodes(NodeAction::kDeclareLost);
  run_for(30s);
  expect_ok(try_writes());
}

// The declaration follows at once, so the leases are still valid when `out_timeout` ends.
TEST_F(MembershipLeaseTest, NodesThatAreDeclaredLostDuringAPartitionServeNoStaleRead) {
  partition_old_nodes();
  expect_ok(read_on_old_side());
  change_old_nodes(NodeAction::kDeclareLost);
  ASSERT_TRUE(wait_until_key_deleted());
  EXPECT_FALSE(read_on_old_side().ok());
}

class UnfinalizedLeaseTest : public MembershipLeaseTest {
 protected:
  UnfinalizedLeaseTest() { config_.controller.initial_format_version = kPreviousFormatVersion; }
};

TEST_F(UnfinalizedLeaseTest, NodesThatMissTheFinalizationServeNoStaleRead) {
  partition_old_nodes();
  expect_ok(read_on_old_side());
  ASSERT_TRUE(wait_until([&] { return run_task(cluster_->get_admin().finalize_upgrade()).ok(); }));
  change_old_nodes(NodeAction::kDeclareLost);
  ASSERT_TRUE(wait_until_key_deleted());
  EXPECT_FALSE(read_on_old_side().ok());
}

TEST_F(MembershipLeaseTest, FrozenClocksOfTheGatewayAndFourNodesCauseNoStaleRead) {
  partition_old_nodes();
  std::vector<SimProcess*> processes = {&cluster_->get_gateway_process(1)};
  for (const NodeId node : old_nodes_ | std::views::take(4)) processes.push_back(&cluster_->get_node_process(node));
  for (SimProcess* process : processes) process->freeze();
  change_old_nodes(NodeAction::kDeclareLost);
  ASSERT_TRUE(wait_until_key_deleted());
  for (SimProcess* process : processes) process->resume();
  EXPECT_FALSE(read_on_old_side().ok());
}

using KnownIssueFrozenMembers = MembershipLeaseTest;

TEST_F(KnownIssueFrozenMembers, FrozenClocksOfTheGatewayAndItsNodesCauseNoStaleRead) {
  partition_old_nodes();
  expect_ok(read_on_old_side());
  std::vector<SimProcess*> processes = {&cluster_->get_gateway_process(1)};
  for (const NodeId node : old_nodes_) processes.push_back(&cluster_->get_node_process(node));
  for (SimProcess* process : processes) process->freeze();
  change_old_nodes(NodeAction::kDeclareLost);
  ASSERT_TRUE(wait_until_key_deleted());
  for (SimProcess* process : processes) process->resume();
  const Status status = read_on_old_side();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status.ok()");
}

TEST_F(MembershipLeaseTest, AGatewayWithARunningClockNoticesFrozenMembers) {
  partition_old_nodes();
  for (const NodeId node : old_nodes_) cluster_->get_node_process(node).freeze();
  change_old_nodes(NodeAction::kDeclareLost);
  ASSERT_TRUE(wait_until_key_deleted());
  for (const NodeId node : old_nodes_) cluster_->get_node_process(node).resume();
  run_for(200ms);
  EXPECT_FALSE(read_on_old_side().ok());
}

// In a container platform, the earlier processes can still run behind a partition.
TEST_F(MembershipLeaseTest, EmptyNodesAtTheSameAddressesTakeNoWriteWithinTheLease) {
  const TimePoint start_time = cluster_->get_simulator().now();
  for (const NodeId node : old_nodes_) restart_node(node, RestartDisk::kEmpty);
  ASSERT_TRUE(wait_until_key_deleted());
  EXPECT_GE(cluster_->get_simulator().now() - start_time, kLeaseDuration);
}

// A volume under another kernel may be a copy. A second restart does not end the wait for the first process.
TEST_F(MembershipLeaseTest, VolumesUnderOtherLocksServeNothingWithinTheLease) {
  const TimePoint start_time = cluster_->get_simulator().now();
  restart_old_nodes(5, CrashKind::kPowerLoss);
  run_for(1s);
  restart_old_nodes(5, CrashKind::kKill);
  ASSERT_TRUE(wait_until([&] { return read_on_old_side().ok(); }));
  EXPECT_GE(cluster_->get_simulator().now() - start_time, kLeaseDuration);
}

using KnownIssueReboot = MembershipLeaseTest;

// The promise `reservation` excuses the 2 s after an outage.
TEST_F(KnownIssueReboot, AGroupServesWithinTwoSecondsOfTheStartOfFiveMembers) {
  const TimePoint start_time = cluster_->get_simulator().now();
  restart_old_nodes(5, CrashKind::kPowerLoss);
  ASSERT_TRUE(wait_until([&] { return read_on_old_side().ok(); }));
  const Duration outage_duration = cluster_->get_simulator().now() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(outage_duration, 2s), "outage_duration");
  EXPECT_LE(outage_duration, kLeaseWaitTime + 2s);
}

TEST_F(MembershipLeaseTest, NoWriteWaitsForProcessesThatHaveReleasedTheirLocksOrAreNoReadQuorum) {
  for (const auto& [node_count, kind] : {std::pair(6, CrashKind::kKill), std::pair(4, CrashKind::kPowerLoss)}) {
    restart_old_nodes(node_count, kind);
    run_for(1s);
    const TimePoint start_time = cluster_->get_simulator().now();
    expect_ok(client_->delete_key(0));
    EXPECT_LT(cluster_->get_simulator().now() - start_time, 1s);
  }
}

TEST_F(MembershipLeaseTest, AGatewayWithALeaseTrustsNoLeaseOfANodeThatIsDown) {
  MapClient maps(cluster_->get_rpc_client(), cluster_->get_access());
  const LeaseRenewer renewer(maps);
  const NodeId node = *old_nodes_.begin();
  EXPECT_FALSE(maps.trusts_leases());
  ASSERT_TRUE(wait_until([&] { return maps.trusts_leases(); }));
  EXPECT_TRUE(maps.trusts_lease(node));
  cluster_->get_node_process(node).freeze();
  run_for(kLeaseDuration);
  EXPECT_TRUE(maps.trusts_leases());
  EXPECT_FALSE(maps.trusts_lease(node));
}

TEST_F(MembershipLeaseTest, AGatewayKeepsItsLeaseThroughTheLossOfTheLeader) {
  MapClient maps(cluster_->get_rpc_client(), cluster_->get_access());
  const LeaseRenewer renewer(maps);
  ASSERT_TRUE(wait_until([&] { return maps.trusts_leases(); }));
  for (const CrashKind kind : {CrashKind::kKill, CrashKind::kPowerLoss}) {
    SimProcess& leader = cluster_->get_controller_process(cluster_->find_leader().value());
    cluster_->kill_process(leader, kind);
    EXPECT_FALSE(wait_until([&] { return !maps.trusts_leases(); }, 2 * kLeaseDuration));
    expect_ok(cluster_->restart_process(leader));
  }
}

TEST_F(MembershipLeaseTest, FiveMembersServeReadsAndListingsOnlyWhileTheyHaveLeases) {
  for (const NodeId node : old_nodes_ | std::views::take(4)) kill_node(node);
  kill_controllers();
  run_for(1s);
  expect_ok(read_on_old_side());
  expect_ok(try_listing());
  run_for(5s);
  EXPECT_FALSE(read_on_old_side().ok());
  EXPECT_FALSE(try_listing().ok());
}

TEST_F(MembershipLeaseTest, SevenMembersNeedNoLease) {
  kill_controllers();
  for (const NodeId node : old_nodes_ | std::views::take(2)) kill_node(node);
  run_for(1min);
  expect_ok(try_reads());
  expect_ok(try_writes());
  expect_ok(try_listing());
}

}  // namespace
}  // namespace tierq
