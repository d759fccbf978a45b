#include "server/controller/lease_grantor.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

class LeaseGrantorTest : public testing::Test {
 protected:
  LeaseGrantorTest() {
    map_.groups.emplace_back();
    for (NodeId node = 0; node < kGroupSize; ++node) {
      map_.nodes.push_back({.up = true, .process_id = 1});
      map_.groups[0].disks[node].node = node;
    }
  }

  // Returns the start of the lease of node 0.
  std::optional<Duration> send_heartbeats(NodeId node_count, Duration time, std::uint64_t process_id = 1) {
    for (NodeId node = node_count; node-- > 0;)
      lease_ = grantor_.record_heartbeat({.identity = {.id = node}, .process_id = process_id, .send_time = time},
                                         TimePoint(time));
    return lease_.start;
  }

  ClusterMap map_;
  LeaseGrantor grantor_{map_};
  LeaseGrantor::Lease lease_;
};

TEST_F(LeaseGrantorTest, GrantsOnlyHeartbeatsThatPrecedeASuccessfulWrite) {
  send_heartbeats(5, 1s);
  grantor_.begin_write(TimePoint(1s));
  EXPECT_EQ(send_heartbeats(5, 2s), std::nullopt);
  grantor_.finish_write();
  EXPECT_EQ(send_heartbeats(5, 3s), 1s);
  map_.nodes[0].process_id = 3;
  EXPECT_EQ(send_heartbeats(1, 3s, /*process_id=*/3), std::nullopt) << "another process has another clock";
}

TEST_F(LeaseGrantorTest, GrantsNothingWhileItHearsAMinority) {
  send_heartbeats(9, 1s);
  send_heartbeats(4, 3s);
  grantor_.begin_write(TimePoint(3s));
  grantor_.finish_write();
  EXPECT_EQ(send_heartbeats(4, 4s), std::nullopt);
}

TEST_F(LeaseGrantorTest, GrantsNothingToANodeThatIsDownAndRequiresTheMapOfItsReturn) {
  send_heartbeats(9, 1s);
  grantor_.begin_write(TimePoint(1s));
  map_.nodes[0].up = false;
  grantor_.finish_write();
  EXPECT_EQ(send_heartbeats(9, 2s), std::nullopt);
  grantor_.begin_write(TimePoint(2s));
  map_.nodes[0].up = true;
  map_.epoch = 7;
  grantor_.finish_write();
  EXPECT_EQ(send_heartbeats(9, 3s), 2s);
  EXPECT_EQ(lease_.epoch, 7);
}

}  // namespace
}  // namespace tierq
