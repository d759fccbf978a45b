#include <gmock/gmock.h>

#include "control/placement/salvage.h"
#include "server/health/health_fixture.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

using testing::HasSubstr;

// Two cells, so that the loss of one group's members leaves a majority of the slots.
class LostGroupTest : public HealthFixture {
 protected:
  LostGroupTest() {
    config_.node_count = 22;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.scatter_width = 8;
    config_.controller.out_timeout = 5s;
    config_.controller.mass_failure_timeout = 5s;
  }

  // Returns the first `count` members of group 0.
  std::vector<NodeId> start_and_select_members(std::size_t count) {
    start_with_small_objects();
    std::vector<NodeId> nodes;
    const Group group = fetch_map().groups[0];
    for (const DiskId disk : std::span(group.disks).first(count)) nodes.push_back(disk.node);
    return nodes;
  }

  std::vector<LostGroup> list_lost_groups() { return run_task(cluster_->get_admin().list_lost_groups()).value(); }
  Status abandon_groups(std::vector<GroupId> ids) { return run_task(cluster_->get_admin().abandon_groups(ids)); }

  Status abandon_all_groups() {
    std::vector<GroupId> ids;
    for (const LostGroup& group : list_lost_groups()) ids.push_back(group.id);
    return abandon_groups(ids);
  }

  std::size_t count_listed_keys() {
    const Result<ListPage> page = run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000));
    expect_ok(page.status());
    return page.ok() ? page->objects.size() : 0;
  }

  // Every key can be written again, which makes the cluster whole.
  void expect_full_service() {
    EXPECT_THAT(list_lost_groups(), testing::IsEmpty());
    EXPECT_TRUE(std::ranges::none_of(fetch_map().groups, is_abandoned));
    expect_ok(try_writes());
    expect_ok(try_reads());
    EXPECT_EQ(count_listed_keys(), kKeyCount);
    expect_whole();
  }
};

TEST_F(LostGroupTest, TwoSurvivorsKeepEveryRecordOfAnAbandonedGroup) {
  for (const NodeId node : start_and_select_members(7)) restart_node(node, RestartDisk::kEmpty);
  run_for(30s);
  EXPECT_THAT(get_message(try_listing()), HasSubstr("too few members"));
  EXPECT_EQ(list_lost_groups().at(0).survivor_count, 2);
  expect_ok(abandon_all_groups());
  run_for(10s);
  EXPECT_EQ(count_listed_keys(), kKeyCount);
  expect_full_service();
}

TEST_F(LostGroupTest, AGroupWithoutSurvivorsStartsEmptyOnceItsNodesAreDeclaredLost) {
  const std::vector<NodeId> nodes = start_and_select_members(kGroupSize);
  for (const NodeId node : nodes) kill_node(node);
  run_for(15s);
  EXPECT_THAT(list_lost_groups().at(0).awaited_nodes, testing::UnorderedElementsAreArray(nodes));
  EXPECT_THAT(get_message(abandon_groups({0})), HasSubstr("group 0 awaits its members on nodes"));
  for (const NodeId node : nodes) expect_ok(change_node(node, NodeAction::kDeclareLost));
  run_for(15s);
  EXPECT_THAT(get_message(try_listing()), HasSubstr("too few members"));

  const std::vector<LostGroup> lost_groups = list_lost_groups();
  std::size_t remaining_count = kKeyCount;
  for (std::uint32_t key = 0; key < kKeyCount; ++key) {
    const GroupId id =
        KeyLocation(make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(key)), fetch_map().groups.size())
            .get_group();
    remaining_count -= std::ranges::count_if(
        lost_groups, [&](const LostGroup& group) { return group.id == id && group.survivor_count == 0; });
  }
  ASSERT_LT(remaining_count, kKeyCount);
  expect_ok(abandon_all_groups());
  run_for(20s);
  EXPECT_EQ(count_listed_keys(), remaining_count);
  expect_full_service();
}

TEST_F(LostGroupTest, ARequestThatNamesAGroupWithThreeSurvivorsChangesNothing) {
  for (const NodeId node : start_and_select_members(7)) restart_node(node, RestartDisk::kEmpty);
  run_for(30s);
  const ClusterMap map = fetch_map();
  const auto intact = std::ranges::find_if(map.groups, [](const Group& group) { return group.backfills.empty(); });
  EXPECT_THAT(get_message(abandon_groups({0, static_cast<GroupId>(intact - map.groups.begin())})),
              HasSubstr("is not lost"));
  EXPECT_THAT(get_message(abandon_groups({0, 10'000})), HasSubstr("group 10000 does not exist"));
  run_for(5s);
  EXPECT_FALSE(list_lost_groups().at(0).is_abandoned);
  EXPECT_THAT(get_message(try_listing()), HasSubstr("too few members"));
}

}  // namespace
}  // namespace tierq
