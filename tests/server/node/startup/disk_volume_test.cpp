#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "server/node/cluster_fixture.h"
#include "server/node/startup/volume_importer.h"
#include "storage/campaign/shard_damage.h"

namespace tierq {
namespace {

using testing::HasSubstr;

// Nodes with a volume for each disk.
class DiskVolumeTest : public ClusterFixture {
 protected:
  SimDirectory& get_directory(std::uint8_t disk_index, NodeId node = 0) {
    return cluster_->get_node_disk(node).get_directory(disk_index);
  }

  std::vector<campaign::LoggedShard> list_shards() {
    run_for(1s);
    return campaign::list_logged_shards(cluster_->get_node_storage(0), config_.node.disk_count);
  }

  // Starts node 0 after `change`. Returns its error, having checked that it has changed no volume.
  std::string start_refused_node(absl::FunctionRef<void()> change) {
    kill_node(0);
    change();
    const SimDisk disk = cluster_->get_node_disk(0);
    restart_node(0);
    run_for(10s);
    EXPECT_FALSE(cluster_->get_node(0).get_stats().ok());
    for (std::uint8_t index = 0; index < config_.node.disk_count; ++index)
      EXPECT_EQ(get_directory(index).get_used_bytes(), SimDisk(disk).get_directory(index).get_used_bytes());
    return get_message(cluster_->get_node(0).get_fatal_error());
  }

  std::uint64_t sum_rebuilt_bytes() {
    return sum_node_stats(&NodeStats::repaired_bytes) + sum_node_stats(&NodeStats::rebalanced_bytes);
  }

  std::uint64_t sum_modeled_bytes(std::uint8_t disk_index) {
    std::uint64_t byte_count = 0;
    const auto entries = ShardCatalog(cluster_->get_node_storage(0), disk_index).scan_catalog(nullptr, SIZE_MAX);
    for (const CatalogEntry& entry : entries.value()) byte_count += entry.modeled_size;
    return byte_count;
  }
};

TEST_F(DiskVolumeTest, MissingMountIsRefusedUntilItReturns) {
  start_cluster();
  SimDirectory volume;
  EXPECT_THAT(start_refused_node([&] { std::swap(volume, get_directory(1)); }),
              HasSubstr("cannot use disk-1 as disk 1: the disk has been used, but this directory is empty"));
  kill_node(0);
  get_directory(1) = volume;
  restart_node(0);
  expect_whole();
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
}

TEST_F(DiskVolumeTest, SwappedVolumesAreRefused) {
  start_cluster();
  EXPECT_THAT(start_refused_node([&] { std::swap(get_directory(0), get_directory(1)); }),
              testing::ContainsRegex("it is the volume of disk [01] of node 0"));
}

TEST_F(DiskVolumeTest, VolumeOfAnotherNodeIsRefused) {
  start_cluster();
  EXPECT_THAT(start_refused_node([&] { get_directory(1) = get_directory(1, /*node=*/4); }),
              HasSubstr("it is the volume of disk 1 of node 4"));
}

TEST_F(DiskVolumeTest, VolumeOfAnotherClusterIsRefusedAlsoBesideANewIndex) {
  start_cluster();
  const SimDirectory foreign_volume = get_directory(1);
  cluster_->get_simulator().cancel_all_tasks();
  client_.reset();
  ++config_.simulator.seed;
  start_cluster();
  EXPECT_THAT(start_refused_node([&] { get_directory(1) = foreign_volume; }), HasSubstr("it belongs to cluster"));
  cluster_->set_disk_declared_empty(0, true);
  EXPECT_THAT(start_refused_node([&] { cluster_->get_node_disk(0).wipe_index(); }), HasSubstr("it belongs to cluster"));
}

TEST_F(DiskVolumeTest, DeclaredReplacementIsFilledAndTheEarlierVolumeIsThenRefused) {
  start_cluster();
  kill_node(0);
  const SimDirectory earlier_volume = std::exchange(get_directory(1), {.files = {{kEmptyDiskMarkerName, {}}}});
  restart_node(0);
  run_for(1s);
  expect_whole();
  EXPECT_GT(sum_modeled_bytes(1), 0);
  EXPECT_FALSE(get_directory(1).files.contains(kEmptyDiskMarkerName));
  EXPECT_THAT(start_refused_node([&] { get_directory(1) = earlier_volume; }), HasSubstr("it is another volume"));
}

TEST_F(DiskVolumeTest, NewNodeRefusesAFileSystemWithoutHoles) {
  start_cluster();
  EXPECT_THAT(start_refused_node([&] {
                cluster_->get_node_disk(0).wipe_contents();
                get_directory(1).can_punch_holes = false;
              }),
              HasSubstr("deletes would free no space on its file system, because it cannot punch holes"));
}

TEST_F(DiskVolumeTest, LostIndexIsRefusedUntilItIsDeclaredAndThenRebuildsNoShard) {
  start_cluster();
  const std::size_t shard_count = list_shards().size();
  EXPECT_THAT(start_refused_node([&] { cluster_->get_node_disk(0).wipe_index(); }), HasSubstr("index is empty"));
  cluster_->set_disk_declared_empty(0, true);
  restart_node(0);
  run_for(1s);
  expect_whole();
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
  EXPECT_EQ(list_shards().size(), shard_count);
  read_all_keys();
}

TEST_F(DiskVolumeTest, MissingMountIsRefusedBesideADeclaredIndex) {
  start_cluster();
  cluster_->set_disk_declared_empty(0, true);
  EXPECT_THAT(start_refused_node([&] {
                cluster_->get_node_disk(0).wipe_index();
                get_directory(1) = {};
              }),
              HasSubstr("disk 1: the disk has been used, but this directory is empty"));
}

TEST_F(DiskVolumeTest, ADeclaredIndexWithoutAnyMountIsRefusedAndKeepsItsShardsOnceTheyReturn) {
  start_cluster();
  const std::size_t shard_count = list_shards().size();
  const std::array volumes{get_directory(0), get_directory(1)};
  cluster_->set_disk_declared_empty(0, true);
  EXPECT_THAT(start_refused_node([&] {
                cluster_->get_node_disk(0).wipe_index();
                get_directory(0) = get_directory(1) = {.files = {{"mount-point", {}}}};
              }),
              HasSubstr("disk 0: the disk has been used, but this directory is empty"));
  kill_node(0);
  get_directory(0) = volumes[0];
  get_directory(1) = volumes[1];
  restart_node(0);
  run_for(1s);
  expect_whole();
  EXPECT_EQ(sum_rebuilt_bytes(), 0);
  EXPECT_EQ(list_shards().size(), shard_count);
}

TEST_F(DiskVolumeTest, ImportTakesTheShardsOfReplacedVolumes) {
  config_.node_count = kGroupSize;
  config_.node.disk_count = 1;
  start_cluster();
  run_for(1s);
  constexpr NodeId kLostCount = 4;
  std::vector<SimDirectory> volumes;
  for (NodeId node = 0; node < kLostCount; ++node) kill_node(node);
  for (NodeId node = 0; node < kLostCount; ++node) {
    volumes.push_back(std::exchange(get_directory(0, node), {.files = {{kEmptyDiskMarkerName, {}}}}));
    restart_node(node);
  }
  run_for(30s);
  ASSERT_GT(campaign::audit_storage(*cluster_)->missing_shard_count, 0);
  Runtime& runtime = cluster_->get_simulator().get_supervisor();
  for (NodeId node = 0; node < kLostCount; ++node) {
    SimDisk disk = cluster_->get_node_disk(node);
    disk.get_directory(0) = volumes[node];
    SimStorage storage(runtime, disk);
    expect_ok(run_task(import_volume(runtime, cluster_->get_access(), storage)).status());
  }
  expect_whole();
  read_all_keys();
}

TEST_F(DiskVolumeTest, WriteErrorFailsAndRebuildsOneOfTwelveDisks) {
  config_.node.disk_count = 12;
  start_cluster();
  run_for(1s);
  const std::uint64_t disk_bytes = sum_modeled_bytes(5);
  get_directory(5).write_error = absl::DataLossError("injected");
  const WriteShard request{.id = {.key = "key"}, .disk_index = 5, .tags = {.timeout = 1s}, .checksums = {0}};
  EXPECT_TRUE(absl::IsDataLoss(call_node(0, request).status()));
  run_for(5s);
  expect_whole();
  const ClusterMap map = fetch_map();
  for (std::uint8_t index = 0; index < 12; ++index) EXPECT_EQ(map.nodes[0].disks[index].failed, index == 5);
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes), disk_bytes);
  read_all_keys();
}

TEST_F(DiskVolumeTest, NodeStartsWithoutAnUnreadableVolume) {
  start_cluster();
  get_directory(1).read_error = absl::DataLossError("injected");
  restart_node(0);
  run_for(5s);
  expect_whole();
  const NodeInfo node = fetch_map().nodes[0];
  EXPECT_TRUE(node.up && !node.disks[0].failed && node.disks[1].failed);
}

TEST_F(DiskVolumeTest, NodeStartsWithoutAHungVolumeLongBeforeItWouldBeOut) {
  start_cluster();
  get_directory(1).is_hung = true;
  restart_node(0);
  run_for(15s);
  const NodeInfo node = fetch_map().nodes[0];
  EXPECT_TRUE(node.up && !node.disks[0].failed && node.disks[1].failed);
}

TEST_F(DiskVolumeTest, VolumeThatHungAtTheStartRejoinsOnceItAnswers) {
  start_cluster();
  get_directory(1).next_write_delay = 20s;
  restart_node(0);
  run_for(15s);
  EXPECT_TRUE(fetch_map().nodes[0].disks[1].failed);
  run_for(10s);
  EXPECT_FALSE(fetch_map().nodes[0].disks[1].failed);
  expect_whole();
}

TEST_F(DiskVolumeTest, VolumeThatHangsInEveryRecoveryRestartsItsNodeOnce) {
  start_cluster();
  get_directory(1).read_error = absl::DataLossError("Input/output error");
  get_directory(1).read_error_suffix = ".shards";
  get_directory(1).read_error_delay = 12s;
  restart_node(0);
  run_for(30s);
  const NodeInfo node = fetch_map().nodes[0];
  EXPECT_TRUE(node.up && node.disks[1].failed);
  run_for(60s);
  EXPECT_EQ(fetch_map().nodes[0].boot_epoch, node.boot_epoch);
}

TEST_F(DiskVolumeTest, NodeStartsWithoutAVolumeWhoseReadsFailSlowly) {
  start_cluster();
  for (int round = 0; round < 10; ++round) write_all_keys();
  run_for(1s);
  get_directory(1).read_error = absl::DataLossError("Input/output error");
  get_directory(1).read_error_suffix = ".shards";
  get_directory(1).read_error_delay = 7s;
  restart_node(0);
  run_for(35s);
  const NodeInfo node = fetch_map().nodes[0];
  EXPECT_TRUE(node.up && !node.disks[0].failed && node.disks[1].failed);
}

using KnownIssueDiskVolume = DiskVolumeTest;

// Each read takes 12 s and fails for `slow_duration`. The volume is healthy afterwards.
TEST_F(KnownIssueDiskVolume, ThatWasSlowInTwoRecoveriesRejoinsOnceItIsHealthy) {
  start_cluster();
  const auto is_failed_after = [&](Duration slow_duration) {
    get_directory(1).read_error = absl::DataLossError("Input/output error");
    get_directory(1).read_error_suffix = ".shards";
    get_directory(1).read_error_delay = 12s;
    restart_node(0);
    run_for(slow_duration);
    get_directory(1).read_error = absl::OkStatus();
    run_for(2min);
    return fetch_map().nodes[0].disks[1].failed;
  };
  EXPECT_FALSE(is_failed_after(5s));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_failed_after(60s)), "is_failed_after");
}

TEST_F(DiskVolumeTest, UnwritableVolumeIsRefusedBeforeTheUpgradeIsFinalized) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_cluster();
  EXPECT_THAT(start_refused_node([&] { get_directory(1).write_error = absl::PermissionDeniedError("read-only"); }),
              HasSubstr("the node cannot write there: read-only"));
}

TEST_F(DiskVolumeTest, FullDiskLeavesTheOtherInUseAndDeletesFreeIt) {
  shorten_collection();
  start_cluster();
  run_for(1s);
  const std::uint64_t other_bytes = get_directory(0).get_used_bytes();
  get_directory(1).capacity_bytes = get_directory(1).get_used_bytes();
  run_for(1s);
  write_all_keys();
  EXPECT_GT(get_directory(0).get_used_bytes(), other_bytes / 2);
  EXPECT_EQ(run_task(cluster_->get_admin().get_status()).value().full_disks, (std::vector{DiskId{0, 1}}));
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  expect_clean(60s);
  run_for(3s);
  for (std::uint8_t index = 0; index < 2; ++index) EXPECT_LT(get_directory(index).get_used_bytes(), 64);
}

TEST_F(DiskVolumeTest, RunningNodeRebuildsTheShardsOfARemovedSegment) {
  start_cluster();
  run_for(1s);
  ASSERT_EQ(get_directory(1).files.erase(make_segment_name(1)), 1);
  run_for(5s);
  expect_whole();
}

TEST_F(DiskVolumeTest, ScrubReadsInTheOrderOfTheLog) {
  config_.node.disk_count = 1;
  start_cluster();
  const std::vector<campaign::LoggedShard> shards = list_shards();
  for (const campaign::LoggedShard& shard : shards) shard.toggle_damage(cluster_->get_node_disk(0));
  expect_ok(call_node(0, InjectFault{FaultKind::kSweep}).status());
  ASSERT_TRUE(cluster_->get_simulator().run_until(
      [&] { return cluster_->get_node(0).get_stats()->corrupt_shard_count >= 20; }, 10s));
  ShardCatalog catalog(cluster_->get_node_storage(0), 0);
  const auto is_found = [&](const campaign::LoggedShard& shard) {
    const CatalogEntry entry = catalog.find_entry(shard.id).value().value_or(CatalogEntry{});
    return entry.is_suspect || entry.address != shard.address;
  };
  EXPECT_TRUE(is_found(shards.front()));
  EXPECT_TRUE(std::ranges::is_partitioned(shards, is_found));
  EXPECT_FALSE(is_found(shards.back()));
}

}  // namespace
}  // namespace tierq
