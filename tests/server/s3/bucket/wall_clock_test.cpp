#include <gtest/gtest-spi.h>

#include "server/s3/cluster_service_fixture.h"

namespace tierq::s3 {
namespace {

// Calls are signed at the gateway's wall time, so they pass its checks at any skew, as a presigned URL can.
class WallClockTest : public ClusterServiceTest {
 protected:
  void set_gateway_skew(Duration skew) { cluster_->get_gateway_process(0).set_wall_clock_skew(skew); }

  void write_objects() {
    ASSERT_EQ(run_call({"PUT", "/bucket/plain", "data"}).status, 200);
    const std::string upload = "uploadId=" + run_call({"POST", "/bucket/parts?uploads="}).get_value("//UploadId");
    const std::string etag = run_call({"PUT", "/bucket/parts?partNumber=1&" + upload, "data"}).fields["etag"];
    ASSERT_EQ(run_call({"POST", "/bucket/parts?" + upload, make_completion_body({{1, etag}})}).status, 200);
  }

  std::size_t count_objects_after_pass() {
    const Bytes rules =
        "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></"
        "Rule></LifecycleConfiguration>";
    EXPECT_EQ(run_call({"PUT", "/bucket?lifecycle=", rules}).status, 200);
    cluster_->get_simulator().run_for(5s);
    return run_call({"GET", "/bucket"}).get_values("//Key").size();
  }

  void set_node_skew(NodeId node_count, Duration skew) {
    for (NodeId node = 0; node < node_count; ++node) cluster_->get_node_process(node).set_wall_clock_skew(skew);
  }

  // The new process has seen no jump of a clock.
  void restart_gateway() {
    service_.reset();
    ASSERT_TRUE(cluster_->restart_process(cluster_->get_gateway_process(0)).ok());
    cluster_->get_simulator().run_for(5s);
    service_.emplace(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(),
                     [this](std::string_view /*access_key*/) { return &tenant_; });
  }

  void sample_node_clocks() {
    for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  }

  // Sets the clocks of the gateway and of all nodes.
  void set_common_skew(Duration skew) {
    set_node_skew(static_cast<NodeId>(node_count_), skew);
    set_gateway_skew(skew);
    sample_node_clocks();
  }
};

TEST_F(WallClockTest, AGatewayWhoseClockIsDaysBehindDatesObjectsByTheNodesClocks) {
  set_gateway_skew(-3 * 24h);
  write_objects();
  set_gateway_skew(0s);
  EXPECT_EQ(count_objects_after_pass(), 2);
}

TEST_F(WallClockTest, AGatewayWhoseClockIsDaysAheadExpiresNothingUntilTheNodesAgree) {
  write_objects();
  set_gateway_skew(3 * 24h);
  EXPECT_EQ(count_objects_after_pass(), 2);
  set_node_skew(kGroupSize, 3 * 24h);
  for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  EXPECT_EQ(count_objects_after_pass(), 0);
}

// Three racks of six nodes.
class RackClockTest : public WallClockTest {
 protected:
  RackClockTest() {
    node_count_ = 18;
    config_.rack_count = 3;
  }

  void set_rack_skew(Duration skew) {
    for (NodeId node = 0; node < 18; node += 3) cluster_->get_node_process(node).set_wall_clock_skew(skew);
  }
};

TEST_F(RackClockTest, OneRackWithAWrongClockChangesNothing) {
  set_rack_skew(-3 * 24h);
  for (int index = 0; index < 200; ++index) run_call({"PUT", fmt::format("/bucket/{}", index), "data"});
  set_rack_skew(3 * 24h);
  EXPECT_EQ(count_objects_after_pass(), 200);
}

TEST_F(RackClockTest, AGatewayThatSharesARacksWrongClockDatesNoObjectByIt) {
  set_rack_skew(-3 * 24h);
  set_gateway_skew(-3 * 24h);
  for (int index = 0; index < 200; ++index) run_call({"PUT", fmt::format("/bucket/{}", index), "data"});
  set_rack_skew(0s);
  set_gateway_skew(0s);
  for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  EXPECT_EQ(count_objects_after_pass(), 200);
}

class TwoRackClockTest : public WallClockTest {
 protected:
  TwoRackClockTest() {
    node_count_ = 18;
    config_.rack_count = 2;
  }

  void set_shared_skew(Duration skew) {
    for (NodeId node = 0; node < 18; node += 2) cluster_->get_node_process(node).set_wall_clock_skew(skew);
    set_gateway_skew(skew);
  }
};

TEST_F(TwoRackClockTest, AGatewayThatSharesTheWrongClockOfOneOfTwoRacksDatesNoObjectByIt) {
  set_shared_skew(-3 * 24h);
  for (int index = 0; index < 20; ++index) run_call({"PUT", fmt::format("/bucket/{}", index), "data"});
  set_shared_skew(0s);
  for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  EXPECT_EQ(count_objects_after_pass(), 20);
}

TEST_F(TwoRackClockTest, AGatewayThatIsAheadWithOneRackExpiresNothing) {
  write_objects();
  set_shared_skew(3 * 24h);
  for (int index = 0; index < 20; ++index) ASSERT_EQ(count_objects_after_pass(), 2);
}

TEST_F(TwoRackClockTest, ObjectsWithADoubtfulDateExpireByTheLaterClock) {
  set_shared_skew(-3 * 24h);
  write_objects();
  EXPECT_THAT(run_call({"HEAD", "/bucket/parts"}).fields,
              testing::Each(testing::Key(testing::Not(testing::StartsWith("x-tierq")))));
  for (const auto& [skew, expected_count] : {std::pair(0h, 2), std::pair(49h, 0)}) {
    set_node_skew(18, skew);
    set_gateway_skew(skew);
    for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
    EXPECT_EQ(count_objects_after_pass(), expected_count);
  }
}

TEST_F(WallClockTest, AGatewayThatSharesTheWrongClockOfMostUnlabeledNodesExpiresNothingEarly) {
  set_node_skew(6, -3 * 24h);
  set_gateway_skew(-3 * 24h);
  for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  write_objects();
  set_node_skew(6, 0s);
  set_gateway_skew(0s);
  for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  EXPECT_EQ(count_objects_after_pass(), 2);
}

TEST_F(WallClockTest, AnObjectSurvivesABackwardJumpOfAllClocksAndThenExpiresOnTime) {
  set_common_skew(-3 * 24h);
  write_objects();
  set_common_skew(0s);
  EXPECT_EQ(count_objects_after_pass(), 2);
  set_common_skew(49h);
  EXPECT_EQ(count_objects_after_pass(), 0);
}

TEST_F(WallClockTest, AnObjectSurvivesABackwardJumpOfOnlyTheNodesClocks) {
  write_objects();
  set_node_skew(kGroupSize, -3 * 24h);
  sample_node_clocks();
  write_objects();
  set_common_skew(0s);
  EXPECT_EQ(count_objects_after_pass(), 2);
}

TEST_F(WallClockTest, AGatewayThatStartsAloneAheadDelaysNoExpiry) {
  set_gateway_skew(3 * 24h);
  restart_gateway();
  write_objects();
  set_common_skew(49h);
  EXPECT_EQ(count_objects_after_pass(), 0);
}

TEST_F(RackClockTest, AnObjectSurvivesTwoRacksThatWereBehindWhenItsGatewayStarted) {
  set_common_skew(-3 * 24h);
  set_rack_skew(0s);
  restart_gateway();
  sample_node_clocks();
  write_objects();
  set_common_skew(0s);
  EXPECT_EQ(count_objects_after_pass(), 2);
}

// The gateway then has the same state as if the object had been written three days ago.
using KnownIssueCommonClockError = WallClockTest;

TEST_F(KnownIssueCommonClockError, AnObjectSurvivesClocksThatWereAllBehindWhenItsGatewayStarted) {
  set_common_skew(-3 * 24h);
  restart_gateway();
  sample_node_clocks();
  write_objects();
  set_common_skew(0s);
  const std::size_t object_count = count_objects_after_pass();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(object_count, 2), "object_count");
}

TEST_F(WallClockTest, OneNodeWhoseClockIsBehindDelaysNoExpiry) {
  write_objects();
  set_gateway_skew(3 * 24h);
  set_node_skew(kGroupSize, 3 * 24h);
  set_node_skew(1, -1000 * 24h);
  for (int index = 0; index < 10; ++index) run_call({"HEAD", fmt::format("/bucket/{}", index)});
  EXPECT_EQ(count_objects_after_pass(), 0);
}

}  // namespace
}  // namespace tierq::s3
