#include "server/controller/membership/failure_detector.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

TEST(FailureDetectorTest, GracePeriodDelaysDownButRevivesNoNode) {
  ClusterMap map;
  map.nodes.push_back({.address = "node0", .up = true});
  FailureDetector detector({});
  detector.record_heartbeat(0);
  detector.start_grace_period(5s);
  detector.advance_time(map, 1500ms);
  EXPECT_EQ(detector.compute_liveness(0, Liveness::kUp), Liveness::kUp);
  EXPECT_EQ(detector.compute_liveness(0, Liveness::kDown), Liveness::kDown);
  detector.advance_time(map, 500ms);
  EXPECT_EQ(detector.compute_liveness(0, Liveness::kUp), Liveness::kDown);
}

TEST(FailureDetectorTest, APauseOfTheLeaderDoesNotPostponeTheRepairOfAnEarlierFailure) {
  ClusterMap map;
  map.nodes.push_back({.address = "node0"});
  FailureDetector detector({});
  detector.record_heartbeat(0);
  detector.advance_time(map, 10s);
  detector.start_grace_period(55s);
  detector.advance_time(map, 1s);
  EXPECT_EQ(detector.compute_liveness(0, Liveness::kDown), Liveness::kDown);
  detector.advance_time(map, 1s);
  EXPECT_EQ(detector.compute_liveness(0, Liveness::kDown), Liveness::kOut);
}

constexpr NodeId kNodeCount = 12;

// With the default `out_timeout` of 60 s.
class MassFailureTest : public testing::Test {
 protected:
  MassFailureTest() {
    map_.nodes.resize(kNodeCount, {.address = "node", .up = true});
    run_for(10s, 0);
  }

  // The first `silent_count` nodes send no heartbeats.
  void run_for(Duration duration, NodeId silent_count) {
    for (Duration time{}; time < duration; time += 250ms) {
      detector_.advance_time(map_, 250ms);
      for (NodeId node = silent_count; node < kNodeCount; ++node) detector_.record_heartbeat(node);
    }
  }

  void expect_out_after(Duration duration) {
    run_for(duration - 500ms, 2);
    EXPECT_EQ(detector_.compute_liveness(0, Liveness::kDown), Liveness::kDown);
    run_for(500ms, 2);
    EXPECT_EQ(detector_.compute_liveness(0, Liveness::kDown), Liveness::kOut);
  }

  ClusterMap map_;
  FailureDetector detector_{{}};
};

TEST_F(MassFailureTest, AShortPauseOfAThirdNodePostponesNoRepair) {
  run_for(5s, 3);
  EXPECT_TRUE(detector_.is_mass_failure());
  expect_out_after(55s);
}

TEST_F(MassFailureTest, TheLastNodesOfALongOneGetAWholeOutTimeout) {
  run_for(100s, 3);
  run_for(250ms, 2);  // The third node returns.
  expect_out_after(60s);
}

TEST_F(MassFailureTest, AFailureDuringAShortPauseOfTheLeaderIsRepairedInTime) {
  detector_.start_grace_period(5s);
  expect_out_after(55s);
}

TEST_F(MassFailureTest, AFailureDuringALongPauseOfTheLeaderGetsMostOfTheOutTimeout) {
  detector_.start_grace_period(10min);
  expect_out_after(45s);
}

}  // namespace
}  // namespace tierq
