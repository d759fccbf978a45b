#include "server/node/storage_reopener.h"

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

class StorageReopenerTest : public testing::Test {
 protected:
  StorageReopenerTest() { EXPECT_EQ(start_process(), absl::OkStatus()); }

  Status start_process() {
    node_.reset();
    const StorageOpener open_storage = [this]() -> Result<std::unique_ptr<Storage>> {
      if (!open_status_.ok()) return open_status_;
      return std::make_unique<SimStorage>(process_, disk_);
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
