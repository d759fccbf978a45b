#include <gmock/gmock.h>

#include "server/controller/log/control_state.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

class MaintenanceTest : public ControllerTest {
 protected:
  void SetUp() override { start_cluster(12); }

  Status set_maintenance(NodeId node, std::optional<Duration> max_downtime) {
    return simulator_.run_task(admin_.set_maintenance(node, max_downtime));
  }
};

TEST_F(MaintenanceTest, DelaysRepairByTheMaxDowntimeAcrossAFailover) {
  ASSERT_TRUE(set_maintenance(4, 60s).ok());
  simulator_.run_for(100s);
  kill_node(nodes_[4]);
  simulator_.run_for(30s);
  kill_controller(wait_for_leader());
  simulator_.run_for(29s);
  EXPECT_EQ(simulator_.run_task(admin_.list_nodes())->at(4).max_downtime, 60s);
  EXPECT_FALSE(get_map().nodes[4].up);
  EXPECT_TRUE(has_initial_placement());
  simulator_.run_for(3s);
  EXPECT_TRUE(get_map().nodes[4].out);
}

TEST_F(MaintenanceTest, CountsTheDowntimeAcrossRestartsOfAllControllers) {
  ASSERT_TRUE(set_maintenance(4, 60s).ok());
  kill_node(nodes_[4]);
  const TimePoint start_time = simulator_.now();
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    simulator_.run_for(8s);
    kill_controller(index);
    start_controller(index);
  }
  simulator_.run_for(start_time + 59s - simulator_.now());
  EXPECT_FALSE(get_map().nodes[4].out);
  simulator_.run_for(7s);
  EXPECT_TRUE(get_map().nodes[4].out);
}

TEST_F(MaintenanceTest, LeavesOtherNodesToTheOutTimeoutAndEndsAtOnce) {
  ASSERT_TRUE(set_maintenance(4, 1h).ok());
  kill_node(nodes_[4]);
  kill_node(nodes_[5]);
  simulator_.run_for(3s);
  EXPECT_FALSE(get_map().nodes[4].out);
  EXPECT_TRUE(get_map().nodes[5].out);
  ASSERT_TRUE(set_maintenance(4, std::nullopt).ok());
  EXPECT_TRUE(wait_until([&] { return get_map().nodes[4].out; }, 200ms));
}

TEST_F(MaintenanceTest, RefusesAThirdAbsentMemberOfAGroup) {
  EXPECT_TRUE(absl::IsNotFound(set_maintenance(12, 1h)));
  ASSERT_TRUE(set_maintenance(1, 1h).ok());
  ASSERT_TRUE(set_maintenance(2, 1h).ok());
  EXPECT_THAT(get_message(set_maintenance(3, 1h)), testing::HasSubstr("nodes 1, 2"));
  EXPECT_TRUE(set_maintenance(2, 2h).ok());
  ASSERT_TRUE(set_maintenance(1, std::nullopt).ok());
  EXPECT_TRUE(set_maintenance(3, 1h).ok());
}

TEST_F(MaintenanceTest, RefusesANodeBesideTwoThatHaveJustStopped) {
  kill_node(nodes_[1]);
  kill_node(nodes_[2]);
  simulator_.run_for(40ms);
  ASSERT_TRUE(get_map().nodes[1].up);
  EXPECT_THAT(get_message(set_maintenance(3, 1h)), testing::HasSubstr("node 3 must not stop"));
}

TEST(ControlStateTest, ReadsEntriesAndSnapshotsOfTheFirstRelease) {
  struct ReleasedEntry {
    std::optional<MapDelta> map;
    std::optional<TenantDelta> tenants;
    std::optional<ClusterFlags> flags;
    std::optional<std::uint64_t> request_id;
  };
  struct ReleasedSnapshot {
    Bytes map = encode_map({});
    TenantDelta tenants{.version = 1, .last_id = 1, .changed = {{.id = 1, .name = "web"}}};
    ClusterFlags flags;
    std::vector<std::uint64_t> request_ids = {7};
  };
  Simulator simulator;
  ControlState state(simulator.get_supervisor());
  ASSERT_TRUE(state.apply_snapshot(wire::encode(ReleasedSnapshot{})));
  ASSERT_TRUE(state.apply_entry(wire::encode(ReleasedEntry{.flags = ClusterFlags{.is_rebalance_paused = true}})));
  ASSERT_TRUE(state.apply_entry(wire::encode(StateChange{.maintenance = MaintenanceTable{{{3, 1h}}}})));

  ControlState restored(simulator.get_supervisor());
  ASSERT_TRUE(restored.apply_snapshot(state.encode_snapshot()));
  EXPECT_NE(restored.get_tenants().find_by_name("web"), nullptr);
  EXPECT_TRUE(restored.has_applied(7));
  EXPECT_TRUE(restored.get_flags().is_rebalance_paused);
  EXPECT_EQ(restored.get_maintenance().find_max_downtime(3), 1h);
}

}  // namespace
}  // namespace tierq
