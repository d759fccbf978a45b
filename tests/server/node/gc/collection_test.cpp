#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// No periodic sweep runs during these tests, so no tombstone is purged.
class CollectionTest : public ClusterFixture {
 protected:
  CollectionTest() {
    config_.node.collection_delay = 10s;
    config_.node.sweep_interval = 24h;
  }

  void expect_collection() { expect_clean_except_tail_stripe_traces(3 * config_.node.collection_delay); }
};

// Every 16th write asks for a search, which must not visit the pinned versions again.
TEST_F(CollectionTest, WorkForAHotKeyIsLinearInItsPinnedVersions) {
  constexpr std::uint64_t kWriteCount = 640;
  start_cluster();
  const DiskId disk = find_shards(0).front().first;
  run_for(3 * config_.node.collection_delay);
  std::vector<LocateShard> requests;
  for (std::uint64_t count = 0; count < kWriteCount; ++count) {
    expect_ok(client_->write_key(0, {1000, kStripeSize}));
    for (const auto& [holder, id] : find_shards(0)) {
      if (holder == disk) requests.push_back({.id = id, .disk_index = disk.index});
    }
  }
  for (const LocateShard& request : requests) expect_ok(call_node(disk.node, request).status());
  ASSERT_GT(requests.size(), kWriteCount / 2);
  const std::uint64_t read_count = cluster_->get_node_disk(disk.node).get_read_count();
  run_for(4 * config_.node.collection_delay);
  EXPECT_LT(cluster_->get_node_disk(disk.node).get_read_count() - read_count, 5 * kWriteCount);
  expect_clean_except_tail_stripe_traces(0s);
}

TEST_F(CollectionTest, SweepLooksUpNoVersionWhoseReleaseIsPending) {
  constexpr std::uint64_t kWriteCount = 400;
  config_.node.collection_delay = 60s;
  config_.node.sweep_interval = 20s;
  start_cluster();
  const auto count_frames_of_sweeps = [&] {
    const std::uint64_t frame_count = cluster_->get_simulator().get_network().get_frame_count();
    run_for(config_.node.sweep_interval);
    return cluster_->get_simulator().get_network().get_frame_count() - frame_count;
  };
  run_for(config_.node.collection_delay);
  const std::uint64_t idle_frame_count = count_frames_of_sweeps();
  for (std::uint32_t count = 0; count < kWriteCount; ++count)
    expect_ok(client_->write_key(count % 100, {1000, kStripeSize}));
  // A lookup by each holder of each version would be 162 frames per write.
  EXPECT_LT(count_frames_of_sweeps(), idle_frame_count + (30 * kWriteCount));
  expect_collection();
}

TEST_F(CollectionTest, RestartedNodeCollectsTheShardsOfItsLostReleases) {
  start_cluster();
  write_all_keys();
  run_for(1s);
  restart_node(0);
  expect_collection();
}

TEST_F(CollectionTest, NodesThatNeverStayUpForTheDelayCollectToo) {
  start_cluster();
  write_all_keys();
  for (int restart = 0; restart < 6; ++restart) {
    restart_node(0);
    restart_node(1);
    run_for(config_.node.collection_delay / 2);
  }
  expect_clean_except_tail_stripe_traces(0s);
}

// The restarts hit nodes that have just deleted tail stripes.
TEST_F(CollectionTest, ACollectorsRestartLeavesNoShardsOfTailStripes) {
  start_cluster();
  write_all_keys();
  run_for(2s);
  for (int restart = 0; restart < 6; ++restart) {
    restart_node(0);
    restart_node(1);
    run_for(config_.node.collection_delay / 2);
  }
  expect_clean_except_tail_stripe_traces(0s);
}

TEST_F(CollectionTest, RestartsKeepAVersionThatIsBeingRead) {
  start_cluster();
  expect_ok(client_->write_key(0, {1000, 10 * kStripeSize}));
  const auto reader =
      run_task(get_objects().open_object(make_context(), campaign::RegisterClient::get_key_name(0))).value();
  expect_ok(client_->delete_key(0));
  for (std::uint32_t stripe = 0; stripe < 10; ++stripe) {
    restart_node(static_cast<NodeId>(stripe));
    run_for(config_.node.collection_delay / 2);
    expect_ok(run_task(reader->read_stripe(stripe, get_deadline())).status());
  }
}

TEST_F(CollectionTest, ResumedNodeCollectsTheShardsThatWereOverwrittenWhileItWasDown) {
  start_cluster();
  run_for(30s);
  cluster_->pause_process(cluster_->get_node_process(0));
  run_for(5s);
  write_all_keys();
  cluster_->resume_process(cluster_->get_node_process(0));
  expect_collection();
}

TEST_F(CollectionTest, EarlierMemberCollectsAGroupAfterItsBackfill) {
  start_cluster();
  run_for(30s);
  expect_ok(cluster_->add_node().status());
  run_for(2s);
  expect_whole();
  expect_collection();
}

TEST_F(CollectionTest, OverwriteReleasesShardsThatRepairHasMoved) {
  config_.controller.out_timeout = 2s;
  start_cluster();
  kill_node(0);
  cluster_->get_node_disk(0).wipe_contents();
  run_for(30s);
  expect_whole();
  write_all_keys();
  expect_collection();
}

}  // namespace
}  // namespace tierq
