#include <gmock/gmock.h>

#include "control/client/capacity_plan.h"
#include "server/fleet/fleet_simulation.h"

namespace tierq {
namespace {

class PlanTest : public testing::Test {
 protected:
  PlanTest() {
    config_.node.disk_count = 1;
    config_.node.disk_profile.io_time = 40ms;
    config_.controller.groups_per_disk = 30;
    config_.controller.out_timeout = 2s;
  }

  void start_cluster(std::size_t key_count) {
    fleet_ = std::make_unique<FleetSimulation>(config_, std::vector<Layout>{{100, kStripeSize}, {100, 4 * kKiB}});
    ASSERT_TRUE(fleet_->start_cluster(key_count).ok());
  }

  ClusterSnapshot get_snapshot() { return fleet_->run_task(fetch_snapshot(fleet_->get_admin())).value(); }
  ClusterStatus get_status() { return fleet_->run_task(fleet_->get_admin().get_status()).value(); }

  void drain_node(NodeId node) {
    ASSERT_TRUE(fleet_->run_task(fleet_->get_admin().change_node(node, NodeAction::kDrain)).ok());
  }

  SimClusterConfig config_{.node_count = 20, .reports_usage = true};
  std::unique_ptr<FleetSimulation> fleet_;
};

TEST_F(PlanTest, PredictsARepairBesideTenantsWithinAQuarter) {
  start_cluster(2000);
  fleet_->start_load(50, 0);
  fleet_->get_simulator().run_for(1min);
  const CapacityPlan plan = plan_loss(get_snapshot(), {3});
  const double seconds = to_seconds(fleet_->measure_repair({3}).value());
  EXPECT_NEAR(to_seconds(plan.duration), seconds, seconds / 4);
  EXPECT_NEAR(plan.capacity, get_status().capacity, plan.capacity / 100);
  EXPECT_EQ(plan.unwritable_group_count + plan.unreadable_group_count + plan.unplaced_slot_count, 0);
}

TEST_F(PlanTest, PredictsTheOutageAndTheSheddingOfALostRack) {
  config_.node_count = 12;
  config_.rack_count = 3;
  start_cluster(100);
  const double capacity = get_status().capacity;
  ASSERT_TRUE(fleet_->get_cluster().add_tenant("gold", {.tier = Tier::kGold, .reservation = 0.4 * capacity}).ok());
  ASSERT_TRUE(fleet_->get_cluster().add_tenant("bronze", {.tier = Tier::kBronze, .reservation = 0.3 * capacity}).ok());
  fleet_->get_simulator().run_for(1s);
  const ClusterSnapshot snapshot = get_snapshot();
  const std::size_t group_count = snapshot.map.groups.size();
  EXPECT_THAT(plan_loss(snapshot, {0}).shedding, testing::IsEmpty());
  EXPECT_EQ(plan_loss(snapshot, {0, 3, 6, 9, 1, 4}).unreadable_group_count, group_count);
  EXPECT_EQ(plan_loss(snapshot, {0, 3, 6, 9, 1}).unwritable_group_count, group_count);
  EXPECT_NEAR(plan_addition(snapshot, 6).capacity, 1.5 * capacity, 1);

  const CapacityPlan plan = plan_loss(snapshot, {0, 3, 6, 9});
  EXPECT_EQ(plan.unwritable_group_count, 0);
  EXPECT_EQ(plan.interrupted_group_count, group_count);
  EXPECT_EQ(plan.unreadable_group_count, 0);
  EXPECT_EQ(plan.unplaced_slot_count, group_count);
  for (const NodeId node : {0, 3, 6, 9})
    fleet_->get_cluster().kill_process(fleet_->get_cluster().get_node_process(node));
  fleet_->get_simulator().run_for(10s);
  EXPECT_THAT(plan.shedding, testing::Contains("bronze"));
  EXPECT_EQ(get_status().shedding, plan.shedding);
  EXPECT_TRUE(fleet_->run_task(fleet_->put_object(0)).ok());
}

TEST_F(PlanTest, StatusForecastsWhenTheFirstNodeIsFull) {
  config_.node_count = kGroupSize;
  config_.controller.groups_per_disk = 4;
  start_cluster(0);
  EXPECT_EQ(get_status().days_until_full, std::nullopt);
  constexpr Duration kPutInterval = 5s;
  for (std::size_t key = 0; key < 12min / kPutInterval; ++key) {
    const TimePoint start_time = fleet_->get_simulator().now();
    ASSERT_TRUE(fleet_->run_task(fleet_->put_object(2 * key)).ok());
    fleet_->get_simulator().run_for(start_time + kPutInterval - fleet_->get_simulator().now());
  }
  const ClusterStatus status = get_status();
  const double bytes_per_day = 1.5 * kStripeSize * (24h / kPutInterval);
  const double expected_days = static_cast<double>(status.free_bytes) / bytes_per_day;
  EXPECT_NEAR(status.days_until_full.value_or(0), expected_days, expected_days / 20);
}

using DrainTest = PlanTest;

TEST_F(DrainTest, RepairUsesDrainingNodesAsItsLastChoice) {
  config_.node_count = 11;
  config_.controller.mass_failure_timeout = 2s;
  start_cluster(100);
  drain_node(0);
  drain_node(1);
  ASSERT_TRUE(fleet_->measure_moves().ok());
  SimCluster& cluster = fleet_->get_cluster();
  for (const NodeId node : {2, 3}) cluster.kill_process(cluster.get_node_process(node));
  fleet_->get_simulator().run_for(1min);
  EXPECT_EQ(get_status().groups_by_missing_count[0], get_status().group_count);

  for (int count = 0; count < 2; ++count) ASSERT_TRUE(cluster.add_node().ok());
  ASSERT_TRUE(fleet_->measure_moves().ok());
  for (const Group& group : get_snapshot().map.groups) EXPECT_FALSE(group.find_slot(0) || group.find_slot(1));
}

TEST_F(DrainTest, DrainIsFasterThanItsOneDiskCanRead) {
  config_.node_count = 40;
  start_cluster(3000);
  const double shard_count = 1500.0 * (kGroupSize + kSmallObjectCopyCount) / 40;
  drain_node(0);
  EXPECT_LT(to_seconds(fleet_->measure_moves().value()),
            shard_count * to_seconds(config_.node.disk_profile.io_time) / 2);
  EXPECT_EQ(get_status().repair_bytes_per_second, 0);
}

}  // namespace
}  // namespace tierq
