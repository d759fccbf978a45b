#include "storage/store/shard_store.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "runtime/storage_keys.h"
#include "storage/store/log/log_recovery.h"

namespace tierq {
namespace {

ShardId make_id(std::uint64_t number) { return {.key = "key", .version = {1, number, number}}; }

// One disk of a node, with power losses.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(std::uint64_t seed = 1, const SimDiskConfig& config = {})
      : simulator({.seed = seed}), disk(config) {
    start();
  }

  void cut_power() {
    store.reset();
    storage.reset();
  }

  void start() {
    cut_power();
    storage.emplace(runtime, disk);
    LogState state = inspect_volume(storage->get_volume(0)).value();
    state.binding = get_catalog().load_binding().value().value_or(VolumeBinding{});
    if (state.superblock) state.failure = simulator.run_task(recover_log(runtime, *storage, 0, state));
    store.emplace(runtime, *storage, 0, state);
    store->enable_log(/*cluster_id=*/7, /*node_id=*/3);
    simulator.run_for(100ms);
  }

  void start_write(std::uint64_t number, const Bytes& data, Storage::WriteCallback on_durable) {
    store->start_write({make_id(number), data.size()}, {{compute_crc32c(data)}, data}, std::move(on_durable));
  }

  Status write_shard(std::uint64_t number, const Bytes& data) {
    Status status = absl::UnknownError("the write has not ended");
    start_write(number, data, [&](const Status& result) { status = result; });
    simulator.run_for(100ms);
    return status;
  }

  Result<Bytes> read_shard(std::uint64_t number) {
    Result<Bytes> data;
    store->start_read(make_id(number), ShardReadMode::kVerified, [&](const Result<ShardView>& shard) {
      data = shard.ok() ? Result<Bytes>(Bytes(shard->data.bytes)) : shard.status();
    });
    simulator.run_for(1ms);
    return data;
  }

  void free_space() {
    for (int step = 0; step < 30; ++step) {
      store->start_maintenance([](const Status& status) { EXPECT_TRUE(status.ok()) << status; });
      simulator.run_for(100ms);
    }
  }

  ShardCatalog get_catalog() { return {*storage, 0}; }
  std::map<std::string, SimFile>& get_files() { return disk.get_directory(0).files; }

  // The allocated blocks of the segments that hold no listed entry.
  std::size_t count_unfreed_blocks() {
    std::set<LogAddress> blocks;
    const auto visit_blocks = [](std::uint32_t segment, std::uint64_t begin, std::uint64_t end, auto visit) {
      for (std::uint64_t block = begin / kVolumeBlockSize; block * kVolumeBlockSize < end; ++block)
        visit(LogAddress{segment, static_cast<std::uint32_t>(block)});
    };
    for (const auto& [name, file] : get_files()) {
      const std::optional<std::uint32_t> segment = parse_segment_name(name);
      if (!segment) continue;
      for (const auto& [begin, end] : file.list_data_ranges())
        visit_blocks(*segment, begin, end, [&](LogAddress block) { blocks.insert(block); });
    }
    const auto entries = get_catalog().scan_log({}, {UINT32_MAX}, SIZE_MAX);
    for (const auto& [address, id] : entries.value())
      visit_blocks(address.segment, address.offset, address.get_end(), [&](LogAddress block) { blocks.erase(block); });
    return blocks.size();
  }

  bool is_reported(std::uint64_t number) {
    const Bytes key = make_storage_key(KeySpace::kDamageReport, get_catalog().make_data_key(make_id(number)));
    return storage->get(key).value().has_value();
  }

  Simulator simulator;
  Runtime& runtime = simulator.get_supervisor();
  SimDisk disk;
  std::optional<SimStorage> storage;
  std::optional<ShardStore> store;
};

// Its entry has a block of its own.
Bytes make_block_data() { return Bytes(3000, 'x'); }  // NOLINT(modernize-return-braced-init-list)

class ShardStoreTest : public testing::Test, public SimulatedDisk {};

TEST(LogFormatTest, EncodesAnEntry) {
  const LogEntryHeader header{{"k", {1, 2, 3}, 4, 5}, 7, {compute_crc32c("data")}, 4};
  const Bytes encoded = encode_entry_header(/*volume_id=*/9, {2, 4096}, header);
  EXPECT_EQ(absl::BytesToHexString(encoded),
            "73686434da41572532000000"  // Magic number, checksum and size of the header.
            "010000006b010000000200000000000000030000000000000004000000050700000000000000"
            "01000000d17dd8ae04000000");
  EXPECT_EQ(get_entry_size(header), encoded.size() + 4);
}

TEST(LogFormatTest, EntryIsValidOnlyWithAllItsBitsAtItsAddressAndUnderItsName) {
  const ShardId id = make_id(1);
  const LogAddress address{2, 4096};
  const Bytes entry = encode_entry_header(9, address, {id, 4, {compute_crc32c("data")}, 4}) + "data";
  EXPECT_EQ(parse_log_entry(9, address, id, {entry}, true).value().data.bytes, "data");
  EXPECT_FALSE(parse_log_entry(8, address, id, {entry}, false).ok());
  EXPECT_FALSE(parse_log_entry(9, {3, 4096}, id, {entry}, false).ok());
  EXPECT_FALSE(parse_log_entry(9, {2, 8192}, id, {entry}, false).ok());
  EXPECT_FALSE(parse_log_entry(9, address, make_id(2), {entry}, false).ok());
  for (std::size_t bit = 0; bit < 8 * entry.size(); ++bit) {
    Bytes damaged = entry;
    damaged[bit / 8] = static_cast<char>(static_cast<unsigned char>(damaged[bit / 8]) ^ (1U << (bit % 8)));
    EXPECT_TRUE(absl::IsDataLoss(parse_log_entry(9, address, id, {damaged}, true).status())) << bit;
  }
}

TEST_F(ShardStoreTest, WritesThatStartTogetherEndAfterOneSync) {
  disk.set_config({.minimum_sync_latency = 8ms, .maximum_sync_latency = 8ms});
  int durable_count = 0;
  for (std::uint64_t number = 0; number < 20; ++number) {
    start_write(number, "data", [&](const Status& status) {
      EXPECT_TRUE(status.ok() && store->contains_shard(make_id(durable_count++)).value());
    });
  }
  simulator.run_for(9ms);
  EXPECT_EQ(durable_count, 20);
  EXPECT_TRUE(get_catalog().scan_catalog(nullptr, 1).value().empty());
}

TEST_F(ShardStoreTest, OnlyASlowDeviceIsPadded) {
  for (std::uint64_t number = 0; number < 10; ++number) ASSERT_TRUE(write_shard(number, make_block_data()).ok());
  const SimFile& file = get_files().at(make_segment_name(1));
  EXPECT_EQ(file.get_size(), 10 * kVolumeBlockSize);
  disk.set_config({.minimum_sync_latency = 8ms, .maximum_sync_latency = 8ms});
  int extension_count = 0;
  for (std::uint64_t number = 10; number < 210; ++number) {
    const std::uint64_t size = file.get_size();
    ASSERT_TRUE(write_shard(number, make_block_data()).ok());
    extension_count += file.get_size() > size ? 1 : 0;
  }
  EXPECT_LT(extension_count, 10);
}

// The state of a shard is known from an acknowledged write until an erasure starts.
void run_with_power_losses(std::uint64_t seed) {
  Random random(seed);
  SimulatedDisk node(seed, {.maximum_sync_latency = random.draw_duration(200us, 10ms)});
  const auto make_data = [](std::uint64_t number) {
    return Bytes(number * number * 17, static_cast<char>('a' + number));
  };
  constexpr std::uint64_t kShardCount = 24;
  std::array<bool, kShardCount> is_saved{};
  for (int round = 0; round < 8; ++round) {
    for (std::uint64_t count = random.draw_below(80); count > 0; --count) {
      const std::uint64_t number = random.draw_below(kShardCount);
      if (random.draw_bool(0.6)) {
        node.start_write(number, make_data(number),
                         [&, number](const Status& status) { is_saved[number] = status.ok(); });
      } else {
        is_saved[number] = false;
        node.store->erase_shard(make_id(number));
      }
      if (random.draw_bool(0.05)) node.simulator.run_for(1s);
      node.store->start_maintenance([](const Status& /*status*/) {});
      node.simulator.run_for(random.draw_duration(0ms, 3ms));
    }
    node.cut_power();
    if (random.draw_bool(0.2)) node.disk.wipe_index();
    node.start();
    for (std::uint64_t number = 0; number < kShardCount; ++number) {
      const Result<Bytes> data = node.read_shard(number);
      // A listed shard must be intact, or it would count as redundancy.
      ASSERT_TRUE(data.ok() || (!is_saved[number] && absl::IsNotFound(data.status()))) << number << data.status();
      ASSERT_EQ(data.value_or(make_data(number)), make_data(number));
    }
  }
  node.free_space();
  EXPECT_EQ(node.count_unfreed_blocks(), 0);
}

TEST(ShardStorePowerLossTest, KeepsEveryAcknowledgedShardListsNoTornOneAndLeaksNoSpace) {
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    run_with_power_losses(seed);
  }
}

TEST_F(ShardStoreTest, ErasuresFreeAFullVolumeAndRemoveAllButTheLastSegment) {
  for (std::uint64_t number = 0; number < 3; ++number) {
    ASSERT_TRUE(write_shard(number, Bytes(10'000, 'x')).ok());
    start();
  }
  disk.get_directory(0).capacity_bytes = disk.get_directory(0).get_used_bytes();
  EXPECT_TRUE(absl::IsOutOfRange(write_shard(3, "data")));
  EXPECT_FALSE(store->has_failed());
  for (std::uint64_t number = 0; number < 3; ++number) store->erase_shard(make_id(number));
  free_space();
  EXPECT_GT(store->get_free_bytes(), 30'000);
  EXPECT_TRUE(write_shard(3, "data").ok());
  free_space();
  EXPECT_EQ(get_files().size(), 3);  // With the superblock and the release mark.
  EXPECT_EQ(get_catalog().load_segment_ends().value().size(), 1);
  EXPECT_TRUE(get_catalog().load_erased_extents().value().empty());
}

TEST_F(ShardStoreTest, SmallEntriesShareABlockThatIsFreedWithTheLastAndUsedAgain) {
  for (std::uint64_t number = 0; number < 20; ++number) ASSERT_TRUE(write_shard(number, "data").ok());
  const SimFile& file = get_files().at(make_segment_name(1));
  EXPECT_EQ(file.get_size(), kVolumeBlockSize);
  for (std::uint64_t number = 1; number < 20; ++number) store->erase_shard(make_id(number));
  free_space();
  EXPECT_EQ(read_shard(0).value(), "data");
  store->erase_shard(make_id(0));
  free_space();
  EXPECT_EQ(file.get_used_bytes(), 0);
  ASSERT_TRUE(write_shard(20, "data").ok());
  cut_power();
  disk.wipe_index();
  start();
  EXPECT_EQ(read_shard(20).value(), "data");
}

// A step holds the event loop, and all disks of a node take theirs at about the same time.
TEST_F(ShardStoreTest, AStepSearchesTheIndexForNoBlockThatWasInUseAtTheErasure) {
  constexpr std::uint64_t kShardCount = 400;
  for (std::uint64_t number = 0; number < kShardCount; ++number) ASSERT_TRUE(write_shard(number, "data").ok());
  for (std::uint64_t number = 0; number < kShardCount; number += 2) store->erase_shard(make_id(number));
  simulator.run_for(2s);
  ASSERT_TRUE(store->is_maintenance_due());
  const std::uint64_t read_count = disk.get_read_count();
  free_space();
  EXPECT_LT(disk.get_read_count() - read_count, 10);

  for (std::uint64_t number = 1; number < kShardCount; number += 2) store->erase_shard(make_id(number));
  free_space();
  EXPECT_EQ(count_unfreed_blocks(), 0);
}

TEST_F(ShardStoreTest, ErasureOfARecentEntrySearchesTheIndexOnlyForTheLastOfItsBlock) {
  constexpr std::uint64_t kShardCount = 400;
  for (std::uint64_t number = 0; number < kShardCount; ++number) ASSERT_TRUE(write_shard(number, "data").ok());
  const std::uint64_t read_count = disk.get_read_count();
  for (std::uint64_t number = 0; number < kShardCount; ++number) {
    store->erase_shard(make_id(number));
    simulator.run_for(10ms);
  }
  free_space();
  EXPECT_LT(disk.get_read_count() - read_count, kShardCount + 20);  // Each erasure gets its catalog entry.
  EXPECT_EQ(count_unfreed_blocks(), 0);
}

TEST_F(ShardStoreTest, SharedBlockIsNotFreedUnderAWriteInProgress) {
  ASSERT_TRUE(write_shard(0, "data").ok());
  store->erase_shard(make_id(0));
  simulator.run_for(2s);
  start_write(1, "data", [](const Status& /*status*/) {});
  simulator.run_for(1us);
  free_space();
  EXPECT_EQ(read_shard(1).value(), "data");
}

TEST_F(ShardStoreTest, EmptySegmentIsRemovedWithoutHoles) {
  disk.get_directory(0).can_punch_holes = false;
  ASSERT_TRUE(write_shard(0, "data").ok());
  start();
  ASSERT_TRUE(write_shard(1, "data").ok());
  store->erase_shard(make_id(0));
  free_space();
  EXPECT_FALSE(get_files().contains(make_segment_name(1)));
}

TEST_F(ShardStoreTest, EmptySegmentIsFoundByAWorkerIfTheIndexIsNotCached) {
  for (std::uint64_t number = 0; number < 2; ++number) ASSERT_TRUE(write_shard(number, make_block_data()).ok());
  start();
  ASSERT_TRUE(write_shard(2, "data").ok());
  disk.set_config({.read_miss_probability = 1});
  for (std::uint64_t number = 0; number < 2; ++number) {
    EXPECT_TRUE(get_files().contains(make_segment_name(1)));
    store->erase_shard(make_id(number));
    free_space();
  }
  EXPECT_FALSE(get_files().contains(make_segment_name(1)));
}

TEST_F(ShardStoreTest, WriteErrorFailsTheStoreForGood) {
  disk.get_directory(0).write_error = absl::DataLossError("injected");
  EXPECT_TRUE(absl::IsDataLoss(write_shard(0, "data")));
  disk.get_directory(0).write_error = absl::OkStatus();
  EXPECT_TRUE(store->has_failed());
  EXPECT_FALSE(write_shard(1, "data").ok());
}

TEST_F(ShardStoreTest, WriteGoesToANewSegmentIfTheOpenOneWasRemovedOrTruncated) {
  ASSERT_TRUE(write_shard(0, "data").ok());
  get_files().erase(make_segment_name(1));
  ASSERT_TRUE(write_shard(1, "data").ok());
  get_files().at(make_segment_name(2)).resize(0);
  ASSERT_TRUE(write_shard(2, "data").ok());
  std::string lost_path;
  store->check_files([&](const std::string& path) { lost_path = path; });
  simulator.run_for(10ms);
  EXPECT_EQ(lost_path, "disk-0/00000001.shards");
  start();
  EXPECT_TRUE(is_reported(0) && is_reported(1));
  EXPECT_EQ(read_shard(2).value(), "data");
}

TEST_F(ShardStoreTest, EarlierCopyOfTheIndexReportsFreedShardsAndTakesLaterOnes) {
  for (std::uint64_t number = 0; number < 2; ++number) ASSERT_TRUE(write_shard(number, make_block_data()).ok());
  SimDisk snapshot = disk;
  start();
  ASSERT_TRUE(write_shard(2, make_block_data()).ok());
  store->erase_shard(make_id(0));
  free_space();
  cut_power();
  snapshot.get_directory(0) = disk.get_directory(0);
  disk = snapshot;
  start();
  EXPECT_TRUE(is_reported(0));
  EXPECT_FALSE(is_reported(1));
  EXPECT_EQ(read_shard(2).value(), make_block_data());
}

TEST_F(ShardStoreTest, EarlierCopyOfThePaddedVolumeReportsTheLaterShards) {
  disk.set_config({.minimum_sync_latency = 8ms, .maximum_sync_latency = 8ms});
  for (std::uint64_t number = 0; number < 8; ++number) ASSERT_TRUE(write_shard(number, "data").ok());
  const SimDirectory snapshot = disk.get_directory(0);
  ASSERT_TRUE(write_shard(8, "data").ok());
  ASSERT_EQ(get_files().at(make_segment_name(1)).get_size(), snapshot.files.at(make_segment_name(1)).get_size());
  cut_power();
  disk.get_directory(0) = snapshot;
  start();
  EXPECT_TRUE(is_reported(8));
  EXPECT_FALSE(is_reported(7));
}

TEST_F(ShardStoreTest, EarlierCopyOfAPaddedSegmentThatIsNotTheLastReportsTheLaterShards) {
  disk.set_config({.minimum_sync_latency = 8ms, .maximum_sync_latency = 8ms});
  for (std::uint64_t number = 0; number < 8; ++number) ASSERT_TRUE(write_shard(number, make_block_data()).ok());
  const SimFile snapshot = get_files().at(make_segment_name(1));
  ASSERT_TRUE(write_shard(8, make_block_data()).ok());
  start();
  ASSERT_TRUE(write_shard(9, make_block_data()).ok());
  cut_power();
  get_files().at(make_segment_name(1)) = snapshot;
  start();
  ASSERT_FALSE(read_shard(8).ok());
  EXPECT_TRUE(is_reported(8));
  EXPECT_FALSE(is_reported(7) || is_reported(9));
}

// The start reads nothing of a full segment, so its size must differ from that of every earlier state.
TEST_F(ShardStoreTest, AFullSegmentIsLongerThanEachOfItsEarlierCopies) {
  disk.set_config({.minimum_sync_latency = 8ms, .maximum_sync_latency = 8ms});
  const Bytes data((512 * kKiB) - 1000, 'x');  // These entries end exactly at `kLogSegmentSize`.
  std::vector<std::uint64_t> sizes;
  for (std::uint64_t number = 0; !get_files().contains(make_segment_name(2)); ++number) {
    ASSERT_TRUE(write_shard(number, data).ok());
    sizes.push_back(get_files().at(make_segment_name(1)).get_size());
  }
  sizes.pop_back();
  EXPECT_EQ(sizes.back(), kLogSegmentSize + (512 * kKiB));
  EXPECT_EQ(sizes[sizes.size() - 2], kLogSegmentSize);
}

// The start finds that the volume lacks shard 1, but the volume's current state then returns.
TEST_F(ShardStoreTest, EarlierCopyOfTheVolumeLeavesTheCurrentOneIntact) {
  ASSERT_TRUE(write_shard(0, make_block_data()).ok());
  const SimDirectory earlier_volume = disk.get_directory(0);
  start();
  ASSERT_TRUE(write_shard(1, make_block_data()).ok());
  cut_power();
  const SimDirectory current_volume = std::exchange(disk.get_directory(0), earlier_volume);
  start();
  ASSERT_TRUE(write_shard(2, make_block_data()).ok());
  free_space();
  cut_power();
  disk.get_directory(0) = current_volume;
  start();
  free_space();
  EXPECT_EQ(read_shard(1).value_or(""), make_block_data());
  EXPECT_TRUE(is_reported(2));
}

// The index and the volume are each replaced by a random earlier state, or the index by none.
void run_with_rollbacks(std::uint64_t seed) {
  Random random(seed);
  SimulatedDisk node(seed, {.maximum_sync_latency = random.draw_duration(200us, 10ms)});
  const auto make_data = [](std::uint64_t number) {
    return Bytes(number * number * 17, static_cast<char>('a' + number));
  };
  constexpr std::uint64_t kShardCount = 24;
  std::vector<SimDisk> snapshots;
  for (int round = 0; round < 8; ++round) {
    for (std::uint64_t count = random.draw_below(40); count > 0; --count) {
      const std::uint64_t number = random.draw_below(kShardCount);
      if (random.draw_bool(0.6)) {
        node.start_write(number, make_data(number), [](const Status& /*status*/) {});
      } else {
        node.store->erase_shard(make_id(number));
      }
      if (random.draw_bool(0.1)) node.simulator.run_for(1s);
      if (random.draw_bool(0.1)) snapshots.push_back(node.disk);
      node.store->start_maintenance([](const Status& /*status*/) {});
      node.simulator.run_for(random.draw_duration(0ms, 10ms));
    }
    node.cut_power();
    if (!snapshots.empty() && random.draw_bool(0.5)) {
      const std::size_t index = random.draw_below(snapshots.size());
      SimDisk snapshot = snapshots[index];
      snapshots.resize(index + 1, snapshot);
      if (random.draw_bool(0.5)) {
        node.disk.get_directory(0) = snapshot.get_directory(0);
      } else {
        snapshot.get_directory(0) = node.disk.get_directory(0);
        node.disk = snapshot;
      }
    }
    node.start();
    node.free_space();
    for (std::uint64_t number = 0; number < kShardCount; ++number) {
      const Result<Bytes> data = node.read_shard(number);
      if (node.is_reported(number)) {
        node.store->mark_suspect(make_id(number));
        WriteBatch batch;
        batch.erase(make_storage_key(KeySpace::kDamageReport, node.get_catalog().make_data_key(make_id(number))));
        node.storage->write(std::move(batch), [](const Status& /*status*/) {});
      }
      ASSERT_TRUE(data.ok() || !node.store->contains_shard(make_id(number)).value())
          << "round " << round << ", shard " << number << ": " << data.status();
      ASSERT_EQ(data.value_or(make_data(number)), make_data(number));
    }
    node.simulator.run_for(100ms);
  }
}

TEST(ShardStoreRollbackTest, ListsNoMissingShardWithoutAReport) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    SCOPED_TRACE(seed);
    run_with_rollbacks(seed);
  }
}

// Without the binding, a later start would take a missing mount for an unused volume.
TEST_F(ShardStoreTest, AStoreThatHasFailedAtItsStartKeepsTheBinding) {
  ASSERT_TRUE(write_shard(0, "data").ok());
  start();
  store.emplace(runtime, *storage, 0, LogState{.failure = absl::DataLossError("injected")});
  store->erase_shard(make_id(0));
  simulator.run_for(1s);
  EXPECT_NE(get_catalog().load_binding().value().value().volume_id, 0);
}

TEST_F(ShardStoreTest, WipeDropsTheWriteInProgressAndFreesAllSpace) {
  ASSERT_TRUE(write_shard(0, "data").ok());
  Status status;
  start_write(1, "data", [&](const Status& result) { status = result; });
  simulator.run_for(1us);
  WriteBatch batch;
  auto on_wiped = store->stage_wipe(batch);
  storage->write(std::move(batch), [&](const Status& /*status*/) { on_wiped(); });
  ASSERT_TRUE(write_shard(2, "data").ok());
  EXPECT_FALSE(status.ok());
  start();
  free_space();
  EXPECT_EQ(get_catalog().scan_catalog(nullptr, 10).value().size(), 1);
  EXPECT_EQ(count_unfreed_blocks(), 0);
}

}  // namespace
}  // namespace tierq
