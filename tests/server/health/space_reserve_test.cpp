#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class SpaceReserveTest : public HealthFixture {
 protected:
  static constexpr std::uint64_t kReserveBytes = 256 * kKiB;
  static constexpr int kObjectCount = 300;  // Their records exceed `kReserveBytes`.

  SpaceReserveTest() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.node.min_free_bytes = kReserveBytes;
    config_.controller.groups_per_disk = 4;
  }

  static Bytes make_name(int index) { return std::to_string(index) + Bytes(900, 'k'); }

  void set_free_bytes(NodeId node, std::uint64_t free_bytes) {
    SimDisk& disk = cluster_->get_node_disk(node);
    disk.set_config({.capacity_bytes = kGiB});
    disk.set_config({.capacity_bytes = kGiB - disk.get_free_bytes() + free_bytes});
    run_for(1s);
  }

  void put_objects() {
    for (int index = 0; index < kObjectCount; ++index) expect_ok(try_put(make_name(index)));
  }

  void expect_objects() {
    for (int index = 0; index < kObjectCount; ++index) {
      const auto reader = run_task(get_objects().open_object(make_context(), make_name(index)));
      expect_ok(reader.ok() ? run_task((*reader)->read_stripe(0, get_deadline())).status() : reader.status());
    }
  }
};

TEST_F(SpaceReserveTest, FullMemberKeepsItsReserveAndCatchesUpOnceItHasSpace) {
  shorten_collection();
  start_cluster();
  set_free_bytes(0, kReserveBytes * 3 / 4);
  put_objects();
  run_for(1min);
  EXPECT_GT(cluster_->get_node_disk(0).get_free_bytes(), kReserveBytes / 4);
  EXPECT_TRUE(fetch_status().failed_disks.empty());
  EXPECT_FALSE(is_redundant(fetch_status()));
  set_free_bytes(0, 100 * kMiB);
  expect_whole();
  expect_objects();
}

TEST_F(SpaceReserveTest, MemberThatRefusedRecordsServesReadsAndDeletesWhileTwoOthersAreDown) {
  start_cluster();
  set_free_bytes(0, kReserveBytes * 3 / 4);
  put_objects();
  kill_node(1);
  kill_node(2);
  expect_objects();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
}

TEST_F(SpaceReserveTest, SlotsLeaveAMemberThatHasRefusedEveryNewRecord) {
  config_.node_count = 10;
  start_cluster();
  set_free_bytes(0, kReserveBytes * 3 / 8);
  put_objects();
  EXPECT_TRUE(wait_until_drained(0));
  expect_whole();
  expect_objects();
}

TEST_F(SpaceReserveTest, NewKeysAreRefusedWithoutEffectIfThreeMembersLackSpace) {
  start_cluster();
  for (NodeId node = 0; node < 3; ++node) set_free_bytes(node, kReserveBytes / 5);
  int refusal_count = 0;
  for (int index = 0; index < 30; ++index) {
    const Status status = try_put(make_name(index));
    ASSERT_TRUE(status.ok() || absl::IsOutOfRange(status)) << status;
    refusal_count += status.ok() ? 0 : 1;
    run_for(3s);
    EXPECT_EQ(run_task(get_objects().head_object(make_context(), make_name(index))).status().code(),
              status.ok() ? absl::StatusCode::kOk : absl::StatusCode::kNotFound);
  }
  EXPECT_GE(refusal_count, 25);
  expect_ok(try_listing());
  expect_ok(client_->write_key(0, kSmallLayout));
  set_free_bytes(0, 100 * kMiB);
  for (int index = 0; index < 30; ++index) expect_ok(try_put(make_name(index)));
}

TEST_F(SpaceReserveTest, MembersFarBelowALargeMinFreeSpaceStoreTheRecordsOfNewKeys) {
  config_.node.min_free_bytes = 10 * kGiB;
  start_cluster();
  for (NodeId node = 0; node < 4; ++node) set_free_bytes(node, 200 * kMiB);
  for (int index = 0; index < kObjectCount; ++index) ASSERT_EQ(try_put(make_name(index)), absl::OkStatus());
  for (const NodeId node : {4, 5}) kill_node(node);
  expect_objects();
}

TEST_F(SpaceReserveTest, TailStripesAreRefusedIfThreeMembersLackSpace) {
  config_.node_count = 11;
  start_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));  // No slot moves.
  for (NodeId node = 0; node < 3; ++node) set_free_bytes(node, kReserveBytes / 5);
  const Status status = try_put(campaign::RegisterClient::get_key_name(0), std::nullopt, {2000, 20 * kStripeSize});
  EXPECT_TRUE(absl::IsOutOfRange(status)) << status;
}

TEST_F(SpaceReserveTest, WriteThatThreeMembersRefuseLeavesItsKeyReadable) {
  start_cluster();
  const auto writer = run_task(get_objects().create_object(make_context(), "new", kSmallLayout)).value();
  expect_ok(run_task(writer->write_stripe(0, Bytes(kSmallLayout.size, 'x'), get_deadline())));
  for (NodeId node = 0; node < 3; ++node) set_free_bytes(node, kReserveBytes / 5);
  expect_ok(run_task(writer->commit({}, get_deadline())));
  expect_ok(try_listing());
  expect_ok(run_task(get_objects().delete_object(make_context(), "new")));
}

TEST_F(SpaceReserveTest, RestartedMemberWithLittleSpaceVotesAndLosesItsSlots) {
  config_.node_count = 10;
  start_cluster();
  set_free_bytes(0, kReserveBytes / 5);
  kill_node(0);
  for (int index = 0; index < 50; ++index) expect_ok(try_put("new" + std::to_string(index)));
  restart_node(0);
  EXPECT_TRUE(wait_until_drained(0));
  expect_whole();
}

TEST_F(SpaceReserveTest, RestartedMemberWhoseVolumeCannotHoldTheRecordsIsReplaced) {
  config_.node_count = 10;
  config_.controller.out_timeout = 20s;
  start_cluster();
  set_free_bytes(0, kReserveBytes / 5);
  kill_node(0);
  put_objects();
  restart_node(0);
  EXPECT_TRUE(wait_until_drained(0));
  expect_objects();
}

}  // namespace
}  // namespace tierq
