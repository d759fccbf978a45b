#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/placement/salvage.h"
#include "server/health/health_fixture.h"
#include "server/monitoring/status_view.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ZoneTest : public HealthFixture {
 protected:
  ZoneTest() {
    config_.node_count = 15;
    config_.zone_count = 3;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 6;
    config_.controller.out_timeout = 1h;
  }

  void kill_zone(NodeId zone) {
    for (std::size_t node = zone; node < config_.node_count; node += config_.zone_count)
      kill_node(static_cast<NodeId>(node));
  }

  void restart_zone(NodeId zone) {
    for (std::size_t node = zone; node < config_.node_count; node += config_.zone_count)
      restart_node(static_cast<NodeId>(node));
  }

  // The least number of distinct shards that a key has outside the nodes with one remainder modulo `domain_count`.
  std::size_t count_min_outside_shards(std::size_t domain_count) {
    std::size_t result = kGroupSize;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      std::vector<std::set<std::uint8_t>> indexes(domain_count);
      for (const auto& [disk, id] : find_shards(key)) {
        for (std::size_t domain = 0; domain < domain_count; ++domain) {
          if (disk.node % domain_count != domain) indexes[domain].insert(id.shard_index);
        }
      }
      for (const auto& outside : indexes) result = std::min(result, outside.size());
    }
    return result;
  }

  std::size_t count_temporary_slots() {
    std::size_t slot_count = 0;
    for (const Group& group : fetch_map().groups)
      slot_count += std::ranges::count_if(group.backfills, &Backfill::is_absent_member);
    return slot_count;
  }

  std::uint64_t sum_rebuilt_bytes() {
    return sum_node_stats(&NodeStats::repaired_bytes) + sum_node_stats(&NodeStats::rebalanced_bytes);
  }

  // Of key 0.
  Status look_up_key(Duration timeout) {
    RequestContext context = make_context();
    context.deadline = cluster_->get_gateway_process(0).now() + timeout;
    return run_task(get_objects().head_object(context, campaign::RegisterClient::get_key_name(0))).status();
  }

  std::vector<std::string> fetch_unprotected_zones() { return fetch_status().outlook.zone.value().unprotected_zones; }
};

TEST_F(ZoneTest, AWriteHasSixShardsOutsideEachZoneAlsoWithSubstitutes) {
  config_.rack_count = 15;
  start_cluster();
  EXPECT_THAT(fetch_unprotected_zones(), IsEmpty());
  for (const NodeId node : {0, 1}) kill_node(node);
  write_keys(kStripeLayout);
  EXPECT_EQ(count_min_outside_shards(3), 6);
}

TEST_F(ZoneTest, TwoZonesAreNamedAndTheirRacksAreStillProtected) {
  config_.node_count = 16;
  config_.zone_count = 2;
  config_.rack_count = 4;
  start_cluster();
  EXPECT_THAT(fetch_unprotected_zones(), ElementsAre("zone-0", "zone-1"));
  EXPECT_THAT(monitoring::format_health(fetch_status()), testing::Not(testing::HasSubstr("unprotected")));
  for (const NodeId node : {0, 4}) kill_node(node);
  write_keys(kStripeLayout);
  EXPECT_EQ(count_min_outside_shards(4), 6);
}

TEST_F(ZoneTest, ZonesApplyFromTheFinalizationAndTheirMembersAreThenSpread) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_cluster();
  write_keys(kStripeLayout);
  EXPECT_FALSE(wire::needs_format4(fetch_map().nodes));
  ASSERT_LT(count_min_outside_shards(3), 6);
  expect_ok(run_task(cluster_->get_admin().finalize_upgrade()));
  run_for(2s);
  expect_whole();
  EXPECT_THAT(fetch_unprotected_zones(), IsEmpty());
  EXPECT_EQ(count_min_outside_shards(3), 6);
}

TEST_F(ZoneTest, ARackInTwoZonesIsRefused) {
  config_.node_count = 12;
  config_.rack_count = 12;
  start_cluster();
  kill_node(1);
  cluster_->set_rack(1, "rack-0");
  restart_node(1);
  run_for(2s);
  EXPECT_THAT(get_message(cluster_->get_node(1).get_fatal_error()),
              testing::HasSubstr("node 0 has rack \"rack-0\" in zone \"zone-0\""));
}

TEST_F(ZoneTest, WritesResumeWithoutARebuildAndTheMembersReturn) {
  config_.node.sweep_interval = 2s;
  config_.node.collection_delay = 1s;
  start_cluster();
  write_keys(kStripeLayout);
  expect_whole();
  const std::vector<Group> groups = fetch_map().groups;
  const std::uint64_t initial_bytes = sum_rebuilt_bytes();
  ASSERT_EQ(initial_bytes, 0);
  kill_zone(0);
  run_for(6s);
  constexpr std::uint32_t kWrittenCount = 20;
  for (std::uint32_t key = 0; key < kWrittenCount; ++key) expect_ok(client_->write_key(key, kStripeLayout, 1s));
  run_for(1min);
  read_all_keys();
  EXPECT_EQ(count_temporary_slots(), groups.size());
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
  EXPECT_EQ(fetch_status().repair_backlog_bytes, 0);
  EXPECT_THAT(fetch_unprotected_zones(), ElementsAre("zone-1", "zone-2"));

  restart_zone(0);
  run_for(1s);
  expect_whole();
  const std::vector<Group> later_groups = fetch_map().groups;
  for (GroupId id = 0; id < groups.size(); ++id) EXPECT_EQ(later_groups[id].disks, groups[id].disks) << "group " << id;
  EXPECT_EQ(sum_rebuilt_bytes(), 3 * kWrittenCount * kStripeLayout.get_modeled_shard_size(0));
  EXPECT_THAT(fetch_unprotected_zones(), IsEmpty());
}

TEST_F(ZoneTest, AWriteOfTheOutageIsReadableAfterTwoMoreLosses) {
  start_cluster();
  kill_zone(0);
  run_for(6s);
  write_keys(kStripeLayout);
  for (const NodeId node : {1, 2}) kill_node(node);
  read_all_keys();
}

TEST_F(ZoneTest, TemporaryMembersRebuildOnceTheZoneIsOut) {
  config_.controller.out_timeout = config_.controller.mass_failure_timeout = 20s;
  start_cluster();
  kill_zone(0);
  run_for(15s);
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
  run_for(10s);
  EXPECT_EQ(count_temporary_slots(), 0);
  expect_whole();
}

TEST_F(ZoneTest, WritesResumeAfterAnyThirdOrFourthNodeButNoShorterOutageMovesASlot) {
  config_.zone_count = 0;
  start_cluster();
  const std::vector<Group> groups = fetch_map().groups;
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(10s);
  kill_node(2);
  run_for(3s);
  restart_node(2);
  run_for(10s);
  EXPECT_EQ(fetch_map().groups, groups);
  for (const NodeId node : {2, 3}) {
    kill_node(node);
    run_for(6s);
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, kStripeLayout, 1s));
  }
  for (const NodeId node : {0, 1, 2, 3}) restart_node(node);
  expect_whole();
}

TEST_F(ZoneTest, TwoMembersMayRestartTogetherOnceTheTemporaryOneVotes) {
  start_cluster();
  kill_zone(0);
  run_for(6s);
  for (const NodeId node : {1, 2}) restart_node(node);
  run_for(1s);
  expect_ok(try_writes());
}

TEST_F(ZoneTest, TwoRolledBackMembersMayRestartTogetherBeforeTheTemporaryOneVotes) {
  start_cluster();
  for (const NodeId node : {1, 2}) cluster_->save_disk_snapshot(node);
  write_keys(kSmallLayout);
  kill_zone(0);
  for (const NodeId node : {1, 2}) restart_node(node, RestartDisk::kStale);
  run_for(20s);
  for (std::uint32_t key = 0; key < kKeyCount; ++key) client_->read_key(key).IgnoreError();  // Shards may be missing.
  expect_ok(try_writes());
  restart_zone(0);
  expect_whole();
  read_all_keys();
}

TEST_F(ZoneTest, TwoMembersMayRestartTogetherBeforeTheTemporaryOneVotes) {
  start_cluster();
  kill_zone(0);
  for (const NodeId node : {1, 2}) restart_node(node);
  run_for(1s);
  read_all_keys();
  run_for(5s);
  expect_ok(try_writes());
  restart_zone(0);
  expect_whole();
}

// Nodes 0 to 8 are the members of every group. Nodes 9 and 10 get temporary slots, and cannot copy a record.
class UnfinishedCopyTest : public ZoneTest {
 protected:
  void SetUp() override {
    config_.node_count = kGroupSize;
    start_cluster();
    write_keys(kStripeLayout);
    expect_whole();
    kill_zone(0);
    run_for(2s);
    for (int index = 0; index < 2; ++index) {
      const NodeId new_node = cluster_->add_node().value();
      for (NodeId node = 0; node < kGroupSize; ++node) {
        cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(new_node)},
                                                              {&cluster_->get_node_process(node)});
      }
    }
    ASSERT_TRUE(wait_until([&] { return count_temporary_slots() > 0; }));
    run_for(500ms);
    const auto count_unsynced_groups = [&](NodeId node) {
      return cluster_->get_node(node).get_stats().value().unsynced_group_count;
    };
    ASSERT_EQ(count_unsynced_groups(9) + count_unsynced_groups(10), fetch_map().groups.size());
  }
};

TEST_F(UnfinishedCopyTest, EveryKindOfWriteSucceeds) {
  expect_ok(try_writes());
  expect_ok(try_put("large", Version{}, {2000, 20 * kStripeSize}));
  const Version version = run_task(get_objects().head_object(make_context(), "large")).value().version;
  expect_ok(try_put("large", version));
  EXPECT_TRUE(absl::IsAlreadyExists(try_put("large", version)));
  expect_ok(client_->delete_key(0));
  read_all_keys();
  cluster_->heal_partitions();
  restart_zone(0);
  expect_whole();
  read_all_keys();
}

TEST_F(UnfinishedCopyTest, AWriteIsReadableAfterTwoMoreLossesOnceTheirLeasesHaveEnded) {
  write_keys(kStripeLayout);
  for (const NodeId node : {1, 2}) kill_node(node);
  cluster_->heal_partitions();
  run_for(kLeaseWaitTime);
  EXPECT_FALSE(look_up_key(100ms).ok());
  run_for(6s);
  read_all_keys();
}

TEST_F(UnfinishedCopyTest, AWriteIsReadableAfterTwoMoreMembersHaveLostTheirRecords) {
  write_keys(kStripeLayout);
  for (const NodeId node : {1, 2}) replace_disks(node);
  cluster_->heal_partitions();
  run_for(15s);
  read_all_keys();
}

TEST_F(UnfinishedCopyTest, NoReadIsOldIfOnlyTheRestartedJoiningHolderWasNotRolledBack) {
  const std::vector<NodeId> holders = {1, 2, 4, 5, 7, 8};
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  for (const NodeId node : holders) cluster_->save_disk_snapshot(node);
  for (std::uint32_t key = 0; key < 20; ++key) expect_ok(client_->delete_key(key));
  cluster_->kill_process(cluster_->get_gateway_process(0));
  for (const NodeId node : holders) kill_node(node);
  for (const NodeId node : {9, 10}) kill_node(node);
  cluster_->heal_partitions();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  for (const NodeId node : holders) restart_node(node, RestartDisk::kStale);
  for (const NodeId node : {0, 3, 6, 9, 10}) restart_node(node);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  ASSERT_TRUE(wait_until([&] { return client_->read_key(0).ok(); }));
  for (std::uint32_t key = 0; key < 20; ++key) EXPECT_EQ(client_->read_key(key).value(), history::kNoValue) << key;
}

using KnownIssueZone = ZoneTest;

// The six other members store the record unconfirmed, and a read needs it on seven.
TEST_F(KnownIssueZone, AKeyIsReadableAfterTheOutageHasInterruptedItsWrite) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  kill_zone(0);
  EXPECT_FALSE(run_task(writer->commit({}, cluster_->get_gateway_process(0).now() + 100ms)).ok());
  EXPECT_NONFATAL_FAILURE(expect_ok(look_up_key(2s)), "only 6 of the 7 required members");
  expect_ok(look_up_key(10s));
}

}  // namespace
}  // namespace tierq
