#include <gtest/gtest-spi.h>

#include <algorithm>
#include <string>
#include <vector>

#include "server/health/health_fixture.h"

namespace tierq {
namespace {

const Layout kFullStripeLayout = Layout::for_size(kStripeSize);

class LinkCapacityTest : public HealthFixture {
 protected:
  [[nodiscard]] std::uint64_t get_byte_count() const {
    return cluster_->get_simulator().get_network().get_byte_count();
  }

  Task<> write_object(Bytes key, Layout layout) {
    const auto writer = co_await get_objects().create_object(make_context(), std::move(key), layout);
    if (writer.ok() && (co_await (*writer)->write_stripe(0, Bytes(layout.size, 'x'), get_deadline())).ok())
      (co_await (*writer)->commit({}, get_deadline())).IgnoreError();
  }

  Task<> read_object(Bytes key) {
    const TimePoint start_time = cluster_->get_simulator().now();
    const auto reader = co_await get_objects().open_object(make_context(), std::move(key));
    const bool is_ok = reader.ok() && (co_await (*reader)->read_stripe(0, get_deadline())).ok();
    latencies_.push_back(is_ok ? cluster_->get_simulator().now() - start_time : Duration::max());
  }

  std::vector<Duration> latencies_;
};

TEST_F(LinkCapacityTest, GatewayOnASlowLinkTransfersEachShardOnce) {
  start_cluster();
  for (const double bits_per_second : {100e6, 10e6}) {
    cluster_->get_gateway_process(0).set_link_capacity({.bits_per_second = bits_per_second});
    run_for(10s);
    const std::uint64_t initial_count = get_byte_count();
    expect_ok(try_put("object", std::nullopt, kFullStripeLayout));
    EXPECT_LT(get_byte_count() - initial_count, 1.7 * kStripeSize) << bits_per_second;
    run_for(10s);
    run_task(read_object("object"));
    EXPECT_LT(to_seconds(latencies_.back()), 1.6 * 8 * kStripeSize / bits_per_second) << bits_per_second;
  }
}

TEST_F(LinkCapacityTest, GatewayAboveItsPacketRateKeepsItsGoodput) {
  start_with_small_objects();
  SimProcess& gateway = cluster_->get_gateway_process(0);
  gateway.set_link_capacity({.bits_per_second = 2000 * 8e5, .queue_length = 20'000, .segment_overhead = 100'000});
  const auto measure_goodput = [&](int rate, Duration duration) {
    latencies_.clear();
    for (int index = 0; index < rate * to_seconds(duration); ++index) {
      gateway.spawn(read_object(campaign::RegisterClient::get_key_name(index % kKeyCount)));
      run_for(Duration(1s) / rate);
    }
    const auto count = std::ranges::count_if(latencies_, [](Duration latency) { return latency != Duration::max(); });
    return static_cast<double>(count) / to_seconds(duration);
  };
  const double initial_goodput = measure_goodput(250, 3s);
  EXPECT_GT(initial_goodput, 245);
  measure_goodput(1000, 10s);
  EXPECT_GT(measure_goodput(1000, 5s), 0.95 * initial_goodput);
  run_for(30s);
}

TEST_F(LinkCapacityTest, RepairOntoANodeWithASlowLinkEnds) {
  config_.controller.out_timeout = 30s;
  start_cluster();
  for (int index = 0; index < 40; ++index) expect_ok(try_put(std::to_string(index), std::nullopt, kFullStripeLayout));
  expect_whole();
  cluster_->get_node_process(0).set_link_capacity({.bits_per_second = 10e6, .queue_length = 100});
  kill_node(10);
  run_for(config_.controller.out_timeout + 2s);
  expect_ok(cluster_->wait_until_settled(40s));
}

TEST_F(LinkCapacityTest, JoiningMembersOnSlowLinksCopyEachRecordAboutOnce) {
  constexpr std::size_t kRecordCount = 3000;
  constexpr std::size_t kMetadataSize = 2000;
  config_.node_count = 12;
  config_.zone_count = 3;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 4;
  config_.controller.out_timeout = 1h;
  start_cluster();
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    const auto writer = run_task(get_objects().create_object(make_context(), std::to_string(index), {1, 1})).value();
    expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
    expect_ok(run_task(writer->commit(Bytes(kMetadataSize, 'm'), get_deadline())));
  }
  expect_whole();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    cluster_->get_node_process(node).set_link_capacity({.bits_per_second = 8e6, .queue_length = 1000});
    if (node % config_.zone_count == 0) kill_node(node);
  }
  run_for(5s);
  const std::uint64_t initial_count = get_byte_count();
  run_for(2s);
  const auto has_caught_up = [&] {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (node % config_.zone_count != 0 && cluster_->get_node(node).get_stats().value().unsynced_group_count > 0)
        return false;
    }
    return true;
  };
  EXPECT_TRUE(wait_until(has_caught_up, 20s));
  EXPECT_GT(get_byte_count() - initial_count, kRecordCount * kMetadataSize);
  EXPECT_LT(get_byte_count() - initial_count, 2 * kRecordCount * kMetadataSize);
}

TEST_F(LinkCapacityTest, MergesEndAtARoundTripAboveTheirTimeout) {
  start_cluster();
  for (Duration delay = 100ms; delay <= 1200ms; delay += 100ms, run_for(100ms))
    cluster_->get_node_process(0).set_link_fault({.round_trip = delay});
  restart_node(1);
  run_for(5s);
  EXPECT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }));
}

TEST_F(LinkCapacityTest, NodeWithALongQueueDelaysTheCheckOfAWriteOnlyBriefly) {
  start_cluster();
  const Layout layout{100, 4 * kStripeSize};
  const auto writer = run_task(get_objects().create_object(make_context(), "object", layout)).value();
  for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe)
    expect_ok(run_task(writer->write_stripe(stripe, Bytes(layout.get_stripe_size(stripe), 'x'), get_deadline())));
  // The node takes about 10 s to receive its shards of these objects.
  cluster_->get_node_process(0).set_link_capacity({.bits_per_second = 4e6, .queue_length = 10});
  SimProcess& gateway = cluster_->get_gateway_process(0);
  for (int index = 0; index < 25; ++index) gateway.spawn(write_object(std::to_string(index), kFullStripeLayout));
  run_for(500ms);
  const TimePoint start_time = gateway.now();
  expect_ok(run_task(writer->commit({}, get_deadline())));
  EXPECT_LT(to_seconds(gateway.now() - start_time), 3);
}

// Every write needs a node behind a slow link.
class NeededLateNodeTest : public LinkCapacityTest {
 protected:
  // The last `down_count` nodes stop, and the first `slow_count` get a slow link. Returns the first error of 36 writes.
  Status write_beside_slow_nodes(NodeId down_count, NodeId slow_count) {
    constexpr int kWriterCount = 12;
    config_.node.disk_count = 1;
    config_.controller.out_timeout = 1h;
    start_cluster();
    for (NodeId node = cluster_->get_node_count() - down_count; node < cluster_->get_node_count(); ++node)
      kill_node(node);
    run_for(3s);
    for (NodeId node = 0; node < slow_count; ++node)
      cluster_->get_node_process(node).set_link_capacity({.bits_per_second = 8e6, .queue_length = 100});
    std::vector<Status> outcomes;
    TaskScope tasks;
    for (int index = 0; index < kWriterCount; ++index) tasks.spawn(write_objects(index, outcomes));
    EXPECT_TRUE(wait_until([&] { return outcomes.size() == 3UL * kWriterCount; }, 2min));
    Status status;
    for (const Status& outcome : outcomes) status.Update(outcome);
    return status;
  }

 private:
  Task<> write_objects(int writer_index, std::vector<Status>& outcomes) {
    for (int index = 0; index < 3; ++index) {
      const TimePoint deadline = cluster_->get_gateway_process(0).now() + 30s;
      const auto writer = co_await get_objects().create_object(
          {.tenant = tenant_, .deadline = deadline}, std::to_string((writer_index * 3) + index), kFullStripeLayout);
      Status status = writer.status();
      if (status.ok()) status = co_await (*writer)->write_stripe(0, Bytes(kStripeSize, 'x'), deadline);
      if (status.ok()) status = co_await (*writer)->commit({}, deadline);
      outcomes.push_back(status);
    }
  }
};

TEST_F(NeededLateNodeTest, WritesSucceedIfItProtectsARack) {
  config_.node_count = 9;
  config_.rack_count = 3;
  expect_ok(write_beside_slow_nodes(/*down_count=*/0, /*slow_count=*/1));
}

using KnownIssueLateMember = NeededLateNodeTest;

TEST_F(KnownIssueLateMember, WritesSucceedIfALateMemberHoldsTheirEighthShard) {
  config_.node_count = 9;
  const Status status = write_beside_slow_nodes(/*down_count=*/1, /*slow_count=*/1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status.ok()");
}

TEST_F(KnownIssueLateMember, WritesSucceedIfTheirCommitNeedsALateMember) {
  config_.node_count = 11;
  const Status status = write_beside_slow_nodes(/*down_count=*/2, /*slow_count=*/2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status.ok()");
}

TEST_F(LinkCapacityTest, NodeWithACongestedLinkDelaysNoSmallRead) {
  start_with_small_objects();
  cluster_->get_node_process(0).set_link_capacity({.bits_per_second = 2e6, .queue_length = 200});
  SimProcess& gateway = cluster_->get_gateway_process(0);
  for (std::uint32_t index = 0; index < 6000; ++index) {
    gateway.spawn(read_object(campaign::RegisterClient::get_key_name(index % kKeyCount)));
    if (index % 5 == 0) gateway.spawn(write_object(std::to_string(index % 100), {70'000, 300'000}));
    run_for(5ms);
  }
  run_for(10s);
  ASSERT_EQ(latencies_.size(), 6000);
  EXPECT_LT(to_seconds(std::ranges::max(latencies_)), 0.1);
}

}  // namespace
}  // namespace tierq
