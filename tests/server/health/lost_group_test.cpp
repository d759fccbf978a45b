#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// Group 0 loses seven members. The keys of the other cell are intact.
class LostGroupTest : public HealthFixture {
 protected:
  void SetUp() override {
    config_.node_count = 22;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.scatter_width = 8;
    config_.controller.out_timeout = 5s;
    config_.controller.mass_failure_timeout = 5s;
    start_with_small_objects();
    map_ = fetch_map();
    for (std::size_t slot = 0; slot < kCommitQuorum; ++slot) lost_nodes_.insert(map_.groups[0].disks[slot].node);
  }

  void drain_lost_nodes() {
    for (const NodeId node : lost_nodes_) expect_ok(change_node(node, NodeAction::kDrain));
    run_for(30s);
  }

  // The listing has exactly the keys whose groups had at most `max_lost_count` of `lost_nodes_`.
  void expect_listing(std::ptrdiff_t max_lost_count) {
    std::set<Bytes> expected_keys;
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      const Bytes name = campaign::RegisterClient::get_key_name(key);
      const Group& group = map_.groups[KeyLocation(make_tenant_key(tenant_, name), map_.groups.size()).get_group()];
      if (std::ranges::count_if(group.disks, [&](DiskId disk) { return lost_nodes_.contains(disk.node); }) <=
          max_lost_count)
        expected_keys.insert(name);
    }
    const Result<ListPage> page = run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000));
    ASSERT_EQ(page.status(), absl::OkStatus());
    std::set<Bytes> listed_keys;
    for (const auto& object : page->objects) listed_keys.insert(object.key);
    EXPECT_EQ(listed_keys, expected_keys);
  }

  ClusterMap map_;
  std::set<NodeId> lost_nodes_;
};

TEST_F(LostGroupTest, ListingsOmitItOnlyWhileItsMembersAreGivenUp) {
  for (const NodeId node : lost_nodes_) kill_node(node);
  run_for(30s);
  EXPECT_TRUE(absl::IsUnavailable(try_listing()));
  drain_lost_nodes();
  expect_listing(kCommitQuorum - 1);
  for (const NodeId node : lost_nodes_) restart_node(node);
  run_for(30s);
  expect_listing(kGroupSize);
}

TEST_F(LostGroupTest, ListingsResumeOnceNodesWithEmptyDisksAreDrained) {
  for (const NodeId node : lost_nodes_) restart_node(node, RestartDisk::kEmpty);
  run_for(30s);
  EXPECT_TRUE(absl::IsUnavailable(try_listing()));
  drain_lost_nodes();
  expect_listing(kCommitQuorum - 1);
}

TEST_F(LostGroupTest, ListingsFailWhileOneLostMemberMayReturn) {
  for (const NodeId node : lost_nodes_) kill_node(node);
  run_for(10s);
  lost_nodes_.erase(lost_nodes_.begin());
  drain_lost_nodes();
  EXPECT_TRUE(absl::IsUnavailable(try_listing()));
}

}  // namespace
}  // namespace tierq
