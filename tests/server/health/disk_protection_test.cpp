#include <gmock/gmock.h>

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "control/client/rollout_messages.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The writers, the stop check and the status agree on the disks that take shards, and on the domains that are
// protected.
class DiskProtectionTest : public HealthFixture {
 protected:
  DiskProtectionTest() {
    config_.controller.groups_per_disk = 3;
    config_.controller.out_timeout = 1h;
    config_.node.sweep_interval = 24h;
    config_.reports_usage = true;
  }

  // `labels` has one character for each node.
  void start_with_labels(std::string_view labels, void (SimCluster::*set_label)(NodeId, std::string)) {
    config_.node_count = labels.size();
    cluster_ = std::make_unique<SimCluster>(config_, *policy_);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      (*cluster_.*set_label)(node, std::string(1, labels[node]));
    expect_ok(cluster_->start());
    tenant_ = cluster_->add_tenant("tenant").value().id;
    client_ = std::make_unique<campaign::RegisterClient>(*cluster_, tenant_, kKeyCount, 1);
    write_keys(kStripeLayout);
    expect_whole();
  }

  void start_with_nodes(std::size_t node_count) {
    config_.node_count = node_count;
    start_cluster();
  }

  void fail_disk(DiskId disk) {
    expect_ok(call_node(disk.node, InjectFault{.kind = FaultKind::kFailDisk, .disk_index = disk.index}).status());
  }

  void fill_disk(DiskId disk) {
    cluster_->get_node_disk(disk.node).get_directory(disk.index).capacity_bytes = config_.node.min_free_bytes / 4;
    run_for(1s);
  }

  void cut_gateway_link(NodeId node) {
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                          {&cluster_->get_node_process(node)});
  }

  void expect_readable_without(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) kill_node(node);
    cluster_->heal_partitions();
    run_for(3s);
    expect_ok(try_reads());
  }

  std::string find_obstacle(std::vector<NodeId> nodes) {
    return run_task(cluster_->get_admin().check_stop(std::move(nodes))).value().obstacle;
  }
};

TEST_F(DiskProtectionTest, NodesWithAFailedDiskAreSubstitutes) {
  start_with_nodes(10);
  fail_disk({9, 1});
  run_for(2s);
  expect_whole();
  ASSERT_EQ(find_obstacle({0, 1}), "");
  for (const NodeId node : {0, 1}) kill_node(node);
  write_keys(kStripeLayout);
}

TEST_F(DiskProtectionTest, SubstituteWithAFailedDiskProtectsTheRacks) {
  start_with_labels("aaabbbcccc", &SimCluster::set_rack);
  fail_disk({9, 1});
  run_for(2s);
  expect_whole();
  kill_node(6);
  write_keys(kStripeLayout);
  expect_readable_without({3, 4, 5});
}

// No controller runs, so the map shows neither the failures nor a move.
TEST_F(DiskProtectionTest, MemberThatAnswersWithAnIoErrorStoresTheShardOnItsOtherDisk) {
  start_with_nodes(9);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  for (const NodeId node : {0, 1}) fail_disk({node, 0});
  write_keys(kStripeLayout);
  read_all_keys();
}

TEST_F(DiskProtectionTest, WritesAreRefusedOnlyOnceAllDisksOfTwoNodesAreFull) {
  start_with_nodes(9);
  for (const NodeId node : {0, 1}) fill_disk({node, 0});
  write_keys(kStripeLayout);
  read_all_keys();
  for (const NodeId node : {0, 1}) fill_disk({node, 1});
  EXPECT_TRUE(absl::IsOutOfRange(try_put("new", std::nullopt, kStripeLayout)));
}

TEST_F(DiskProtectionTest, StopCheckCountsANodeWhileOneOfItsDisksHasSpace) {
  start_with_nodes(10);
  fill_disk({9, 0});
  EXPECT_EQ(find_obstacle({0, 1}), "");
  fill_disk({9, 1});
  EXPECT_THAT(find_obstacle({0, 1}), HasSubstr("fewer than 8 nodes"));
  EXPECT_EQ(find_obstacle({0, 9}), "");
}

TEST_F(DiskProtectionTest, StopCheckPermitsARestartInAClusterThatIsAlreadyFull) {
  start_with_nodes(9);
  for (const DiskId disk : {DiskId{7, 0}, DiskId{7, 1}, DiskId{8, 0}, DiskId{8, 1}}) fill_disk(disk);
  EXPECT_EQ(find_obstacle({0}), "");
  EXPECT_THAT(find_obstacle({0, 1}), HasSubstr("fewer than 8 nodes"));
}

TEST_F(DiskProtectionTest, StopCheckCountsANodeThatAGatewayCannotReachAsAbsent) {
  start_with_nodes(12);
  cut_gateway_link(9);
  read_all_keys();
  ASSERT_TRUE(wait_until([&] { return !fetch_status().unreachable_nodes.empty(); }));
  EXPECT_THAT(find_obstacle({0, 1}), HasSubstr("node 9"));
  EXPECT_EQ(find_obstacle({0, 9}), "");
  expect_ok(run_task(cluster_->get_admin().set_maintenance(0, 1h)));
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().set_maintenance(1, 1h))), HasSubstr("must not stop"));
}

TEST_F(DiskProtectionTest, StopCheckDoesNotRelyOnADrainedNodeThatNoGatewayCalls) {
  start_with_nodes(10);
  expect_ok(change_node(9, NodeAction::kDrain));
  ASSERT_TRUE(wait_until_drained(9));
  EXPECT_THAT(find_obstacle({0, 1}), HasSubstr("fewer than 8 nodes"));
  EXPECT_EQ(find_obstacle({0, 9}), "");
}

TEST_F(DiskProtectionTest, StopCheckCountsANodeWithoutSlotsWhileTheGatewayReachesIt) {
  start_with_nodes(9);
  expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
  expect_ok(cluster_->add_node().status());
  run_for(3s);
  ASSERT_EQ(run_task(cluster_->get_admin().list_nodes()).value().at(9).slot_count, 0);
  EXPECT_EQ(find_obstacle({0, 1}), "");

  cut_gateway_link(9);
  run_for(6s);
  EXPECT_THAT(find_obstacle({0, 1}), HasSubstr("fewer than 8"));
  cluster_->heal_partitions();
  ASSERT_TRUE(wait_until([&] { return find_obstacle({0, 1}).empty(); }));
  for (const NodeId node : {0, 1}) kill_node(node);
  write_keys(kStripeLayout);
}

// The repair of the moving slots takes long, because the reads of their migration source do.
TEST_F(DiskProtectionTest, DrainIntoTheLargestRackNamesThatRackAndProtectsNewWrites) {
  start_with_labels("aaabbbcccc", &SimCluster::set_rack);
  for (NodeId node = 0; node < 6; ++node)
    cluster_->get_node_disk(node).set_config({.read_miss_probability = 1, .read_miss_latency = 900ms});
  expect_ok(change_node(0, NodeAction::kDrain));
  const auto get_key_group = [&](std::uint32_t key) {
    const ClusterMap map = fetch_map();
    const Bytes stored_key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(key));
    return map.groups[KeyLocation(stored_key, map.groups.size()).get_group()];
  };
  ASSERT_TRUE(wait_until([&] { return !get_key_group(0).backfills.empty() && fetch_status().is_serving; }));
  EXPECT_THAT(fetch_status().outlook.rack.value().unprotected_racks, Contains("c"));
  expect_ok(client_->write_key(0, kStripeLayout));
  ASSERT_FALSE(get_key_group(0).backfills.empty());
  std::set<std::uint8_t> outside_shards;
  for (const auto& [disk, id] : find_shards(0)) {
    if (disk.node < 6) outside_shards.insert(id.shard_index);
  }
  EXPECT_EQ(outside_shards.size(), kDataShardCount);
}

// Two members miss the writes, which thus have eight shards with that of a substitute.
TEST_F(DiskProtectionTest, StatusNamesEveryRackThatTheLossOfASubstituteExposes) {
  const std::string_view racks = "aaabbbcccdddeee";
  config_.node.disk_count = 1;
  start_with_labels(racks, &SimCluster::set_rack);
  const ClusterMap map = fetch_map();
  const Bytes stored_key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(0));
  const Group& group = map.groups[KeyLocation(stored_key, map.groups.size()).get_group()];
  for (const std::size_t slot : {0, 1}) cut_gateway_link(group.disks[slot].node);
  read_all_keys();
  expect_ok(client_->write_key(0, kStripeLayout));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  run_for(3s);
  std::set<NodeId> substitutes;
  for (const auto& [disk, id] : find_shards(0)) {
    if (!group.find_slot(disk.node)) substitutes.insert(disk.node);
  }
  ASSERT_FALSE(substitutes.empty());
  for (const NodeId node : substitutes) kill_node(node);
  std::size_t exposed_count = 0;
  for (const TimePoint end = cluster_->get_simulator().now() + 5s; cluster_->get_simulator().now() < end;
       run_for(1ms)) {
    const ClusterStatus status = fetch_status();
    if (status.down_node_count < substitutes.size()) continue;
    const auto shards = find_shards(0);
    for (const char rack : std::string_view("abcde")) {
      const auto is_outside = [&](const auto& shard) { return racks[shard.first.node] != rack; };
      if (std::cmp_greater_equal(std::ranges::count_if(shards, is_outside), kDataShardCount)) continue;
      ++exposed_count;
      ASSERT_THAT(status.outlook.rack.value().unprotected_racks, Contains(std::string(1, rack)));
    }
  }
  EXPECT_GT(exposed_count, 0);
}

// The parameter selects zones instead of racks. The domains cannot all be protected, but b and c can.
class UnequalDomainTest : public DiskProtectionTest, public testing::WithParamInterface<bool> {
 protected:
  UnequalDomainTest() { start_with_labels("aaaabbbcc", GetParam() ? &SimCluster::set_zone : &SimCluster::set_rack); }

  std::vector<std::string> fetch_unprotected_domains() {
    const ClusterStatus status = run_task(cluster_->get_admin().get_confirmed_status()).value();
    return GetParam() ? status.outlook.zone.value().unprotected_zones : status.outlook.rack.value().unprotected_racks;
  }
};
INSTANTIATE_TEST_SUITE_P(, UnequalDomainTest, testing::Bool());

TEST_P(UnequalDomainTest, WritesThatAMemberMissedSurviveADomainThatTheStatusDoesNotName) {
  cut_gateway_link(0);
  write_keys(kStripeLayout);
  run_for(5s);
  EXPECT_THAT(fetch_unprotected_domains(), testing::ElementsAre("a"));
  expect_readable_without({4, 5, 6});
}

// The writer does not suspect the member yet, so its shard is still in flight when the other eight are durable.
TEST_P(UnequalDomainTest, FirstWriteAfterALinkFailureSurvivesADomainThatTheStatusDoesNotName) {
  const auto writer = run_task(get_objects().create_object(make_context(), "new", kStripeLayout));
  cut_gateway_link(0);
  expect_ok(run_task(writer.value()->write_stripe(0, Bytes(kStripeLayout.size, 'x'), get_deadline())));
  expect_ok(run_task(writer.value()->commit({}, get_deadline())));
  run_for(5s);
  EXPECT_THAT(fetch_unprotected_domains(), testing::ElementsAre("a"));
  const Bytes stored_key = make_tenant_key(tenant_, "new");
  std::size_t shard_count = 0;
  for (std::uint8_t index = 0; index < config_.node.disk_count; ++index) {
    shard_count += ShardCatalog(cluster_->get_node_storage(0), index)
                       .find_older_shards(stored_key, {.epoch = std::numeric_limits<Epoch>::max()}, 1)
                       .value()
                       .size();
  }
  EXPECT_EQ(shard_count, 1);
}

}  // namespace
}  // namespace tierq
