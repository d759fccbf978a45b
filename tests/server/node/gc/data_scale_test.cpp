// The cost of restarts, sweeps and joins in entries read from storage, and the evidence that replaces their scans.
#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Nine nodes with one disk each, so every node is in every group and no member can be replaced.
class DataScaleTest : public ClusterFixture {
 protected:
  DataScaleTest() {
    config_.node_count = kGroupSize;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 2;
    shorten_collection();
  }

  void put_objects(std::uint32_t count) {
    for (const std::uint32_t end = next_key_ + count; next_key_ < end; ++next_key_)
      expect_ok(run_task(write_without_commit(next_key_)->commit({}, get_deadline())));
  }

  void drain_queues() { run_for(4 * config_.node.sweep_interval); }

  std::uint64_t count_reads(absl::FunctionRef<void()> action, NodeId first_node = 0) {
    const auto sum_reads = [&] {
      std::uint64_t sum = 0;
      for (NodeId node = first_node; node < kGroupSize; ++node) sum += cluster_->get_node_disk(node).get_read_count();
      return sum;
    };
    const std::uint64_t start_count = sum_reads();
    action();
    return sum_reads() - start_count;
  }

  // Node 0 misses 20 writes.
  std::uint64_t count_restart_reads() {
    drain_queues();
    kill_node(0);
    put_objects(20);
    const std::uint64_t count = count_reads([&] {
      restart_node(0);
      run_for(3s);
      expect_ok(cluster_->wait_until_settled(1min));
      drain_queues();
    });
    expect_whole();
    return count;
  }

  std::size_t count_entries(KeySpace space) {
    std::size_t count = 0;
    for (NodeId node = 0; node < kGroupSize; ++node) {
      for (const auto& [key, value] : cluster_->get_node_disk(node).get_entries())
        count += key.starts_with(static_cast<char>(space)) ? 1 : 0;
    }
    return count;
  }

  void set_full(NodeId node, bool is_full) {
    SimDiskConfig disk = config_.storage;
    if (is_full) disk.capacity_bytes = config_.node.min_free_bytes;
    cluster_->get_node_disk(node).set_config(disk);
    run_for(1s);
  }

  std::uint32_t next_key_ = kKeyCount;
};

TEST_F(DataScaleTest, RestartReadsWhatChangedWhateverIsStored) {
  start_cluster();
  const std::uint64_t small_count = count_restart_reads();
  put_objects(9 * kKeyCount);
  EXPECT_LE(count_restart_reads(), small_count * 3 / 2);
}

TEST_F(DataScaleTest, IdleSweepsReadOneEntryPerMember) {
  start_cluster();
  for (std::uint32_t key = 0; key < kKeyCount / 2; ++key) expect_ok(client_->delete_key(key));
  expect_clean(60s);
  drain_queues();
  EXPECT_EQ(count_entries(KeySpace::kDirtyKeyQueue) + count_entries(KeySpace::kTombstoneQueue), 0);
  const std::size_t max_sweep_count = 8;
  EXPECT_LE(count_reads([&] { drain_queues(); }), max_sweep_count * fetch_map().groups.size() * kGroupSize);
}

TEST_F(DataScaleTest, SweepsBesideWritesScanNoGroup) {
  start_cluster();
  put_objects(9 * kKeyCount);
  drain_queues();
  const std::uint64_t count = count_reads([&] {
    for (std::uint32_t key = 0; key < 40; ++key) {
      expect_ok(key % 2 == 0 ? client_->delete_key(key) : client_->write_key(key, {100, 512 * kKiB}));
      run_for(1s);
    }
    drain_queues();
  });
  EXPECT_LT(count, kGroupSize * next_key_ / 2);
  expect_clean(60s);
}

TEST_F(DataScaleTest, JoiningMemberCopiesEachRecordFromOneSource) {
  start_cluster();
  put_objects(9 * kKeyCount);
  drain_queues();
  set_full(0, true);  // Repair would read too.
  const std::uint64_t count = count_reads(
      [&] {
        restart_node(0, RestartDisk::kEmpty);
        expect_ok(cluster_->wait_until_serving());
      },
      /*first_node=*/1);
  EXPECT_GE(count, next_key_);
  EXPECT_LT(count, next_key_ * 5 / 4);
  set_full(0, false);
  expect_whole();
}

// Node 0 joins with far more records than it can copy in the background within a second.
class RecordCopyTest : public DataScaleTest {
 protected:
  static constexpr std::uint32_t kObjectCount = 4000;

  void start_copy(bool can_repair) {
    start_cluster();
    put_objects(kObjectCount);
    drain_queues();
    set_full(0, !can_repair);
    restart_node(0, RestartDisk::kEmpty);
    while (!cluster_->get_node(0).get_stats().ok()) run_for(10ms);
    run_for(1s);
  }

  NodeStats get_joiner_stats() { return cluster_->get_node(0).get_stats().value(); }
};

TEST_F(RecordCopyTest, IsSlowWhileRepairHasWorkAndReportsTheWholeBacklog) {
  start_copy(/*can_repair=*/false);
  run_for(2s);  // Every group has its first page.
  const std::uint64_t backlog_bytes = get_joiner_stats().repair_backlog_bytes;
  EXPECT_LT(count_reads([&] { run_for(1s); }, /*first_node=*/1), kObjectCount / 4);
  EXPECT_NEAR(run_task(cluster_->get_admin().get_status())->repair_backlog_bytes, backlog_bytes, backlog_bytes / 20.0);
  EXPECT_GT(get_joiner_stats().unsynced_group_count, 0);
  expect_ok(cluster_->wait_until_serving());
  EXPECT_NEAR(backlog_bytes, get_joiner_stats().repair_backlog_bytes, backlog_bytes / 20.0);
}

TEST_F(RecordCopyTest, FinishesAtOnceWhenTheGroupLosesAnotherMember) {
  start_copy(/*can_repair=*/false);
  kill_node(1);
  while (fetch_map().nodes[1].up) run_for(10ms);
  run_for(500ms);
  EXPECT_EQ(get_joiner_stats().unsynced_group_count, 0);
}

TEST_F(RecordCopyTest, KeepsUpWithARepairThatIsFasterThanTheBackgroundRate) {
  config_.node.disk_profile = {.io_time = 100us, .bytes_per_second = 2'000'000'000};
  start_copy(/*can_repair=*/true);
  run_for(1s);
  EXPECT_EQ(get_joiner_stats().incomplete_group_count, 0);
  expect_whole();
}

TEST_F(DataScaleTest, SilentSourcesDoNotDelayAJoiningMember) {
  config_.controller.groups_per_disk = 20;
  start_cluster();
  for (NodeId node = 1; node <= 2; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  restart_node(0, RestartDisk::kEmpty);
  while (!cluster_->get_node(0).get_stats().ok()) run_for(10ms);
  run_for(900ms);  // Less than the timeout of a page.
  EXPECT_EQ(cluster_->get_node(0).get_stats()->unsynced_group_count, 0);
}

TEST_F(DataScaleTest, OldDiskCatchesUpWhenNoMemberRemembersTheChanges) {
  start_cluster();
  put_objects(5 * kKeyCount);
  cluster_->save_disk_snapshot(0);
  for (std::uint32_t key = 0; key < 10; ++key)
    expect_ok(key % 2 == 0 ? client_->delete_key(key) : client_->write_key(key, {100, 512 * kKiB}));
  for (NodeId node = 0; node < kGroupSize; ++node)
    restart_node(node, node == 0 ? RestartDisk::kStale : RestartDisk::kSame);
  expect_ok(cluster_->wait_until_serving());
  EXPECT_EQ(campaign::audit_storage(*cluster_)->divergent_record_count, 0);
  expect_clean(60s);
  read_all_keys();
}

TEST_F(DataScaleTest, ShardsThatWereMissingBeforeARestartAreRestored) {
  start_cluster();
  drain_queues();
  set_full(0, true);
  for (std::uint32_t key = 0; key < 10; ++key) expect_ok(client_->write_key(key, {100, 4 * kKiB}));
  drain_queues();
  restart_node(0);
  run_for(3s);
  EXPECT_GT(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
  EXPECT_GT(sum_node_stats(&NodeStats::repair_backlog_bytes), 0);
  set_full(0, false);
  expect_whole();
}

TEST_F(DataScaleTest, RestartDuringARebuildFindsTheRemainingShards) {
  start_cluster();
  set_full(0, true);
  restart_node(0, RestartDisk::kEmpty);
  drain_queues();
  restart_node(0);
  set_full(0, false);
  expect_whole();
}

TEST_F(DataScaleTest, DeletingFromAFullClusterFreesItsSpaceWithoutASweep) {
  config_.node.collection_delay = NodeConfig().collection_delay;
  config_.node.sweep_interval = 24h;
  start_cluster();
  for (std::uint32_t key = 0; key < 4; ++key) expect_ok(client_->write_key(key, Layout::for_size((key + 1) * kMiB)));
  run_for(3min);
  for (NodeId node = 0; node < kGroupSize; ++node) {
    SimDisk& disk = cluster_->get_node_disk(node);
    disk.set_config({.capacity_bytes = disk.get_used_bytes() + config_.node.min_free_bytes - (512 * kKiB)});
  }
  run_for(1s);
  EXPECT_TRUE(absl::IsOutOfRange(client_->write_key(4, {100, 512 * kKiB})));
  // As the mark of a DeleteBucket.
  const auto mark = run_task(get_objects().create_object(make_context(), "mark", Layout::for_size(1))).value();
  expect_ok(run_task(mark->write_stripe(0, "d", get_deadline())));
  expect_ok(run_task(mark->commit({}, get_deadline())));
  for (std::uint32_t key = 0; key < 4; ++key) expect_ok(client_->delete_key(key));
  run_for(3min);
  expect_ok(client_->write_key(4, {100, 512 * kKiB}));
}

TEST_F(DataScaleTest, AuditFindsWhatStorageHasLostUnnoticed) {
  config_.node.scrub_interval = 2min;
  start_cluster();
  drain_queues();
  const auto [disk, id] = find_shards(0).front();
  WriteBatch batch;
  ShardCatalog(cluster_->get_node_storage(disk.node), disk.index).stage_erasure(batch, id);
  batch.erase(cluster_->get_node_disk(disk.node).get_entries().lower_bound(make_storage_key(KeySpace::kRecord))->first);
  expect_ok(cluster_->get_node_disk(disk.node).apply_batch(batch));
  restart_node(disk.node);
  const campaign::StorageAudit audit = campaign::audit_storage(*cluster_).value();
  EXPECT_EQ(audit.missing_shard_count, 1);
  EXPECT_EQ(audit.divergent_record_count, 1);
  run_for(config_.node.scrub_interval);
  expect_whole();
}

TEST_F(DataScaleTest, StoresWithoutDigestsOrQueuesAreRepairedAndCollected) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> abandoned = write_without_commit(0);
  for (std::uint32_t key = 1; key < 10; ++key) expect_ok(client_->delete_key(key));
  const auto [disk, id] = find_shards(10).front();
  WriteBatch loss;
  ShardCatalog(cluster_->get_node_storage(disk.node), disk.index).stage_erasure(loss, id);
  WriteBatch batch;
  for (const KeySpace space : {KeySpace::kAuditProgress, KeySpace::kInventoryMark, KeySpace::kTombstoneQueue,
                               KeySpace::kUsage, KeySpace::kDirtyKeyQueue}) {
    batch.erase_range(make_storage_key(space), get_prefix_end(make_storage_key(space)));
  }
  for (NodeId node = 0; node < kGroupSize; ++node) {
    kill_node(node);
    expect_ok(cluster_->get_node_disk(node).apply_batch(batch));
  }
  expect_ok(cluster_->get_node_disk(disk.node).apply_batch(loss));
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_clean(60s);
  read_all_keys();
}

}  // namespace
}  // namespace tierq
