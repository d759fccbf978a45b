#include <gmock/gmock.h>

#include "control/placement/map_checks.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using MembershipTest = ControllerTest;

TEST_F(MembershipTest, RegistersManyNodesInFewEpochsAndThenIdles) {
  start_cluster(200, 2);
  EXPECT_LE(get_map().epoch, 4);
  for (NodeHost& host : nodes_) ASSERT_TRUE(host.node->is_registered());
  const Epoch epoch = get_map().epoch;
  const std::uint64_t frame_count = simulator_.get_network().get_frame_count();
  simulator_.run_for(10s);
  EXPECT_EQ(get_map().epoch, epoch);
  EXPECT_LE(simulator_.get_network().get_frame_count() - frame_count, 200 * 10 * 11);
}

TEST_F(MembershipTest, MarksANodeDownAndStartsItsRepairByTheOutTimeout) {
  config_.out_timeout = 5s;
  copy_time_ = 3s;
  start_cluster(18);
  kill_node(nodes_[4], CrashKind::kPowerLoss);
  simulator_.run_for(1100ms);
  EXPECT_EQ(get_status().down_node_count, 1);
  simulator_.run_for(3600ms);
  EXPECT_TRUE(has_initial_placement());
  simulator_.run_for(360ms);
  EXPECT_EQ(count_slots_on_node(nodes_[0].node->get_maps().get_map(), 4), 0);
  EXPECT_EQ(get_status().groups_by_missing_count[1], 80);
  simulator_.run_for(2s);
  EXPECT_EQ(get_status().moving_slot_count, 80);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_EQ(get_status().out_node_count, 1);

  start_node(nodes_[4]);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_GE(count_slots_on_node(get_map(), 4), 76);
  EXPECT_LE(get_spread(count_disk_slots(get_map())), 1);
}

TEST_F(MembershipTest, RestartsAndFlappingCauseNoRebuild) {
  start_cluster(12);
  for (int round = 0; round < 5; ++round) {
    const Epoch epoch = get_map().epoch;
    kill_node(nodes_[2]);
    start_node(nodes_[2]);
    EXPECT_FALSE(nodes_[2].node->is_registered());
    ASSERT_TRUE(wait_until([&] { return nodes_[2].node->is_registered(); }, 150ms));
    EXPECT_GT(get_map().nodes[2].boot_epoch, epoch);
    nodes_[3].process->pause();
    simulator_.run_for(1500ms);
    EXPECT_FALSE(get_map().nodes[3].up);
    nodes_[3].process->resume();
    simulator_.run_for(300ms);
    EXPECT_TRUE(get_map().nodes[3].up);
  }
  EXPECT_TRUE(has_initial_placement());
}

TEST_F(MembershipTest, MassFailureCausesNoRepairAndSparesTheLastNodesToReturn) {
  start_cluster(30);
  const std::vector<Group> groups = get_map().groups;
  for (int id = 0; id < 10; ++id) nodes_[id].process->pause();
  simulator_.run_for(5s);
  EXPECT_TRUE(has_initial_placement());
  simulator_.run_for(15s);
  for (const Group& group : get_map().groups)
    EXPECT_TRUE(std::ranges::all_of(group.backfills, &Backfill::is_absent_member));
  EXPECT_TRUE(get_status().is_mass_failure);
  EXPECT_EQ(get_status().down_node_count, 10);
  for (int id = 0; id < 10; ++id) {
    nodes_[id].process->resume();
    simulator_.run_for(200ms);
  }
  ASSERT_TRUE(wait_until_settled());
  EXPECT_TRUE(std::ranges::equal(get_map().groups, groups, {}, &Group::disks, &Group::disks));
}

TEST_F(MembershipTest, MassFailureDoesNotPostponeTheRepairOfAnEarlierFailure) {
  config_.out_timeout = 10s;
  start_cluster(14);
  kill_node(nodes_[13]);
  simulator_.run_for(3s);
  for (int id = 0; id < 10; ++id) nodes_[id].process->pause();
  simulator_.run_for(3s);
  EXPECT_TRUE(get_status().is_mass_failure);
  for (int id = 0; id < 10; ++id) nodes_[id].process->resume();
  simulator_.run_for(4500ms);
  EXPECT_EQ(get_status().out_node_count, 1);
}

TEST_F(MembershipTest, MassFailureIsRepairedAfterItsOwnTimeout) {
  config_.mass_failure_timeout = 10s;
  start_cluster(14);
  for (int id = 0; id < 4; ++id) kill_node(nodes_[id]);
  simulator_.run_for(20s);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.out_node_count, 4);
  EXPECT_EQ(status.groups_by_missing_count[0], status.group_count);
  for (int id = 0; id < 4; ++id) start_node(nodes_[id]);
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(MembershipTest, EmptyDiskLosesItsMembershipIntervalsInTheEpochOfItsStoreId) {
  start_cluster(12);
  kill_node(nodes_[5]);
  for (DiskReport& disk : nodes_[5].report.disks) ++disk.info.store_id;
  nodes_[5].identity.store.is_declared_empty = true;
  start_node(nodes_[5]);
  ASSERT_TRUE(simulator_.run_until([&] { return nodes_[5].node->is_registered(); }, 1s));
  const ClusterMap& map = nodes_[5].node->get_maps().get_map();
  EXPECT_EQ(map.epoch, map.nodes[5].boot_epoch);
  EXPECT_EQ(map.nodes[5].disks[0], nodes_[5].report.disks[0].info);
  EXPECT_EQ(count_slots_on_node(map, 5), 0);
  EXPECT_GE(get_status().groups_by_missing_count[1], 80);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_LE(get_spread(count_disk_slots(get_map())), 1);
}

TEST_F(MembershipTest, EmptyNodeRejoinsItsSlotsIfNoOtherNodeCanTakeThem) {
  start_cluster(9);
  for (DiskReport& disk : nodes_[5].report.disks) ++disk.info.store_id;
  ASSERT_TRUE(wait_until([&] { return !has_initial_placement(); }, 1s));
  for (const Group& group : get_map().groups) {
    ASSERT_EQ(group.backfills.size(), 1);
    EXPECT_EQ(group.disks[group.backfills[0].slot].node, 5);
    EXPECT_EQ(group.join_epochs[group.backfills[0].slot], get_map().epoch);
  }
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(MembershipTest, FailedDiskIsRepairedAtOnceAndRefilledAfterItsReplacement) {
  config_.out_timeout = 60s;
  start_cluster(12);
  nodes_[1].report.disks[2].info.failed = true;
  simulator_.run_for(300ms);
  EXPECT_FALSE(count_disk_slots(get_map()).contains({1, 2}));
  EXPECT_THAT(get_status().failed_disks, testing::ElementsAre(DiskId{1, 2}));
  ASSERT_TRUE(wait_until_settled());
  nodes_[1].report.disks[2].info = {.store_id = 7};
  ASSERT_TRUE(wait_until_settled());
  EXPECT_GE((count_disk_slots(get_map())[{1, 2}]), 19);
}

TEST_F(MembershipTest, DiskThatAReplacementLacksIsNotReportedAsFailed) {
  start_cluster(12);
  kill_node(nodes_[5]);
  nodes_[5].report.disks.pop_back();
  for (DiskReport& disk : nodes_[5].report.disks) disk.info.store_id += 1000;
  nodes_[5].identity.store.is_declared_empty = true;
  start_node(nodes_[5]);
  ASSERT_TRUE(wait_until([&] { return nodes_[5].node->is_registered(); }, 1s));
  ASSERT_TRUE(wait_until_settled());
  EXPECT_THAT(get_status().failed_disks, testing::IsEmpty());
}

TEST_F(MembershipTest, RefusesASecondProcessWhileTheFirstRuns) {
  start_cluster(10);
  const Epoch epoch = get_map().epoch;
  const NodeHost& duplicate = add_node(3);
  simulator_.run_for(5s);
  kill_controller(wait_for_leader());
  simulator_.run_for(5s);
  EXPECT_FALSE(duplicate.node->is_registered());
  EXPECT_EQ(get_map().epoch, epoch);
}

TEST_F(MembershipTest, SupersededProcessDoesNotTakeItsIdBack) {
  start_cluster(10);
  nodes_[3].process->pause();
  NodeHost& successor = add_node(3);
  kill_node(successor);
  successor.identity.store.is_declared_empty = true;
  start_node(successor);
  ASSERT_TRUE(wait_until([&] { return successor.node->is_registered(); }, 2s));
  const Epoch boot_epoch = get_map().nodes[3].boot_epoch;
  kill_node(successor);
  nodes_[3].process->resume();
  simulator_.run_for(5s);
  EXPECT_FALSE(nodes_[3].node->is_registered());
  EXPECT_EQ(get_map().nodes[3].boot_epoch, boot_epoch);
}

TEST_F(MembershipTest, IgnoresANodeOfAnotherCluster) {
  config_.out_timeout = 60s;
  start_cluster(10);
  const NodeInfo before = get_map().nodes[3];
  kill_node(nodes_[3]);
  nodes_[3].identity.store.map_cursor.cluster_id = get_map().cluster_id + 1;
  ++nodes_[3].report.disks[0].info.store_id;
  start_node(nodes_[3]);
  simulator_.run_for(5s);
  EXPECT_FALSE(nodes_[3].node->is_registered());
  EXPECT_EQ(get_map().nodes[3].disks, before.disks);
  EXPECT_TRUE(has_initial_placement());
}

TEST_F(MembershipTest, ControllerWithAWrongKeyPrefixTakesNoNodeAway) {
  start_cluster(10);
  const std::uint64_t cluster_id = get_map().cluster_id;
  const std::size_t index = wait_for_leader();
  kill_controller(index);
  config_.key_prefix = "/other/";
  start_controller(index);
  for (int step = 0; step < 200; ++step) {
    simulator_.run_for(50ms);
    for (NodeHost& host : nodes_) ASSERT_TRUE(host.node->get_maps().get_refusal().ok());
  }
  ASSERT_EQ(get_map().cluster_id, cluster_id);
  EXPECT_TRUE(has_initial_placement());
}

TEST_F(MembershipTest, DrainsAndRemovesANode) {
  start_cluster(10);
  const auto change_node = [&](NodeId id, NodeAction action) {
    return simulator_.run_task(admin_.change_node(id, action));
  };
  EXPECT_TRUE(absl::IsNotFound(change_node(10, NodeAction::kDrain)));
  EXPECT_THAT(get_message(change_node(2, NodeAction::kRemove)),
              testing::HasSubstr("still holds " + std::to_string(count_slots_on_node(get_map(), 2)) + " slots"));
  ASSERT_TRUE(change_node(2, NodeAction::kDrain).ok());
  EXPECT_THAT(get_message(change_node(3, NodeAction::kDrain)), testing::HasSubstr("would leave 8 nodes"));
  simulator_.run_for(300ms);
  EXPECT_GT(get_status().moving_slot_count, 0);
  EXPECT_EQ(get_status().groups_by_missing_count[0], get_status().group_count);
  ASSERT_TRUE(wait_until_settled());
  EXPECT_EQ(simulator_.run_task(admin_.list_nodes())->at(2).slot_count, 0);
  EXPECT_THAT(get_message(change_node(2, NodeAction::kRemove)), testing::HasSubstr("stop it first"));
  kill_node(nodes_[2]);
  simulator_.run_for(1500ms);
  ASSERT_TRUE(change_node(2, NodeAction::kRemove).ok());
  EXPECT_EQ(simulator_.run_task(admin_.list_nodes())->size(), 9);
}

TEST_F(MembershipTest, PausesRebalancing) {
  start_cluster(10);
  ASSERT_TRUE(simulator_.run_task(admin_.set_rebalance_paused(true)).ok());
  add_node(10);
  simulator_.run_for(3s);
  EXPECT_TRUE(has_initial_placement());
  ASSERT_TRUE(simulator_.run_task(admin_.set_rebalance_paused(false)).ok());
  ASSERT_TRUE(wait_until_settled());
  EXPECT_LE(get_spread(count_disk_slots(get_map())), 1);
}

TEST_F(MembershipTest, PauseStopsMovesToANewRackButNotThoseOfADrain) {
  start_cluster(12);
  const auto restart_in_rack = [&](NodeHost& host) {
    kill_node(host);
    host.identity.rack = "rack" + std::to_string(host.identity.id / 3);
    start_node(host);
  };
  ASSERT_TRUE(simulator_.run_task(admin_.set_rebalance_paused(true)).ok());
  for (NodeId node = 12; node < 15; ++node) add_node(node);
  for (NodeHost& host : nodes_) restart_in_rack(host);
  simulator_.run_for(10s);
  ASSERT_EQ(get_map().nodes[14].rack, "rack4");
  EXPECT_TRUE(has_initial_placement());

  const auto count_slots = [&](NodeId node) { return simulator_.run_task(admin_.list_nodes())->at(node).slot_count; };
  ASSERT_TRUE(simulator_.run_task(admin_.change_node(0, NodeAction::kDrain)).ok());
  EXPECT_TRUE(wait_until([&] { return count_slots(0) == 0; }, 60s));
  ASSERT_TRUE(simulator_.run_task(admin_.set_rebalance_paused(false)).ok());
  EXPECT_TRUE(wait_until_settled());
}

TEST_F(MembershipTest, ThreeOfFourteenNodesAreAMassFailure) {
  start_cluster(14);
  for (NodeId node = 0; node < 3; ++node) kill_node(nodes_[node]);
  simulator_.run_for(5 * config_.out_timeout);
  EXPECT_TRUE(get_status().is_mass_failure);
  EXPECT_EQ(get_status().out_node_count, 0);
}

// A node of version 0.5.0 reports neither a write count nor its processes.
TEST_F(MembershipTest, OldNodeThatCrashedBeforeItStoredItsRegistrationIsCurrent) {
  start_cluster(9);
  for (NodeHost& host : nodes_)
    host.identity.store.map_cursor = host.node->get_maps().get_feed().get_history().get_cursor();
  for (int count = 0; count < 2; ++count) {
    for (NodeHost& host : nodes_) {
      kill_node(host);
      start_node(host);
    }
    simulator_.run_for(2s);
  }
  EXPECT_EQ(get_status().up_node_count, 9);
  EXPECT_TRUE(has_initial_placement());
}

TEST_F(MembershipTest, AdvancesTheCollectionEpochs) {
  config_.write_timeout = 10s;
  start_cluster(10);
  const Epoch epoch = get_map().epoch;
  simulator_.run_for(5s);
  kill_controller(wait_for_leader());
  simulator_.run_for(4s);
  EXPECT_EQ(get_map().min_write_epoch, 0);
  simulator_.run_for(2s);
  EXPECT_EQ(get_map().min_write_epoch, epoch);
  for (int id = 1; id < 10; ++id) nodes_[id].report.swept_epoch = epoch;
  simulator_.run_for(1s);
  EXPECT_EQ(get_map().tombstone_epoch, 0);
  nodes_[0].report.swept_epoch = epoch;
  simulator_.run_for(1s);
  EXPECT_EQ(get_map().tombstone_epoch, epoch);
  simulator_.run_for(10s);
  EXPECT_GT(get_map().min_write_epoch, epoch);
}

}  // namespace
}  // namespace tierq
