#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <rocksdb/db.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <set>
#include <thread>

#include "storage/engine/large_values.h"
#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kValueSize = 1000;

bool wait_until(const auto& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (!condition() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

std::set<fs::path> list_threads() { return {fs::directory_iterator("/proc/self/task"), fs::directory_iterator()}; }

// A volume that holds only `directory`.
struct SmallVolume final : rocksdb::EnvWrapper {
  struct File final : rocksdb::WritableFileWrapper {
    File(std::unique_ptr<WritableFile> wrapped, SmallVolume& owner)
        : WritableFileWrapper(wrapped.get()), file(std::move(wrapped)), volume(owner) {}

    using WritableFileWrapper::Append;
    rocksdb::Status Append(const rocksdb::Slice& data) override {
      std::array<char, 16> thread_name{};
      pthread_getname_np(pthread_self(), thread_name.data(), thread_name.size());
      if (std::string_view(thread_name.data()).starts_with("rocksdb:low")) {
        volume.has_started_compaction = true;
        wait_until([this] { return !volume.blocks_compactions; });
      }
      if (data.size() <= volume.get_free_bytes()) return file->Append(data);
      ++volume.refusal_count;
      return rocksdb::Status::NoSpace("injected");
    }

    std::unique_ptr<WritableFile> file;
    SmallVolume& volume;
  };

  explicit SmallVolume(fs::path path) : EnvWrapper(rocksdb::Env::Default()), directory(std::move(path)) {}

  rocksdb::Status NewWritableFile(const std::string& name, std::unique_ptr<rocksdb::WritableFile>* file,
                                  const rocksdb::EnvOptions& options) override {
    rocksdb::Status status = target()->NewWritableFile(name, file, options);
    if (status.ok()) *file = std::make_unique<File>(std::move(*file), *this);
    return status;
  }

  rocksdb::Status DeleteFile(const std::string& name) override {
    std::error_code error;
    if (name.ends_with(".sst") && !has_deleted_table) first_deleted_table_size = fs::file_size(name, error);
    rocksdb::Status status = target()->DeleteFile(name);
    if (name.ends_with(".sst")) has_deleted_table = true;
    return status;
  }

  rocksdb::Status GetFreeSpace(const std::string& /*path*/, std::uint64_t* free_bytes) override {
    *free_bytes = get_free_bytes();
    return rocksdb::Status::OK();
  }

  [[nodiscard]] std::uint64_t get_used_bytes() const {
    std::uint64_t used_bytes = 0;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      std::error_code error;
      if (const std::uint64_t size = entry.file_size(error); !error) used_bytes += size;
    }
    return used_bytes;
  }

  [[nodiscard]] std::uint64_t get_free_bytes() const {
    const std::uint64_t capacity = capacity_bytes;
    return capacity - std::min(capacity, get_used_bytes());
  }
  void set_free_bytes(std::uint64_t free_bytes) { capacity_bytes = get_used_bytes() + free_bytes; }

  const fs::path directory;
  std::atomic<std::uint64_t> capacity_bytes = 0;
  std::atomic<std::uint64_t> first_deleted_table_size = 0;
  std::atomic<int> refusal_count = 0;
  std::atomic<bool> blocks_compactions = false;
  std::atomic<bool> has_started_compaction = false;
  std::atomic<bool> has_deleted_table = false;
};

class CompactionSpaceTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(open_rocks_storage(runtime, path).ok()); }
  void TearDown() override { volume.blocks_compactions = false; }

  // Adds `table_count` tables to level 0 of the closed store, which all span the same keys and share none. With
  // `is_compacted`, they are merged into the last level. Returns the path of one of the resulting tables.
  fs::path add_tables(int table_count, std::size_t table_size, bool is_compacted = false) {
    rocksdb::Options options;
    options.enable_blob_files = writes_blob_files;
    options.compression = rocksdb::kNoCompression;
    options.disable_auto_compactions = true;
    options.level_compaction_dynamic_level_bytes = true;
    options.target_file_size_base = 16 * kMiB;
    std::vector<rocksdb::ColumnFamilyHandle*> families;
    rocksdb::DB* opened = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open(options, path,
                                  {{rocksdb::kDefaultColumnFamilyName, options}, {LargeValues::kFamilyName, options}},
                                  &families, &opened)
                    .ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    for (const rocksdb::ColumnFamilyHandle* family : families) delete family;
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    for (int table = 0; table < table_count; ++table, ++next_table_number) {
      const std::size_t key_count = table_size / kValueSize;
      for (std::size_t index = 0; index < key_count; ++index) {
        const Bytes key = fmt::format("k{:07}-{}", index * 1'000'000 / key_count, next_table_number);
        EXPECT_TRUE(database->Put(unlogged, key, Bytes(kValueSize, 'x')).ok());
      }
      EXPECT_TRUE(database->Flush({}).ok());
    }
    if (is_compacted) {
      EXPECT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
    }
    std::vector<rocksdb::LiveFileMetaData> tables;
    database->GetLiveFilesMetaData(&tables);
    return path / std::ranges::max(tables, {}, &rocksdb::LiveFileMetaData::size).relative_filename;
  }

  void open_storage(std::uint64_t free_bytes) {
    volume.set_free_bytes(free_bytes);
    storage = open_rocks_storage(runtime, path, {}, &volume).value();
  }

  Status put_values(int value_count, std::size_t value_size = kValueSize) {
    WriteBatch batch;
    for (int index = 0; index < value_count; ++index) batch.put(fmt::format("new{}", index), Bytes(value_size, 'x'));
    std::optional<Status> result;
    storage->write(std::move(batch), [&](const Status& status) { result = status; });
    while (!result) runtime.get_event_loop().run_pass();
    return *result;
  }

  [[nodiscard]] std::ptrdiff_t count_files(std::string_view extension) const {
    return std::ranges::count_if(fs::directory_iterator(path), [&](const fs::directory_entry& entry) {
      return entry.path().extension() == extension;
    });
  }

  TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "store";
  RealRuntime runtime;
  SmallVolume volume{path};
  std::unique_ptr<Storage> storage;
  int next_table_number = 0;
  bool writes_blob_files = false;
};

TEST_F(CompactionSpaceTest, CompactionThatDoesNotFitLeavesSpaceForWritesAndIsRepeatedLater) {
  const fs::path table = add_tables(4, 20 * kMiB);
  open_storage(72 * kMiB);
  ASSERT_TRUE(wait_until([&] { return volume.has_deleted_table.load(); }));
  EXPECT_EQ(put_values(5000), absl::OkStatus());  // More than a memtable, which the next write flushes.
  EXPECT_EQ(put_values(1), absl::OkStatus());
  ASSERT_TRUE(wait_until([&] { return count_files(".log") == 1; }));
  EXPECT_TRUE(fs::exists(table));
  EXPECT_EQ(put_values(100), absl::OkStatus());
  EXPECT_EQ(volume.refusal_count, 0);
  volume.set_free_bytes(kGiB);
  EXPECT_TRUE(wait_until([&] { return !fs::exists(table); }));
  EXPECT_EQ(put_values(100), absl::OkStatus());
}

TEST_F(CompactionSpaceTest, LastLevelIsCompactedWithinTheReserveOfAFullNode) {
  add_tables(3, 48 * kMiB, /*is_compacted=*/true);
  std::vector<fs::path> last_level;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    if (entry.path().extension() == ".sst" && entry.file_size() > kMiB) last_level.push_back(entry.path());
  }
  add_tables(6, 3 * kMiB);
  open_storage(128 * kMiB);
  const auto is_deleted = [](const fs::path& table) { return !fs::exists(table); };
  EXPECT_TRUE(wait_until([&] { return std::ranges::any_of(last_level, is_deleted); }));
  EXPECT_EQ(volume.refusal_count, 0);
}

TEST_F(CompactionSpaceTest, WritesAreDelayedWhileLevel0MightOutgrowTheFreeSpace) {
  add_tables(4, 4 * kMiB);
  volume.blocks_compactions = true;
  open_storage(64 * kMiB);
  ASSERT_TRUE(wait_until([&] { return volume.has_started_compaction.load(); }));
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_EQ(put_values(300), absl::OkStatus());
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 500ms);
}

// `max_compaction_bytes` does not count the blobs that a compaction moves.
TEST_F(CompactionSpaceTest, LargestValueOutsideTheValueLogIsStoredInATable) {
  open_storage(kGiB);
  ASSERT_EQ(put_values(1, LargeValues::kMinSize - 1), absl::OkStatus());
  storage.reset();
  open_storage(kGiB);
  EXPECT_EQ(storage->get("new0").value(), Bytes(LargeValues::kMinSize - 1, 'x'));
  EXPECT_EQ(count_files(".blob"), 0);
}

TEST_F(CompactionSpaceTest, BlobsOfEarlierVersionsMoveIntoTablesOnceTheyFit) {
  writes_blob_files = true;
  add_tables(8, 4 * kMiB);
  open_storage(6 * kMiB);
  ASSERT_TRUE(wait_until([&] { return volume.has_deleted_table.load(); }));
  EXPECT_EQ(count_files(".blob"), 8);
  volume.set_free_bytes(kGiB);
  EXPECT_TRUE(wait_until([&] { return count_files(".blob") < 8; }));
  for (int table = 0; table < 8; ++table)
    EXPECT_EQ(storage->get(fmt::format("k0000000-{}", table)).value(), Bytes(kValueSize, 'x'));
}

// Only that error lets a node reopen its storage.
TEST_F(CompactionSpaceTest, WriteThatIsStoppedByAFailedCompactionReportsALackOfSpace) {
  add_tables(rocksdb::Options().level0_stop_writes_trigger, 256 * kKiB);
  open_storage(4 * kMiB);
  const Status status = put_values(1);
  EXPECT_TRUE(absl::IsOutOfRange(status)) << status;
  storage.reset();
  open_storage(kGiB);
  EXPECT_EQ(put_values(1), absl::OkStatus());
}

// The failing write would start RocksDB's recovery thread, which runs for as long as the volume is full.
TEST_F(CompactionSpaceTest, FullVolumeStartsNoRecoveryThreadThatCouldBlockTheClose) {
  open_storage(kGiB);
  ASSERT_EQ(put_values(1), absl::OkStatus());
  const std::set<fs::path> initial_threads = list_threads();
  volume.set_free_bytes(0);
  EXPECT_TRUE(absl::IsOutOfRange(put_values(2)));
  EXPECT_TRUE(std::ranges::includes(initial_threads, list_threads()));
  storage.reset();
  open_storage(kGiB);
  EXPECT_EQ(storage->get("new0").value(), Bytes(kValueSize, 'x'));
  EXPECT_EQ(put_values(2), absl::OkStatus());
}

using KnownIssueCompactionSpace = CompactionSpaceTest;

// RocksDB deletes the output a second after the failure. Other nodes on the volume need that space meanwhile.
TEST_F(KnownIssueCompactionSpace, PostponedCompactionLeavesASharedVolumeItsSpace) {
  add_tables(4, 8 * kMiB);
  open_storage(28 * kMiB);
  ASSERT_TRUE(wait_until([&] { return volume.has_deleted_table.load(); }));
  const std::uint64_t retained_bytes = volume.first_deleted_table_size;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(retained_bytes, 0), "retained_bytes");
  EXPECT_EQ(volume.refusal_count, 0);
}

// One compaction moves the oldest quarter of the blob files, which has 80 MiB here.
TEST_F(KnownIssueCompactionSpace, BlobsOfEarlierVersionsMoveInStepsThatFit) {
  writes_blob_files = true;
  add_tables(2, 40 * kMiB);
  add_tables(6, 64 * kKiB);
  open_storage(72 * kMiB);
  ASSERT_TRUE(wait_until([&] { return volume.has_deleted_table.load(); }));
  EXPECT_EQ(put_values(1), absl::OkStatus());
  storage.reset();
  const std::ptrdiff_t blob_file_count = count_files(".blob");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(blob_file_count, 8), "blob_file_count");
  EXPECT_EQ(blob_file_count, 8);
}

}  // namespace
}  // namespace tierq
