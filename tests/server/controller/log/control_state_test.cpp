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

TEST(ControlStateTest, NodeStaysGivenUpThroughASnapshotUntilItIsUp) {
  Simulator simulator;
  ControlState state(simulator.get_supervisor());
  const auto change_node = [&](bool is_up, const std::set<NodeId>& declared_lost_nodes) {
    const MapDelta delta{.cluster_id = 7,
                         .epoch = state.get_map().epoch + 1,
                         .nodes = {{0, {.address = "a:1", .up = is_up, .draining = true}}}};
    ASSERT_TRUE(state.apply_entry(wire::encode(
        StateChange{.map = delta, .maintenance = MaintenanceTable().append_declared_lost_nodes(declared_lost_nodes)})));
    ASSERT_TRUE(state.apply_snapshot(state.encode_snapshot()));
  };
  change_node(false, {0});
  change_node(false, {});
  EXPECT_TRUE(state.get_declared_lost_nodes().contains(0));
  EXPECT_TRUE(state.get_maintenance().entries.empty());
  change_node(true, {});
  change_node(false, {});
  EXPECT_TRUE(state.get_declared_lost_nodes().empty());
}

TEST(ControlStateTest, EntryHasTheEightFieldsOfVersion050) { EXPECT_EQ(wire::encode(StateChange{}), Bytes(8, '\0')); }

}  // namespace
}  // namespace tierq
