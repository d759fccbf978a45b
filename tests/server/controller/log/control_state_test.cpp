#include "server/controller/log/control_state.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "control/client/feed_sinks.h"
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

TEST(ControlStateTest, TermsAreKeptUntilEveryMemberHasPassedThem) {
  Simulator simulator({});
  ControlState state(simulator.get_supervisor());
  MapSink sink;
  FeedReader reader(simulator.get_supervisor(), sink);
  const auto append_term = [&](Epoch tombstone_epoch) {
    const Epoch epoch = state.get_map().epoch + 1;
    const MapDelta delta{.cluster_id = 7, .epoch = epoch, .min_write_epoch = epoch, .tombstone_epoch = tombstone_epoch};
    ASSERT_TRUE(state.apply_entry(wire::encode(StateChange{.map = delta, .history = HistoryChange{.term_id = epoch}})));
    ASSERT_TRUE(reader.apply_update(state.get_map_feed().read_update(reader.get_cursor()).value()));
  };
  for (int count = 0; count < 1000; ++count) append_term(1);
  const Lineage& lineage = state.get_map_feed().get_history().lineage;
  EXPECT_TRUE(lineage.has_conflict(2, /*term_id=*/5000));
  EXPECT_TRUE(reader.get_lineage().has_conflict(2, /*term_id=*/5000));
  append_term(1000);
  EXPECT_EQ(lineage.terms.size(), 256);
  EXPECT_EQ(reader.get_lineage().terms.size(), 256);
}

TEST(ControlStateTest, NodeStaysDeclaredLostThroughASnapshot) {
  Simulator simulator;
  ControlState state(simulator.get_supervisor());
  const MapDelta delta{.cluster_id = 7,
                       .epoch = 1,
                       .nodes = {{0, {.address = "a:1", .draining = true, .is_declared_lost = true}}},
                       .format_version = kCurrentFormatVersion};
  ASSERT_TRUE(state.apply_entry(wire::encode(StateChange{.map = delta})));
  ASSERT_TRUE(state.apply_snapshot(state.encode_snapshot()));
  EXPECT_TRUE(state.get_map().nodes[0].is_declared_lost);
}

TEST(ControlStateTest, NegativeDowntimeOfVersion060IsNoMaintenance) {
  Simulator simulator;
  ControlState state(simulator.get_supervisor());
  const MapDelta delta{
      .cluster_id = 7, .epoch = 1, .nodes = {{0, {.address = "a:1", .draining = true}}, {1, {.address = "b:1"}}}};
  ASSERT_TRUE(state.apply_entry(
      wire::encode(StateChange{.map = delta, .maintenance = MaintenanceTable{{{1, 1min}, {0, -1s}}}})));
  EXPECT_EQ(state.get_maintenance().find_max_downtime(0), std::nullopt);
  EXPECT_EQ(state.get_maintenance().find_max_downtime(1), 1min);
}

TEST(ControlStateTest, EntryHasTheEightFieldsOfVersion050) { EXPECT_EQ(wire::encode(StateChange{}), Bytes(8, '\0')); }

}  // namespace
}  // namespace tierq
