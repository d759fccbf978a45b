#include "storage/engine/file_volume.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <semaphore>

#include "runtime/completion.h"
#include "storage/engine/rocks_storage.h"
#include "storage/store/log/log_recovery.h"
#include "storage/store/shard_store.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

ShardId make_id(std::uint64_t number) { return {.key = "key", .version = {1, number, number}}; }

// A `ShardStore` on RocksDB and real files.
class FileVolumeTest : public testing::Test {
 protected:
  void open_store(const std::string& index_name = "index") {
    store_.reset();
    storage_.reset();
    std::filesystem::create_directories(get_disk_path());
    storage_ = open_rocks_storage(runtime_, directory_.get_path() / index_name, {}, nullptr,
                                  {.volumes = {{get_disk_path()}}, .rows = {.read_spaces = "C", .written_spaces = "C"}})
                   .value();
    LogState state = inspect_volume(storage_->get_volume(0)).value();
    state.binding = ShardCatalog(*storage_, 0).load_binding().value().value_or(VolumeBinding{});
    if (state.superblock) ASSERT_TRUE(runtime_.run_task(recover_log(runtime_, *storage_, 0, state)).ok());
    store_ = std::make_unique<ShardStore>(runtime_, *storage_, 0, state);
    store_->enable_log(/*cluster_id=*/7, /*node_id=*/3);
    while (!store_->has_log()) runtime_.run_task(sleep_for(runtime_, 1ms));
  }

  template <typename T>
  T await_result(auto start) {
    return runtime_.run_task(await_callback<T>(runtime_, start));
  }

  void write_shard(std::uint64_t number, const Bytes& data) {
    EXPECT_EQ(await_result<Status>([&](const auto& callback) {
                store_->start_write({make_id(number), data.size()}, {{compute_crc32c(data)}, data}, callback);
              }),
              absl::OkStatus());
  }

  Result<ShardView> read_shard(std::uint64_t number, bool verify_data) {
    return await_result<Result<ShardView>>([&](const auto& callback) {
      store_->start_read(make_id(number), verify_data ? ShardReadMode::kVerified : ShardReadMode::kUnverified,
                         callback);
    });
  }

  std::filesystem::path get_disk_path() { return directory_.get_path() / "disk"; }

  std::int64_t get_allocated_bytes() {
    struct stat info{};
    EXPECT_EQ(stat((get_disk_path() / make_segment_name(1)).c_str(), &info), 0);
    return info.st_blocks * 512;
  }

  TemporaryDirectory directory_;
  RealRuntime runtime_{"test"};
  std::unique_ptr<Storage> storage_;
  std::unique_ptr<ShardStore> store_;
};

// Packed entries begin and end within a block, and the last one ends the file.
TEST_F(FileVolumeTest, ReadsUnalignedShardsFromTheDevice) {
  open_store();
  const std::vector<Bytes> shards{"a", Bytes(1000, 'b'), Bytes((256 * kKiB) + 1, 'c'), "d"};
  for (std::size_t index = 0; index < shards.size(); ++index) write_shard(index, shards[index]);
  for (std::size_t index = 0; index < shards.size(); ++index) {
    const auto shard = await_result<Result<ShardView>>(
        [&](const auto& callback) { store_->start_read(make_id(index), ShardReadMode::kFromDevice, callback); });
    EXPECT_EQ(shard.value().data.bytes, shards[index]);
  }
}

TEST_F(FileVolumeTest, ReadsShardsOfAllSizesAlsoWithANewIndex) {
  open_store();
  const std::vector<Bytes> shards{"", "a", Bytes(4096, 'b'), Bytes(256 * kKiB, '\0'), Bytes(256 * kKiB, 'c')};
  for (std::size_t number = 0; number < shards.size(); ++number) write_shard(number, shards[number]);
  EXPECT_TRUE(read_shard(4, /*verify_data=*/false).value().data.file.has_value());
  for (const char* index_name : {"index", "new-index"}) {
    open_store(index_name);
    for (std::size_t number = 0; number < shards.size(); ++number) {
      for (const bool verify_data : {false, true}) {
        Bytes data;
        read_shard(number, verify_data).value().data.append_to(data);
        EXPECT_TRUE(data == shards[number]) << index_name << number;
      }
    }
  }
}

TEST_F(FileVolumeTest, ErasureFreesItsBlocksAndANewIndexOmitsIt) {
  open_store();
  for (std::uint64_t number = 0; number < 3; ++number) write_shard(number, Bytes(256 * kKiB, 'x'));
  const std::int64_t allocated_bytes = get_allocated_bytes();
  store_->erase_shard(make_id(1));
  while (!store_->is_maintenance_due()) runtime_.run_task(sleep_for(runtime_, 10ms));
  EXPECT_TRUE(await_result<Status>([&](const auto& callback) { store_->start_maintenance(callback); }).ok());
  EXPECT_LE(get_allocated_bytes(), allocated_bytes - (256 * 1024));
  open_store("new-index");
  EXPECT_TRUE(absl::IsNotFound(read_shard(1, /*verify_data=*/true).status()));
  EXPECT_TRUE(read_shard(2, /*verify_data=*/true).ok());
}

TEST_F(FileVolumeTest, ShortcutFindsOnlyAnIntactShardThatIsNotErased) {
  open_store();
  for (std::uint64_t number = 0; number < 3; ++number) write_shard(number, "data" + std::to_string(number));
  EXPECT_TRUE(await_result<Status>([&](const auto& callback) { storage_->write({}, callback); }).ok());
  const auto find_data = [&](std::uint64_t number) {
    return Bytes(store_->find_cached_shard(make_id(number)).value_or(ShardView{}).data.bytes);
  };
  EXPECT_EQ(find_data(1), "data1");
  EXPECT_EQ(find_data(3), "");
  store_->erase_shard(make_id(1));
  EXPECT_EQ(find_data(1), "");
  EXPECT_TRUE(await_result<Status>([&](const auto& callback) { storage_->write({}, callback); }).ok());
  EXPECT_EQ(find_data(1), "");
  EXPECT_EQ(find_data(0), "data0");
  EXPECT_TRUE(storage_->get_volume(0).open_file(make_segment_name(1)).value()->punch_hole(0, 1).ok());
  EXPECT_EQ(find_data(0), "");
}

TEST_F(FileVolumeTest, BlockedVolumeDelaysNoOther) {
  open_store();
  std::counting_semaphore<> semaphore(0);
  constexpr int kBlockedCount = 50;
  Volume& blocked = storage_->get_volume(1);
  for (int count = 0; count < kBlockedCount; ++count) {
    blocked.submit_read([&] { semaphore.acquire(); }, [] {});
    blocked.submit_write([&] { semaphore.acquire(); }, [] {});
  }
  write_shard(0, "data");
  EXPECT_TRUE(await_result<Status>([&](const auto& callback) { store_->start_probe(callback); }).ok());
  semaphore.release(std::ptrdiff_t{2} * kBlockedCount);
  store_.reset();
  storage_.reset();
}

// A job that hangs would otherwise keep the locks and ports of a killed process.
TEST_F(FileVolumeTest, JobsHoldNoDescriptorOfTheProcess) {
  open_store();
  const FileDescriptor file(open(get_disk_path().c_str(), O_RDONLY | O_CLOEXEC));
  const auto check_descriptor = [&](Volume& /*volume*/) -> Result<bool> { return fcntl(file.get(), F_GETFD) >= 0; };
  EXPECT_FALSE(runtime_.run_task(await_job(runtime_, storage_->get_volume(0), check_descriptor)).value());
}

TEST_F(FileVolumeTest, DirectoryIsNotAccessedBeforeTheFirstJob) {
  open_store();
  const std::filesystem::path path = directory_.get_path() / "late";
  storage_->reopen_volume(1, path);
  Volume& volume = storage_->get_volume(1);
  EXPECT_EQ(volume.get_free_bytes(), 0);
  std::filesystem::create_directory(path);
  EXPECT_EQ(runtime_.run_task(await_job(runtime_, volume, &inspect_volume)).status(), absl::OkStatus());
  EXPECT_GT(volume.get_free_bytes(), 0);
}

// The last reference to a file system that was unmounted lazily waits for its device.
TEST_F(FileVolumeTest, ClosingUnlocksAtOnceAndLeavesTheLastReferenceToAWorker) {
  open_store();
  const auto count_references = [&] {
    std::size_t count = 0;
    std::error_code error;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      for (std::filesystem::directory_iterator entry(task.path() / "fd", error), end; entry != end;
           entry.increment(error)) {
        count += std::filesystem::read_symlink(*entry, error) == std::filesystem::canonical(get_disk_path()) ? 1 : 0;
      }
    }
    return count;
  };
  store_.reset();
  Volume& volume = storage_->get_volume(0);
  storage_->reopen_volume(0, get_disk_path());
  EXPECT_GT(count_references(), 0);
  EXPECT_EQ(flock(FileDescriptor(open(get_disk_path().c_str(), O_RDONLY | O_CLOEXEC)).get(), LOCK_EX | LOCK_NB), 0);
  const auto count_in_job = [&](Volume& /*volume*/) -> Result<std::size_t> { return count_references(); };
  EXPECT_EQ(runtime_.run_task(await_job(runtime_, volume, count_in_job)).value(), 0);
}

TEST_F(FileVolumeTest, NamesWhyADirectoryIsUnusable) {
  open_store();
  const StorageLayout layout{{{get_disk_path()}, {directory_.get_path() / "missing"}, {"/", /*is_failed=*/true}}};
  const auto other = open_rocks_storage(runtime_, directory_.get_path() / "other", {}, nullptr, layout).value();
  EXPECT_EQ(inspect_volume(other->get_volume(0)).status(),
            absl::FailedPreconditionError("another process or disk holds its lock"));
  EXPECT_EQ(inspect_volume(other->get_volume(1)).status(), absl::NotFoundError("the directory does not exist"));
  EXPECT_TRUE(absl::IsDataLoss(inspect_volume(other->get_volume(2)).status()));
  EXPECT_TRUE(other->get_volume(3).check_hole_punching().ok());
}

TEST_F(FileVolumeTest, IndexAllocatesItsReserveOnlyWithPlentyOfSpace) {
  const auto get_reserve_size = [&](std::uint64_t reserve_size) {
    storage_.reset();
    storage_ = open_rocks_storage(runtime_, directory_.get_path(), {}, nullptr, {.reserve_size = reserve_size}).value();
    EXPECT_TRUE(await_result<Status>([&](const auto& callback) { storage_->check_files(callback); }).ok());
    struct stat info{};
    return stat((directory_.get_path() / "RESERVE").c_str(), &info) == 0 ? info.st_blocks * 512 : 0;
  };
  EXPECT_GE(get_reserve_size(kMiB), kMiB);
  EXPECT_EQ(get_reserve_size(storage_->get_free_bytes() / 2), 0);
}

}  // namespace
}  // namespace tierq
