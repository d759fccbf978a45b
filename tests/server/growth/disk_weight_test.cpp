#include <gmock/gmock.h>

#include "control/placement/map_checks.h"
#include "server/controller/membership/weight_tracker.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

constexpr NodeId kInitialNodeCount = 12;

class DiskWeightTest : public HealthFixture {
 protected:
  DiskWeightTest() {
    config_.node_count = kInitialNodeCount;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 30;
  }

  void set_slowdown(NodeId node, double factor) {
    const InjectFault fault{.kind = FaultKind::kSlowDisk, .amount = factor};
    ASSERT_TRUE(wait_until([&] { return call_node(node, fault).ok(); }));
  }

  float fetch_speed_factor(NodeId node) { return fetch_map().nodes[node].get_disk_weight(0).speed_factor; }

  double fetch_slot_count(NodeId node) { return static_cast<double>(count_slots_on_node(fetch_map(), node)); }
};

TEST_F(DiskWeightTest, AResizedDiskGetsSlotsInProportionToItsSpace) {
  config_.storage.size_bytes = config_.node.min_free_bytes + (4 * kGiB);
  start_cluster();
  EXPECT_EQ(fetch_status().deliverable_fraction, 1);
  kill_node(0);
  cluster_->get_node_disk(0).set_config({.size_bytes = config_.node.min_free_bytes + kGiB});
  restart_node(0);
  expect_whole();
  EXPECT_NEAR(fetch_slot_count(0), 360 / 45.0, 1);
  read_all_keys();
}

TEST_F(DiskWeightTest, SlowNewNodesGetSlotsInProportionToTheirSpeed) {
  start_cluster();
  for (int index = 0; index < 4; ++index) set_slowdown(cluster_->add_node().value(), 10);
  run_for(10s);
  expect_whole();
  for (NodeId node = kInitialNodeCount; node < cluster_->get_node_count(); ++node)
    EXPECT_NEAR(fetch_slot_count(node), 360 / 124.0, 1.5);
  read_all_keys();
}

TEST_F(DiskWeightTest, OnlyALastingSlowdownMovesSlotsAndEachReversalDoublesTheDelay) {
  start_cluster();
  run_for(5s);
  const std::vector<Group> groups = fetch_map().groups;
  for (int round = 0; round < 2; ++round) {
    set_slowdown(0, 4);
    run_for(WeightTracker::kChangeDelay * 3 / 5);
    set_slowdown(0, 1);
    run_for(20s);
  }
  EXPECT_EQ(fetch_map().groups, groups);

  set_slowdown(0, 4);
  run_for(WeightTracker::kChangeDelay + 20s);
  EXPECT_NEAR(fetch_speed_factor(0), 0.25, 0.15);
  set_slowdown(0, 1);
  run_for(WeightTracker::kChangeDelay + 20s);
  EXPECT_EQ(fetch_speed_factor(0), 1);
  expect_whole();
  EXPECT_NEAR(fetch_slot_count(0), 30, 1);

  set_slowdown(0, 4);
  run_for(WeightTracker::kChangeDelay + 20s);
  EXPECT_EQ(fetch_speed_factor(0), 1);
}

TEST_F(DiskWeightTest, ReservationsAreAdmittedAgainstTheCapacityThatTheSlotsCanUse) {
  start_cluster();
  for (NodeId node = 0; node < kInitialNodeCount / 2; ++node) set_slowdown(node, 3);
  run_for(10s);
  const ClusterStatus status = fetch_status();
  EXPECT_NEAR(status.deliverable_fraction, 0.5, 0.05);
  EXPECT_THAT(get_message(cluster_->add_tenant("large", {.reservation = 0.5 * status.capacity}).status()),
              testing::HasSubstr("that the placement of the slots can deliver"));
  expect_ok(cluster_->add_tenant("small", {.reservation = 0.3 * status.capacity}).status());
}

}  // namespace
}  // namespace tierq
