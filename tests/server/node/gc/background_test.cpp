#include "bench/load/payload.h"
#include "server/node/cluster_fixture.h"
#include "support/heap_size.h"

namespace tierq {
namespace {

class BackgroundTest : public ClusterFixture {
 protected:
  void write_extra_stripes(std::uint32_t object_count) {
    for (std::uint32_t key = kKeyCount; key < kKeyCount + object_count; ++key) {
      const std::unique_ptr<ObjectWriter> writer = write_without_commit(key);
      expect_ok(run_task(writer->commit({}, get_deadline())));
    }
  }

  // Key 0 becomes a striped object.
  void start_cluster_with_one_group(std::uint32_t extra_object_count) {
    config_.node_count = kGroupSize;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 1;
    start_cluster();
    write_extra_stripes(extra_object_count);
    expect_ok(client_->write_key(0, {100, 512 * kKiB}));
    run_for(1s);
  }

  // The record is neither cached nor marked as dirty, so the restart does not read it.
  void start_with_undecodable_record() {
    start_cluster();
    run_for(config_.node.sweep_interval);
    SimDisk& disk = cluster_->get_node_disk(0);
    WriteBatch batch;
    batch.put(disk.get_entries().lower_bound(make_storage_key(KeySpace::kRecord))->first, "malformed");
    expect_ok(disk.apply_batch(batch));
    restart_node(0);
    expect_ok(cluster_->wait_until_serving());
  }

  void expect_one_rebuilt_disk() {
    run_for(10s);
    ASSERT_EQ(std::ranges::count(fetch_map().nodes[0].disks, true, &DiskInfo::failed), 1);
    expect_whole();
    read_all_keys();
  }

  std::uint64_t get_stored_bytes() {
    std::uint64_t sum = 0;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      sum += cluster_->get_node_disk(node).get_used_bytes();
    return sum;
  }
};

TEST_F(BackgroundTest, ExpansionMovesLittleAndEndsBalanced) {
  config_.controller.groups_per_disk = 100;
  shorten_collection();
  start_cluster();
  const ClusterMap before = fetch_map();
  client_->start_workers(0, 2);
  for (int index = 0; index < 3; ++index) expect_ok(cluster_->add_node().status());
  run_for(2s);
  client_->stop_workers();
  expect_whole();

  const ClusterMap after = fetch_map();
  std::map<DiskId, double> slot_counts;
  double moved_count = 0;
  for (GroupId group = 0; group < after.groups.size(); ++group) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      ++slot_counts[after.groups[group].disks[slot]];
      moved_count += after.groups[group].join_epochs[slot] == before.groups[group].join_epochs[slot] ? 0 : 1;
    }
  }
  const auto slot_count = static_cast<double>(after.groups.size() * kGroupSize);
  EXPECT_LE(moved_count, 1.1 * slot_count * 3 / 14);
  EXPECT_EQ(slot_counts.size(), 28);
  for (const auto& [disk, count] : slot_counts) EXPECT_NEAR(count, slot_count / 28, 0.03 * slot_count / 28);
  EXPECT_GT(sum_node_stats(&NodeStats::rebalanced_bytes), 0);
  expect_clean(60s);
  read_all_keys();
}

TEST_F(BackgroundTest, DrainedNodeHoldsNothingAndCanBeRemoved) {
  shorten_collection();
  start_cluster();
  expect_ok(run_task(cluster_->get_admin().change_node(7, NodeAction::kDrain)));
  run_for(2s);
  expect_whole();
  expect_clean(60s);
  EXPECT_TRUE(ShardCatalog(cluster_->get_node_storage(7), 0).scan_catalog(nullptr, 1)->empty());
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes), 0);
  kill_node(7);
  run_for(3s);
  expect_ok(run_task(cluster_->get_admin().change_node(7, NodeAction::kRemove)));
  write_all_keys();
  read_all_keys();
}

TEST_F(BackgroundTest, FailedDiskIsRebuiltAtOnceAndItsReplacementIsFilled) {
  start_cluster();
  expect_ok(call_node(2, InjectFault{FaultKind::kFailDisk, 1}).status());
  read_all_keys();
  run_for(5s);
  EXPECT_GT(sum_node_stats(&NodeStats::repaired_bytes), 0);
  expect_whole();
  expect_ok(call_node(2, InjectFault{FaultKind::kReplaceDisk, 1}).status());
  run_for(2s);
  expect_whole();
  EXPECT_FALSE(ShardCatalog(cluster_->get_node_storage(2), 1).scan_catalog(nullptr, 1)->empty());
}

TEST_F(BackgroundTest, ScrubFindsAndRepairsCorruption) {
  config_.node.scrub_interval = 1min;
  start_cluster();
  for (NodeId node = 0; node < 2; ++node)
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kCorruptShards, .amount = 25}).status());
  run_for(1s);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->missing_shard_count, 50);
  run_for(1min);
  expect_whole();
  EXPECT_EQ(sum_node_stats(&NodeStats::corrupt_shard_count), 50);
}

TEST_F(BackgroundTest, StatusWarnsOnlyWhileAShardIsUnverifiedForLongerThanTheScrubInterval) {
  config_.controller.out_timeout = 24h;
  config_.node.disk_profile.io_time = 20ms;
  config_.node.scrub_interval = 1min;
  start_cluster();
  const auto get_status = [&] {
    return cluster_->get_controller(cluster_->find_leader().value()).get_status().value();
  };
  Duration max_age{};
  for (int second = 0; second < 130; ++second) {
    run_for(1s);
    ASSERT_EQ(get_status().scrub_overdue_node_count, 0);
    max_age = std::max(max_age, get_status().verification_age.value());
  }
  EXPECT_GT(max_age, 45s);
  EXPECT_LE(max_age, 1min);

  kill_node(0);
  run_for(70s);
  restart_node(0);
  run_for(1s);
  EXPECT_EQ(get_status().scrub_overdue_node_count, 1);
  EXPECT_GT(get_status().verification_age, 70s);
  run_for(config_.node.scrub_interval);  // For the interrupted pass, and a new one.
  EXPECT_EQ(get_status().scrub_overdue_node_count, 0);
}

TEST_F(BackgroundTest, ScrubReadsEveryShardAfterALongHangOfTheDevice) {
  config_.controller.out_timeout = 24h;
  start_cluster_with_one_group(400);
  expect_ok(call_node(0, InjectFault{.kind = FaultKind::kCorruptShards, .amount = 400}).status());
  run_for(1s);
  ASSERT_GT(campaign::audit_storage(*cluster_)->missing_shard_count, 300);
  cluster_->get_node_disk(0).set_config({.read_miss_probability = 1, .read_miss_latency = 7min});
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(7min);
  cluster_->get_node_disk(0).set_config({});
  run_for(7min);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
}

TEST_F(BackgroundTest, ScrubFinishesOnANodeThatRestartsDuringEveryPass) {
  config_.node.disk_profile.io_time = 50ms;
  config_.node.scrub_interval = 5min;
  start_cluster();
  expect_ok(call_node(0, InjectFault{.kind = FaultKind::kCorruptShards, .amount = 25}).status());
  while (!call_node(0, GetNodeStats{})->is_scrubbing) run_for(100ms);
  for (int round = 0; round < 20; ++round) {
    run_for(3s);
    restart_node(0);
  }
  EXPECT_EQ(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
}

TEST_F(BackgroundTest, UndecodableRecordFailsItsDiskWhenTheAuditReadsIt) {
  start_with_undecodable_record();
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  expect_one_rebuilt_disk();
}

TEST_F(BackgroundTest, UndecodableRecordFailsItsDiskWhenAWriteReadsIt) {
  start_with_undecodable_record();
  write_all_keys();
  expect_one_rebuilt_disk();
}

TEST_F(BackgroundTest, DamagedCatalogFailsItsDiskWhichIsRebuilt) {
  shorten_collection();
  start_cluster();
  cluster_->get_node_disk(0).set_scan_error(make_storage_key(KeySpace::kShardCatalog, std::uint8_t{1}),
                                            absl::DataLossError("injected"));
  run_for(10s);
  expect_whole();
  EXPECT_FALSE(fetch_map().nodes[0].disks[0].failed);
  EXPECT_TRUE(fetch_map().nodes[0].disks[1].failed);
  read_all_keys();
}

TEST_F(BackgroundTest, ScrubContinuesAfterATransientScanError) {
  start_cluster();
  expect_ok(call_node(0, InjectFault{.kind = FaultKind::kCorruptShards, .amount = 25}).status());
  cluster_->get_node_disk(0).set_scan_error(make_storage_key(KeySpace::kShardCatalog),
                                            absl::UnavailableError("injected"));
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(5s);
  cluster_->get_node_disk(0).set_scan_error({}, absl::OkStatus());
  run_for(30s);
  EXPECT_EQ(sum_node_stats(&NodeStats::corrupt_shard_count), 25);
  EXPECT_EQ(std::ranges::count(fetch_map().nodes[0].disks, true, &DiskInfo::failed), 0);
}

// The one group has more keys than a member's list of missing keys can hold.
TEST_F(BackgroundTest, UnrecoverableStripeBlocksNoOtherRepair) {
  start_cluster_with_one_group(4200);
  for (const auto& [disk, id] : find_shards(0)) {
    WriteBatch batch;
    if (disk.node < 4) ShardCatalog(cluster_->get_node_storage(disk.node), disk.index).stage_erasure(batch, id);
    expect_ok(cluster_->get_node_disk(disk.node).apply_batch(batch));
  }
  restart_node(8, RestartDisk::kEmpty);
  run_for(30s);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->missing_shard_count, 5);
  EXPECT_TRUE(absl::IsUnavailable(client_->read_key(0).status()));
}

TEST_F(BackgroundTest, RestartedMemberOfALargeGroupFindsAShardThatItLacks) {
  start_cluster_with_one_group(1500);
  const auto [disk, id] = find_shards(0).front();
  WriteBatch batch;
  ShardCatalog(cluster_->get_node_storage(disk.node), disk.index).stage_erasure(batch, id);
  expect_ok(cluster_->get_node_disk(disk.node).apply_batch(batch));
  EXPECT_EQ(campaign::audit_storage(*cluster_)->missing_shard_count, 1);
  restart_node(disk.node);
  expect_whole();
}

TEST_F(BackgroundTest, LeastRedundantStripesAreRepairedFirst) {
  config_.node_count = 24;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 200;
  config_.controller.out_timeout = 2s;
  start_cluster();
  write_extra_stripes(3000);
  kill_node(0);
  kill_node(1);
  const campaign::StorageAudit initial = campaign::audit_storage(*cluster_).value();
  ASSERT_GT(initial.critical_stripe_count, 100);
  run_for(1900ms);
  campaign::StorageAudit audit = initial;
  for (int step = 0; step < 200 && audit.missing_shard_count > initial.missing_shard_count / 2; ++step) {
    run_for(20ms);
    audit = campaign::audit_storage(*cluster_).value();
  }
  // In random order, a quarter of the stripes that lacked two shards would still lack both.
  EXPECT_GT(audit.missing_shard_count, initial.missing_shard_count / 3);
  EXPECT_LT(audit.critical_stripe_count, initial.critical_stripe_count / 20);
}

TEST_F(BackgroundTest, OverwritingForAnHourGrowsNeitherTheStoreNorMemory) {
  config_.node.disk_count = 1;
  start_cluster();
  std::array<std::uint64_t, 60> stored_bytes{};
  std::array<std::size_t, 60> heap_bytes{};
  for (std::size_t minute = 0; minute < 60; ++minute) {
    for (std::uint32_t key = 0; key < 100; ++key) expect_ok(client_->write_key(key, {100, 512 * kKiB}));
    run_for(1min);
    stored_bytes[minute] = get_stored_bytes();
    heap_bytes[minute] = get_heap_bytes() - (client_->get_attempts().capacity() * sizeof(history::Attempt));
  }
  EXPECT_LE(stored_bytes.back(), *std::max_element(stored_bytes.begin() + 2, stored_bytes.begin() + 10));
  // The last 40 minutes write 36,000 shards, so a leak of 4 bytes per shard exceeds this bound.
  EXPECT_LE(heap_bytes.back(), *std::max_element(heap_bytes.begin() + 2, heap_bytes.begin() + 20) + (128 * kKiB));
  expect_clean_except_tail_stripe_traces(2min);
}

TEST_F(BackgroundTest, AbandonedWriteIsCollectedAndCanNoLongerCommit) {
  shorten_collection();
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  run_for(100ms);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->garbage_shard_count, 9);
  expect_clean(60s);
  EXPECT_FALSE(run_task(writer->commit({}, get_deadline())).ok());
  read_all_keys();
}

TEST_F(BackgroundTest, OldDiskDoesNotReviveKeysWhoseTombstonesAreCollected) {
  start_with_snapshots_of_deleted_keys();
  for (NodeId node = 0; node < 11; ++node) restart_node(node, node < 2 ? RestartDisk::kStale : RestartDisk::kSame);
  expect_whole();
  read_all_keys();
  expect_clean(60s);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->object_count, 0);
}

TEST_F(BackgroundTest, SlowReadSurvivesAnOverwrite) {
  shorten_collection();
  start_cluster();
  const Layout layout{2000, 20 * kStripeSize};
  expect_ok(client_->write_key(0, layout));
  const history::ValueId value_id = client_->read_key(0).value();
  const std::unique_ptr<ObjectReader> reader = run_task(get_objects().open_object(make_context(), "key-0")).value();
  expect_ok(client_->write_key(0, {100, 4 * kKiB}));
  for (std::uint32_t stripe = 0; stripe < 20; ++stripe) {
    EXPECT_EQ(run_task(reader->read_stripe(stripe, get_deadline())).value_or(""),
              load::make_payload({0, stripe}, value_id, 100));
    run_for(1s);
  }
  // A reader pins its version for as long as its gateway runs.
  cluster_->pause_process(cluster_->get_gateway_process(0));
  expect_clean(60s);
  cluster_->resume_process(cluster_->get_gateway_process(0));
  EXPECT_TRUE(absl::IsAborted(run_task(reader->read_stripe(0, get_deadline())).status()));
}

TEST_F(BackgroundTest, FullDisksRefuseWritesAndServeReadsAndDeletes) {
  start_cluster();
  for (NodeId node = 0; node < 11; ++node)
    cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
  run_for(1s);
  const Status status = client_->write_key(0, {100, 512 * kKiB});
  EXPECT_TRUE(absl::IsOutOfRange(status)) << status;
  EXPECT_NE(get_message(status).find("free space"), std::string::npos);
  read_all_keys();
  expect_ok(client_->delete_key(1));
}

TEST_F(BackgroundTest, ListingShowsEveryAcknowledgedWriteWithTwoNodesDown) {
  start_cluster();
  kill_node(0);
  cluster_->pause_process(cluster_->get_node_process(1));
  std::set<Bytes> expected;
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    if (key % 3 == 0) expect_ok(client_->delete_key(key));
    if (key % 3 != 0) expected.insert(campaign::RegisterClient::get_key_name(key));
  }
  std::vector<Bytes> listed;
  for (std::optional<Bytes> begin = Bytes(); begin;) {
    ListPage page = run_task(get_objects().list_objects(make_context(), {*begin, "z"}, 7)).value();
    EXPECT_LE(page.objects.size(), 7);
    for (KeyedRecord& object : page.objects) listed.push_back(std::move(object.key));
    begin = page.next_key;
  }
  EXPECT_EQ(listed, std::vector<Bytes>(expected.begin(), expected.end()));
}

}  // namespace
}  // namespace tierq
