#include <algorithm>
#include <vector>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class SlowMemberTest : public ClusterFixture {
 protected:
  void start_with_layout(const Layout& layout) {
    start_cluster();
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, layout));
    run_for(2s);
  }

  // Returns the sorted latencies of all keys. Every fourth is read in ranges.
  std::vector<Duration> measure_read_latencies() {
    std::vector<Duration> latencies;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      const TimePoint start_time = cluster_->get_simulator().now();
      expect_ok(client_->read_key(key).status());
      latencies.push_back(cluster_->get_simulator().now() - start_time);
    }
    std::ranges::sort(latencies);
    return latencies;
  }

  void set_round_trip(NodeId node, Duration round_trip) {
    cluster_->get_node_process(node).set_link_fault({.round_trip = round_trip});
  }

  void use_slow_disks() { config_.node.disk_profile = {.io_time = 32ms, .bytes_per_second = 1'000'000}; }
};

TEST_F(SlowMemberTest, StripeReadsDoNotWaitForSlowMembers) {
  use_slow_disks();
  start_with_layout({600, 512 * kKiB});
  const Duration initial_latency = measure_read_latencies()[kKeyCount / 2];
  set_round_trip(0, 25ms);
  set_round_trip(1, 100ms);
  read_all_keys();
  EXPECT_LT(measure_read_latencies()[kKeyCount / 2], initial_latency + 10ms);
}

TEST_F(SlowMemberTest, ARangeOnALateMemberIsDecoded) {
  start_with_layout({600, 512 * kKiB});
  set_round_trip(0, 300ms);
  for (int pass = 0; pass < 3; ++pass) {
    read_all_keys();
    run_for(1s);
  }
  const std::uint64_t initial_count = call_node(0, GetNodeStats{}).value().read_count;
  read_all_keys();
  EXPECT_EQ(call_node(0, GetNodeStats{}).value().read_count, initial_count);
}

TEST_F(SlowMemberTest, ReadsThatTakeTheirExpectedTimeCostNoPings) {
  use_slow_disks();
  start_with_layout({600, 512 * kKiB});
  Simulator& simulator = cluster_->get_simulator();
  const TimePoint start_time = simulator.now();
  const std::uint64_t initial_count = simulator.get_network().get_frame_count();
  read_all_keys();
  const std::uint64_t middle_count = simulator.get_network().get_frame_count();
  run_for(simulator.now() - start_time);
  const std::uint64_t idle_count = simulator.get_network().get_frame_count() - middle_count;
  // Nine lookups and six reads, and fewer further calls than one for each of those reads.
  EXPECT_LT((middle_count - initial_count - idle_count) / kKeyCount, 2 * (kGroupSize + (2 * kDataShardCount)));
}

TEST_F(SlowMemberTest, ARecoveredMemberServesReadsAgain) {
  start_with_layout({100, 4 * kKiB});
  const auto count_reads = [&] {
    const std::uint64_t initial_count = call_node(0, GetNodeStats{}).value().read_count;
    read_all_keys();
    return call_node(0, GetNodeStats{}).value().read_count - initial_count;
  };
  const std::uint64_t initial_count = count_reads();
  ASSERT_GT(initial_count, 0);
  set_round_trip(0, 20ms);
  read_all_keys();
  EXPECT_EQ(count_reads(), 0);
  set_round_trip(0, {});
  run_for(1s);
  read_all_keys();
  EXPECT_EQ(count_reads(), initial_count);
}

}  // namespace
}  // namespace tierq
