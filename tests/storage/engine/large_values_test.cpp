#include "storage/engine/large_values.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <rocksdb/env.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <fstream>
#include <thread>

#include "base/checksum.h"
#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {

// The linker's names for `rocksdb::crc32c::Extend` and its replacement.
// NOLINTBEGIN(misc-use-internal-linkage)
std::uint32_t extend_library_crc(std::uint32_t crc, const char* data,
                                 std::size_t size) asm("__real__ZN7rocksdb6crc32c6ExtendEjPKcm");
std::uint32_t extend_replacement_crc(std::uint32_t crc, const char* data,
                                     std::size_t size) asm("__wrap__ZN7rocksdb6crc32c6ExtendEjPKcm");
// NOLINTEND(misc-use-internal-linkage)

namespace {

namespace fs = std::filesystem;

constexpr std::size_t kValueSize = 64 * kKiB;

WriteBatch make_put(Bytes key, Bytes value) {
  WriteBatch batch;
  batch.put(std::move(key), std::move(value));
  return batch;
}

// The last 10 bytes of `value` are not part of its bulk.
WriteBatch make_bulk_put(Bytes key, const Bytes& value) {
  WriteBatch batch = make_put(std::move(key), value);
  batch.mutations.back().bulk = {value.size() - 10, compute_crc32c(value.substr(0, value.size() - 10))};
  return batch;
}

Result<std::optional<Bytes>> join_parts(const Result<std::optional<StoredValue>>& value) {
  if (!value.ok()) return value.status();
  const std::optional<StoredValue>& parts = *value;
  if (!parts) return std::nullopt;
  Bytes bytes;
  parts->bulk.append_to(bytes);
  return bytes + parts->bytes;
}

class LargeValuesTest : public testing::Test {
 protected:
  void SetUp() override { reopen_storage(); }

  void reopen_storage() {
    storage.reset();
    storage = *open_rocks_storage(runtime, path);
  }

  Status commit_batch(WriteBatch batch) {
    std::optional<Status> result;
    storage->write(std::move(batch), [&](const Status& status) { result = status; });
    while (!result) runtime.get_event_loop().run_pass();
    return *result;
  }

  Result<std::optional<StoredValue>> read_value(std::string_view key, bool allows_file_range) {
    std::optional<Result<std::optional<StoredValue>>> result;
    storage->read(key, allows_file_range, [&](auto value) { result = std::move(value); });
    while (!result) runtime.get_event_loop().run_pass();
    return *result;
  }

  void run_until(absl::FunctionRef<bool()> condition) {
    const TimePoint deadline = runtime.now() + 300s;
    Timer deadline_timer(runtime.get_timers(), [] {});
    deadline_timer.start_at(deadline);
    while (!condition() && runtime.now() < deadline) runtime.get_event_loop().run_pass();
  }

  // The bytes that the segments occupy in the file system.
  [[nodiscard]] std::uint64_t get_allocated_size() const {
    std::uint64_t size = 0;
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      struct stat info{};
      if (entry.path().extension() == ".values" && stat(entry.path().c_str(), &info) == 0) size += info.st_blocks * 512;
    }
    return size;
  }

  void put_values(int count) {
    WriteBatch batch;
    for (int index = 0; index < count; ++index) batch.put("key" + std::to_string(index), Bytes(kValueSize, 'x'));
    ASSERT_TRUE(commit_batch(std::move(batch)).ok());
  }

  void erase_values() {
    WriteBatch batch;
    batch.erase_range("k", "l");
    ASSERT_TRUE(commit_batch(std::move(batch)).ok());
  }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "data";
  fs::path first_segment = path / "000001.values";
  RealRuntime runtime;
  std::unique_ptr<Storage> storage;
};

TEST_F(LargeValuesTest, AgreesWithAMapAndFreesAllSpace) {
  Random random(1);
  std::map<Bytes, Bytes> expected;
  const auto draw_key = [&] { return Bytes(random.draw_below(3), "\0a\xff"[random.draw_below(3)]); };
  const std::array<std::size_t, 5> sizes{0, 10, LargeValues::kMinSize - 1, LargeValues::kMinSize, 70'001};
  for (int round = 0; round < 300; ++round) {
    WriteBatch batch;
    for (std::uint64_t count = random.draw_below(6); count > 0; --count) {
      const Bytes key = draw_key();
      if (random.draw_bool(0.7)) {
        batch.put(key, expected[key] = Bytes(sizes.at(random.draw_below(5)), static_cast<char>(random.draw_bits())));
      } else if (const Bytes end = draw_key(); key < end) {
        batch.erase_range(key, end);
        expected.erase(expected.lower_bound(key), expected.lower_bound(end));
      } else {
        batch.erase(key);
        expected.erase(key);
      }
    }
    ASSERT_TRUE(commit_batch(std::move(batch)).ok());
    if (round % 20 == 0) reopen_storage();
    std::map<Bytes, Bytes> actual;
    ASSERT_TRUE(
        storage->scan("", "\xff\xff\xff", [&](auto key, auto value) { return actual.emplace(key, value).second; })
            .ok());
    ASSERT_TRUE(actual == expected) << "round " << round;
    for (const auto& [key, value] : expected) {
      ASSERT_TRUE(*storage->get(key) == value) << "round " << round;
      ASSERT_TRUE(*join_parts(read_value(key, round % 2 == 0)) == value) << "round " << round;
    }
  }
  WriteBatch batch;
  for (const auto& [key, value] : expected) batch.put(key, "small");
  ASSERT_TRUE(commit_batch(std::move(batch)).ok());
  reopen_storage();
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) EXPECT_NE(entry.path().extension(), ".values");
}

TEST_F(LargeValuesTest, ReadsAValueWithABulkFromTheCacheAndFromTheDevice) {
  Random random(1);
  for (const std::size_t size : {100UL, LargeValues::kMinBulkSize + 10, 4106UL, kValueSize + 1}) {
    Bytes value;
    while (value.size() < size) value += static_cast<char>(random.draw_bits());
    ASSERT_TRUE(commit_batch(make_bulk_put("key", value)).ok());
    EXPECT_TRUE(*storage->get("key") == value) << size;
    for (const bool allows_file_range : {true, false}) {
      EXPECT_TRUE(*join_parts(read_value("key", allows_file_range)) == value) << size;
      posix_fadvise(FileDescriptor(open(first_segment.c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, 0, POSIX_FADV_DONTNEED);
      EXPECT_TRUE(*join_parts(read_value("key", allows_file_range)) == value) << size;
    }
  }
}

TEST_F(LargeValuesTest, ClosesIdleSegmentsAndEndsIdleReaderThreads) {
  put_values(1);
  const auto count_descriptors = [] { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); };
  const auto initial_count = count_descriptors();
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(read_value("key0", /*allows_file_range=*/true)->has_value());
    // The absence of a key is confirmed on a reader thread.
    int pending_count = 4;
    for (int index = 0; index < 4; ++index)
      storage->read("absent", /*allows_file_range=*/true, [&](const auto& /*value*/) { --pending_count; });
    EXPECT_GE(count_descriptors(), initial_count + 5);
    run_until([&] { return pending_count == 0 && count_descriptors() <= initial_count; });
    EXPECT_LE(count_descriptors(), initial_count);
  }
}

TEST_F(LargeValuesTest, ReadsTablesInThePageCacheOnTheCallingThread) {
  ASSERT_TRUE(commit_batch(make_put("record", "value")).ok());
  put_values(1);
  reopen_storage();  // It writes the log to tables, and empties the block cache.
  char byte = 0;
  const iovec buffer{&byte, 1};
  const FileDescriptor segment(open(first_segment.c_str(), O_RDONLY | O_CLOEXEC));
  if (preadv2(segment.get(), &buffer, 1, 0, RWF_NOWAIT) != 1) GTEST_SKIP() << "the file system lacks RWF_NOWAIT";

  EXPECT_TRUE(storage->is_cached("record"));
  bool is_read = false;
  storage->read("key0", /*allows_file_range=*/false, [&](const auto& value) { is_read = value.value().has_value(); });
  EXPECT_TRUE(is_read);
}

auto count_input_blocks(int who) {
  rusage usage{};
  getrusage(who, &usage);
  return usage.ru_inblock;  // NOLINT(cppcoreguidelines-pro-type-union-access)
}

TEST_F(LargeValuesTest, AnEvictedValueIsReadFromTheDevice) {
  struct statfs file_system{};
  ASSERT_EQ(statfs(path.c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "the file system has no block device";
  put_values(3);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(commit_batch(make_put("small" + std::to_string(index), Bytes(1000, 'x'))).ok());
  reopen_storage();
  for (const Bytes key : {"key1", "small50"}) {
    ASSERT_TRUE(read_value(key, /*allows_file_range=*/false)->has_value());
    // The compaction that follows the opening caches its files again until it ends. Without an eviction, no attempt
    // reads a block.
    bool has_read_device = false;
    for (int attempt = 0; attempt < 1000 && !has_read_device; ++attempt) {
      if (attempt > 0) std::this_thread::sleep_for(10ms);
      bool is_evicted = false;
      storage->evict_range(key, key + '\0', [&] { is_evicted = true; });
      run_until([&] { return is_evicted; });
      const auto block_count = count_input_blocks(RUSAGE_SELF);
      ASSERT_TRUE(read_value(key, /*allows_file_range=*/false)->has_value());
      has_read_device = count_input_blocks(RUSAGE_SELF) > block_count;
    }
    EXPECT_TRUE(has_read_device) << key;
  }
}

// Even a read with RWF_NOWAIT submits I/O, and waits if the device's queue is full.
TEST_F(LargeValuesTest, CallingThreadSubmitsNoIoForAnUncachedValueOrTable) {
  put_values(3);
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(commit_batch(make_put("record" + std::to_string(index), Bytes(1000, 'x'))).ok());
  for (const auto& [key, extension] : {std::pair{"key1", ".values"}, {"record50", ".sst"}}) {
    reopen_storage();
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      if (entry.path().extension() != extension) continue;
      posix_fadvise(FileDescriptor(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    const auto process_count = count_input_blocks(RUSAGE_SELF);
    const auto thread_count = count_input_blocks(RUSAGE_THREAD);
    EXPECT_TRUE(read_value(key, /*allows_file_range=*/true)->has_value());
    if (count_input_blocks(RUSAGE_SELF) == process_count) GTEST_SKIP() << "the file system reads from no block device";
    EXPECT_EQ(count_input_blocks(RUSAGE_THREAD), thread_count) << key;
  }
}

// A group frees the space of only the first of these values.
TEST_F(LargeValuesTest, ReadAfterAnErasureMissesAValueThatWasReadBefore) {
  for (const bool erases_range : {false, true}) {
    put_values(100);
    ASSERT_TRUE(read_value("key99", /*allows_file_range=*/true)->has_value());
    WriteBatch batch;
    if (erases_range) batch.erase_range("k", "l");
    for (int index = 0; !erases_range && index < 100; ++index) batch.erase("key" + std::to_string(index));
    ASSERT_TRUE(commit_batch(std::move(batch)).ok());
    EXPECT_FALSE(read_value("key99", /*allows_file_range=*/true)->has_value()) << erases_range;
  }
}

TEST_F(LargeValuesTest, OverwrittenBulksOfOneBlockKeepOneBlock) {
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(commit_batch(make_bulk_put("key", Bytes(4106, 'x'))).ok());
  EXPECT_GE(get_allocated_size(), 4 * kKiB);
  EXPECT_LE(get_allocated_size(), 8 * kKiB);  // A file system may keep a block of the file's extent tree.
}

TEST_F(LargeValuesTest, ReadWithoutAFileRangeVerifiesTheBulk) {
  ASSERT_TRUE(commit_batch(make_bulk_put("key", Bytes(kValueSize, 'x'))).ok());
  std::fstream(first_segment) << "damage";
  EXPECT_TRUE(absl::IsDataLoss(read_value("key", /*allows_file_range=*/false).status()));
}

TEST_F(LargeValuesTest, FreesSpaceWithoutFurtherWrites) {
  put_values(300);
  ASSERT_GE(get_allocated_size(), 300 * kValueSize);
  erase_values();
  // A file system may keep a block of the file's extent tree.
  run_until([&] { return get_allocated_size() < kValueSize; });
  EXPECT_LT(get_allocated_size(), kValueSize);
}

TEST_F(LargeValuesTest, RemovesAFullSegmentOnceItIsEmpty) {
  const Bytes value(16 * kMiB, 'x');
  for (char last = 'a'; last < 'a' + 16; ++last) ASSERT_TRUE(commit_batch(make_put({'k', last}, value)).ok());
  ASSERT_TRUE(commit_batch(make_put("next segment", value)).ok());
  EXPECT_TRUE(*storage->get("kp") == value);
  erase_values();
  ASSERT_TRUE(commit_batch({}).ok());
  EXPECT_FALSE(fs::exists(first_segment));
  EXPECT_TRUE(*storage->get("next segment") == value);
}

TEST_F(LargeValuesTest, RestartResumesAnInterruptedRelease) {
  put_values(300);
  erase_values();
  reopen_storage();
  ASSERT_GT(get_allocated_size(), 100 * kValueSize);
  for (int group = 0; group < 5; ++group) ASSERT_TRUE(commit_batch({}).ok());
  EXPECT_FALSE(fs::exists(first_segment));
}

TEST_F(LargeValuesTest, RestartRepeatsAReleaseThatAPowerLossUndid) {
  put_values(3);
  const fs::path copy = directory.get_path() / "copy";
  fs::copy_file(first_segment, copy);
  erase_values();
  ASSERT_TRUE(commit_batch(make_put("later", "value")).ok());
  storage.reset();
  fs::rename(copy, first_segment);
  reopen_storage();
  ASSERT_TRUE(commit_batch({}).ok());
  EXPECT_FALSE(fs::exists(first_segment));
}

TEST_F(LargeValuesTest, KeepsABoundedNumberOfEntriesForReleasedValues) {
  constexpr std::size_t kValueCount = LargeValues::kMaxUnsyncedReleaseCount + 100;
  WriteBatch batch;
  for (std::size_t index = 0; index < kValueCount; ++index) batch.put("key", Bytes(LargeValues::kMinSize, 'x'));
  ASSERT_TRUE(commit_batch(std::move(batch)).ok());
  for (int group = 0; group < 70; ++group) ASSERT_TRUE(commit_batch({}).ok());
  storage.reset();

  rocksdb::DB* opened = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  ASSERT_TRUE(rocksdb::DB::OpenForReadOnly({}, path, {{}, {LargeValues::kFamilyName, {}}}, &families, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> default_family(families[0]);
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> extent_family(families[1]);
  const std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator({}, extent_family.get()));
  std::size_t entry_count = 0;
  for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) ++entry_count;
  EXPECT_LT(entry_count, 100);
}

TEST_F(LargeValuesTest, LaterWriteRepeatsAFailedRelease) {
  put_values(3);
  reopen_storage();
  const fs::path moved = directory.get_path() / "moved";
  fs::rename(first_segment, moved);
  fs::create_directory(first_segment);
  erase_values();
  fs::remove(first_segment);
  fs::rename(moved, first_segment);
  ASSERT_TRUE(commit_batch({}).ok());
  EXPECT_FALSE(fs::exists(first_segment));
}

TEST_F(LargeValuesTest, RestartDiscardsValuesThatWereNotCommitted) {
  put_values(1);
  storage.reset();
  std::ofstream(first_segment, std::ios::app) << Bytes(kValueSize, 'y');
  std::ofstream(path / "000002.values") << Bytes(kValueSize, 'y');
  std::ofstream(path / "000004.values") << Bytes(kValueSize, 'y');
  reopen_storage();
  EXPECT_FALSE(fs::exists(path / "000004.values"));
  EXPECT_EQ(fs::file_size(first_segment), kValueSize);
  EXPECT_FALSE(fs::exists(path / "000002.values"));
  EXPECT_TRUE(*storage->get("key0") == Bytes(kValueSize, 'x'));
}

TEST_F(LargeValuesTest, ReportsDamageAsDataLoss) {
  put_values(3);
  std::fstream(first_segment) << "damage";
  fs::resize_file(first_segment, (3 * kValueSize) - 1);
  EXPECT_TRUE(absl::IsDataLoss(storage->get("key0").status()));
  EXPECT_TRUE(*storage->get("key1") == Bytes(kValueSize, 'x'));
  EXPECT_TRUE(absl::IsDataLoss(storage->get("key2").status()));
  fs::remove(first_segment);
  EXPECT_TRUE(absl::IsDataLoss(storage->get("key1").status()));
  erase_values();
  EXPECT_EQ(*storage->get("key1"), std::nullopt);
}

TEST_F(LargeValuesTest, FailedAppendFailsItsBatchAndAllLaterOnes) {
  fs::create_directory(first_segment);
  WriteBatch batch = make_put("small", "value");
  batch.put("large", Bytes(kValueSize, 'x'));
  EXPECT_THAT(get_message(commit_batch(std::move(batch))), testing::HasSubstr(first_segment));
  fs::remove(first_segment);
  EXPECT_FALSE(commit_batch(make_put("later", "value")).ok());
  reopen_storage();
  for (const char* key : {"small", "large", "later"}) EXPECT_EQ(*storage->get(key), std::nullopt);
}

TEST_F(LargeValuesTest, ReadDuringAnOverwriteReturnsOneOfTheValues) {
  const std::array values{Bytes(kMiB, 'a'), Bytes(kMiB, 'b'), Bytes("small")};
  ASSERT_TRUE(commit_batch(make_put("key", values[0])).ok());
  for (std::size_t round = 1; round < 60; ++round) {
    bool is_durable = false;
    storage->write(make_put("key", values.at(round % 3)), [&](const Status& /*status*/) { is_durable = true; });
    runtime.get_event_loop().run_pass();
    for (Result<std::optional<Bytes>> value = std::nullopt; *value != values.at(round % 3);) {
      value = storage->get("key");
      ASSERT_TRUE(value.ok()) << value.status();
      ASSERT_TRUE(*value == values.at(round % 3) || *value == values.at((round - 1) % 3));
    }
    while (!is_durable) runtime.get_event_loop().run_pass();
  }
}

// Version 0.1.0 had one column family, and large values in its log and blob files.
TEST_F(LargeValuesTest, OpensAStoreWithoutExtents) {
  path = directory.get_path() / "old";
  const Bytes value(kValueSize, 'x');
  rocksdb::Options options;
  options.create_if_missing = options.enable_blob_files = true;
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, path, &database).ok());
  EXPECT_TRUE(database->Put({}, "flushed", value).ok() && database->Flush({}).ok() &&
              database->Put({}, "logged", value).ok());
  delete database;
  reopen_storage();
  put_values(1);
  for (const char* key : {"flushed", "logged", "key0"}) EXPECT_TRUE(*storage->get(key) == value) << key;

  // That version would read placeholders as truncated shards, so it must not open the store any more.
  storage.reset();
  EXPECT_TRUE(rocksdb::DB::Open(options, path, &database).IsInvalidArgument());
}

// Sanitizers do not see the reads of ISA-L's assembly code.
TEST(RocksChecksumTest, ReadsNothingOutsideItsInput) {
  const auto page_size = static_cast<std::size_t>(getpagesize());
  void* const mapping = mmap(nullptr, 3 * page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  char* const page = static_cast<char*>(mapping) + page_size;
  ASSERT_EQ(mprotect(page, page_size, PROT_READ | PROT_WRITE), 0);
  std::fill_n(page, page_size, 'x');
  for (std::size_t size = 0; size <= page_size; ++size) {
    EXPECT_EQ(compute_crc32c({page, size}), compute_crc32c({page + page_size - size, size})) << size;
  }
  munmap(mapping, 3 * page_size);
}

TEST(RocksChecksumTest, ReplacementAgreesWithTheLibrary) {
  Random random(1);
  for (Bytes data; data.size() < 3000; data += static_cast<char>(random.draw_bits())) {
    const auto seed = static_cast<std::uint32_t>(random.draw_bits());
    ASSERT_EQ(extend_replacement_crc(seed, data.data(), data.size()),
              extend_library_crc(seed, data.data(), data.size()));
  }
}

}  // namespace
}  // namespace tierq
