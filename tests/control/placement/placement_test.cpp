#include <gtest/gtest.h>

#include "base/codec.h"
#include "control/placement/group_creation.h"
#include "control/placement/group_quorum.h"
#include "control/placement/map_checks.h"
#include "control/placement/quorums.h"
#include "control/placement/slot_planner.h"

namespace tierq {
namespace {

constexpr std::uint32_t kMaxMovesPerDisk = 8;

// A map whose members are synced unless they have a backfill entry.
class PlacementTest : public testing::Test, public MemberReports {
 protected:
  [[nodiscard]] bool is_synced(GroupId group, std::size_t slot) const override {
    return are_targets_synced_ || !get_map().groups[group].has_backfill(slot);
  }
  [[nodiscard]] bool is_complete(GroupId group, std::size_t slot) const override {
    return !get_map().groups[group].has_backfill(slot);
  }
  [[nodiscard]] bool is_full(DiskId disk) const override { return full_disks_.contains(disk); }
  [[nodiscard]] double get_relative_speed(DiskId disk) const override { return slow_disks_.contains(disk) ? 0.1 : 1; }
  [[nodiscard]] double get_background_speed(DiskId disk) const override {
    return get_relative_speed(disk) * (busy_disks_.contains(disk) ? 0.15 : (idle_nodes_.contains(disk.node) ? 1 : 0.4));
  }
  [[nodiscard]] const ClusterMap& get_map() const { return editor_.get_map(); }

  void add_nodes(int count, std::size_t disk_count = 12, int rack_count = 0) {
    for (int index = 0; index < count; ++index) {
      const auto id = static_cast<NodeId>(get_map().nodes.size());
      NodeInfo& node = editor_.edit_node(id);
      node.cell = select_cell(get_map());
      node.address = "node" + std::to_string(id);
      node.rack = rack_count == 0 ? "" : "rack" + std::to_string(id % rack_count);
      node.up = true;
      node.disks.resize(disk_count);
    }
  }

  void create_map(std::uint32_t scatter_width = 0) {
    create_groups(editor_, 100, scatter_width, random_);
    editor_.take_delta();
  }

  void set_out(NodeId id, bool out) {
    editor_.edit_node(id).up = !out;
    editor_.edit_node(id).out = out;
  }

  std::size_t plan_epoch() {
    SlotPlanner planner(editor_, *this, kMaxMovesPerDisk, random_);
    planner.replace_lost_members({});
    planner.move_misplaced_members();
    planner.balance_disks();
    editor_.take_delta();
    return planner.get_move_count();
  }

  // Plans epochs and finishes a random half of the running moves after each. Returns the number of moves.
  std::size_t run_moves() {
    std::size_t move_count = 0;
    for (int round = 0; round < 2000; ++round) {
      move_count += plan_epoch();
      bool is_moving = false;
      for (GroupId id = 0; id < get_map().groups.size(); ++id) {
        if (get_map().groups[id].backfills.empty()) continue;
        is_moving = true;
        if (random_.draw_bool(0.5)) editor_.edit_group(id).backfills.clear();
      }
      if (is_moving) continue;
      EXPECT_TRUE(has_distinct_nodes(get_map()));
      return move_count;
    }
    ADD_FAILURE() << "the moves did not end";
    return move_count;
  }

  [[nodiscard]] std::map<DiskId, int> count_incoming_slots() const {
    std::map<DiskId, int> counts;
    for (const Group& group : get_map().groups) {
      for (const Backfill& backfill : group.backfills) ++counts[group.disks[backfill.slot]];
    }
    return counts;
  }

  void assign_zones(const std::function<int(NodeId)>& get_zone) {
    for (std::size_t index = 0; index < get_map().nodes.size(); ++index) {
      const auto id = static_cast<NodeId>(index);
      editor_.edit_node(id).zone = std::to_string(get_zone(id));
    }
  }

  [[nodiscard]] int get_max_members_per_rack() const { return get_max_members(&NodeInfo::rack); }

  [[nodiscard]] int get_max_members(std::string NodeInfo::* label) const {
    int maximum = 0;
    for (const Group& group : get_map().groups) {
      std::map<std::string, int> counts;
      for (const DiskId disk : group.disks) maximum = std::max(maximum, ++counts[get_map().nodes[disk.node].*label]);
    }
    return maximum;
  }

  [[nodiscard]] std::size_t count_peers(NodeId node) const {
    std::set<NodeId> nodes;
    for (const Group& group : get_map().groups) {
      if (std::ranges::count(group.disks, node, &DiskId::node) == 0) continue;
      for (const DiskId disk : group.disks) nodes.insert(disk.node);
    }
    return nodes.size() - 1;
  }

  [[nodiscard]] int get_slot_spread() const { return get_spread(count_disk_slots(get_map())); }

  MapEditor editor_{{}};
  Random random_{1};
  std::set<DiskId> full_disks_;
  std::set<DiskId> slow_disks_;
  std::set<DiskId> busy_disks_;
  std::set<NodeId> idle_nodes_;
  bool are_targets_synced_ = false;
};

TEST_F(PlacementTest, SlotsFollowTheProductOfSizeAndSpeedFactor) {
  add_nodes(24, 3);
  for (NodeId node = 0; node < 24; ++node) {
    const std::uint64_t size = (node % 2 == 0 ? 1 : 2) * kGiB;
    editor_.edit_node(node).disk_weights = {{size}, {4 * size}, {2 * size, 0.5F}};
  }
  create_map();
  const auto expect_proportional_counts = [&] {
    const DiskValues weights = compute_disk_weights(get_map());
    const std::map<DiskId, int> counts = count_disk_slots(get_map());
    double total_weight = 0;
    for (const auto& [disk, count] : counts) total_weight += weights[disk.node][disk.index];
    for (const auto& [disk, count] : counts)
      EXPECT_NEAR(count, 7200 * weights[disk.node][disk.index] / total_weight, 1.01);
  };
  expect_proportional_counts();
  EXPECT_NEAR(count_disk_slots(get_map()).at({1, 1}), 8 * count_disk_slots(get_map()).at({0, 2}), 9);
  EXPECT_EQ(run_moves(), 0);

  set_out(1, true);
  run_moves();
  expect_proportional_counts();
}

class CreationTest : public PlacementTest, public testing::WithParamInterface<int> {};

TEST_P(CreationTest, BalancesDisksAndNeedsNoRebalancing) {
  add_nodes(GetParam());
  create_map();
  EXPECT_EQ(get_map().groups.size(), divide_rounding_up(GetParam() * 1200, 9));
  EXPECT_TRUE(has_distinct_nodes(get_map()));
  EXPECT_LE(get_slot_spread(), 1);
  EXPECT_EQ(get_map().groups.back().join_epochs.back(), get_map().creation_epoch);
  EXPECT_GE(count_peers(0), (GetParam() - 1) * 95 / 100);
  EXPECT_EQ(run_moves(), 0);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, CreationTest, testing::Values(9, 10, 18, 61, 1000));

TEST_F(PlacementTest, SpreadsTheRepairOfALargeClusterEvenlyOverTheDisks) {
  constexpr int kNodeCount = 600;
  add_nodes(kNodeCount);
  create_map();
  set_out(0, true);
  ASSERT_EQ(plan_epoch(), 1200);
  std::map<DiskId, int> source_counts;
  for (const Group& group : get_map().groups) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (!group.backfills.empty() && !group.has_backfill(slot)) ++source_counts[group.disks[slot]];
    }
  }

  // On random disks, 38% of the 9,600 sources would share their disk with two or more others.
  int crowded_count = 0;
  for (const auto& [disk, count] : source_counts) crowded_count += count > 2 ? count : 0;
  EXPECT_LT(crowded_count, 9600 / 5);

  // Every disk that is not a source is a target.
  std::map<DiskId, int> used_disks = count_incoming_slots();
  used_disks.merge(source_counts);
  EXPECT_EQ(used_disks.size(), (kNodeCount - 1) * 12);
}

TEST_F(PlacementTest, BalancesNodesWithDifferentDiskCounts) {
  add_nodes(10, 4);
  add_nodes(10, 12);
  add_nodes(10, 24);
  create_map();
  EXPECT_LE(get_slot_spread(), 1);
}

TEST_F(PlacementTest, FillsAnOversizedNodeUpToOneSlotPerGroup) {
  add_nodes(1, 60);
  add_nodes(11, 2);
  create_map();
  EXPECT_TRUE(has_distinct_nodes(get_map()));
  const auto group_count = static_cast<double>(get_map().groups.size());
  for (const auto& [disk, count] : count_disk_slots(get_map())) {
    EXPECT_NEAR(count, disk.node == 0 ? group_count / 60 : group_count * 8 / 22, 1);
  }
  EXPECT_EQ(run_moves(), 0);
}

TEST_F(PlacementTest, UsesDistinctRacksThroughRepairAndExpansion) {
  add_nodes(48, 4, 12);
  create_map();
  EXPECT_EQ(get_max_members_per_rack(), 1);
  set_out(5, true);
  run_moves();
  add_nodes(6, 4, 12);
  run_moves();
  EXPECT_EQ(get_max_members_per_rack(), 1);
  EXPECT_LE(get_slot_spread(), 2);
}

TEST_F(PlacementTest, UnequalZonesHoldThreeMembersEachInDistinctRacks) {
  add_nodes(48, 4, 12);
  assign_zones([](NodeId id) { return std::min(id % 12 / 3, 2); });
  create_map();
  EXPECT_EQ(run_moves(), 0);
  set_out(5, true);
  run_moves();
  EXPECT_EQ(get_max_members(&NodeInfo::zone), 3);
  EXPECT_EQ(get_max_members_per_rack(), 1);
}

TEST_F(PlacementTest, EachCellSpansTheZones) {
  add_nodes(45, 2);
  assign_zones([](NodeId id) { return id % 3; });
  create_map(/*scatter_width=*/14);
  EXPECT_EQ(get_max_members(&NodeInfo::zone), 3);
  EXPECT_LE(get_slot_spread(), 1);
}

TEST_F(PlacementTest, ZonesAreSpreadAfterTheirLabellingAndAfterTheReturnOfOne) {
  add_nodes(36, 2, 12);
  create_map();
  assign_zones([](NodeId id) { return id % 3; });
  for (const bool is_out : {false, true, false}) {
    for (NodeId id = 0; id < 36; id += 3) set_out(id, is_out);
    are_targets_synced_ = is_out;
    run_moves();
    if (is_out) continue;
    EXPECT_EQ(get_max_members(&NodeInfo::zone), 3);
    EXPECT_EQ(get_max_members_per_rack(), 1);
    EXPECT_LE(get_slot_spread(), 2);
  }
}

TEST_F(PlacementTest, SpreadsOverFewRacksAsFarAsPossible) {
  add_nodes(30, 4, 3);
  create_map();
  EXPECT_EQ(get_max_members_per_rack(), 3);
  EXPECT_LE(get_slot_spread(), 1);
}

TEST_F(PlacementTest, RestoresDistinctRacksWhenARackReturns) {
  add_nodes(18, 4, 9);
  create_map();
  for (const bool out : {true, false}) {
    set_out(0, out);
    set_out(9, out);
    run_moves();
    EXPECT_EQ(get_max_members_per_rack(), out ? 2 : 1);
  }
  EXPECT_LE(get_slot_spread(), 2);
}

TEST_F(PlacementTest, KeepsToTheScatterWidthThroughRepair) {
  add_nodes(200, 4);
  create_map(40);
  EXPECT_EQ(count_peers(0), 39);
  EXPECT_LE(get_slot_spread(), 1);
  set_out(0, true);
  plan_epoch();
  EXPECT_EQ(count_incoming_slots().size(), 39 * 4);
  run_moves();
  for (NodeId node = 1; node < 200; node += 7) EXPECT_LE(count_peers(node), 40);
  add_nodes(11, 4);
  run_moves();
  EXPECT_LE(get_slot_spread(), 2);
}

TEST_F(PlacementTest, AddsNoNodeToACellWithoutSlots) {
  add_nodes(22, 1);
  create_map(10);
  for (NodeId node = 0; node < 22; ++node) {
    if (get_map().nodes[node].cell == 0) editor_.edit_node(node).draining = true;
  }
  run_moves();
  add_nodes(11, 1);
  run_moves();
  for (NodeId node = 22; node < 33; ++node) EXPECT_GE(count_slots_on_node(get_map(), node), 95) << "node " << node;
}

TEST_F(PlacementTest, SpreadsALostNodeOverAllDisksInOneEpoch) {
  add_nodes(18);
  create_map();
  set_out(3, true);
  plan_epoch();
  EXPECT_EQ(count_slots_on_node(get_map(), 3), 0);
  EXPECT_EQ(count_incoming_slots().size(), 17 * 12);
  EXPECT_LE(get_spread(count_incoming_slots()), 2);
  EXPECT_LE(run_moves(), 20);
  EXPECT_LE(get_slot_spread(), 1);
}

TEST_F(PlacementTest, RepairsOntoASlowDiskOnlyIfThereIsNoOther) {
  add_nodes(10, 2);
  create_map();
  slow_disks_ = {{0, 0}, {1, 0}, {1, 1}};
  set_out(9, true);
  SlotPlanner(editor_, *this, kMaxMovesPerDisk, random_).replace_lost_members({});
  EXPECT_EQ(count_slots_on_node(get_map(), 9), 0);
  EXPECT_FALSE(count_incoming_slots().contains({0, 0}));
  EXPECT_TRUE(count_incoming_slots().contains({1, 0}));
}

TEST_F(PlacementTest, DoesNotRepairOntoDisksThatTenantsSaturate) {
  add_nodes(30, 2);
  create_map();
  busy_disks_ = {{0, 0}, {1, 0}, {1, 1}};
  set_out(9, true);
  SlotPlanner(editor_, *this, kMaxMovesPerDisk, random_).replace_lost_members({});
  EXPECT_EQ(count_slots_on_node(get_map(), 9), 0);
  for (const DiskId disk : busy_disks_) EXPECT_FALSE(count_incoming_slots().contains(disk));
}

TEST_F(PlacementTest, DoesNotRepairOntoNodesThatTenantsAvoid) {
  add_nodes(200);
  create_map();
  idle_nodes_ = {1, 2, 3, 4, 5};
  set_out(0, true);
  ASSERT_EQ(plan_epoch(), 1200);
  const auto is_on_idle_node = [&](const auto& entry) { return idle_nodes_.contains(entry.first.node); };
  // An even spread would give them 30 slots.
  EXPECT_LT(std::ranges::count_if(count_incoming_slots(), is_on_idle_node), 10);
}

TEST_F(PlacementTest, ReplacesASyncedTargetThatSlowsDownAtMostTwice) {
  add_nodes(30, 2);
  create_map();
  const Group& group = get_map().groups[0];
  set_out(group.disks[0].node, true);
  plan_epoch();
  const auto is_slow_target_replaced = [&] {
    slow_disks_ = {group.disks[0]};
    SlotPlanner(editor_, *this, kMaxMovesPerDisk, random_).replace_slow_targets();
    editor_.take_delta();
    return !slow_disks_.contains(group.disks[0]);
  };
  EXPECT_FALSE(is_slow_target_replaced());
  are_targets_synced_ = true;
  EXPECT_TRUE(is_slow_target_replaced());
  EXPECT_TRUE(is_slow_target_replaced());
  EXPECT_FALSE(is_slow_target_replaced());
}

TEST_F(PlacementTest, DoesNotConcentrateRepairOnAnEmptyNode) {
  add_nodes(30);
  create_map();
  add_nodes(1);
  set_out(3, true);
  plan_epoch();
  EXPECT_LE(count_slots_on_node(get_map(), 30), 12 * kMaxMovesPerDisk);
}

TEST_F(PlacementTest, MovesAFailedDiskWithinItsNodeIfThereIsNoOther) {
  add_nodes(9);
  create_map();
  editor_.edit_node(2).disks[5].failed = true;
  run_moves();
  EXPECT_FALSE(count_disk_slots(get_map()).contains({2, 5}));
}

TEST_F(PlacementTest, LetsTwoMembersJoinAtMost) {
  add_nodes(14);
  create_map();
  const ClusterMap before = get_map();
  for (NodeId node = 0; node < 4; ++node) set_out(node, true);
  plan_epoch();
  for (GroupId id = 0; id < before.groups.size(); ++id) {
    const auto lost_count = std::ranges::count_if(before.groups[id].disks, [](DiskId disk) { return disk.node < 4; });
    ASSERT_EQ(get_map().groups[id].backfills.size(), std::min<std::size_t>(lost_count, 2));
  }
}

TEST_F(PlacementTest, ReplacesTwoOfThreeMembersThatAreLostBeforeTheyAreComplete) {
  add_nodes(14);
  create_map();
  const Group group = get_map().groups[0];
  for (std::size_t slot = 0; slot < 3; ++slot) {
    editor_.assign_slot(0, slot, group.disks[slot]);
    set_out(group.disks[slot].node, true);
  }
  plan_epoch();
  EXPECT_EQ(std::ranges::count_if(get_map().groups[0].disks, [&](DiskId disk) { return get_map().is_disk_lost(disk); }),
            1);
}

TEST_F(PlacementTest, AZoneWithOneRackDoesNotRaiseTheRackLimitOfTheOthers) {
  add_nodes(20, 1, 5);
  assign_zones([](NodeId id) { return id % 5 / 2; });
  create_map();
  add_nodes(2, 1);
  for (const NodeId id : {20, 21}) {
    editor_.edit_node(id).rack = "rack0";
    editor_.edit_node(id).zone = "0";
  }
  EXPECT_GT(run_moves(), 0);
  for (const Group& group : get_map().groups) {
    std::map<std::string, int> counts;
    for (const DiskId disk : group.disks) ++counts[get_map().nodes[disk.node].rack];
    for (const auto& [rack, count] : counts) ASSERT_LE(count, rack == "rack4" ? 3 : 2) << rack;
  }
}

// The nodes of zone `z` are those with `id % 3 == z`. Members vote at once, and never rebuild a shard.
class TemporaryMemberTest : public PlacementTest {
 protected:
  void create_zones(int node_count) {
    add_nodes(node_count, 1);
    assign_zones([](NodeId id) { return id % 3; });
    create_map();
    are_targets_synced_ = true;
  }

  void set_zone_up(int zone, bool is_up) {
    for (std::size_t id = zone; id < get_map().nodes.size(); id += 3)
      editor_.edit_node(static_cast<NodeId>(id)).up = is_up;
  }

  void plan_temporary_members() {
    std::set<NodeId> absent_nodes;
    for (std::size_t id = 0; id < get_map().nodes.size(); ++id) {
      if (!get_map().nodes[id].up) absent_nodes.insert(static_cast<NodeId>(id));
    }
    SlotPlanner planner(editor_, *this, kMaxMovesPerDisk, random_);
    planner.release_temporary_members();
    planner.appoint_temporary_members(absent_nodes);
    editor_.take_delta();
  }

  // Plans epochs, and finishes the moves that each has started.
  void return_slots() {
    for (int round = 0; round < 100; ++round) {
      plan_temporary_members();
      for (GroupId id = 0; id < get_map().groups.size(); ++id) {
        const Group group = get_map().groups[id];
        std::erase_if(editor_.edit_group(id).backfills,
                      [&](const Backfill& backfill) { return !group.is_temporary(backfill.slot); });
      }
    }
  }

  [[nodiscard]] std::size_t count_writable_groups() const {
    return count_groups_with_quorum(get_map(), kCommitQuorum, [&](NodeId node) { return get_map().nodes[node].up; });
  }
};

TEST_F(TemporaryMemberTest, EverySlotReturnsAfterTheOutagesOfTwoZones) {
  create_zones(18);
  const std::vector<Group> groups = get_map().groups;
  for (const int zone : {0, 1}) {
    set_zone_up(zone, false);
    plan_temporary_members();
    EXPECT_EQ(count_writable_groups(), groups.size());
    set_zone_up(zone, true);
  }
  return_slots();
  for (GroupId id = 0; id < groups.size(); ++id) ASSERT_EQ(get_map().groups[id].disks, groups[id].disks) << id;
}

TEST_F(TemporaryMemberTest, ADrainedNodeIsTheLastChoice) {
  create_zones(12);
  for (const NodeId id : {1, 2}) editor_.edit_node(id).draining = true;
  run_moves();
  ASSERT_EQ(count_slots_on_node(get_map(), 1) + count_slots_on_node(get_map(), 2), 0);
  const ClusterMap drained_map = get_map();
  set_zone_up(0, false);
  plan_temporary_members();
  EXPECT_EQ(count_writable_groups(), get_map().groups.size());

  editor_ = MapEditor(drained_map);
  editor_.edit_node(2).draining = false;
  set_zone_up(0, false);
  plan_temporary_members();
  EXPECT_EQ(count_writable_groups(), get_map().groups.size());
  EXPECT_EQ(count_slots_on_node(get_map(), 1), 0);
}

TEST_F(TemporaryMemberTest, ReplacesOneOfThreeAbsentMembersThatWereRebuilding) {
  create_zones(12);
  const Group group = get_map().groups[0];
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (group.disks[slot].node % 3 == 0) editor_.assign_slot(0, slot, group.disks[slot]);
  }
  set_zone_up(0, false);
  plan_temporary_members();
  EXPECT_EQ(count_writable_groups(), get_map().groups.size());
}

TEST_F(PlacementTest, KeepsEveryMigrationSourceOfASlot) {
  add_nodes(12);
  create_map();
  const DiskId first = get_map().groups[0].disks[0];
  set_out(first.node, true);
  plan_epoch();
  const DiskId second = get_map().groups[0].disks[0];
  set_out(second.node, true);
  plan_epoch();
  EXPECT_EQ(get_map().groups[0].backfills, (std::vector<Backfill>{{0, first, false}, {0, second, false}}))
      << "the first holder lacks the writes that went to the second";
}

class ExpansionTest : public PlacementTest, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(ExpansionTest, MovesNearTheMinimumAndEndsBalanced) {
  const auto [old_count, new_count] = GetParam();
  add_nodes(old_count);
  create_map();
  add_nodes(new_count);
  const double minimum = 9.0 * static_cast<double>(get_map().groups.size()) * new_count / (old_count + new_count);
  const double ratio = static_cast<double>(run_moves()) / minimum;
  RecordProperty("moves_over_minimum", std::to_string(ratio));
  EXPECT_LE(ratio, 1.03);
  EXPECT_LE(get_slot_spread(), 1);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ExpansionTest,
                         testing::Values(std::pair(9, 1), std::pair(18, 6), std::pair(10, 20), std::pair(60, 1),
                                         std::pair(120, 12)));

TEST_F(PlacementTest, RebalancesOnlyHealthyGroupsWithinTheLimits) {
  add_nodes(18);
  create_map();
  add_nodes(2);
  editor_.edit_node(0).up = false;
  full_disks_.insert({18, 0});
  EXPECT_EQ(plan_epoch(), 23 * kMaxMovesPerDisk);
  EXPECT_EQ(plan_epoch(), 0);
  EXPECT_FALSE(count_incoming_slots().contains({18, 0}));
  for (const Group& group : get_map().groups) {
    const bool has_down_member = std::ranges::count(group.disks, 0, &DiskId::node) > 0;
    ASSERT_LE(group.backfills.size(), has_down_member ? 0 : 1);
  }
}

TEST_F(PlacementTest, DrainsANodeWithFewExtraMoves) {
  add_nodes(18);
  create_map();
  editor_.edit_node(7).draining = true;
  const std::size_t slot_count = count_slots_on_node(get_map(), 7);
  EXPECT_LE(run_moves(), slot_count * 11 / 10);
  EXPECT_EQ(count_slots_on_node(get_map(), 7), 0);
  EXPECT_LE(get_slot_spread(), 1);
}

TEST_F(PlacementTest, DeltasAndSnapshotsReproduceTheMap) {
  add_nodes(12);
  create_map();
  ClusterMap copy = get_map();
  set_out(1, true);
  SlotPlanner(editor_, *this, kMaxMovesPerDisk, random_).replace_lost_members({});
  MapDelta delta = *editor_.take_delta();
  MapDelta invalid_delta = delta;
  invalid_delta.groups.back().group.disks[0].index = 12;
  EXPECT_FALSE(apply_delta(copy, invalid_delta));
  ASSERT_TRUE(apply_delta(copy, delta));
  EXPECT_FALSE(apply_delta(copy, delta));
  EXPECT_EQ(wire::encode(copy), wire::encode(get_map()));
  const Bytes snapshot = encode_map(copy);
  EXPECT_EQ(wire::encode(*decode_map(snapshot)), wire::encode(copy));
  EXPECT_FALSE(decode_map(snapshot.substr(0, snapshot.size() - 1)));
  EXPECT_FALSE(decode_map(snapshot.substr(0, snapshot.size() - 1) + '\x7f'));
}

}  // namespace
}  // namespace tierq
