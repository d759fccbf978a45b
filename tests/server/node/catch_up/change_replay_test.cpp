// What catching up costs, in entries read from storage, after an outage that is longer than the hints.
#include <gtest/gtest-spi.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// One group, whose members cannot be replaced.
class ChangeReplayTest : public ClusterFixture {
 protected:
  static constexpr std::uint32_t kStoredCount = 4000;
  static constexpr std::uint32_t kMissedCount = 1400;

  ChangeReplayTest() {
    config_.node_count = kGroupSize + 2;
    config_.node.disk_count = 1;
    config_.node.disk_profile.io_time = 50us;
    config_.controller.groups_per_disk = 1;
    config_.controller.out_timeout = 1h;
    shorten_collection();
  }

  void SetUp() override {
    start_cluster();
    map_ = fetch_map();
  }

  [[nodiscard]] NodeId get_member(std::size_t slot) const { return map_.groups[0].disks[slot].node; }

  // Of group 0.
  void put_objects(std::uint32_t count) {
    for (; count > 0; ++next_key_) {
      const Bytes key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(next_key_));
      if (KeyLocation(key, map_.groups.size()).get_group() != 0) continue;
      expect_ok(run_task(write_without_commit(next_key_)->commit({}, get_deadline())));
      --count;
    }
  }

  // Of the members from `first_slot` on, from the call of `start_nodes` until all members have merged.
  std::uint64_t count_max_reads(std::size_t first_slot, absl::FunctionRef<void()> start_nodes) {
    std::vector<std::uint64_t> start_counts(kGroupSize);
    for (std::size_t slot = first_slot; slot < kGroupSize; ++slot)
      start_counts[slot] = cluster_->get_node_disk(get_member(slot)).get_read_count();
    start_nodes();
    run_for(2s);
    expect_ok(cluster_->wait_until_settled(2min));
    std::uint64_t max_count = 0;
    for (std::size_t slot = first_slot; slot < kGroupSize; ++slot)
      max_count = std::max(max_count, cluster_->get_node_disk(get_member(slot)).get_read_count() - start_counts[slot]);
    expect_whole();
    return max_count;
  }

  // How many more reads `run_outage` yields after `kStoredCount` further records have been stored.
  std::int64_t count_added_reads(absl::FunctionRef<std::uint64_t()> run_outage) {
    const std::uint64_t small_count = run_outage();
    put_objects(kStoredCount);
    drain_queues();
    return static_cast<std::int64_t>(run_outage() - small_count);
  }

  // A scan by any member would read each of the further records at every source.
  void expect_reads_independent_of_size(absl::FunctionRef<std::uint64_t()> run_outage) {
    EXPECT_LT(count_added_reads(run_outage), kStoredCount / 2);
  }

  void drain_queues() { run_for(4 * config_.node.sweep_interval); }

  ClusterMap map_;
  std::uint32_t next_key_ = kKeyCount;
};

TEST_F(ChangeReplayTest, NoMemberScansAfterTwoRestarts) {
  expect_reads_independent_of_size([&] {
    kill_node(get_member(0));
    put_objects(kMissedCount / 2);
    kill_node(get_member(1));
    put_objects(kMissedCount);
    drain_queues();
    return count_max_reads(2, [&] {
      restart_node(get_member(0));
      restart_node(get_member(1));
    });
  });
}

TEST_F(ChangeReplayTest, NoMemberScansAfterAPause) {
  expect_reads_independent_of_size([&] {
    cluster_->pause_process(cluster_->get_node_process(get_member(0)));
    put_objects(kMissedCount);
    drain_queues();
    return count_max_reads(1, [&] { cluster_->resume_process(cluster_->get_node_process(get_member(0))); });
  });
}

TEST_F(ChangeReplayTest, DigestsFindWhatTheLogsLack) {
  cluster_->save_disk_snapshot(get_member(0));
  write_all_keys();
  drain_queues();
  kill_node(get_member(0));
  put_objects(kMissedCount);
  restart_node(get_member(0), RestartDisk::kStale);
  expect_whole();
  read_all_keys();
}

TEST_F(ChangeReplayTest, NoMemberScansAfterTheOthersHaveRestarted) {
  expect_reads_independent_of_size([&] {
    kill_node(get_member(0));
    put_objects(kMissedCount);
    for (std::size_t slot = 1; slot < kGroupSize; ++slot) {
      restart_node(get_member(slot));
      expect_ok(cluster_->wait_until_serving());
    }
    drain_queues();
    return count_max_reads(1, [&] { restart_node(get_member(0)); });
  });
}

using KnownIssueChangeReplay = ChangeReplayTest;

// The deletes of one key displace ten other changes from the members' journals.
TEST_F(KnownIssueChangeReplay, NoMemberScansAfterManyCommitsAndARestartOfTheOthers) {
  put_objects(kStoredCount);
  drain_queues();
  const auto count_catch_up_reads = [&](int delete_count) {
    kill_node(get_member(0));
    put_objects(10);
    const Bytes key = campaign::RegisterClient::get_key_name(next_key_ - 1);
    for (; delete_count > 0; --delete_count) expect_ok(run_task(get_objects().delete_object(make_context(), key)));
    for (std::size_t slot = 1; slot < kGroupSize; ++slot) {
      restart_node(get_member(slot));
      expect_ok(cluster_->wait_until_serving());
    }
    drain_queues();
    return count_max_reads(1, [&] { restart_node(get_member(0)); });
  };
  EXPECT_LT(count_catch_up_reads(100), kStoredCount / 2);
  const std::uint64_t read_count = count_catch_up_reads(16'500);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_count, kStoredCount / 2), "read_count");
}

TEST_F(ChangeReplayTest, NoMemberScansAfterAllHaveCrashedDuringWrites) {
  const auto count_start_reads = [&] {
    cluster_->pause_process(cluster_->get_node_process(get_member(0)));
    put_objects(20);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
    return count_max_reads(1, [&] {
      expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));  // It would repeat the last commits.
      for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
    });
  };
  expect_reads_independent_of_size(count_start_reads);
}

}  // namespace
}  // namespace tierq
