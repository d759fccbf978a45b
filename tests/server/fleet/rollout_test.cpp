#include <gmock/gmock.h>

#include "control/client/rollout_messages.h"
#include "server/fleet/fleet_simulation.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RolloutTest : public testing::Test {
 protected:
  RolloutTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 20;
    config_.controller.out_timeout = 1h;
  }

  void start_cluster(std::size_t node_count, std::size_t rack_count) {
    config_.node_count = node_count;
    config_.rack_count = rack_count;
    fleet_ = std::make_unique<FleetSimulation>(config_, std::vector<Layout>{{100, 4 * kKiB}, {100, kMiB}});
    ASSERT_TRUE(fleet_->start_cluster(400).ok());
    options_ = fleet_->make_rollout_options(5s);
    options_.save_state = [this](const RolloutState& state) {
      state_ = state;
      return absl::OkStatus();
    };
  }

  void kill_node(NodeId node) { fleet_->get_cluster().kill_process(fleet_->get_cluster().get_node_process(node)); }
  void restart_node(NodeId node) {
    EXPECT_TRUE(fleet_->get_cluster().restart_process(fleet_->get_cluster().get_node_process(node)).ok());
  }

  std::string find_obstacle(std::vector<NodeId> nodes) {
    return fleet_->run_task(fleet_->get_admin().check_stop(std::move(nodes))).value().obstacle;
  }

  Result<std::vector<NodeId>> run_rollout() {
    Rollout rollout(fleet_->get_admin(), options_, state_);
    return fleet_->run_task(rollout.restart_all_nodes());
  }

  std::vector<NodeId> list_maintenance_nodes() {
    std::vector<NodeId> ids;
    const Result<std::vector<NodeStatus>> nodes = fleet_->run_task(fleet_->get_admin().list_nodes());
    for (const NodeStatus& node : nodes.value()) {
      if (node.max_downtime) ids.push_back(node.id);
    }
    return ids;
  }

  RolloutProgress fetch_progress() {
    return fleet_->run_task(fleet_->get_admin().get_status()).value().rollout.value_or(RolloutProgress{});
  }

  SimClusterConfig config_;
  std::unique_ptr<FleetSimulation> fleet_;
  Rollout::Options options_;
  RolloutState state_{.owner_id = 1};
};

TEST_F(RolloutTest, StopCheckSeesANodeThatHasJustDied) {
  start_cluster(12, 0);
  EXPECT_EQ(find_obstacle({1, 2}), "");
  EXPECT_THAT(find_obstacle({1, 2, 3}), HasSubstr("would lack the votes of 3 members"));
  EXPECT_TRUE(absl::IsNotFound(fleet_->run_task(fleet_->get_admin().check_stop({12})).status()));
  kill_node(0);
  EXPECT_THAT(find_obstacle({1, 2}), HasSubstr("node 0 is down"));
  EXPECT_EQ(find_obstacle({1}), "");
}

TEST_F(RolloutTest, StopCheckNeedsEightNodesForWrites) {
  start_cluster(9, 0);
  EXPECT_EQ(find_obstacle({1}), "");
  EXPECT_THAT(find_obstacle({1, 2}), HasSubstr("fewer than 8 nodes"));
}

TEST_F(RolloutTest, MemberThatVotesButLacksShardsBlocksAStopAndMaintenance) {
  config_.node.disk_profile.io_time = 10ms;
  start_cluster(12, 0);
  ASSERT_TRUE(fleet_->run_task(fleet_->get_admin().change_repair_settings({.ceiling = kRepairFloor})).ok());
  kill_node(0);
  fleet_->start_load(0, 20);
  fleet_->get_simulator().run_for(20s);
  restart_node(0);
  ASSERT_TRUE(fleet_->get_cluster().wait_until_serving().ok());
  fleet_->get_simulator().run_for(1s);
  EXPECT_THAT(find_obstacle({1, 2}), HasSubstr("would lack the shards of 3 members"));
  ASSERT_TRUE(fleet_->run_task(fleet_->get_admin().set_maintenance(1, 1h)).ok());
  EXPECT_THAT(get_message(fleet_->run_task(fleet_->get_admin().set_maintenance(2, 1h))), HasSubstr("nodes 0, 1"));
  ASSERT_TRUE(fleet_->get_cluster().wait_until_settled().ok());
  EXPECT_EQ(find_obstacle({1, 2}), "");
}

TEST_F(RolloutTest, FailsNoRequestBesideADeadNode) {
  start_cluster(20, 10);
  kill_node(3);
  fleet_->get_simulator().run_for(3s);
  fleet_->start_load(20, 20);
  EXPECT_THAT(run_rollout().value(), ElementsAre(3));
  EXPECT_EQ(fleet_->get_rebooted_nodes().size(), 19);
  EXPECT_THAT(std::span(fleet_->get_rebooted_nodes()).first(4), ElementsAre(0, 10, 1, 11));
  EXPECT_GT(fleet_->get_request_count(), 2000);
  EXPECT_EQ(fleet_->get_failure_count(), 0) << fleet_->get_first_failure();
  EXPECT_THAT(list_maintenance_nodes(), IsEmpty());
  EXPECT_EQ(fetch_progress(), (RolloutProgress{RolloutPhase::kFinished, 19, 20, "", "finished"}));
}

TEST_F(RolloutTest, RestartsARackWithThreeMembersOfAGroupInParts) {
  start_cluster(12, 3);
  fleet_->start_load(20, 20);
  EXPECT_THAT(run_rollout().value(), IsEmpty());
  EXPECT_EQ(fleet_->get_rebooted_nodes().size(), 12);
  EXPECT_EQ(fleet_->get_failure_count(), 0) << fleet_->get_first_failure();
}

TEST_F(RolloutTest, StopsAfterTwoFailuresAndResumesAtANewLeader) {
  start_cluster(12, 12);
  ASSERT_TRUE(fleet_->run_task(fleet_->get_admin().set_maintenance(11, 2h)).ok());
  options_.wait_timeout = 20s;
  options_.on_progress = [&](const RolloutProgress& progress) {
    if (progress.finished_node_count == 2) kill_node(10);
  };
  EXPECT_THAT(get_message(run_rollout().status()), HasSubstr("nodes 10, 11 are down, in maintenance"));
  EXPECT_THAT(fleet_->get_rebooted_nodes(), ElementsAre(0, 1, 2));
  EXPECT_EQ(fetch_progress().phase, RolloutPhase::kStopped);

  options_.on_progress = nullptr;
  restart_node(10);
  SimCluster& cluster = fleet_->get_cluster();
  cluster.kill_process(cluster.get_controller_process(cluster.find_leader().value_or(0)));
  fleet_->get_simulator().run_for(5s);
  EXPECT_THAT(run_rollout().value(), IsEmpty());
  EXPECT_THAT(fleet_->get_rebooted_nodes(), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
  EXPECT_THAT(list_maintenance_nodes(), ElementsAre(11));
}

TEST_F(RolloutTest, ResumesOnlyAfterTheInterruptedDomainHasReturned) {
  start_cluster(12, 12);
  ASSERT_TRUE(fleet_->run_task(fleet_->get_admin().set_maintenance(0, 1h, state_.owner_id)).ok());
  state_.maintenance_nodes = {0};
  kill_node(0);
  fleet_->get_simulator().run_for(3s);
  options_.wait_timeout = 10s;
  EXPECT_THAT(get_message(run_rollout().status()), HasSubstr("still has node 0 in maintenance"));
  EXPECT_THAT(fleet_->get_rebooted_nodes(), IsEmpty());
  restart_node(0);
  EXPECT_THAT(run_rollout().value(), IsEmpty());
  EXPECT_EQ(fleet_->get_rebooted_nodes().size(), 12);
}

TEST_F(RolloutTest, KeepsANodeInMaintenanceAndStopsNoOtherWhileItsCommandRuns) {
  start_cluster(12, 12);
  const auto reboot_node = options_.restart_node;
  Status command_status = absl::DeadlineExceededError("the command still runs");
  options_.restart_node = [&](const NodeStatus&, TimePoint) -> Task<Status> { co_return command_status; };
  options_.wait_for_command = [&](NodeId, Epoch, TimePoint) -> Task<Status> { co_return command_status; };
  EXPECT_EQ(run_rollout().status(), command_status);
  options_.restart_node = reboot_node;
  EXPECT_EQ(run_rollout().status(), command_status);
  EXPECT_THAT(fleet_->get_rebooted_nodes(), IsEmpty());
  EXPECT_THAT(list_maintenance_nodes(), ElementsAre(0));

  restart_node(0);
  command_status = absl::OkStatus();
  EXPECT_THAT(run_rollout().value(), IsEmpty());
  EXPECT_THAT(fleet_->get_rebooted_nodes(), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
}

TEST_F(RolloutTest, RepeatsAFailedCommandThatLeftItsNodeDownUntilThatIsDrained) {
  start_cluster(12, 6);
  const auto reboot_node = options_.restart_node;
  options_.wait_timeout = 10s;
  options_.restart_node = [&](const NodeStatus& node, TimePoint) -> Task<Status> {
    kill_node(node.id);
    co_return absl::AbortedError("exit code 1");
  };
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_message(run_rollout().status()), "exit code 1");
    fleet_->get_simulator().run_for(3s);
  }
  ASSERT_TRUE(fleet_->run_task(fleet_->get_admin().change_node(6, NodeAction::kDrain)).ok());
  options_.restart_node = reboot_node;
  EXPECT_THAT(run_rollout().value(), ElementsAre(6));
  EXPECT_EQ(fleet_->get_rebooted_nodes().at(0), 0);
}

TEST_F(RolloutTest, KeepsItsMaintenanceWhenAnotherRolloutEndsItsOwn) {
  constexpr std::uint64_t kOtherOwnerId = 3;
  start_cluster(12, 12);
  AdminClient& admin = fleet_->get_admin();
  ASSERT_TRUE(fleet_->run_task(admin.set_maintenance(0, 1h, kOtherOwnerId)).ok());
  options_.restart_node = [&](const NodeStatus&, TimePoint) -> Task<Status> {
    EXPECT_TRUE((co_await admin.set_maintenance(0, std::nullopt, kOtherOwnerId)).ok());
    co_return absl::DeadlineExceededError("the command still runs");
  };
  EXPECT_FALSE(run_rollout().ok());
  EXPECT_THAT(list_maintenance_nodes(), ElementsAre(0));
  ASSERT_TRUE(fleet_->run_task(admin.set_maintenance(0, std::nullopt)).ok());
  EXPECT_THAT(list_maintenance_nodes(), IsEmpty());
}

TEST_F(RolloutTest, StopsIfACommandFailsOrRestartsNothing) {
  start_cluster(12, 12);
  options_.max_downtime = 10s;
  Status command_status = absl::AbortedError("exit code 1");
  options_.restart_node = [&](const NodeStatus&, TimePoint) -> Task<Status> { co_return command_status; };
  EXPECT_EQ(run_rollout().status(), command_status);
  command_status = absl::OkStatus();
  EXPECT_EQ(get_message(run_rollout().status()), "node 0 did not restart within 10 s");
  EXPECT_THAT(state_.finished_nodes, IsEmpty());
  EXPECT_THAT(list_maintenance_nodes(), IsEmpty());
}

}  // namespace
}  // namespace tierq
