#include <gtest/gtest-spi.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Nine nodes, so that every group loses the same members.
class SalvageTest : public ClusterFixture {
 protected:
  SalvageTest() {
    config_.node_count = 9;
    config_.controller.out_timeout = 2s;
    config_.controller.mass_failure_timeout = 5s;
  }

  void start_with_small_objects() {
    start_cluster();
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, {100, 4 * kKiB}));
    expect_whole();
  }

  Status recover_without_nodes(NodeId count) {
    RecoveryScope scope;
    for (NodeId node = 0; node < count; ++node) scope.lost_nodes.push_back(node);
    Status status = run_task(cluster_->get_admin().recover_state({}, false, false, scope)).status();
    run_for(30s);
    return status;
  }

  Status lose_nodes(NodeId count) {
    for (NodeId node = 0; node < count; ++node) kill_node(node);
    run_for(3s);
    for (NodeId node = 0; node < count; ++node) expect_ok(cluster_->add_node().status());
    run_for(30s);
    EXPECT_FALSE(client_->read_key(0).ok()) << "the groups must wait for their members";
    return recover_without_nodes(count);
  }

  // In some groups, the third source is then a survivor whose slot has moved to a member that has not caught up.
  void lose_six_nodes_during_expansion(NodeId new_node_count) {
    start_with_small_objects();
    for (NodeId node = 0; node < new_node_count; ++node) expect_ok(cluster_->add_node().status());
    const auto moves_survivor = [](const Group& group) {
      return std::ranges::any_of(group.backfills, [](const Backfill& backfill) { return backfill.source.node >= 6; });
    };
    for (Duration time{}; std::ranges::none_of(fetch_map().groups, moves_survivor); time += 1ms) {
      ASSERT_LT(time, 10s);
      run_for(1ms);
    }
    for (NodeId node = 0; node < 6; ++node) kill_node(node);
    run_for(10s);
    expect_ok(recover_without_nodes(6));
  }

  // Every key is listed and writable, and readable if a copy is left.
  void expect_salvage() {
    EXPECT_EQ(run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000)).value_or(ListPage{}).objects.size(),
              kKeyCount);
    std::size_t readable_count = 0;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      const std::vector<std::pair<DiskId, ShardId>> copies = find_shards(key);
      if (copies.empty() || copies.front().second.version.counter < 2) continue;
      expect_ok(client_->read_key(key).status());
      ++readable_count;
    }
    EXPECT_GT(readable_count, kKeyCount / 2);
    write_all_keys();
    expect_whole();
  }
};

TEST_F(SalvageTest, RecoveryWithoutSixLostNodesRestoresTheGroupsFromTheOtherThree) {
  start_with_small_objects();
  expect_ok(lose_nodes(6));
  expect_salvage();
}

TEST_F(SalvageTest, FiveDisksThatAreDeclaredEmptyAreRestoredFromTheOtherFour) {
  start_with_small_objects();
  for (NodeId node = 0; node < 5; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(30s);
  expect_salvage();
}

// With spare nodes, the slots of the first disks move. Their new members cannot catch up before the other disks follow.
TEST_F(SalvageTest, FiveEmptyDisksAreRestoredAfterSomeOfTheirSlotsHaveMoved) {
  config_.node_count = 12;
  start_with_small_objects();
  for (NodeId node = 0; node < 5; ++node) kill_node(node);
  for (NodeId node = 0; node < 5; ++node) {
    restart_node(node, RestartDisk::kEmpty);
    run_for(100ms);
  }
  const ClusterMap map = fetch_map();
  ASSERT_TRUE(std::ranges::any_of(map.groups, [](const Group& group) {
    return std::ranges::any_of(group.backfills,
                               [&](const Backfill& backfill) { return backfill.source != group.disks[backfill.slot]; });
  }));
  run_for(30s);
  expect_salvage();
}

TEST_F(SalvageTest, SixNodesThatAreLostAsTheMovesOfAnExpansionBeginAreSalvaged) {
  lose_six_nodes_during_expansion(/*new_node_count=*/7);
  expect_salvage();
}

class KnownIssueSalvageDuringMove : public SalvageTest {};

// The only node that could take the last lost slot is the group's third source.
TEST_F(KnownIssueSalvageDuringMove, NineNodesSuffice) {
  lose_six_nodes_during_expansion(/*new_node_count=*/6);
  const auto listing = run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000));
  EXPECT_NONFATAL_FAILURE(expect_ok(listing.status()), "UNAVAILABLE");
  expect_ok(cluster_->add_node().status());
  run_for(30s);
  expect_salvage();
}

// Buckets and open uploads are empty objects too.
TEST_F(SalvageTest, EmptyObjectsAreRestoredWithoutAnyCopy) {
  start_cluster();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    expect_ok(client_->delete_key(key));
    const auto writer =
        run_task(get_objects().create_object(make_context(), "empty" + std::to_string(key), {})).value();
    expect_ok(run_task(writer->write_stripe(0, Bytes(), get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
  }
  expect_whole();
  expect_ok(lose_nodes(6));
  expect_whole();
}

TEST_F(SalvageTest, TwoSurvivorsAnswerNothingUntilTheOthersReturn) {
  start_with_small_objects();
  EXPECT_FALSE(lose_nodes(7).ok());
  EXPECT_FALSE(client_->read_key(0).ok());
  for (NodeId node = 0; node < 7; ++node) restart_node(node);
  expect_whole();
  read_all_keys();
}

}  // namespace
}  // namespace tierq
