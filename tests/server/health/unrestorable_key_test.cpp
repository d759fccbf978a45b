#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "server/health/health_fixture.h"
#include "server/node/repair/membership_table.h"
#include "storage/campaign/operator_mistakes.h"
#include "storage/campaign/shard_damage.h"

namespace tierq {
namespace {

// One group on nine nodes.
class LostObjectTest : public HealthFixture {
 protected:
  static constexpr Layout kFullStripeLayout{700, kStripeSize};

  LostObjectTest() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 1;
  }

  // The names sort before those of the fixture's keys.
  static std::string make_name(std::size_t index) { return fmt::format("a-{}", index); }

  void write_objects(std::size_t begin, std::size_t end, Layout layout) {
    for (std::size_t index = begin; index < end; ++index) {
      const auto writer = run_task(get_objects().create_object(make_context(), make_name(index), layout)).value();
      expect_ok(run_task(writer->write_stripe(0, Bytes(layout.size, 'x'), get_deadline())));
      expect_ok(run_task(writer->commit({}, get_deadline())));
    }
  }

  // Returns during the repair.
  void replace_two_disks() {
    for (const NodeId node : {0, 1}) kill_node(node);
    for (const NodeId node : {0, 1}) restart_node(node, RestartDisk::kEmpty);
    run_for(5s);
    ASSERT_GT(fetch_backlog_bytes(), 100 * kStripeLayout.modeled_size);
  }

  std::uint64_t fetch_backlog_bytes() { return fetch_status().repair_backlog_bytes; }

  // Returns false if the repair backlog stays constant for `max_idle_duration` before the cluster is redundant.
  bool wait_until_repaired(Duration max_idle_duration) {
    while (!is_redundant(fetch_status())) {
      const std::uint64_t byte_count = fetch_backlog_bytes();
      const auto has_changed = [&] { return fetch_backlog_bytes() != byte_count || is_redundant(fetch_status()); };
      if (!wait_until(has_changed, max_idle_duration)) return false;
    }
    return true;
  }

  // Nodes 0 to 3 get empty disks at once, which destroys `count` stripes. The fixture's keys are written afterwards.
  // With `has_suspect_shards`, node 3 keeps its disk, but cannot read its shards of those stripes.
  void start_with_lost_objects(std::size_t count, bool has_suspect_shards = false) {
    start_cluster();
    write_objects(0, count, kStripeLayout);
    if (has_suspect_shards) damage_shards(3);
    const NodeId emptied_count = has_suspect_shards ? 3 : 4;
    for (NodeId node = 0; node < emptied_count; ++node) kill_node(node);
    for (NodeId node = 0; node < emptied_count; ++node) restart_node(node, RestartDisk::kEmpty);
    run_for(15s);
    write_keys(kStripeLayout);
  }

  // Damages the node's shards of the objects of `make_name`, until `undo_damage`.
  void damage_shards(NodeId node) {
    run_for(1s);
    for (auto& shard : campaign::list_logged_shards(cluster_->get_node_storage(node), config_.node.disk_count)) {
      if (!shard.id.key.starts_with(make_tenant_key(tenant_, "a-"))) continue;
      shard.toggle_damage(cluster_->get_node_disk(node));
      damaged_shards_[node].push_back(std::move(shard));
    }
    ASSERT_FALSE(damaged_shards_[node].empty());
  }

  void undo_damage(NodeId node) {
    for (const campaign::LoggedShard& shard : damaged_shards_[node]) shard.toggle_damage(cluster_->get_node_disk(node));
  }

  std::uint32_t count_slots(NodeId node) {
    return run_task(cluster_->get_admin().list_nodes()).value()[node].slot_count;
  }

  // Polls for `duration`.
  std::uint32_t find_max_slot_count(NodeId node, Duration duration) {
    std::uint32_t max_count = 0;
    for (; duration > 0s; duration -= 20ms) {
      run_for(20ms);
      max_count = std::max(max_count, count_slots(node));
    }
    return max_count;
  }

  void start_drain(NodeId node) {
    expect_ok(cluster_->add_node().status());
    ASSERT_TRUE(wait_until([&] { return fetch_map().nodes.size() == cluster_->get_node_count(); }));
    expect_ok(change_node(node, NodeAction::kDrain));
  }

  void drain_node(NodeId node) {
    start_drain(node);
    ASSERT_TRUE(wait_until_drained(node));
    kill_node(node);
    EXPECT_TRUE(wait_until([&] { return change_node(node, NodeAction::kRemove).ok(); }));
    EXPECT_EQ(count_min_holders(), kGroupSize);
  }

  std::map<NodeId, std::vector<campaign::LoggedShard>> damaged_shards_;
};

// The lost stripes sort first, and are more than a member lists at a time.
TEST_F(LostObjectTest, SmallObjectsAreRestoredBeforeTheLostStripesAreExamined) {
  start_with_small_objects();
  write_objects(0, Membership::kMaxMissingCount + 100, kStripeLayout);
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  std::vector<std::uint32_t> surviving_keys;
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    if (!find_shards(key).empty()) surviving_keys.push_back(key);
  }
  cluster_->get_simulator().get_network().set_config({.latency = 2ms});
  for (NodeId node = 0; node < 4; ++node) restart_node(node, RestartDisk::kEmpty);
  const auto is_restored = [&](std::uint32_t key) { return find_shards(key).size() == kSmallObjectCopyCount; };
  run_for(5s);
  EXPECT_EQ(std::ranges::count_if(surviving_keys, is_restored), std::ssize(surviving_keys));
}

TEST_F(LostObjectTest, ManyLostObjectsStopNeitherTheRepairOfOtherKeysNorADrain) {
  start_with_lost_objects(Membership::kMaxMissingCount + 100);
  replace_disks(5);
  ASSERT_TRUE(wait_until([&] { return count_min_holders() == kGroupSize; }, 20s));
  drain_node(8);
}

TEST_F(LostObjectTest, SlotCountOfADrainedNodeStaysZero) {
  start_with_lost_objects(200);
  start_drain(8);
  ASSERT_TRUE(wait_until_drained(8));
  EXPECT_EQ(find_max_slot_count(8, 6s), 0);
}

TEST_F(LostObjectTest, SlotCountOfADrainedNodeStaysZeroWhileLostObjectsAreDeleted) {
  start_with_lost_objects(400);
  start_drain(0);
  ASSERT_TRUE(wait_until_drained(0));
  for (std::size_t index = 0; index < 150; ++index) {
    expect_ok(run_task(get_objects().delete_object(make_context(), make_name(index))));
    ASSERT_EQ(find_max_slot_count(0, 40ms), 0) << "after deletion " << index;
  }
}

using KnownIssueLostObjects = LostObjectTest;

TEST_F(KnownIssueLostObjects, SlotCountOfADrainedNodeStaysZeroBesideManyLostObjects) {
  start_with_lost_objects(Membership::kMaxMissingCount + 100);
  start_drain(0);
  ASSERT_TRUE(wait_until_drained(0));
  const auto has_slots = [&] { return count_slots(0) > 0; };
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(wait_until(has_slots, 30s)), "has_slots");
}

TEST_F(LostObjectTest, DrainsMembersWithAndWithoutAShardOfALostObject) {
  start_with_lost_objects(1);
  drain_node(8);
  drain_node(0);
  EXPECT_EQ(fetch_status().groups_by_missing_count[4], 1);
}

// Node 9 gets its shard by a move, so the object's record does not name it.
TEST_F(LostObjectTest, ImportedVolumeCountsAfterItsEmptyReplacementWasDrained) {
  start_cluster();
  expect_ok(client_->write_key(0, kStripeLayout));
  start_drain(0);
  ASSERT_TRUE(wait_until_drained(0));
  kill_node(0);
  ASSERT_TRUE(wait_until([&] { return change_node(0, NodeAction::kRemove).ok(); }));
  for (const NodeId node : {1, 2, 3, 9}) kill_node(node);
  const SimDisk volume = cluster_->get_node_disk(9);
  for (const NodeId node : {1, 2, 3, 9}) restart_node(node, RestartDisk::kEmpty);
  run_for(15s);
  start_drain(9);
  ASSERT_TRUE(wait_until_drained(9));
  ASSERT_FALSE(client_->read_key(0).ok());

  expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes({volume}));
  ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
  EXPECT_TRUE(wait_until_drained(9));
  kill_node(9);
  expect_ok(client_->read_key(0).status());
}

TEST_F(LostObjectTest, ImportOfARemovedNodesVolumeRestoresTheObject) {
  start_cluster();
  expect_ok(client_->write_key(0, kStripeLayout));
  run_for(1s);
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  const SimDisk volume = cluster_->get_node_disk(0);
  for (NodeId node = 0; node < 4; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(15s);
  start_drain(0);
  ASSERT_TRUE(wait_until_drained(0));
  kill_node(0);
  ASSERT_TRUE(wait_until([&] { return change_node(0, NodeAction::kRemove).ok(); }));

  expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes({volume}));
  ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
  expect_ok(client_->read_key(0).status());
}

// The records name the first holders, which get other slots of their groups by the drain.
TEST_F(LostObjectTest, DrainEndsIfTheLostObjectsAreOlderThanAnExpansion) {
  config_.node_count = 10;
  config_.controller.groups_per_disk = 60;  // About one group in eight gets all four new nodes.
  start_cluster();
  write_objects(0, 200, kStripeLayout);
  for (NodeId node = 10; node < 14; ++node) expect_ok(cluster_->add_node().status());
  run_for(5s);
  expect_whole();
  run_for(2 * config_.node.sweep_interval + config_.node.collection_delay);
  for (NodeId node = 10; node < 14; ++node) kill_node(node);
  for (NodeId node = 10; node < 14; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(30s);
  ASSERT_GT(fetch_status().groups_by_missing_count[4], 0);
  for (NodeId node = 10; node < 14; ++node) expect_ok(change_node(node, NodeAction::kDrain));
  for (NodeId node = 10; node < 14; ++node) ASSERT_TRUE(wait_until_drained(node));

  // The members examine the lost objects again every second or two.
  EXPECT_EQ(find_max_slot_count(10, 2s), 0);
}

// The drained slots move to the emptied nodes, which are migration sources of slots that never become complete.
TEST_F(LostObjectTest, DrainEndsIfTheNewHoldersAreMigrationSourcesOfLostShards) {
  config_.node_count = 12;
  config_.controller.groups_per_disk = 20;
  start_with_lost_objects(200);
  run_for(30s);
  expect_ok(change_node(8, NodeAction::kDrain));
  ASSERT_TRUE(wait_until_drained(8));
  kill_node(8);
  EXPECT_TRUE(wait_until([&] { return change_node(8, NodeAction::kRemove).ok(); }));
  EXPECT_EQ(count_min_holders(), kGroupSize);
}

TEST_F(LostObjectTest, SuspectShardOfALostObjectDoesNotBlockTheDrainOfAnotherNode) {
  start_with_lost_objects(1, /*has_suspect_shards=*/true);
  drain_node(8);
  drain_node(0);
  EXPECT_EQ(fetch_status().groups_by_missing_count[4], 1);
}

TEST_F(LostObjectTest, DrainWaitsForASuspectShardOfItsNodeThatBecomesReadable) {
  start_with_lost_objects(1, /*has_suspect_shards=*/true);
  start_drain(3);
  run_for(2min);
  EXPECT_EQ(count_slots(3), 1);
  undo_damage(3);
  ASSERT_TRUE(wait_until_drained(3));
  expect_whole();
}

TEST_F(LostObjectTest, DrainEndsIfASuspectShardOfItsNodeStaysUnreadable) {
  start_with_lost_objects(1, /*has_suspect_shards=*/true);
  start_drain(3);
  run_for(10min);
  EXPECT_TRUE(wait_until_drained(3));
}

TEST_F(LostObjectTest, GroupBecomesWholeOnceTheLostObjectIsDeleted) {
  start_with_lost_objects(1);
  EXPECT_EQ(fetch_status().groups_by_missing_count[4], 1);
  expect_ok(run_task(get_objects().delete_object(make_context(), make_name(0))));
  expect_whole();
}

TEST_F(LostObjectTest, GroupBecomesWholeSoonAfterADeletionThatFollowsALongRepair) {
  start_with_lost_objects(1);
  const auto lacks_only_lost_shards = [&] { return fetch_backlog_bytes() < kStripeLayout.modeled_size; };
  ASSERT_TRUE(wait_until(lacks_only_lost_shards, 5min));
  write_objects(1, 2000, kFullStripeLayout);
  replace_two_disks();
  ASSERT_TRUE(wait_until(lacks_only_lost_shards, 5min));
  run_for(2s);
  expect_ok(run_task(get_objects().delete_object(make_context(), make_name(0))));
  EXPECT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }, 20s));
}

using FailedKeyTest = LostObjectTest;

TEST_F(FailedKeyTest, RepairResumesAfterAShortPartition) {
  start_cluster();
  write_objects(0, Membership::kMaxMissingCount + 2000, kFullStripeLayout);
  replace_two_disks();
  auto& network = cluster_->get_simulator().get_network();
  network.add_partition({&cluster_->get_node_process(0), &cluster_->get_node_process(1)},
                        {&cluster_->get_node_process(2), &cluster_->get_node_process(3)});
  run_for(3s);
  network.heal_partitions();
  EXPECT_TRUE(wait_until_repaired(20s));
}

// Four of nine nodes are full, so their slots have no node to move to.
class FullMemberTest : public HealthFixture {
 protected:
  FullMemberTest() {
    config_.node_count = 9;
    shorten_collection();
    start_cluster();
    for (NodeId node = 0; node < 4; ++node)
      cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
    run_for(1s);
    write_keys(kSmallLayout);
    run_for(5s);
  }
};

TEST_F(FullMemberTest, CopiesOfAnEmptiedSubstituteAreRebuilt) {
  for (const NodeId node : {4, 5, 6, 7, 8}) {
    replace_disks(node);
    run_for(5s);
    EXPECT_GE(count_min_holders(), kSmallObjectCopyCount);
  }
  kill_node(4);
  kill_node(5);
  read_all_keys();
}

// Only the record leads to a copy on another member once the slot of that member has moved.
TEST_F(FullMemberTest, RecordNamesEveryRebuiltCopy) {
  for (const NodeId node : {4, 5, 6, 7, 8}) {
    replace_disks(node);
    run_for(5s);
  }
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    const Bytes name = campaign::RegisterClient::get_key_name(key);
    const Record record = run_task(get_objects().head_object(make_context(), name)).value();
    for (const auto& [disk, id] : find_shards(key)) {
      EXPECT_EQ(std::ranges::count(record.locations, ShardLocation{id.shard_index, disk}), 1) << "key " << key;
    }
  }
}

TEST_F(FullMemberTest, CopiesAreRebuiltWhileThreeMembersAreDownAndNamedLater) {
  const auto count_copies = [&] {
    std::size_t count = 0;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) count += find_shards(key).size();
    return count;
  };
  for (const NodeId node : {6, 7, 8}) kill_node(node);
  const std::size_t surviving_count = count_copies();
  run_for(30s);
  EXPECT_GT(count_copies(), surviving_count);
  for (const NodeId node : {6, 7, 8}) restart_node(node, RestartDisk::kEmpty);
  run_for(1min);
  // Full members that chose the same node leave extra copies, which no record needs to name.
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    const Bytes name = campaign::RegisterClient::get_key_name(key);
    const Record record = run_task(get_objects().head_object(make_context(), name)).value();
    std::set<NodeId> named_holders;
    for (const auto& [disk, id] : find_shards(key)) {
      if (std::ranges::count(record.locations, ShardLocation{id.shard_index, disk}) > 0)
        named_holders.insert(disk.node);
    }
    EXPECT_EQ(std::min(named_holders.size(), kSmallObjectCopyCount), kSmallObjectCopyCount) << "key " << key;
  }
}

TEST_F(FullMemberTest, StatusCountsTheCopiesOnSubstitutes) {
  const ClusterStatus status = fetch_status();
  EXPECT_EQ(status.groups_by_missing_count[0] + status.groups_by_missing_count[1], status.group_count);
  EXPECT_FALSE(is_redundant(status));
}

TEST_F(FullMemberTest, MembersTakeTheirCopiesOnceTheyHaveSpace) {
  for (NodeId node = 0; node < 4; ++node) cluster_->get_node_disk(node).set_config({});
  expect_whole();
  expect_clean_except_tail_stripe_traces(30s);
}

}  // namespace
}  // namespace tierq
