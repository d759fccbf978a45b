#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control/placement/salvage.h"
#include "server/health/health_fixture.h"
#include "server/monitoring/status_view.h"
#include "server/s3/schema.h"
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
  Status abandon_groups(std::vector<GroupId> ids) {
    return run_task(cluster_->get_admin().abandon_groups(std::move(ids)));
  }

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

// The parameter selects multipart objects instead of those of three stripes.
class IncompleteObjectTest : public LostGroupTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::uint64_t kObjectCount = 24;
  static constexpr Layout kLargeLayout{300, 3 * kStripeSize};

  static Bytes make_key(std::uint64_t index) { return s3::make_object_key({"bucket", std::to_string(index)}); }
  static Bytes make_part_key(std::uint64_t index) { return s3::make_part_key({{1, index}, 1, {1, 1}}); }

  void write_object(std::uint64_t index) {
    expect_ok(try_put(GetParam() ? make_part_key(index) : make_key(index), std::nullopt, kLargeLayout));
    if (!GetParam()) return;
    const Bytes manifest = s3::encode_stored(s3::Manifest{{.part_number = 1, .attempt_id = {1, 1}}});
    const auto writer =
        run_task(get_objects().create_object(make_context(), make_key(index), Layout::for_size(manifest.size())));
    expect_ok(run_task(writer.value()->write_stripe(0, manifest, get_deadline())));
    const s3::ObjectMetadata metadata{.part_count = 1, .upload_id = {1, index}};
    expect_ok(run_task(writer.value()->commit(s3::encode_stored(metadata), get_deadline())));
  }

  // Fails with kNotFound if `key` does not exist.
  Status read_object(const Bytes& key) {
    const auto reader = run_task(get_objects().open_object(make_context(), key));
    if (!reader.ok()) return reader.status();
    for (std::uint32_t stripe = 0; stripe < (*reader)->get_record().get_object_layout().get_stripe_count(); ++stripe) {
      if (!run_task((*reader)->read_stripe(stripe, get_deadline())).ok())
        return absl::DataLossError("a stripe is lost");
    }
    return absl::OkStatus();
  }

  std::vector<Bytes> list_incomplete_keys() {
    std::vector<Bytes> keys;
    for (std::uint64_t index = 0; index < kObjectCount; ++index) {
      const Status status = read_object(make_key(index));
      if (absl::IsNotFound(status)) continue;
      if (!status.ok() || (GetParam() && !read_object(make_part_key(index)).ok())) keys.push_back(make_key(index));
    }
    return keys;
  }

  std::string fetch_health() { return monitoring::format_health(fetch_status()); }
};
INSTANTIATE_TEST_SUITE_P(, IncompleteObjectTest, testing::Bool());

TEST_P(IncompleteObjectTest, HealthIsCriticalUntilTheObjectsThatLostAStripeOrAPartAreReplaced) {
  config_.reports_usage = true;
  start_with_small_objects();
  for (std::uint64_t index = 0; index < kObjectCount; ++index) write_object(index);
  // The gateway would otherwise commit its last writes again.
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  const ClusterMap map = fetch_map();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (map.nodes[node].cell == 0) restart_node(node, RestartDisk::kEmpty);
  }
  run_for(15s);
  expect_ok(abandon_all_groups());
  EXPECT_FALSE(wait_until([&] { return fetch_health() == "healthy"; }, 40s));
  const std::vector<Bytes> keys = list_incomplete_keys();
  ASSERT_GT(keys.size(), 1);
  const std::string expected_health = fmt::format("critical: {} objects without a stripe or a part", keys.size());
  EXPECT_EQ(fetch_health(), expected_health);

  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  expect_ok(cluster_->wait_until_settled());
  EXPECT_THAT(fetch_health(), HasSubstr(expected_health));
  for (const Bytes& key : keys) expect_ok(try_put(key));
  EXPECT_TRUE(wait_until([&] { return fetch_health() == "healthy"; })) << fetch_health();
}

TEST_F(LostGroupTest, ATemporaryMemberIsASurvivorAndReturnsItsSlotAfterTheAbandonment) {
  config_.controller.out_timeout = config_.controller.mass_failure_timeout = 1h;
  const std::vector<NodeId> nodes = start_and_select_members(8);
  for (const NodeId node : std::span(nodes).first(3)) kill_node(node);
  run_for(8s);
  const Group group = fetch_map().groups[0];
  ASSERT_EQ(group.backfills.size(), 1);
  const Backfill absent = group.backfills.front();
  for (const NodeId node : nodes)
    restart_node(node, node == absent.source.node ? RestartDisk::kSame : RestartDisk::kEmpty);
  run_for(30s);
  EXPECT_EQ(list_lost_groups().at(0).survivor_count, 2);
  expect_ok(abandon_all_groups());
  run_for(20s);
  EXPECT_EQ(count_listed_keys(), kKeyCount);
  EXPECT_FALSE(fetch_map().groups[0].is_temporary(absent.slot));
  expect_full_service();
}

TEST_F(LostGroupTest, BothHalvesOfALostGroupThatHasSplitCanBeAbandoned) {
  config_.node_count = kGroupSize;  // No disk then has more than `groups_per_disk` slots, for which a split waits.
  const std::vector<NodeId> nodes = start_and_select_members(7);
  const std::size_t group_count = fetch_map().groups.size();
  for (const NodeId node : nodes) restart_node(node, RestartDisk::kEmpty);
  run_for(5s);
  while (cluster_->get_node_count() < 16) expect_ok(cluster_->add_node().status());
  ASSERT_TRUE(wait_until([&] { return fetch_map().groups.size() > group_count; }));
  run_for(5s);
  expect_ok(abandon_groups({0}));
  run_for(10s);
  EXPECT_EQ(std::ranges::count(list_lost_groups(), GroupId{0}, &LostGroup::id), 0);
  EXPECT_EQ(std::ranges::count(list_lost_groups(), group_count, &LostGroup::id), 1);
  expect_ok(abandon_all_groups());
  run_for(10s);
  EXPECT_EQ(count_listed_keys(), kKeyCount);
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
