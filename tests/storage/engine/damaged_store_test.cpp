#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rocksdb/env.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "runtime/loop/file_descriptor.h"
#include "runtime/storage_keys.h"
#include "storage/engine/blob_files.h"
#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::size_t kValueSize = 64 * kKiB;

Bytes read_file(const fs::path& file) {
  Bytes content(fs::file_size(file), '\0');
  std::ifstream(file).read(content.data(), std::ssize(content));
  return content;
}

void flip_bit(const fs::path& file, std::size_t offset) {
  Bytes content = read_file(file);
  content.at(offset) ^= 1;
  std::ofstream(file) << content;
}

// The volume is full for every table after the first `table_count`.
struct TableLimit final : rocksdb::EnvWrapper {
  struct FullFile final : rocksdb::WritableFileWrapper {
    explicit FullFile(std::unique_ptr<WritableFile> wrapped)
        : WritableFileWrapper(wrapped.get()), file(std::move(wrapped)) {}

    using WritableFileWrapper::Append;
    rocksdb::Status Append(const rocksdb::Slice& /*data*/) override { return rocksdb::Status::NoSpace("injected"); }

    std::unique_ptr<WritableFile> file;
  };

  explicit TableLimit(int count) : EnvWrapper(rocksdb::Env::Default()), table_count(count) {}

  rocksdb::Status NewWritableFile(const std::string& name, std::unique_ptr<rocksdb::WritableFile>* file,
                                  const rocksdb::EnvOptions& options) override {
    rocksdb::Status status = target()->NewWritableFile(name, file, options);
    if (status.ok() && name.ends_with(".sst") && table_count-- <= 0)
      *file = std::make_unique<FullFile>(std::move(*file));
    return status;
  }

  std::atomic<int> table_count;
};

// The volume has no inode for a log after the first `log_count`.
struct LogLimit final : rocksdb::EnvWrapper {
  explicit LogLimit(int count) : EnvWrapper(rocksdb::Env::Default()), log_count(count) {}

  rocksdb::Status NewWritableFile(const std::string& name, std::unique_ptr<rocksdb::WritableFile>* file,
                                  const rocksdb::EnvOptions& options) override {
    if (name.ends_with(".log") && log_count-- <= 0) return rocksdb::Status::NoSpace("injected");
    return target()->NewWritableFile(name, file, options);
  }

  std::atomic<int> log_count;
};

class DamagedStoreTest : public testing::Test {
 protected:
  void SetUp() override { reopen_storage(); }

  void reopen_storage() {
    storage.reset();
    storage = open_rocks_storage(runtime, path).value();
  }

  Status try_commit(WriteBatch batch) {
    std::optional<Status> result;
    storage->write(std::move(batch), [&](const Status& status) { result = status; });
    while (!result) runtime.get_event_loop().run_pass();
    return *result;
  }

  void commit_batch(WriteBatch batch) { ASSERT_EQ(try_commit(std::move(batch)), absl::OkStatus()); }

  void put_value(Bytes key, Bytes value = Bytes(kValueSize, 'x')) {
    WriteBatch batch;
    batch.put(std::move(key), std::move(value));
    commit_batch(std::move(batch));
  }

  void erase_value(Bytes key) {
    WriteBatch batch;
    batch.erase(std::move(key));
    commit_batch(std::move(batch));
  }

  bool has_value(std::string_view key, const Bytes& value = Bytes(kValueSize, 'x')) {
    return storage->get(key).value_or(std::nullopt) == value;
  }

  // Reopens the storage, and erases its damage reports as a node does.
  std::vector<Bytes> take_damage_reports() {
    reopen_storage();
    const Bytes prefix = make_storage_key(KeySpace::kDamageReport);
    std::vector<Bytes> keys;
    const auto add_key = [&](std::string_view key, auto /*value*/) {
      keys.emplace_back(key.substr(1));
      return true;
    };
    EXPECT_TRUE(storage->scan(prefix, get_prefix_end(prefix), add_key).ok());
    for (const Bytes& key : keys) erase_value(prefix + key);
    return keys;
  }

  // In the order of their numbers.
  [[nodiscard]] std::vector<fs::path> find_files(std::string_view name_part) const {
    std::vector<fs::path> files;
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      if (entry.path().filename().string().find(name_part) != std::string::npos) files.push_back(entry.path());
    }
    std::ranges::sort(files);
    return files;
  }

  // Two starts must fail, and change no file.
  void expect_refusal(const std::string& cause) {
    const auto read_files = [&] {
      std::map<fs::path, Bytes> files;
      for (const fs::path& file : find_files("")) files[file] = read_file(file);
      return files;
    };
    const auto files = read_files();
    for (int attempt = 0; attempt < 2; ++attempt)
      EXPECT_THAT(get_message(open_rocks_storage(runtime, path).status()), HasSubstr(cause));
    EXPECT_TRUE(read_files() == files);
  }

  // Small values and a large one, whose keys have `commit_count`.
  [[nodiscard]] WriteBatch make_numbered_batch() const {
    WriteBatch batch;
    for (int index = 0; index < 100; ++index) batch.put(fmt::format("s{}-{}", commit_count, index), Bytes(1000, 's'));
    batch.put(fmt::format("large{}", commit_count), Bytes(kValueSize, 'x'));
    return batch;
  }

  // Commits until RocksDB has started another log, and then some more.
  void write_into_next_log() {
    const fs::path log = find_files(".log").back();
    for (int extra_count = 0; extra_count < 3; ++commit_count) {
      commit_batch(make_numbered_batch());
      if (find_files(".log").back() != log) ++extra_count;
    }
  }

  // Every batch before the first failed one must survive a reopening.
  void fill_volume_and_reopen(rocksdb::Env& environment) {
    storage.reset();
    fs::remove_all(path);
    storage = open_rocks_storage(runtime, path, {}, &environment).value();
    Status status;
    for (commit_count = 0; commit_count < 1000; ++commit_count) {
      status = try_commit(make_numbered_batch());
      if (!status.ok()) break;
    }
    EXPECT_TRUE(absl::IsOutOfRange(status)) << status;
    EXPECT_GE(count_recovered_commits(), commit_count);
  }

  // A flush ends with the removal of the older log.
  void close_after_flush() {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (find_files(".log").size() > 1 && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
    storage.reset();
  }

  // Leaves the files of a process that was killed before its flush ended. Returns the older log.
  fs::path crash_during_flush() {
    const fs::path manifest = find_files("MANIFEST").back();
    const std::uintmax_t manifest_size = fs::file_size(manifest);
    fs::path log = find_files(".log").back();
    fs::create_hard_link(log, directory.get_path() / "link");
    write_into_next_log();
    close_after_flush();
    fs::resize_file(manifest, manifest_size);
    fs::rename(directory.get_path() / "link", log);
    return log;
  }

  // Returns how many numbered batches the store has. They must be the first ones, and complete.
  int count_recovered_commits() {
    reopen_storage();
    int count = 0;
    while (has_value(fmt::format("large{}", count))) ++count;
    for (int index = 0; index < commit_count; ++index) {
      EXPECT_EQ(storage->get(fmt::format("large{}", index))->has_value(), index < count) << index;
      EXPECT_EQ(storage->get(fmt::format("s{}-0", index))->has_value(), index < count) << index;
    }
    return count;
  }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "data";
  fs::path first_segment = path / "000001.values";
  RealRuntime runtime;
  std::unique_ptr<Storage> storage;
  int commit_count = 0;
};

TEST_F(DamagedStoreTest, IntactStoreReportsNothing) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_THAT(take_damage_reports(), IsEmpty());
    for (const char* key : {"a", "b", "c"}) put_value(key);
    erase_value("c");
  }
}

TEST_F(DamagedStoreTest, RefusesAStoreWithoutCurrentAndKeepsItsFiles) {
  put_value("a");
  storage.reset();
  fs::rename(path / "CURRENT", directory.get_path() / "CURRENT");
  expect_refusal("CURRENT");
  fs::rename(directory.get_path() / "CURRENT", path / "CURRENT");
  reopen_storage();
  EXPECT_TRUE(has_value("a"));
}

TEST_F(DamagedStoreTest, RefusesAStoreWithoutItsOnlyLogAndKeepsItsValues) {
  put_value("a");
  storage.reset();
  const fs::path log = find_files(".log").at(0);
  fs::rename(log, directory.get_path() / "moved");
  expect_refusal("neither a log nor a table");
  fs::rename(directory.get_path() / "moved", log);
  reopen_storage();
  EXPECT_TRUE(has_value("a"));
}

TEST_F(DamagedStoreTest, RefusesAMissingOrShortBlobFile) {
  put_value("a", Bytes(4 * kKiB, 'x'));
  storage.reset();
  flush_log_into_blob_file(path);
  reopen_storage();
  EXPECT_TRUE(has_value("a", Bytes(4 * kKiB, 'x')));
  storage.reset();
  const fs::path blob = find_files(".blob").at(0);
  fs::resize_file(blob, 100);
  expect_refusal(blob.filename());
  fs::remove(blob);
  expect_refusal(blob.filename());
}

TEST_F(DamagedStoreTest, ReportsTheValuesBeyondTheEndOfASegmentOnce) {
  for (const char* key : {"a", "b", "c"}) put_value(key);
  storage.reset();
  fs::resize_file(first_segment, (2 * kValueSize) - 1);
  EXPECT_THAT(take_damage_reports(), ElementsAre("", "b", "c"));
  EXPECT_THAT(take_damage_reports(), IsEmpty());
  EXPECT_TRUE(has_value("a"));
}

TEST_F(DamagedStoreTest, CheckFindsASegmentThatIsTruncatedOrDeletedWhileTheStorageIsOpen) {
  const auto check_files = [&] {
    std::optional<Status> result;
    storage->check_files([&](const Status& status) { result = status; });
    while (!result) runtime.get_event_loop().run_pass();
    return *result;
  };
  for (const char* key : {"a", "b"}) put_value(key);
  EXPECT_EQ(check_files(), absl::OkStatus());
  fs::resize_file(first_segment, kValueSize);
  EXPECT_TRUE(absl::IsNotFound(check_files()));
  EXPECT_THAT(take_damage_reports(), ElementsAre("", "b"));
  EXPECT_EQ(check_files(), absl::OkStatus());
  fs::remove(first_segment);
  EXPECT_TRUE(absl::IsNotFound(check_files()));
  EXPECT_THAT(take_damage_reports(), ElementsAre("", "a", "b"));
  EXPECT_EQ(check_files(), absl::OkStatus());
}

TEST_F(DamagedStoreTest, ReportsTheValuesOfAnAbsentSegmentAndReadsThemWhenItReturns) {
  put_value("a");
  reopen_storage();
  put_value("b");
  storage.reset();
  fs::rename(first_segment, directory.get_path() / "moved");
  EXPECT_THAT(take_damage_reports(), ElementsAre("", "a"));
  fs::rename(directory.get_path() / "moved", first_segment);
  EXPECT_TRUE(has_value("a") && has_value("b"));
}

TEST_F(DamagedStoreTest, ReportsAnErasedValueThatADamagedLogBringsBack) {
  for (const char* key : {"a", "b"}) put_value(key);
  const fs::path log = find_files(".log").back();
  const std::uintmax_t log_size = fs::file_size(log);
  erase_value("a");
  storage.reset();
  flip_bit(log, log_size + 20);
  EXPECT_THAT(take_damage_reports(), ElementsAre("", "a"));
  EXPECT_THAT(take_damage_reports(), IsEmpty());
}

TEST_F(DamagedStoreTest, KeepsValuesOfZerosThatASparseCopyTurnedIntoHoles) {
  const Bytes zeros(kValueSize, '\0');
  for (const char* key : {"a", "b"}) put_value(key, zeros);
  storage.reset();
  ASSERT_EQ(fallocate(FileDescriptor(open(first_segment.c_str(), O_RDWR | O_CLOEXEC)).get(),
                      FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2 * kValueSize),
            0);
  EXPECT_THAT(take_damage_reports(), IsEmpty());
  erase_value("a");
  EXPECT_TRUE(has_value("b", zeros));
  erase_value("b");
  EXPECT_FALSE(fs::exists(first_segment));
}

TEST_F(DamagedStoreTest, AppendsNothingToASegmentThatWasDeletedOrRenamed) {
  put_value("a");
  fs::remove(first_segment);
  put_value("b");
  EXPECT_TRUE(has_value("b"));
  fs::rename(find_files(".values").at(0), directory.get_path() / "moved");
  put_value("c");
  EXPECT_TRUE(has_value("c"));
}

TEST_F(DamagedStoreTest, ReadsValuesWhileTheDirectoryHasAnotherName) {
  put_value("a");
  fs::rename(path, directory.get_path() / "moved");
  EXPECT_TRUE(has_value("a"));
  fs::rename(directory.get_path() / "moved", path);
}

// As on a full volume, every file refuses to grow, and that includes any file to which RocksDB logs the error.
TEST_F(DamagedStoreTest, SurvivesAVolumeThatTakesNoMoreBytes) {
  put_value("a");
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &limit), 0);
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  const rlimit zero_limit{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &zero_limit), 0);
  WriteBatch batch;
  batch.put("small", "value");
  const Status status = try_commit(std::move(batch));
  storage.reset();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  (void)std::signal(SIGXFSZ, previous_handler);
  EXPECT_FALSE(status.ok());
  EXPECT_THAT(take_damage_reports(), IsEmpty());
  EXPECT_TRUE(has_value("a"));
}

TEST_F(DamagedStoreTest, KeepsEveryCommitIfTheFlushOfEitherFamilyFindsNoSpace) {
  for (const int table_count : {0, 1}) {
    TableLimit environment(table_count);
    fill_volume_and_reopen(environment);
  }
}

TEST_F(DamagedStoreTest, ClosesAndKeepsEveryCommitIfALogCannotBeCreated) {
  LogLimit environment(1);
  fill_volume_and_reopen(environment);
}

TEST_F(DamagedStoreTest, OpeningReportsALackOfSpaceAndKeepsEveryCommit) {
  put_value("a");
  storage.reset();
  TableLimit table_limit(0);
  EXPECT_TRUE(absl::IsOutOfRange(open_rocks_storage(runtime, path, {}, &table_limit).status()));
  LogLimit log_limit(0);
  EXPECT_TRUE(absl::IsOutOfRange(open_rocks_storage(runtime, path, {}, &log_limit).status()));
  reopen_storage();
  EXPECT_TRUE(has_value("a"));
}

// No column family then depends on a log whose other entries are in a table.
TEST_F(DamagedStoreTest, FlushLeavesOneLog) {
  write_into_next_log();
  close_after_flush();
  EXPECT_EQ(find_files(".log").size(), 1);
}

TEST_F(DamagedStoreTest, RecoversEveryCommitAfterACrashDuringAFlush) {
  crash_during_flush();
  EXPECT_EQ(count_recovered_commits(), commit_count);
}

TEST_F(DamagedStoreTest, RecoversAnOlderLogUpToAFlippedBit) {
  const fs::path log = crash_during_flush();
  flip_bit(log, fs::file_size(log) / 2);
  EXPECT_GT(count_recovered_commits(), 0);
}

TEST_F(DamagedStoreTest, RecoversNoCommitAfterTheEndOfATruncatedLog) {
  const fs::path log = crash_during_flush();
  fs::resize_file(log, fs::file_size(log) / 2);
  EXPECT_GT(count_recovered_commits(), 0);
}

// The same files remain if the MANIFEST loses the entry of a flush that has ended.
TEST_F(DamagedStoreTest, RecoversNoCommitAfterAMissingLog) {
  put_value("flushed");
  reopen_storage();
  fs::remove(crash_during_flush());
  EXPECT_EQ(count_recovered_commits(), 0);
  put_value("a");
  reopen_storage();
  EXPECT_TRUE(has_value("flushed") && has_value("a"));
}

TEST_F(DamagedStoreTest, RefusesAStoreWithoutItsFirstLogAndKeepsItsFiles) {
  const fs::path log = crash_during_flush();
  fs::rename(log, directory.get_path() / "moved");
  expect_refusal("first batch");
  fs::rename(directory.get_path() / "moved", log);
  EXPECT_EQ(count_recovered_commits(), commit_count);
}

TEST_F(DamagedStoreTest, RefusesAManifestWithoutItsFirstFlushAndKeepsItsFiles) {
  const fs::path manifest = find_files("MANIFEST").back();
  const std::uintmax_t initial_size = fs::file_size(manifest);
  write_into_next_log();
  close_after_flush();
  const Bytes content = read_file(manifest);
  fs::resize_file(manifest, initial_size);
  expect_refusal("first batch");
  std::ofstream(manifest) << content;
  EXPECT_EQ(count_recovered_commits(), commit_count);
}

TEST_F(DamagedStoreTest, RefusesAStoreWithValuesWhoseFirstBatchIsDamaged) {
  for (const char* key : {"a", "b"}) put_value(key);
  storage.reset();
  const fs::path log = find_files(".log").at(0);
  flip_bit(log, 20);
  expect_refusal("first batch");
  fs::resize_file(log, 0);
  expect_refusal("first batch");
}

TEST_F(DamagedStoreTest, OpensANewStoreWhoseFirstBatchWasTorn) {
  put_value("a", "small");
  storage.reset();
  fs::resize_file(find_files(".log").at(0), 20);
  reopen_storage();
  put_value("b");
  reopen_storage();
  EXPECT_TRUE(has_value("b"));
}

}  // namespace
}  // namespace tierq
