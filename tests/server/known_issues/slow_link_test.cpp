#include <string>

#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueSlowLink : public KnownIssueTest {
 protected:
  KnownIssueSlowLink() { config_.node.disk_count = 1; }

  double measure_seconds(absl::FunctionRef<void()> action) {
    const TimePoint start_time = cluster_->get_simulator().now();
    action();
    return to_seconds(cluster_->get_simulator().now() - start_time);
  }
};

// The round trip grows in steps, so the gateway's timeouts can follow it.
TEST_F(KnownIssueSlowLink, AWriteMeetsItsDeadlineAtARoundTripAboveOneSecond) {
  start_cluster();
  for (Duration round_trip = 100ms; round_trip <= 1500ms; round_trip += 100ms) {
    cluster_->get_gateway_process(0).set_link_fault({.round_trip = round_trip});
    run_for(3s);
    if (round_trip == 800ms) expect_ok(try_put("key"));
  }
  // `try_put` allows 10 s for each step.
  Status status;
  const double write_seconds = measure_seconds([&] { status = try_put("key"); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok() && write_seconds <= 10), "write_seconds");
}

// Node 0 gets slots of each lost node, which other nodes could take.
TEST_F(KnownIssueSlowLink, ARepairAvoidsANodeBehindASlowLink) {
  config_.node_count = 16;
  config_.controller.out_timeout = 5s;
  start_cluster();
  for (int index = 0; index < 100; ++index)
    expect_ok(try_put(std::to_string(index), std::nullopt, Layout::for_size(kStripeSize)));
  expect_whole();
  const auto measure_repair = [&](NodeId lost_node) {
    kill_node(lost_node);
    run_for(config_.controller.out_timeout + 1s);
    return 1 + measure_seconds([&] { expect_ok(cluster_->wait_until_settled(10min)); });
  };
  const double normal_seconds = measure_repair(15);
  cluster_->get_node_process(0).set_link_capacity({.bits_per_second = 2e6, .queue_length = 100});
  const double slow_seconds = measure_repair(14);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slow_seconds, 2 * normal_seconds), "slow_seconds");
}

// An idle node sends about 25 frames per second, and has about 80 slots.
TEST_F(KnownIssueSlowLink, ANodeReturnsSoonAfterAShortDisconnection) {
  config_.node_count = 20;
  config_.node.disk_count = 4;
  start_with_small_objects();
  const auto returns_in_time = [&](double packet_rate) {
    SimProcess& node = cluster_->get_node_process(0);
    set_packet_rate(node, packet_rate);
    run_for(10s);
    EXPECT_TRUE(is_redundant(fetch_status()));
    cluster_->isolate_process(node);
    run_for(5s);
    cluster_->heal_partitions();
    return wait_until([&] { return is_redundant(fetch_status()); }, 3s);
  };
  EXPECT_TRUE(returns_in_time(100'000));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(returns_in_time(200)), "returns_in_time");
}

}  // namespace
}  // namespace tierq
