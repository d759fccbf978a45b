#include <numeric>

#include "server/health/health_fixture.h"

namespace tierq {
namespace {

using MissingCountTest = HealthFixture;

// Substitutes take the shards of the slow disks, so several members of a group lack shards, but no stripe lacks two.
TEST_F(MissingCountTest, ShardsThatWritersGaveToSubstitutesDoNotAddUp) {
  config_.node_count = 14;
  config_.node.disk_count = 1;
  config_.node.disk_profile.io_time = 10ms;
  config_.controller.disk_profile = config_.node.disk_profile;
  start_cluster();
  for (NodeId node = 0; node < 4; ++node)
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 50}).status());
  client_->start_workers(0, 16);
  std::uint32_t incomplete_count = 0;
  std::uint32_t overstated_count = 0;
  for (int step = 0; step < 40; ++step) {
    run_for(250ms);
    const auto counts = fetch_status().groups_by_missing_count;
    incomplete_count += std::reduce(counts.begin() + 1, counts.end());
    overstated_count += std::reduce(counts.begin() + 2, counts.end());
  }
  client_->stop_workers();
  EXPECT_GT(incomplete_count, 0);
  EXPECT_EQ(overstated_count, 0);

  // A substitute that stops may have any of those shards.
  kill_node(13);
  ASSERT_TRUE(wait_until([&] { return !fetch_map().nodes[13].up; }));
  const auto counts = fetch_status().groups_by_missing_count;
  EXPECT_GT(std::reduce(counts.begin() + 3, counts.end()), 0);
}

using FullMemberStatusTest = HealthFixture;

TEST_F(FullMemberStatusTest, CallsNoGroupUnreadableWhoseObjectsAreReadable) {
  config_.node_count = 9;
  start_cluster();
  for (NodeId node = 0; node < 4; ++node)
    cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
  run_for(1s);
  write_keys(kSmallLayout);
  run_for(5s);
  for (const NodeId node : {7, 8}) kill_node(node);
  run_for(10s);
  expect_ok(try_reads());
  const auto counts = fetch_status().groups_by_missing_count;
  const std::uint32_t unreadable_count = std::reduce(counts.begin() + 1 + kGroupSize - kDataShardCount, counts.end());
  EXPECT_EQ(unreadable_count, 0);
}

}  // namespace
}  // namespace tierq
