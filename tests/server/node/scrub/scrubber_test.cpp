#include <gtest/gtest-spi.h>

#include <algorithm>
#include <vector>

#include "server/node/cluster_fixture.h"
#include "storage/campaign/shard_damage.h"

namespace tierq {
namespace {

// Damages the shards on disk 0 of node 0.
class ScrubberTest : public ClusterFixture {
 protected:
  SimDirectory& get_directory(NodeId node = 0) { return cluster_->get_node_disk(node).get_directory(0); }

  // Damages every `stride`-th shard, and returns their number.
  std::size_t damage_shards(std::size_t stride) {
    const auto shards = campaign::list_logged_shards(cluster_->get_node_storage(0), /*disk_count=*/1);
    std::size_t damaged_count = 0;
    for (std::size_t index = 0; index < shards.size(); index += stride, ++damaged_count)
      shards[index].toggle_damage(cluster_->get_node_disk(0));
    return damaged_count;
  }

  NodeStats fetch_stats() { return call_node(0, GetNodeStats{}).value(); }

  void start_scrub() { expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status()); }

  void run_scrub() {
    start_scrub();
    wait_for_scrub();
  }

  void wait_for_scrub() {
    for (int attempt = 0; attempt < 600 && fetch_stats().is_scrubbing; ++attempt) run_for(100ms);
    ASSERT_FALSE(fetch_stats().is_scrubbing);
  }
};

TEST_F(ScrubberTest, FindsDamageOfTheDeviceBehindThePageCache) {
  start_cluster();
  get_directory().cached_files = get_directory().files;
  const std::size_t damaged_count = damage_shards(/*stride=*/10);
  run_scrub();
  EXPECT_EQ(fetch_stats().corrupt_shard_count, damaged_count);
  expect_whole();
  get_directory().cached_files.clear();
  run_scrub();
  EXPECT_EQ(fetch_stats().corrupt_shard_count, damaged_count);
}

using KnownIssueUnreadDamage = ScrubberTest;

TEST_F(KnownIssueUnreadDamage, TheStatusShowsDamageThatNothingHasRead) {
  start_cluster();
  damage_shards(/*stride=*/10);
  run_for(5s);
  const ClusterStatus status = run_task(cluster_->get_admin().get_status()).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.is_settled), "is_settled");
}

TEST_F(ScrubberTest, FindsDamageOfAShardInTheIndexBehindTheCaches) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_cluster();
  const Bytes prefix = make_storage_key(KeySpace::kShardData, std::uint8_t{0});
  const SimDisk::Entries entries = cluster_->get_node_disk(0).get_entries();
  const Bytes& key = entries.lower_bound(prefix)->first;
  ASSERT_TRUE(key.starts_with(prefix));
  cluster_->get_node_disk(0).set_uncached_read_error(key, absl::DataLossError("a sector is unreadable"));
  run_scrub();
  EXPECT_GT(fetch_stats().corrupt_shard_count, 0);
}

TEST_F(ScrubberTest, VerifiesTheShardsBehindASlowSector) {
  config_.node.simulate_disks = false;
  start_cluster();
  const std::size_t damaged_count = damage_shards(/*stride=*/3);
  // The device completes no other read while it retries the sector.
  get_directory().next_read_delay = 7s;
  start_scrub();
  for (Duration delay = 7s; delay > 0s; delay -= 1ms) {
    get_directory().next_read_delay = delay;
    run_for(1ms);
  }
  wait_for_scrub();
  run_for(8s);
  EXPECT_EQ(fetch_stats().corrupt_shard_count, damaged_count);
}

// Otherwise the repetition of the pass would read the same sector, and fail the disk again.
TEST_F(ScrubberTest, ShardWhoseReadHangsUntilTheDiskFailsBecomesSuspect) {
  config_.node.simulate_disks = false;
  start_cluster();
  start_scrub();
  get_directory().next_read_delay = 12s;
  run_for(11s);
  ASSERT_TRUE(fetch_map().nodes[0].disks[0].failed);
  EXPECT_EQ(fetch_stats().corrupt_shard_count, 1);
  run_for(5s);
  expect_whole();
}

TEST_F(ScrubberTest, DiskThatHadFailedDuringAPassIsVerifiedWhenItReturns) {
  config_.node.scrub_interval = 60s;
  config_.controller.out_timeout = 1h;
  start_cluster();
  // Without a controller, the slots and their shards stay on the disk.
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->pause_process(cluster_->get_controller_process(index));
  const std::size_t damaged_count = damage_shards(/*stride=*/10);
  expect_ok(call_node(0, InjectFault{FaultKind::kFailDisk}).status());
  run_for(60s);
  run_scrub();
  restart_node(0);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->resume_process(cluster_->get_controller_process(index));
  expect_ok(cluster_->wait_until_serving());
  run_for(5s);
  EXPECT_EQ(fetch_stats().corrupt_shard_count, damaged_count);
}

}  // namespace
}  // namespace tierq
