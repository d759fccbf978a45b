#include <gmock/gmock.h>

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

  // The least number of distinct shards that any key has outside any rack.
  std::size_t count_min_outside_shards() {
    std::size_t result = kGroupSize;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      const auto shards = find_shards(key);
      for (std::size_t rack = 0; rack < config_.rack_count; ++rack) {
        std::set<std::uint8_t> indexes;
        for (const auto& [disk, id] : shards) {
          if (disk.node % config_.rack_count != rack) indexes.insert(id.shard_index);
        }
        result = std::min(result, indexes.size());
      }
    }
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

}  // namespace
}  // namespace tierq
