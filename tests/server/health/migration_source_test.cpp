#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "server/controller/membership/membership.h"

namespace tierq {
namespace {

// One group on nodes 0 to 8. Node 9 is free, and node 10 is stopped. Every node has reported that it is complete.
class MigrationSourceTest : public testing::Test {
 protected:
  MigrationSourceTest() {
    for (NodeId id = 0; id < 11; ++id)
      editor_.edit_node(id) = {.address = "node", .up = id != 10, .disks = {DiskInfo{}}, .process_id = 1};
    for (NodeId id = 0; id < kGroupSize; ++id) editor_.edit_group(0).disks[id] = {id, 0};
    editor_.take_delta();
    for (NodeId id = 0; id < 10; ++id) store_report(id, {});
  }

  void store_report(NodeId node, NodeReport report) {
    report.map_epoch = map_.epoch;
    report.disks.resize(1);
    reports_.store_report(node, 1, ++sequence_, std::move(report));
  }

  // Moves slot 0 to node 9.
  void drain_first_node() {
    editor_.edit_node(0).draining = true;
    SlotPlanner(editor_, reports_, 1, random_).move_misplaced_members();
    editor_.take_delta();
    ASSERT_EQ(map_.groups[0].disks[0].node, 9);
    ASSERT_FALSE(map_.is_rebuilding(map_.groups[0], 0));
  }

  MapEditor editor_{ClusterMap{}};
  const ClusterMap& map_ = editor_.get_map();
  ReportTable reports_{map_};
  Random random_{1};
  std::uint64_t sequence_ = 0;
};

TEST_F(MigrationSourceTest, NodeThatReturnsAfterOutTimeoutIsNoCompleteSource) {
  editor_.edit_node(0).up = false;
  editor_.edit_node(0).out = true;
  SlotPlanner(editor_, reports_, 1, random_).replace_lost_members({});
  ASSERT_EQ(map_.groups[0].disks[0].node, 9);
  editor_.edit_node(0).up = true;
  editor_.edit_node(0).out = false;
  EXPECT_TRUE(map_.is_rebuilding(map_.groups[0], 0));
}

TEST_F(MigrationSourceTest, SourceDoesNotReplaceTheShardsOfAnEmptiedTarget) {
  drain_first_node();
  store_report(9, {.disks = {{.info = {.store_id = 7}}}});
  ASSERT_EQ(update_disks(editor_, reports_).size(), 1);
  EXPECT_TRUE(map_.is_rebuilding(map_.groups[0], 0));
}

TEST_F(MigrationSourceTest, RefusesARemovalWhileATargetHasNotListedItsShards) {
  drain_first_node();
  store_report(9, {.incomplete_groups = {0}, .unlisted_groups = {0}});
  EXPECT_FALSE(apply_node_action(editor_, reports_, 10, NodeAction::kRemove).ok());
  store_report(9, {.incomplete_groups = {0}});
  EXPECT_TRUE(apply_node_action(editor_, reports_, 10, NodeAction::kRemove).ok());
}

class KnownIssueMigrationSource : public MigrationSourceTest {};

// The node has the slot's records, but a salvage does not count it.
TEST_F(KnownIssueMigrationSource, IsASourceDuringAMoveWithinItsNode) {
  editor_.edit_node(0).disks.resize(2);
  editor_.assign_slot(0, 0, {0, 1});
  editor_.edit_group(0).backfills.at(0).is_source_complete = true;
  editor_.take_delta();
  store_report(0, {.unsynced_groups = {0}, .incomplete_groups = {0}});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_source(map_, reports_, 0, 0)), "has_source");
}

}  // namespace
}  // namespace tierq
