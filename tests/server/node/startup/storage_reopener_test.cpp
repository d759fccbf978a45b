#include "server/node/startup/storage_reopener.h"

#include <gtest/gtest.h>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

struct IdleNode final : Node {
  [[nodiscard]] std::string get_address() const override { return "address"; }
  [[nodiscard]] Status get_fatal_error() const override { return absl::OkStatus(); }
  Result<NodeStats> get_stats() override { return NodeStats{}; }
};

struct DamageableStorage final : Storage {
  DamageableStorage(Runtime& runtime, SimDisk& disk) : storage(runtime, disk) {}
  Result<std::optional<Bytes>> get(std::string_view key) override { return storage.get(key); }
  void read(std::string_view key, bool allows_file_range, ReadCallback on_read) override {
    storage.read(key, allows_file_range, std::move(on_read));
  }
  bool is_cached(std::string_view key) override { return storage.is_cached(key); }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return storage.scan(begin, end, visitor);
  }
  void write(WriteBatch batch, WriteCallback on_durable) override {
    storage.write(std::move(batch), std::move(on_durable));
  }
  std::uint64_t get_free_bytes() override { return storage.get_free_bytes(); }
  Volume& get_volume(std::uint8_t disk_index) override { return storage.get_volume(disk_index); }
  void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) override {
    storage.reopen_volume(disk_index, std::move(path));
  }
  void check_files(WriteCallback on_checked) override {
    write({}, [this, on_checked = std::move(on_checked)](const Status& status) mutable {
      on_checked(status.ok() ? file_status : status);
    });
  }

  SimStorage storage;
  Status file_status;
};

class StorageReopenerTest : public testing::Test {
 protected:
  StorageReopenerTest() { EXPECT_EQ(start_process(), absl::OkStatus()); }

  Status start_process() {
    node_.reset();
    const StorageOpener open_storage = [this]() -> Result<std::unique_ptr<Storage>> {
      if (!open_status_.ok()) return open_status_;
      return std::make_unique<DamageableStorage>(process_, disk_);
    };
    const NodeStarter start_node = [this](Storage& storage) {
      storage_ = &storage;
      ++start_count_;
      return std::make_unique<IdleNode>();
    };
    auto node = start_reopening_node(process_, open_storage, start_node);
    if (node.ok()) node_ = std::move(*node);
    return node.status();
  }

  Status write_value() {
    WriteBatch batch;
    batch.put("key", "value");
    Status result = absl::UnknownError("the write has not ended");
    storage_->write(std::move(batch), [&](const Status& status) { result = status; });
    simulator_.run_for(5s);
    return result;
  }

  void set_capacity(std::uint64_t capacity_bytes) {
    disk_.set_config({.capacity_bytes = capacity_bytes});
    simulator_.run_for(5s);
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("node");
  SimDisk disk_;
  Status open_status_;
  Storage* storage_ = nullptr;
  int start_count_ = 0;
  std::unique_ptr<Node> node_;
};

TEST_F(StorageReopenerTest, ResumesOnceAFullVolumeHasSpace) {
  set_capacity(0);
  EXPECT_TRUE(absl::IsOutOfRange(write_value()));
  set_capacity(kMinReopenFreeBytes - 1);
  EXPECT_EQ(start_count_, 1);
  set_capacity(kMinReopenFreeBytes);
  EXPECT_EQ(write_value(), absl::OkStatus());
  EXPECT_EQ(start_count_, 2);
}

TEST_F(StorageReopenerTest, ResumesWithSpaceForTwiceTheLargestLogs) {
  set_capacity(0);
  EXPECT_TRUE(absl::IsOutOfRange(write_value()));
  set_capacity(32 * kMiB);
  EXPECT_EQ(write_value(), absl::OkStatus());
}

TEST_F(StorageReopenerTest, ReopensAfterTheLossOfAFileWithLittleFreeSpace) {
  set_capacity(kMinReopenFreeBytes / 2);
  dynamic_cast<DamageableStorage&>(*storage_).file_status = absl::NotFoundError("injected");
  simulator_.run_for(5s);
  EXPECT_EQ(start_count_, 2);
  EXPECT_EQ(write_value(), absl::OkStatus());
}

TEST_F(StorageReopenerTest, StaysFailedAfterAFailedSync) {
  disk_.set_write_failure(true);
  EXPECT_TRUE(absl::IsDataLoss(write_value()));
  disk_.set_write_failure(false);
  EXPECT_TRUE(absl::IsDataLoss(write_value()));
  EXPECT_EQ(start_count_, 1);
}

TEST_F(StorageReopenerTest, RetriesAReopeningThatFindsNoSpace) {
  set_capacity(0);
  EXPECT_FALSE(write_value().ok());
  open_status_ = absl::OutOfRangeError("injected");
  set_capacity(kGiB);
  ASSERT_EQ(node_->get_fatal_error(), absl::OkStatus());
  EXPECT_FALSE(node_->get_stats().ok());
  open_status_ = absl::OkStatus();
  simulator_.run_for(5s);
  ASSERT_EQ(start_count_, 2);
  EXPECT_EQ(write_value(), absl::OkStatus());
}

TEST_F(StorageReopenerTest, StartOnAFullVolumeWaitsForSpace) {
  open_status_ = absl::OutOfRangeError("injected");
  ASSERT_EQ(start_process(), absl::OkStatus());
  simulator_.run_for(5s);
  EXPECT_EQ(node_->get_fatal_error(), absl::OkStatus());
  EXPECT_EQ(node_->get_stats().status(), open_status_);
  open_status_ = absl::OkStatus();
  simulator_.run_for(5s);
  ASSERT_EQ(start_count_, 2);
  EXPECT_EQ(write_value(), absl::OkStatus());
}

TEST_F(StorageReopenerTest, StartReturnsAnyOtherFailure) {
  open_status_ = absl::FailedPreconditionError("injected");
  EXPECT_EQ(start_process(), open_status_);
}

TEST_F(StorageReopenerTest, FailureToReopenIsFatal) {
  set_capacity(0);
  EXPECT_FALSE(write_value().ok());
  open_status_ = absl::FailedPreconditionError("injected");
  set_capacity(kGiB);
  EXPECT_EQ(node_->get_fatal_error(), open_status_);
  EXPECT_FALSE(node_->get_stats().ok());
}

}  // namespace
}  // namespace tierq
