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
    for (int index = 0; index < kObjectCount; ++index) {
      const auto writer = run_task(get_objects().create_object(make_context(), make_name(index), kSmallLayout)).value();
      expect_ok(run_task(writer->write_stripe(0, Bytes(kSmallLayout.size, 'x'), get_deadline())));
      expect_ok(run_task(writer->commit({}, get_deadline())));
    }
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

}  // namespace
}  // namespace tierq
