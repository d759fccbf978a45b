#include "storage/engine/rocks_storage.h"

#include <gmock/gmock.h>
#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/perf_context.h>

#include <atomic>
#include <fstream>
#include <map>
#include <thread>

#include "storage/engine/blob_files.h"
#include "storage/engine/nonblocking_reads.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using testing::ElementsAre;

// Counts, fails and blocks the syncs of RocksDB's write-ahead log. Fails the opening of tables, and blocks their reads.
struct SyncControl final : rocksdb::EnvWrapper {
  struct LogFile final : rocksdb::WritableFileWrapper {
    LogFile(std::unique_ptr<WritableFile> wrapped, SyncControl& owner)
        : WritableFileWrapper(wrapped.get()), file(std::move(wrapped)), control(owner) {}

    rocksdb::Status Sync() override {
      ++control.sync_count;
      control.sync_count.notify_all();
      control.blocked.wait(true);
      return control.failing ? rocksdb::Status::IOError("injected") : file->Sync();
    }

    std::unique_ptr<WritableFile> file;
    SyncControl& control;
  };

  struct TableFile final : rocksdb::RandomAccessFile {
    TableFile(std::unique_ptr<RandomAccessFile> wrapped, SyncControl& owner)
        : file(std::move(wrapped)), control(owner) {}

    rocksdb::Status Read(std::uint64_t offset, std::size_t size, rocksdb::Slice* result, char* scratch) const override {
      if (control.are_reads_blocked && NonblockingReadScope::is_active()) return rocksdb::Status::Busy();
      control.are_reads_blocked.wait(true);
      return file->Read(offset, size, result, scratch);
    }

    std::unique_ptr<RandomAccessFile> file;
    SyncControl& control;
  };

  SyncControl() : EnvWrapper(&get_storage_environment()) {}

  rocksdb::Status NewWritableFile(const std::string& name, std::unique_ptr<rocksdb::WritableFile>* file,
                                  const rocksdb::EnvOptions& options) override {
    rocksdb::Status status = target()->NewWritableFile(name, file, options);
    if (status.ok() && name.ends_with(".log")) *file = std::make_unique<LogFile>(std::move(*file), *this);
    return status;
  }

  rocksdb::Status NewRandomAccessFile(const std::string& name, std::unique_ptr<rocksdb::RandomAccessFile>* file,
                                      const rocksdb::EnvOptions& options) override {
    if (open_errno != 0) return rocksdb::Status::IOError(name, std::generic_category().message(open_errno));
    rocksdb::Status status = target()->NewRandomAccessFile(name, file, options);
    if (status.ok()) *file = std::make_unique<TableFile>(std::move(*file), *this);
    return status;
  }

  std::atomic<int> open_errno = 0;
  std::atomic<int> sync_count = 0;
  std::atomic<bool> blocked = false;
  std::atomic<bool> are_reads_blocked = false;
  std::atomic<bool> failing = false;
};

class RocksStorageTest : public testing::Test {
 protected:
  RocksStorageTest() { reopen_storage(); }

  void reopen_storage() {
    storage.reset();
    storage = *open_rocks_storage(runtime, directory.get_path() / "data", point_erased_spaces, &syncs, layout);
    syncs.sync_count = 0;
  }

  void start_write(WriteBatch batch) {
    storage->write(std::move(batch), [this, index = started_count++](const Status& status) {
      EXPECT_EQ(index, results.size()) << "callbacks must run in order";
      results.push_back(status.ok());
    });
  }

  void start_put(Bytes key, Bytes value) {
    WriteBatch batch;
    batch.put(std::move(key), std::move(value));
    start_write(std::move(batch));
  }

  void wait_for_writes() {
    while (results.size() < started_count) runtime.get_event_loop().run_pass();
  }

  // Returns the keys, and whether they arrived before the call returned.
  std::pair<std::vector<Bytes>, bool> read_keys(const ScanRange& range) {
    std::optional<RangeEntries> entries;
    storage->read_range(range, [&](Result<RangeEntries> result) { entries = std::move(result).value(); });
    const bool is_immediate = entries.has_value();
    while (!entries) runtime.get_event_loop().run_pass();
    std::vector<Bytes> keys;
    for (const auto& [key, value] : *entries) keys.push_back(key);
    return {keys, is_immediate};
  }

  std::vector<Bytes> scan_keys(std::string_view begin, std::string_view end, std::size_t max_count = 100) {
    std::vector<Bytes> keys;
    const auto visit_entry = [&](std::string_view key, std::string_view /*value*/) {
      keys.emplace_back(key);
      return keys.size() < max_count;
    };
    EXPECT_TRUE(storage->scan(begin, end, visit_entry).ok());
    return keys;
  }

  TemporaryDirectory directory;
  std::string point_erased_spaces;
  StorageLayout layout;
  SyncControl syncs;
  RealRuntime runtime;
  std::unique_ptr<Storage> storage;
  std::size_t started_count = 0;
  std::vector<bool> results;
};

TEST_F(RocksStorageTest, OnlyAScanOfHintsSkipsTheCheckForRangeErasures) {
  layout.hint_spaces = "h";
  reopen_storage();
  for (const char* key : {"h1", "h2", "k1", "k2"}) start_put(key, "value");
  WriteBatch batch;
  batch.erase_range("h1", "h2");
  batch.erase_range("k1", "k2");
  start_write(std::move(batch));
  wait_for_writes();
  EXPECT_EQ(scan_keys("h", "i"), (std::vector<Bytes>{"h1", "h2"}));
  EXPECT_EQ(scan_keys("h", "l"), (std::vector<Bytes>{"h2", "k2"}));
}

TEST_F(RocksStorageTest, AWorkerStepsOverManyErasedKeys) {
  WriteBatch puts;
  WriteBatch erasures;
  for (int index = 10'000; index < 15'000; ++index) {
    for (const char* prefix : {"a", "b"}) puts.put(prefix + std::to_string(index), "value");
    erasures.erase("b" + std::to_string(index));
  }
  erasures.erase_range("a", "b");
  for (const char* key : {"a0", "a12000", "a2", "b2"}) erasures.put(key, "value");
  start_write(std::move(puts));
  start_write(std::move(erasures));
  wait_for_writes();
  EXPECT_EQ(read_keys({"a", "b", 1}), std::pair(std::vector<Bytes>{"a0"}, true));
  EXPECT_EQ(read_keys({"a", "b", 64}), std::pair(std::vector<Bytes>{"a0", "a12000", "a2"}, false));
  EXPECT_EQ(read_keys({"b", "c", 64}), std::pair(std::vector<Bytes>{"b2"}, false));
}

TEST_F(RocksStorageTest, CompactsLongRunsOfDeletionMarkersWithoutFurtherWrites) {
  point_erased_spaces = "K";
  for (const bool is_erasure : {false, true}) {
    WriteBatch batch;
    for (int index = 0; index < 10'000; ++index) {
      const Bytes key = "K" + std::to_string(index);
      is_erasure ? batch.erase(key) : batch.put(key, "");
    }
    start_write(std::move(batch));
    wait_for_writes();
    reopen_storage();  // Writes a table.
  }
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  const auto count_skipped_markers = [&] {
    rocksdb::get_perf_context()->Reset();
    EXPECT_THAT(scan_keys("K", "L"), ElementsAre());
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  };
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (count_skipped_markers() > 0 && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
  EXPECT_EQ(count_skipped_markers(), 0);
}

TEST_F(RocksStorageTest, AppliesMutationsInOrderAndScansHalfOpenRanges) {
  WriteBatch batch;
  for (const char* key : {"a", "b", "c", "d", "e", "\xff"}) batch.put(key, "");
  batch.erase_range("b", "d");
  batch.erase_range("e", "a");
  batch.put("c", "again");
  batch.erase("a");
  start_write(std::move(batch));
  start_write({});
  wait_for_writes();
  EXPECT_THAT(results, ElementsAre(true, true));
  EXPECT_THAT(scan_keys("", "\xff\xff"), ElementsAre("c", "d", "e", "\xff"));
  EXPECT_THAT(scan_keys("d", "e"), ElementsAre("d"));
  EXPECT_THAT(scan_keys("a", "z", 2), ElementsAre("c", "d"));
  EXPECT_THAT(scan_keys("z", "a"), ElementsAre());
  EXPECT_EQ(*storage->get("a"), std::nullopt);
  EXPECT_EQ(*storage->get("d"), "");
  EXPECT_GT(storage->get_free_bytes(), 0);
}

TEST_F(RocksStorageTest, KeepsValuesOfAllSizesAcrossFlushesAndRestarts) {
  const auto make_value = [](int index) { return Bytes(std::size_t{16} << (index % 15), static_cast<char>(index)); };
  for (int index = 0; index < 450; ++index) start_put(std::to_string(index), make_value(index));
  wait_for_writes();
  reopen_storage();
  for (int index = 0; index < 450; ++index) EXPECT_TRUE(*storage->get(std::to_string(index)) == make_value(index));
}

TEST_F(RocksStorageTest, WritesOfOnePassShareOneSync) {
  for (int index = 0; index < 100; ++index) start_put(std::to_string(index), "value");
  wait_for_writes();
  EXPECT_EQ(syncs.sync_count, 1);
}

TEST_F(RocksStorageTest, WriteIsInvisibleUntilItsSyncReturns) {
  syncs.blocked = true;
  start_put("key", "value");
  runtime.get_event_loop().run_pass();
  syncs.sync_count.wait(0);
  EXPECT_EQ(*storage->get("key"), std::nullopt);
  syncs.blocked = false;
  syncs.blocked.notify_all();
  wait_for_writes();
  EXPECT_EQ(*storage->get("key"), "value");
}

TEST_F(RocksStorageTest, ReadThatWaitsForTheDeviceDelaysNoOther) {
  start_put("in a table", "cold");
  wait_for_writes();
  reopen_storage();
  start_put("in memory", "warm");
  wait_for_writes();

  syncs.are_reads_blocked = true;
  EXPECT_FALSE(storage->is_cached("in a table"));
  EXPECT_TRUE(storage->is_cached("in memory") && storage->is_cached("absent"));
  std::vector<Bytes> values;
  for (const char* key : {"in a table", "in memory", "absent"}) {
    storage->read(key, /*allows_file_range=*/true,
                  [&](auto value) { values.push_back(value.value().value_or(StoredValue{.bytes = "none"}).bytes); });
  }
  EXPECT_THAT(values, ElementsAre("warm"));
  while (values.size() < 2) runtime.get_event_loop().run_pass();
  syncs.are_reads_blocked = false;
  syncs.are_reads_blocked.notify_all();
  while (values.size() < 3) runtime.get_event_loop().run_pass();
  EXPECT_THAT(values, ElementsAre("warm", "none", "cold"));
  EXPECT_TRUE(storage->is_cached("in a table"));
}

TEST_F(RocksStorageTest, PrefetchWaitsForTheDeviceOnAnotherThread) {
  start_put("in a table", "cold");
  wait_for_writes();
  reopen_storage();
  start_put("only in memory", "warm");
  wait_for_writes();

  syncs.are_reads_blocked = true;
  bool is_table_cached = false;
  bool is_memory_cached = false;
  storage->prefetch({.begin = "i", .end = "j", .max_count = 10}, [&] { is_table_cached = true; });
  storage->prefetch({.begin = "o", .end = "p", .max_count = 10}, [&] { is_memory_cached = true; });
  EXPECT_TRUE(is_memory_cached);
  EXPECT_FALSE(is_table_cached);
  syncs.are_reads_blocked = false;
  syncs.are_reads_blocked.notify_all();
  while (!is_table_cached) runtime.get_event_loop().run_pass();
}

// A copy of the files is what SIGKILL would leave at that moment.
TEST_F(RocksStorageTest, KillKeepsAcknowledgedWritesAndLosesThoseThatAwaitASync) {
  start_put("acknowledged", "value");
  wait_for_writes();
  syncs.blocked = true;
  start_put("syncing", "value");
  runtime.get_event_loop().run_pass();
  syncs.sync_count.wait(1);
  start_put("waiting", "value");
  runtime.get_event_loop().run_pass();
  std::filesystem::copy(directory.get_path() / "data", directory.get_path() / "copy");
  syncs.blocked = false;
  syncs.blocked.notify_all();
  wait_for_writes();
  const auto copy = *open_rocks_storage(runtime, directory.get_path() / "copy", {}, &syncs);
  EXPECT_EQ(*copy->get("acknowledged"), "value");
  EXPECT_EQ(*copy->get("waiting"), std::nullopt);
}

// A node fails a disk whose records are reported as lost.
TEST_F(RocksStorageTest, DescriptorExhaustionIsNotReportedAsDataLoss) {
  const Bytes value(8 * kKiB, 'x');
  start_put("key", value);
  wait_for_writes();
  storage.reset();
  flush_log_into_blob_file(directory.get_path() / "data");  // Unlike a table, it is opened by the first read.
  reopen_storage();
  syncs.open_errno = EMFILE;
  EXPECT_EQ(storage->get("key").status().code(), absl::StatusCode::kUnavailable);
  for (const int error : {EIO, EBADMSG, EUCLEAN}) {
    syncs.open_errno = error;
    EXPECT_EQ(storage->get("key").status().code(), absl::StatusCode::kDataLoss) << error;
  }
  syncs.open_errno = 0;
  EXPECT_EQ(*storage->get("key"), value);
}

// A scan that omitted the damaged table would pass for a complete list of a group's records.
TEST_F(RocksStorageTest, ScanReportsADamagedFirstBlockOfALaterTable) {
  storage.reset();
  const std::filesystem::path path = directory.get_path() / "data";
  std::filesystem::remove_all(path);
  rocksdb::Options options;
  options.create_if_missing = true;
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, path, &database).ok());
  for (const char* key : {"R1", "R2", "R3"}) {
    EXPECT_TRUE(database->Put({}, key, "value").ok() && database->CompactRange({}, nullptr, nullptr).ok());
  }
  rocksdb::ColumnFamilyMetaData metadata;
  database->GetColumnFamilyMetaData(&metadata);
  delete database;
  ASSERT_EQ(metadata.levels.at(1).files.size(), 3);
  std::fstream(path / metadata.levels[1].files[1].relative_filename) << "damage";

  for (const char* spaces : {"KR", ""}) {
    point_erased_spaces = spaces;
    reopen_storage();
    for (const char* end : {"R9", "S", "Z"}) {
      EXPECT_TRUE(absl::IsDataLoss(storage->scan("R", end, [](auto, auto) { return true; }))) << spaces << " " << end;
    }
  }
}

// Each restart flushes the memtable, so the keys and the range tombstone are in different tables.
TEST_F(RocksStorageTest, ScanAppliesStoredRangeTombstones) {
  for (const char* key : {"a", "b", "c", "d"}) start_put(key, "value");
  wait_for_writes();
  reopen_storage();
  WriteBatch batch;
  batch.erase_range("a", "d");
  batch.put("b", "again");
  start_write(std::move(batch));
  wait_for_writes();
  reopen_storage();
  EXPECT_THAT(scan_keys("a", "z"), ElementsAre("b", "d"));
}

TEST_F(RocksStorageTest, RefusesToEraseARangeOfAPointErasedSpace) {
  point_erased_spaces = "R";
  for (const auto& [begin, end] : {std::pair{"Q", "R"}, {"S", "T"}, {"Q", "R1"}, {"R2", "S"}, {"", "Z"}}) {
    reopen_storage();
    WriteBatch batch;
    batch.erase_range(begin, end);
    start_write(std::move(batch));
    wait_for_writes();
  }
  EXPECT_THAT(results, ElementsAre(true, true, false, false, false));
}

TEST_F(RocksStorageTest, CreatesMissingParentsAndAPrivateDirectory) {
  const std::filesystem::path path = directory.get_path() / "parent/store/";
  EXPECT_TRUE(open_rocks_storage(runtime, path).ok());
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
}

// Gets run while groups are in flight.
TEST_F(RocksStorageTest, GetsNeverReturnAValueOlderThanTheLastCallback) {
  Random random(1);
  std::map<Bytes, Bytes> expected;
  const auto draw_key = [&] { return std::to_string(random.draw_below(8)); };
  for (int round = 0; round < 200; ++round) {
    WriteBatch batch;
    const Bytes key = draw_key();
    if (random.draw_bool(0.7)) {
      batch.put(key, expected[key] = std::to_string(round));
    } else if (random.draw_bool(0.5)) {
      batch.erase(key);
      expected.erase(key);
    } else {
      batch.erase_range(key, "9");
      expected.erase(expected.lower_bound(key), expected.end());
    }
    syncs.blocked = true;
    start_write(std::move(batch));
    runtime.get_event_loop().run_pass();
    ASSERT_TRUE(storage->get(key).ok());
    syncs.blocked = false;
    syncs.blocked.notify_all();
    wait_for_writes();
    for (const Bytes& probe : {key, draw_key(), draw_key()}) {
      ASSERT_EQ(*storage->get(probe), expected.contains(probe) ? std::optional(expected[probe]) : std::nullopt);
    }
  }
}

class CachedRowsTest : public RocksStorageTest {
 protected:
  CachedRowsTest() {
    layout.rows = {.read_spaces = "CR", .written_spaces = "C"};
    reopen_storage();
  }

  // A scan does not use the row cache.
  std::optional<Bytes> scan_value(const Bytes& key) {
    std::optional<Bytes> result;
    const auto visit_entry = [&](auto /*key*/, std::string_view value) { return (result = value).has_value(); };
    EXPECT_TRUE(storage->scan(key, key + '\0', visit_entry).ok());
    return result;
  }

  std::optional<Bytes> read_value(const Bytes& key) {
    std::optional<std::optional<StoredValue>> result;
    storage->read(key, /*allows_file_range=*/false, [&](auto value) { result = value.value(); });
    while (!result) runtime.get_event_loop().run_pass();
    return *result ? std::optional((*result)->bytes) : std::nullopt;
  }

  void release_syncs() {
    syncs.blocked = false;
    syncs.blocked.notify_all();
  }
};

TEST_F(CachedRowsTest, ReadsEqualScansDuringAndAfterRandomCommits) {
  Random random(1);
  const auto draw_key = [&] { return "CRW"[random.draw_below(3)] + std::to_string(random.draw_below(6)); };
  const auto check_keys = [&] {
    for (int count = 0; count < 12; ++count) {
      const Bytes key = draw_key();
      if (random.draw_bool(0.3)) storage->is_cached(key);
      ASSERT_EQ(random.draw_bool(0.5) ? *storage->get(key) : read_value(key), scan_value(key)) << key;
    }
  };
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    WriteBatch batch;
    batch.put(draw_key(), Bytes(std::array{0, 20, 2000, 20'000}[random.draw_below(4)], static_cast<char>(round)));
    if (random.draw_bool(0.3)) batch.erase(draw_key());
    if (random.draw_bool(0.1)) batch.erase_range(draw_key(), draw_key());
    if (random.draw_bool(0.5)) batch.put(draw_key(), std::to_string(round));
    syncs.failing = round % 100 == 99;
    syncs.blocked = true;
    start_write(std::move(batch));
    runtime.get_event_loop().run_pass();
    check_keys();
    release_syncs();
    wait_for_writes();
    check_keys();
    if (syncs.failing.exchange(false)) reopen_storage();
  }
  EXPECT_EQ(std::ranges::count(results, false), 3);
}

TEST_F(CachedRowsTest, GetShowsWhatAScanHasShownBeforeTheCallback) {
  start_put("C1", "old");
  wait_for_writes();
  syncs.blocked = true;
  start_put("C1", "new");
  runtime.get_event_loop().run_pass();
  EXPECT_EQ(*storage->get("C1"), "old");
  release_syncs();
  while (scan_value("C1") != "new") std::this_thread::yield();
  EXPECT_EQ(*storage->get("C1"), "new");
}

TEST_F(CachedRowsTest, SlowReadDoesNotCacheAReplacedValue) {
  start_put("R1", "old");
  wait_for_writes();
  reopen_storage();
  syncs.are_reads_blocked = true;
  bool is_read = false;
  storage->read("R1", /*allows_file_range=*/false, [&](const auto& /*value*/) { is_read = true; });
  start_put("R1", "new");
  wait_for_writes();
  syncs.are_reads_blocked = false;
  syncs.are_reads_blocked.notify_all();
  while (!is_read) runtime.get_event_loop().run_pass();
  EXPECT_EQ(*storage->get("R1"), "new");
}

TEST_F(CachedRowsTest, KeyCostsAtMostOneGetOfRocksDb) {
  start_put("C1", "value");
  start_put("R1", "value");
  wait_for_writes();
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  rocksdb::get_perf_context()->Reset();
  for (const char* key : {"C1", "R1", "R2"}) {
    EXPECT_TRUE(storage->is_cached(key));
    EXPECT_EQ(*storage->get(key), read_value(key));
  }
  EXPECT_EQ(rocksdb::get_perf_context()->get_from_memtable_count, 2);
}

TEST_F(RocksStorageTest, FailedSyncEndsAllAcknowledgements) {
  start_put("before", "value");
  wait_for_writes();
  syncs.failing = true;
  start_put("during", "value");
  wait_for_writes();
  syncs.failing = false;
  start_put("after", "value");
  start_write({});
  wait_for_writes();
  EXPECT_THAT(results, ElementsAre(true, false, false, false));
  EXPECT_THAT(scan_keys("a", "z"), ElementsAre("before"));
}

TEST_F(RocksStorageTest, DestructionDropsPendingCallbacks) {
  storage->write({}, [&](const Status& /*status*/) { storage.reset(); });
  start_put("key", "value");
  while (storage) runtime.get_event_loop().run_pass();
  EXPECT_TRUE(results.empty());
}

TEST_F(RocksStorageTest, RefusesASecondInstance) {
  const auto second = open_rocks_storage(runtime, directory.get_path() / "data");
  EXPECT_THAT(get_message(second.status()), testing::HasSubstr(directory.get_path()));
}

// A mount over the directory has the same effect as the renames.
TEST_F(RocksStorageTest, LeavesAStoreThatAppearsAtItsPathUntouched) {
  const std::filesystem::path& root = directory.get_path();
  start_put("saved", "value");
  wait_for_writes();
  reopen_storage();  // Moves the record to a table.
  storage.reset();
  std::filesystem::rename(root / "data", root / "volume");

  reopen_storage();
  std::filesystem::rename(root / "data", root / "hidden");
  std::filesystem::rename(root / "volume", root / "data");
  start_put("hidden", "value");
  wait_for_writes();
  storage.reset();

  auto volume = open_rocks_storage(runtime, root / "data");
  ASSERT_TRUE(volume.ok()) << volume.status();
  storage = std::move(*volume);
  EXPECT_THAT(scan_keys("a", "z"), ElementsAre("saved"));
}

}  // namespace
}  // namespace tierq
