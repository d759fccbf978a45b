#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using WaitingReaderTest = ControllerTest;

TEST_F(WaitingReaderTest, AReaderThatWaitsForGroupsSearchesOnceASecondAndGetsThemAtOnce) {
  config_.initial_node_count = kGroupSize;
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    controllers_.push_back({&simulator_.add_process("controller" + std::to_string(index))});
    start_controller(index);
  }
  wait_for_leader();
  rpc::Client client(simulator_.add_process("gateway"), access_.cluster_secret);
  const MapClient maps(client, access_, /*requires_groups=*/true);
  simulator_.run_for(4500ms);
  // A search asks every controller twice, and a poll follows it.
  EXPECT_LE(client.get_call_count(), 5 * (2 * kControllerCount + 1));

  for (NodeId id = 0; id < kGroupSize; ++id) add_node(id);
  ASSERT_TRUE(wait_until([&] { return !get_map().groups.empty(); }, 5s));
  EXPECT_TRUE(wait_until([&] { return !maps.get_map().groups.empty(); }, 100ms));
}

using GroupCreationTest = ControllerTest;

TEST_F(GroupCreationTest, TheLeaderOfALargeNewClusterMayStallForASecond) {
  config_.initial_node_count = 600;
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    controllers_.push_back({&simulator_.add_process("controller" + std::to_string(index))});
    start_controller(index);
  }
  const std::size_t leader = wait_for_leader();
  simulator_.run_for(600ms);
  controllers_[leader].process->pause();
  EXPECT_FALSE(wait_until([&] { return find_leader().has_value(); }, 1s));
  EXPECT_TRUE(wait_until([&] { return find_leader().has_value(); }, 5s));
}

}  // namespace
}  // namespace tierq
