#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// A cluster that version 0.6.0 has run, so its shards are values of the indexes.
class ShardMigrationTest : public ClusterFixture {
 protected:
  ShardMigrationTest() {
    config_.node_count = kGroupSize;
    config_.controller.initial_format_version = kPreviousFormatVersion;
    shorten_collection();
  }

  std::size_t count_keys(KeySpace space) {
    std::size_t count = 0;
    for (NodeId node = 0; node < kGroupSize; ++node) {
      for (const auto& [key, value] : cluster_->get_node_disk(node).get_entries())
        count += key.starts_with(make_storage_key(space)) ? 1 : 0;
    }
    return count;
  }

  void finalize_upgrade() { expect_ok(run_task(cluster_->get_admin().finalize_upgrade())); }
};

TEST_F(ShardMigrationTest, WritesNothingOfTheLogBeforeTheFinalization) {
  start_cluster();
  write_all_keys();
  restart_node(0);
  expect_ok(call_node(1, InjectFault{FaultKind::kSweep}).status());
  expect_clean_except_tail_stripe_traces(60s);
  for (const KeySpace space : {KeySpace::kLogEntry, KeySpace::kErasedExtent, KeySpace::kLogSegment, KeySpace::kVolume})
    EXPECT_EQ(count_keys(space), 0);
  for (NodeId node = 0; node < kGroupSize; ++node)
    EXPECT_TRUE(cluster_->get_node_disk(node).get_directory(0).files.empty());
}

TEST_F(ShardMigrationTest, KeepsEveryShardThroughPowerLossesOfAllNodes) {
  config_.storage.maximum_sync_latency = 10ms;
  start_cluster();
  run_for(5s);
  const std::size_t shard_count = count_keys(KeySpace::kShardData);
  finalize_upgrade();
  Random random(1);
  int interruption_count = 0;
  for (; count_keys(KeySpace::kShardData) > 0 && interruption_count < 500; ++interruption_count) {
    run_for(random.draw_duration(1ms, 100ms));
    for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
    for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
    ASSERT_EQ(campaign::audit_storage(*cluster_).value().missing_shard_count, 0);
    expect_ok(cluster_->wait_until_serving());
  }
  EXPECT_GE(interruption_count, 3);
  expect_clean(60s);
  EXPECT_EQ(count_keys(KeySpace::kShardData), 0);
  EXPECT_EQ(count_keys(KeySpace::kLogEntry), shard_count);
  read_all_keys();
}

TEST_F(ShardMigrationTest, ShardsStayInTheIndexesWhileNoVolumeCanBeFormatted) {
  start_cluster();
  const auto set_write_errors = [&](const Status& error) {
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node).get_directory(0).write_error = error;
  };
  set_write_errors(absl::PermissionDeniedError("injected"));
  finalize_upgrade();
  run_for(5s);
  read_all_keys();
  set_write_errors(absl::OkStatus());
  run_for(30s);
  EXPECT_EQ(count_keys(KeySpace::kShardData), 0);
  expect_whole();
}

TEST_F(ShardMigrationTest, TransientReadErrorsOfValuesOnAllNodesLoseNothingAlsoDuringTheMigration) {
  start_cluster();
  const auto set_read_errors = [&](const Status& error) {
    for (NodeId node = 0; node < kGroupSize; ++node)
      cluster_->get_node_disk(node).set_read_error(make_storage_key(KeySpace::kShardData), error);
  };
  for (const bool is_finalizing : {false, true}) {
    const std::uint64_t earlier_count = sum_node_stats(&NodeStats::corrupt_shard_count);
    set_read_errors(absl::DataLossError("injected"));
    if (is_finalizing) finalize_upgrade();
    for (NodeId node = 0; node < kGroupSize; ++node)
      expect_ok(call_node(node, InjectFault{FaultKind::kSweep}).status());
    run_for(15s);
    EXPECT_GT(sum_node_stats(&NodeStats::corrupt_shard_count), earlier_count + kKeyCount);
    set_read_errors(absl::OkStatus());
    expect_whole();
    read_all_keys();
  }
  EXPECT_EQ(count_keys(KeySpace::kShardData), 0);
}

TEST_F(ShardMigrationTest, DamagedValuesAreRebuiltWithOrWithoutAReportOfEach) {
  start_cluster();
  for (const bool is_each_reported : {true, false}) {
    run_for(30s);
    WriteBatch batch;
    batch.put(make_storage_key(KeySpace::kDamageReport), {});
    for (const auto& [key, value] : cluster_->get_node_disk(0).get_entries()) {
      if (!key.starts_with(make_storage_key(KeySpace::kShardData))) continue;
      batch.put(key, {});
      if (is_each_reported) batch.put(make_storage_key(KeySpace::kDamageReport, key), {});
    }
    expect_ok(cluster_->get_node_disk(0).apply_batch(batch));
    ASSERT_GT(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
    restart_node(0);
    run_for(1s);
    expect_whole();
  }
}

TEST_F(ShardMigrationTest, RunsBesideReadsOverwritesAndDeletes) {
  start_cluster();
  run_for(5s);
  finalize_upgrade();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    expect_ok(client_->read_key(key).status());
    expect_ok(key % 2 == 0 ? client_->delete_key(key) : client_->write_key(key, client_->draw_layout()));
  }
  expect_clean_except_tail_stripe_traces(60s);
  EXPECT_EQ(count_keys(KeySpace::kShardData), 0);
  EXPECT_EQ(sum_node_stats(&NodeStats::corrupt_shard_count), 0);
}

}  // namespace
}  // namespace tierq
