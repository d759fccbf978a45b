#include "control/client/quota_messages.h"
#include "server/node/cluster_fixture.h"
#include "storage/campaign/shard_damage.h"

namespace tierq {
namespace {

class SuspectShardTest : public ClusterFixture {
 protected:
  void set_shard_read_error(NodeId node, const Status& error) {
    for (std::uint8_t index = 0; index < config_.node.disk_count; ++index) {
      SimDirectory& directory = cluster_->get_node_disk(node).get_directory(index);
      directory.read_error = error;
      directory.read_error_suffix = ".shards";
    }
  }

  void set_all_shard_read_errors(const Status& error) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) set_shard_read_error(node, error);
  }

  void fail_reads_of_all_keys() {
    set_all_shard_read_errors(absl::DataLossError("injected"));
    EXPECT_FALSE(client_->read_key(0).ok());
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      expect_ok(call_node(node, InjectFault{FaultKind::kSweep}).status());
    run_for(5s);
    EXPECT_GT(sum_node_stats(&NodeStats::corrupt_shard_count), kKeyCount);
  }

  std::vector<Bytes> list_keys(NodeId node, KeySpace space) {
    std::vector<Bytes> keys;
    for (const auto& [key, value] : cluster_->get_node_disk(node).get_entries()) {
      if (key.starts_with(make_storage_key(space))) keys.push_back(key);
    }
    return keys;
  }

  std::vector<campaign::LoggedShard> list_shards() {
    return campaign::list_logged_shards(cluster_->get_node_storage(0), config_.node.disk_count);
  }

  // Damages the shards of node 0, except the last of each disk: a start would notice that one by itself.
  void damage_shards(bool is_each_reported) {
    WriteBatch batch;
    batch.put(make_storage_key(KeySpace::kDamageReport), {});
    const std::vector<campaign::LoggedShard> shards = list_shards();
    for (auto shard = shards.begin(); shard + 1 < shards.end(); ++shard) {
      if (shard->disk_index != (shard + 1)->disk_index) continue;
      shard->toggle_damage(cluster_->get_node_disk(0));
      const Bytes key = ShardCatalog(cluster_->get_node_storage(0), shard->disk_index).make_data_key(shard->id);
      if (is_each_reported) batch.put(make_storage_key(KeySpace::kDamageReport, key), {});
    }
    expect_ok(cluster_->get_node_disk(0).apply_batch(batch));
    ASSERT_GT(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
  }

  // Nothing is marked as dirty afterwards, so a restart checks no key by itself.
  void start_with_empty_dirty_key_queues() {
    shorten_collection();
    start_cluster();
    run_for(30s);
    ASSERT_TRUE(list_keys(0, KeySpace::kDirtyKeyQueue).empty());
  }

  std::uint32_t count_incomplete_groups(NodeId node) { return call_node(node, GetNodeStats{})->incomplete_group_count; }
};

TEST_F(SuspectShardTest, TransientReadErrorsOnAllNodesLoseNothing) {
  shorten_collection();
  start_cluster();
  fail_reads_of_all_keys();
  run_for(15s);
  set_all_shard_read_errors(absl::OkStatus());
  expect_whole();
  read_all_keys();
}

TEST_F(SuspectShardTest, SuspectShardsAreMissingAfterARestartUntilTheyAreReadable) {
  start_cluster();
  fail_reads_of_all_keys();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(10s);
  EXPECT_GT(count_incomplete_groups(0), 0);
  set_all_shard_read_errors(absl::OkStatus());
  expect_whole();
  read_all_keys();
}

TEST_F(SuspectShardTest, SuspectShardsOfDeletedKeysAreCollected) {
  shorten_collection();
  start_cluster();
  fail_reads_of_all_keys();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  run_for(60s);
  for (const KeySpace space : {KeySpace::kShardCatalog, KeySpace::kLogEntry}) EXPECT_TRUE(list_keys(0, space).empty());
}

TEST_F(SuspectShardTest, ScrubReportsAReadErrorThatIsNotDataLoss) {
  start_cluster();
  set_shard_read_error(0, absl::UnavailableError("injected"));
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(60s);
  EXPECT_GE(sum_node_stats(&NodeStats::corrupt_shard_count), list_shards().size());
  EXPECT_GT(sum_node_stats(&NodeStats::repaired_bytes), 0);
}

TEST_F(SuspectShardTest, ScrubRestoresAShardThatOnlyTheCatalogHas) {
  start_cluster();
  run_for(1s);
  const std::vector<campaign::LoggedShard> shards = list_shards();
  ASSERT_FALSE(shards.empty());
  for (const campaign::LoggedShard& shard : shards)
    shard.get_file(cluster_->get_node_disk(0)).punch_hole(shard.address.offset, shard.address.size);
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(60s);
  EXPECT_EQ(list_shards().size(), shards.size());
  expect_whole();
}

TEST_F(SuspectShardTest, NodeIsNotCompleteBeforeTheShardsThatItsStorageReportsAreRebuilt) {
  start_with_empty_dirty_key_queues();
  damage_shards(/*is_each_reported=*/true);
  restart_node(0);
  const TimePoint deadline = cluster_->get_simulator().now() + 2min;
  const auto is_complete = [&] {
    const Result<NodeStats> stats = call_node(0, GetNodeStats{});
    return stats.ok() && stats->incomplete_group_count == 0;
  };
  while (!is_complete() && cluster_->get_simulator().now() < deadline) run_for(10ms);
  EXPECT_EQ(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
  EXPECT_TRUE(list_keys(0, KeySpace::kDamageReport).empty());
}

TEST_F(SuspectShardTest, DamageReportStartsAScrubThatSurvivesARestart) {
  start_with_empty_dirty_key_queues();
  damage_shards(/*is_each_reported=*/false);
  restart_node(0);
  for (int step = 0; step < 1000 && !list_keys(0, KeySpace::kDamageReport).empty(); ++step) run_for(5ms);
  restart_node(0);
  run_for(60s);
  expect_whole();
}

TEST_F(SuspectShardTest, AuditCorrectsTheCountersOfAGroupThatLostARecord) {
  start_with_empty_dirty_key_queues();
  SimDisk& disk = cluster_->get_node_disk(0);
  const auto get_membership_interval_counters = [&] {
    SimDisk::Entries entries = disk.get_entries();
    absl::erase_if(entries, [](const auto& entry) {
      return !entry.first.starts_with(make_storage_key(KeySpace::kUsage)) ||
             entry.first.size() != sizeof(KeySpace) + sizeof(GroupId) + sizeof(Epoch);
    });
    return entries;
  };
  const SimDisk::Entries counters = get_membership_interval_counters();
  const std::vector<Bytes> records = list_keys(0, KeySpace::kRecord);
  WriteBatch batch;
  batch.erase(records.front());
  expect_ok(disk.apply_batch(batch));
  restart_node(0);
  run_for(5s);
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(60s);
  EXPECT_TRUE(list_keys(0, KeySpace::kRecord) == records);
  EXPECT_TRUE(get_membership_interval_counters() == counters);
}

TEST_F(SuspectShardTest, AuditCorrectsTheBytesThatCountAgainstQuotas) {
  start_with_empty_dirty_key_queues();
  const auto fetch_group_bytes = [&] {
    const control::ListGroupBytes::Reply reply = call_node(0, control::ListGroupBytes{}).value();
    std::map<GroupId, std::pair<std::int64_t, std::uint64_t>> groups;
    for (const auto& [group, byte_count, checksum, change] : reply.groups) groups[group] = {byte_count, checksum};
    return groups;
  };
  const auto expected = fetch_group_bytes();
  WriteBatch batch;
  for (const Bytes& key : list_keys(0, KeySpace::kRecord)) batch.erase(key);
  expect_ok(cluster_->get_node_disk(0).apply_batch(batch));
  restart_node(0);
  run_for(5s);
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(60s);
  EXPECT_EQ(fetch_group_bytes(), expected);
}

TEST_F(SuspectShardTest, AuditFailsADiskWhoseRecordsStayUnreadable) {
  start_cluster();
  cluster_->get_node_disk(0).set_scan_error(make_storage_key(KeySpace::kRecord), absl::UnavailableError("injected"));
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  run_for(30s);
  EXPECT_FALSE(fetch_map().nodes[0].disks[0].failed);
  run_for(2min);
  EXPECT_TRUE(fetch_map().nodes[0].disks[0].failed);
}

}  // namespace
}  // namespace tierq
