#include "bench/run/fault_state.h"

#include <gmock/gmock.h>

namespace tierq::bench {
namespace {

using scenario::Action;
using testing::Contains;

TEST(FaultState, KillsOtherNodesWhileTheEarlierOnesAreDead) {
  const scenario::Scenario scenario{.node_count = 12, .events = {{.count = 4, .repeat_count = 3}}};
  FaultState state(scenario);
  for (std::uint32_t repetition = 0; repetition < 3; ++repetition) state.begin_fault({.repetition = repetition}, {});
  for (std::uint16_t node = 0; node < 12; ++node) EXPECT_TRUE(state.is_dead({Role::kNode, node}));
}

TEST(FaultState, KeepsAFaultUntilItsLastOverlappingOccurrenceEnds) {
  const scenario::Scenario scenario{.events = {{.action = Action::kSlowDisk, .repeat_count = 2, .same_targets = true}}};
  FaultState state(scenario);
  const DiskId disk = state.begin_fault({}, {}).disks.at(0);
  EXPECT_EQ(state.begin_fault({.repetition = 1}, {}).disks.at(0), disk);
  EXPECT_EQ(state.get_slowdown(disk), 100);
  state.end_fault({0, 0});
  EXPECT_EQ(state.get_slowdown(disk), 10);
  state.end_fault({0, 1});
  EXPECT_EQ(state.get_slowdown(disk), 1);
}

TEST(FaultState, KillsAllThreadsOfAGateway) {
  const scenario::Scenario scenario{
      .gateway_count = 6, .events = {{.role = Role::kGateway, .count = 1}}, .threads_per_gateway = 3};
  EXPECT_THAT(FaultState(scenario).begin_fault({}, {}).targets,
              testing::AnyOf(testing::ElementsAre(0, 1, 2), testing::ElementsAre(3, 4, 5)));
}

TEST(FaultState, TakesTheLeadingControllerFirst) {
  const scenario::Scenario scenario{.controller_count = 5, .events = {{.role = Role::kController, .count = 2}}};
  for (std::uint16_t leader = 0; leader < 5; ++leader) {
    EXPECT_THAT(FaultState(scenario).begin_fault({}, leader).targets, Contains(leader));
  }
}

}  // namespace
}  // namespace tierq::bench
