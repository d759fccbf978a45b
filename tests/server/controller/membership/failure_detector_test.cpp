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

}  // namespace
}  // namespace tierq
