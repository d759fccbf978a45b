#include <gtest/gtest.h>

#include "server/controller/membership/membership.h"

namespace tierq {
namespace {

// One group on nodes 0 to 8, whose slot 0 has moved from node 0 to node 9. Nodes 10 and 11 are no members, and 11 is
// stopped. These are the cases of spec/retirement.pml.
class SubstituteTest : public testing::Test {
 protected:
  SubstituteTest() {
    for (NodeId id = 0; id < 12; ++id)
      editor_.edit_node(id) = {.address = "node", .up = id != 11, .disks = {DiskInfo{}}, .process_id = 1};
    for (NodeId id = 0; id < kGroupSize; ++id) editor_.edit_group(0).disks[id] = {id, 0};
    editor_.assign_slot(0, 0, {9, 0});
    editor_.take_delta();
    for (NodeId id = 0; id < 11; ++id) store_report(id, {});
  }

  void store_report(NodeId node, NodeReport report) {
    report.map_epoch = editor_.get_map().epoch;
    report.disks.resize(1);
    reports_.store_report(node, 1, ++sequence_, std::move(report));
  }

  bool is_migration_source_kept() {
    clear_finished_backfills(editor_, reports_);
    return editor_.get_map().groups[0].has_backfill(0);
  }

  bool try_removal() { return apply_node_action(editor_, reports_, 11, NodeAction::kRemove).ok(); }

  MapEditor editor_{ClusterMap{}};
  ReportTable reports_{editor_.get_map()};
  std::uint64_t sequence_ = 0;
};

TEST_F(SubstituteTest, KeepsEveryCopyWhileAMemberIsAnotherSlotsSubstitute) {
  store_report(1, {.incomplete_groups = {0}, .substitute_nodes = {9}});
  EXPECT_TRUE(is_migration_source_kept());
  EXPECT_FALSE(try_removal());
  store_report(1, {.incomplete_groups = {0}, .substitute_nodes = {10}});
  EXPECT_FALSE(is_migration_source_kept());
  EXPECT_TRUE(try_removal());
}

TEST_F(SubstituteTest, KeepsEveryCopyWhileAMemberIsAnotherSlotsMigrationSource) {
  editor_.edit_group(0).backfills.push_back({.slot = 1, .source = {9, 0}});
  store_report(1, {.incomplete_groups = {0}});
  EXPECT_TRUE(is_migration_source_kept());
  EXPECT_FALSE(try_removal());
}

TEST_F(SubstituteTest, RefusesARemovalWhileAMembersShardsAreUnknown) {
  store_report(1, {.incomplete_groups = {0}, .unlisted_groups = {0}});
  EXPECT_FALSE(try_removal());
  store_report(1, {});
  editor_.edit_node(1).up = false;
  EXPECT_FALSE(try_removal());
  editor_.edit_node(1).up = true;
  EXPECT_TRUE(try_removal());
}

}  // namespace
}  // namespace tierq
