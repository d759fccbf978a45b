#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/client/map_client.h"
#include "net/rpc/server.h"
#include "server/health/health_fixture.h"
#include "server/monitoring/status_view.h"

namespace tierq {
namespace {

class FailureDomainTest : public HealthFixture {
 protected:
  void start_in_racks(std::size_t node_count, std::size_t rack_count, Duration out_timeout = 1h) {
    config_.node_count = node_count;
    config_.rack_count = rack_count;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.out_timeout = out_timeout;
    start_cluster();
  }

  // The least number of distinct shards that `key` has outside any rack.
  std::size_t count_outside_shards(std::uint32_t key) {
    const auto shards = find_shards(key);
    std::size_t result = kGroupSize;
    for (std::size_t rack = 0; rack < config_.rack_count; ++rack) {
      std::set<std::uint8_t> indexes;
      for (const auto& [disk, id] : shards) {
        if (disk.node % config_.rack_count != rack) indexes.insert(id.shard_index);
      }
      result = std::min(result, indexes.size());
    }
    return result;
  }

  std::size_t count_min_outside_shards() {
    std::size_t result = kGroupSize;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) result = std::min(result, count_outside_shards(key));
    return result;
  }

  std::vector<std::string> fetch_unprotected_racks() { return fetch_status().outlook.rack.value().unprotected_racks; }
};

TEST_F(FailureDomainTest, SubstitutesLeaveSixShardsOutsideEachOfFiveRacks) {
  start_in_racks(15, 5);
  for (const NodeId node : {0, 5}) kill_node(node);
  write_keys(kStripeLayout);
  EXPECT_EQ(count_min_outside_shards(), 6);
}

TEST_F(FailureDomainTest, ThreeRacksGetTheNinthShardAndACopyOutsideEachRack) {
  start_in_racks(12, 3);
  for (const NodeId node : {0, 1}) kill_node(node);
  write_keys(kStripeLayout);
  EXPECT_EQ(count_min_outside_shards(), 6);
  write_keys(kSmallLayout);
  EXPECT_GE(count_min_outside_shards(), 1);
}

// The substitutes of the two late members are the only spare nodes of racks 1 and 2. One of them has to take the shard
// of the third member instead.
TEST_F(FailureDomainTest, SubstitutesOfLateMembersAreReleasedForTheShardOfASilentOne) {
  start_in_racks(12, 3);
  for (const NodeId node : {1, 2})
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 100}).status());
  cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                        {&cluster_->get_node_process(5)});
  std::size_t unprotected_count = 0;
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    expect_ok(client_->write_key(key, kStripeLayout));
    unprotected_count += count_outside_shards(key) < kDataShardCount ? 1 : 0;
  }
  EXPECT_EQ(unprotected_count, 0);
}

// The read makes the gateway ping the node. For some `delay`, the write gets its eighth shard after the ping has timed
// out, but before its own first health check.
TEST_F(FailureDomainTest, WritesInProgressReplaceTheNinthShardOfANodeThatIsCutOff) {
  start_in_racks(12, 3);
  write_keys(kStripeLayout);
  std::map<std::size_t, std::uint32_t> keys;  // By the index of the shard that node 0 holds.
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    for (const auto& [disk, id] : find_shards(key)) {
      if (disk.node == 0) keys[id.shard_index] = key;
    }
  }
  const std::uint32_t read_key = keys.at(0);
  const std::uint32_t written_key = keys.at(kGroupSize - 1);  // Its claim does not wait for node 0.
  for (Duration delay = 30ms; delay < 60ms; delay += 500us) {
    // A new process does not remember that the node was late.
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    run_for(2s);
    expect_ok(client_->write_key(written_key, kStripeLayout));
    cluster_->isolate_process(cluster_->get_node_process(0));
    client_->start_read(read_key, 10s);
    run_for(delay);
    expect_ok(client_->write_key(written_key, kStripeLayout));
    EXPECT_EQ(count_outside_shards(written_key), 6) << "delay: " << to_seconds(delay) << " s";
    cluster_->heal_partitions();
    run_for(1s);
  }
}

TEST_F(FailureDomainTest, AWriteWaitsForTheNinthShardOfANodeThatPausesBriefly) {
  start_in_racks(9, 3);
  SimProcess& node = cluster_->get_node_process(0);
  const auto resume_node = [&](Duration delay) -> Task<> {
    co_await sleep_for(cluster_->get_gateway_process(0), delay);
    cluster_->resume_process(node);
  };
  std::uint32_t key = 0;
  for (const Duration duration : {60ms, 200ms, 600ms}) {
    cluster_->pause_process(node);
    TaskScope tasks;
    tasks.spawn(resume_node(duration));
    expect_ok(client_->write_key(++key, kStripeLayout));
    EXPECT_EQ(count_outside_shards(key), 6) << to_seconds(duration);
    run_for(3s);
  }
}

TEST_F(FailureDomainTest, WritesWaitForTheNinthShardOfANodeBehindASaturatedLink) {
  start_in_racks(9, 3);
  cluster_->get_node_process(0).set_link_capacity({.bits_per_second = 20e6});
  std::size_t unprotected_count = 0;
  std::size_t write_count = 0;
  const auto write_objects = [&](std::uint32_t first_key) -> Task<> {
    for (std::uint32_t key = first_key; key < first_key + 4; ++key) {
      const Layout layout = Layout::for_size(kStripeSize);
      const auto writer = co_await get_objects().create_object(make_context(), std::to_string(key) + "-large", layout);
      expect_ok(co_await writer.value()->write_stripe(0, Bytes(layout.size, 'x'), get_deadline()));
      const Bytes stored_key = make_tenant_key(tenant_, std::to_string(key) + "-large");
      ShardCatalog catalog(cluster_->get_node_storage(0), 0);
      const auto tail = catalog.scan_log_tail().value();
      const bool has_shard =
          std::ranges::any_of(tail, [&](const CatalogEntry& entry) { return entry.id.key == stored_key; }) ||
          !catalog.find_older_shards(stored_key, {.epoch = std::numeric_limits<Epoch>::max()}, 1).value().empty();
      unprotected_count += has_shard ? 0 : 1;
      ++write_count;
    }
  };
  TaskScope tasks;
  for (std::uint32_t index = 0; index < 8; ++index) tasks.spawn(write_objects(4 * index));
  ASSERT_TRUE(wait_until([&] { return write_count == 32; }));
  EXPECT_EQ(unprotected_count, 0);
}

// Writes saturate the link of node 0, whose rack has no spare node.
class SlowRackTest : public FailureDomainTest {
 protected:
  static constexpr int kWriteCount = 160;

  void start_slow_cluster() {
    config_.reports_usage = true;
    start_in_racks(9, 3);
    cluster_->get_node_process(0).set_link_capacity({.bits_per_second = 20e6});
  }

  Task<> write_object(int key) {
    const Layout layout = Layout::for_size(kStripeSize);
    const auto writer = co_await get_objects().create_object(make_context(), std::to_string(key) + "-large", layout);
    Status status = writer.status();
    if (status.ok()) status = co_await (*writer)->write_stripe(0, Bytes(layout.size, 'x'), get_deadline());
    failure_count_ += status.ok() ? 0 : 1;
    ++finished_count_;
  }

  int finished_count_ = 0;
  int failure_count_ = 0;
};

TEST_F(SlowRackTest, WritesThatSaturateTheOnlyLinkForTheirNinthShardSucceed) {
  start_slow_cluster();
  TaskScope tasks;
  for (int key = 0; key < kWriteCount; ++key) tasks.spawn(write_object(key));
  ASSERT_TRUE(wait_until([&] { return finished_count_ == kWriteCount; }));
  EXPECT_EQ(failure_count_, 0);

  // No write has committed, so only the gateway's report can have told the leader.
  EXPECT_THAT(fetch_unprotected_racks(), testing::IsSupersetOf({"rack-1", "rack-2"}));
  EXPECT_THAT(monitoring::format_health(fetch_status()), testing::HasSubstr("node 0 answers too slowly"));
  EXPECT_TRUE(wait_until([&] { return monitoring::format_health(fetch_status()) == "healthy"; }));
}

TEST_F(SlowRackTest, ObjectsOfSeveralStripesSucceed) {
  start_slow_cluster();
  constexpr int kObjectCount = 40;
  const Layout layout = Layout::for_size(6 * kStripeSize);
  const auto put_object = [&](int key) -> Task<> {
    const auto writer = co_await get_objects().create_object(make_context(), std::to_string(key), layout);
    Status status = writer.status();
    for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count() && status.ok(); ++stripe)
      status = co_await (*writer)->write_stripe(stripe, Bytes(kStripeSize, 'x'), get_deadline());
    if (status.ok()) status = co_await (*writer)->commit({}, get_deadline());
    expect_ok(status);
    ++finished_count_;
  };
  TaskScope tasks;
  for (int key = 0; key < kObjectCount; ++key) tasks.spawn(put_object(key));
  ASSERT_TRUE(wait_until([&] { return finished_count_ == kObjectCount; }));
}

TEST_F(SlowRackTest, AGatewayToWhichAllNodesAnswerLateReportsNone) {
  start_slow_cluster();
  TaskScope tasks;
  for (int key = 0; key < kWriteCount; ++key) tasks.spawn(write_object(key));
  run_for(1500ms);
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 50ms});
  const auto is_node_named = [&] {
    return monitoring::format_health(fetch_status()).find("answers too slowly") != std::string::npos;
  };
  EXPECT_FALSE(wait_until(is_node_named, 6s));
}

using KnownIssueSlowRack = SlowRackTest;

TEST_F(KnownIssueSlowRack, WritesOfADistantGatewaySucceed) {
  start_slow_cluster();
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 30ms});
  TaskScope tasks;
  for (int key = 0; key < kWriteCount; ++key) tasks.spawn(write_object(key));
  ASSERT_TRUE(wait_until([&] { return finished_count_ == kWriteCount; }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count_, 0), "failure_count_");
}

TEST_F(SlowRackTest, NoWriteOmitsItsNinthShardWithoutALeader) {
  start_slow_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  TaskScope tasks;
  for (int key = 0; key < kWriteCount; ++key) tasks.spawn(write_object(key));
  constexpr Duration kDuration = 5s;
  run_for(kDuration);
  const double max_shard_count =
      20e6 / 8 * to_seconds(kDuration) / (static_cast<double>(kStripeSize) / kDataShardCount);
  EXPECT_LE(finished_count_ - failure_count_, max_shard_count);
}

TEST_F(FailureDomainTest, AWriteWaitsForTheNinthShardOfASlowDisk) {
  start_in_racks(9, 3);
  expect_ok(call_node(0, InjectFault{.kind = FaultKind::kSlowDisk,
                                     .amount = 4 / to_seconds(config_.node.disk_profile.io_time)})
                .status());
  const TimePoint start_time = cluster_->get_simulator().now();
  expect_ok(client_->write_key(0, kStripeLayout));
  EXPECT_GT(cluster_->get_simulator().now() - start_time, 3s);
  EXPECT_EQ(count_outside_shards(0), 6);
}

TEST_F(FailureDomainTest, WritesWaitOnlyASecondForASilentNodeWithoutAController) {
  start_in_racks(9, 3);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  cluster_->pause_process(cluster_->get_node_process(0));
  const TimePoint start_time = cluster_->get_simulator().now();
  for (std::uint32_t key = 0; key < 20; ++key) expect_ok(client_->write_key(key, kStripeLayout));
  EXPECT_LT(cluster_->get_simulator().now() - start_time, 2s);
}

TEST_F(FailureDomainTest, WritesGoOnAndTheStatusNamesTheRacksThatCannotBeProtected) {
  start_in_racks(9, 3);
  EXPECT_THAT(fetch_unprotected_racks(), testing::IsEmpty());
  kill_node(0);
  run_for(3s);
  write_keys(kStripeLayout);
  EXPECT_THAT(fetch_unprotected_racks(), testing::ElementsAre("rack-1", "rack-2"));
  EXPECT_THAT(monitoring::format_health(fetch_status()), testing::HasSubstr("2 racks unprotected"));
  restart_node(0);
  expect_whole();
  EXPECT_THAT(fetch_unprotected_racks(), testing::IsEmpty());
  EXPECT_EQ(count_min_outside_shards(), 6);
}

// Only the gateway's link to node 1 is cut. The parameters are the number of nodes, and whether the gateway restarts
// before its link returns.
class MissedCommitRackTest : public FailureDomainTest,
                             public testing::WithParamInterface<std::tuple<std::size_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(, MissedCommitRackTest, testing::Combine(testing::Values(9, 10, 12), testing::Bool()));

TEST_P(MissedCommitRackTest, EveryObjectSurvivesARackThatTheStatusDoesNotName) {
  const auto [node_count, restarts_gateway] = GetParam();
  config_.node.sweep_interval = NodeConfig().sweep_interval;
  start_in_racks(node_count, 3);
  SimProcess& gateway = cluster_->get_gateway_process(0);
  cluster_->get_simulator().get_network().add_partition(std::vector{&gateway},
                                                        std::vector{&cluster_->get_node_process(1)});
  run_for(1s);
  write_keys(kStripeLayout);
  run_for(20s);
  if (restarts_gateway) {
    cluster_->kill_process(gateway);
    cluster_->heal_partitions();
    expect_ok(cluster_->restart_process(gateway));
    run_for(20s);
  }
  const std::vector<std::string> racks = fetch_unprotected_racks();
  const std::string health = monitoring::format_health(fetch_status());
  for (std::size_t node = 2; node < node_count; node += 3) kill_node(static_cast<NodeId>(node));
  cluster_->heal_partitions();
  run_for(5s);
  EXPECT_THAT(racks, testing::IsEmpty());
  EXPECT_TRUE(try_reads().ok()) << try_reads() << "; status: " << health;
}

// The member is never down, and no other node reaches it, so it cannot learn of the writes.
TEST_F(FailureDomainTest, StatusNamesTheRacksUntilAMemberHasLearnedOfItsMissingShards) {
  config_.node.sweep_interval = 24h;
  start_in_racks(9, 3);
  std::vector<SimProcess*> others{&cluster_->get_gateway_process(0)};
  for (NodeId node = 1; node < 9; ++node) others.push_back(&cluster_->get_node_process(node));
  cluster_->get_simulator().get_network().add_partition(others, {&cluster_->get_node_process(0)});
  run_for(1s);
  expect_ok(client_->write_key(0, kStripeLayout));
  const ClusterStatus status = run_task(cluster_->get_admin().get_confirmed_status()).value();
  EXPECT_THAT(status.outlook.rack.value().unprotected_racks, testing::ElementsAre("rack-1", "rack-2"));
  run_for(10s);
  EXPECT_THAT(fetch_unprotected_racks(), testing::ElementsAre("rack-1", "rack-2"));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  cluster_->heal_partitions();
  ASSERT_TRUE(wait_until([&] { return fetch_unprotected_racks().empty(); }, 10s));
  EXPECT_EQ(count_outside_shards(0), 6);
}

// Node 0 is replaced by a server that, like version 0.6.0, knows no merge request. No controller marks it as down.
TEST_F(FailureDomainTest, MemberWithoutMergeRequestsGetsANoticeOfItsMissingShard) {
  config_.node.sweep_interval = 24h;
  start_in_racks(9, 3);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  SimProcess& process = cluster_->get_node_process(0);
  cluster_->get_simulator().get_network().add_partition(std::vector{&cluster_->get_gateway_process(0)},
                                                        std::vector{&process});
  kill_node(0);
  process.restart();
  rpc::Server server(process, cluster_->get_access().cluster_secret, get_server_name(0));
  std::vector<GroupId> stale_groups;
  server.register_handler<WriteNotice>([&](const WriteNotice& notice, auto responder) {
    stale_groups.insert(stale_groups.end(), notice.stale_groups.begin(), notice.stale_groups.end());
    responder.send_reply({});
  });
  expect_ok(server.listen(cluster_->get_node_address(0)));
  run_for(1s);
  expect_ok(client_->write_key(0, kStripeLayout));
  run_for(2s);
  EXPECT_THAT(stale_groups, testing::Not(testing::IsEmpty()));
}

// Rack 0 has the only spare node, so the repair of node 1 puts four members there.
TEST_F(FailureDomainTest, MembersAreSpreadAsRepairAlthoughRebalancingIsPaused) {
  start_in_racks(10, 3, /*out_timeout=*/2s);
  write_keys(kStripeLayout);
  expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
  kill_node(1);
  run_for(5s);
  expect_whole();
  EXPECT_THAT(fetch_unprotected_racks(), testing::ElementsAre("rack-0"));
  expect_ok(cluster_->add_node().status());
  ASSERT_TRUE(wait_until([&] { return fetch_unprotected_racks().empty(); }));
  EXPECT_EQ(count_min_outside_shards(), 6);
  EXPECT_EQ(sum_node_stats(&NodeStats::rebalanced_bytes), 0);
}

// The targets of the moves hang, so they get no shards.
TEST_F(FailureDomainTest, AMigrationSourceWhoseOnlyDiskIsReplacedCountsAsMissing) {
  start_in_racks(10, 3);
  write_keys(kStripeLayout);
  for (NodeId node = 1; node < 10; ++node) cluster_->get_node_disk(node).get_directory(0).is_hung = true;
  expect_ok(change_node(0, NodeAction::kDrain));
  const auto count_complete_sources = [&] {
    std::size_t source_count = 0;
    for (const Group& group : fetch_map().groups)
      source_count += std::ranges::count_if(group.backfills, &Backfill::is_source_complete);
    return source_count;
  };
  ASSERT_TRUE(wait_until([&] { return count_complete_sources() > 0; }));
  const std::vector<Group> groups = fetch_map().groups;
  kill_node(0);
  cluster_->get_node_disk(0).get_directory(0) = {.files = {{kEmptyDiskMarkerName, {}}}};
  restart_node(0);
  run_for(2s);
  const ClusterMap map = fetch_map();
  ASSERT_TRUE(map.nodes[0].up);
  for (GroupId id = 0; id < groups.size(); ++id) {
    for (const Backfill& backfill : groups[id].backfills)
      EXPECT_TRUE(map.is_rebuilding(map.groups[id], backfill.slot)) << "group " << id;
  }
  EXPECT_THAT(fetch_unprotected_racks(), testing::Not(testing::IsEmpty()));
  EXPECT_TRUE(fetch_status().is_serving);
}

// The groups have four members in rack 0 after the repair of node 1, and the controllers stop as it returns.
TEST_F(FailureDomainTest, ASecondCopyOutsideARackIsKeptUntilTheMembersAreSpread) {
  config_.controller.max_moves_per_disk = 1;
  config_.node.collection_delay = 1s;
  config_.node.sweep_interval = 2s;
  start_in_racks(10, 3, /*out_timeout=*/2s);
  kill_node(1);
  run_for(15s);
  restart_node(1);
  ASSERT_TRUE(wait_until([&] { return fetch_map().nodes[1].up; }));
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  run_for(5s);
  write_keys(kStripeLayout);
  EXPECT_EQ(count_min_outside_shards(), 6);
  run_for(20s);
  EXPECT_EQ(count_min_outside_shards(), 6);
}

}  // namespace
}  // namespace tierq
