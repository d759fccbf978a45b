#include "server/controller/control_state.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

// Version 0.3.0 wrote entries and snapshots without a history.
TEST(ControlStateTest, EpochsWithoutATermIdConflictWithThoseThatHaveOne) {
  Simulator simulator({});
  ControlState state(simulator.get_supervisor());
  const auto expect_conflict = [&] {
    const FeedHistory& history = state.get_map_feed().get_history();
    EXPECT_TRUE(history.contains({.cluster_id = 7, .version = 2}));
    EXPECT_FALSE(history.contains({.cluster_id = 7, .version = 2, .term_id = 5}));
  };
  for (Epoch epoch = 1; epoch <= 3; ++epoch) {
    ASSERT_TRUE(state.apply_entry(wire::encode(StateChange{.map = MapDelta{.cluster_id = 7, .epoch = epoch}})));
  }
  expect_conflict();
  ASSERT_TRUE(state.apply_snapshot(wire::encode(StateSnapshot{.map = encode_map(state.get_map())})));
  expect_conflict();
}

}  // namespace
}  // namespace tierq
