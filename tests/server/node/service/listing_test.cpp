#include <fmt/core.h>
#include <gmock/gmock.h>

#include "control/placement/price.h"
#include "runtime/concurrent_loop.h"
#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ListingTest : public ClusterFixture {
 protected:
  void put_key(const Bytes& key) {
    const auto writer = run_task(get_objects().create_object(make_context(), key, Layout::for_size(0))).value();
    expect_ok(run_task(writer->write_stripe(0, {}, get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
  }

  void delete_key(const Bytes& key) { expect_ok(run_task(get_objects().delete_object(make_context(), key))); }

  static Bytes make_key(std::string_view prefix, int index) { return fmt::format("x{}{:04}", prefix, index); }

  void put_keys(std::string_view prefix, int count) {
    for (int index = 0; index < count; ++index) put_key(make_key(prefix, index));
  }

  // Of the keys that start with "x".
  std::vector<Bytes> list_keys(std::uint32_t max_count, Bytes delimiter = {}) {
    const ListPage page =
        run_task(get_objects().list_objects(make_context(), {"x", "y", std::move(delimiter)}, max_count)).value();
    std::vector<Bytes> keys;
    keys.reserve(page.objects.size());
    for (const KeyedRecord& object : page.objects) keys.push_back(object.key);
    return keys;
  }

  Result<ListPage> list_available_keys(bool& is_partial) {
    RequestContext context = make_context();
    context.is_listing_partial = &is_partial;
    return run_task(get_objects().list_objects(context, {"x", "y"}, 1000));
  }

  // The entries that the nodes step over in a listing of all those keys.
  std::size_t count_index_entries() {
    std::size_t count = 0;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (cluster_->get_node_process(node).is_crashed()) continue;
      expect_ok(RecordStore(cluster_->get_node_storage(node))
                    .scan_keys(make_tenant_key(tenant_, "x"), make_tenant_key(tenant_, "y"),
                               [&](std::string_view /*key*/) { return ++count > 0; }));
    }
    return count;
  }

  std::uint64_t get_call_count() { return cluster_->get_gateway(0).get_stats().call_count; }

  // Commits `record`, in the current epoch, on the first `holder_count` members. Returns all members, those first.
  std::vector<NodeId> store_record(const Bytes& key, Record record, std::size_t holder_count) {
    const ClusterMap map = fetch_map();
    const Bytes stored_key = make_tenant_key(tenant_, key);
    const KeyLocation location(stored_key, map.groups.size());
    record.version.epoch = map.epoch;
    const CommitRecord request{
        .key = stored_key, .group_epoch = map.get_group_epoch(location.get_group()), .record = std::move(record)};
    std::vector<NodeId> members;
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      members.push_back(location.get_member(map, index).node);
      if (index < holder_count) expect_ok(call_node(members.back(), request).status());
    }
    return members;
  }

  // As if the writer had died after `holder_count` members stored its tombstone.
  std::vector<NodeId> store_tombstone(const Bytes& key, std::size_t holder_count) {
    return store_record(key, {.version = {.counter = 1000}}, holder_count);
  }

  void disconnect_gateway_from(std::span<const NodeId> nodes) {
    std::set<NodeId> reachable_nodes;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) reachable_nodes.insert(node);
    for (const NodeId node : nodes) reachable_nodes.erase(node);
    restrict_gateway_to(reachable_nodes);
  }
};

TEST_F(ListingTest, DeletedKeysLeaveTheIndexAndReturnWhenWrittenAgain) {
  start_cluster();
  put_keys("", 300);
  for (int index = 0; index < 300; ++index) delete_key(make_key("", index));
  put_key(make_key("", 299));  // Before the notice of its deletion.
  run_for(2s);
  EXPECT_EQ(count_index_entries(), kGroupSize);
  put_key(make_key("", 7));
  EXPECT_THAT(list_keys(10), ElementsAre("x0007", "x0299"));
}

TEST_F(ListingTest, APartialListingHasTheKeysOfTheGroupsWithAQuorum) {
  start_cluster();
  put_keys("", 200);
  bool is_partial = false;
  EXPECT_EQ(list_available_keys(is_partial).value().objects.size(), 200);
  EXPECT_FALSE(is_partial);

  constexpr std::array<NodeId, 5> kUnreachableNodes{0, 1, 2, 3, 4};
  disconnect_gateway_from(kUnreachableNodes);
  const ClusterMap map = fetch_map();
  std::vector<Bytes> expected;
  for (int index = 0; index < 200; ++index) {
    const KeyLocation location(make_tenant_key(tenant_, make_key("", index)), map.groups.size());
    const auto reachable_count = std::ranges::count_if(
        map.groups[location.get_group()].disks, [&](DiskId disk) { return disk.node >= kUnreachableNodes.size(); });
    if (std::cmp_greater_equal(reachable_count, kReadQuorum)) expected.push_back(make_key("", index));
  }
  ASSERT_THAT(expected.size(), testing::AllOf(testing::Gt(0), testing::Lt(200)));
  const ListPage page = list_available_keys(is_partial).value();
  std::vector<Bytes> keys;
  std::ranges::transform(page.objects, std::back_inserter(keys), &KeyedRecord::key);
  EXPECT_EQ(keys, expected);
  EXPECT_TRUE(is_partial);
}

TEST_F(ListingTest, FastDeletesLeaveFewTombstonesToStepOver) {
  constexpr int kCount = 3000;
  start_cluster();
  put_keys("", kCount);
  expect_ok(run_task(run_concurrently(cluster_->get_gateway_process(0), kCount, 32, [&](std::size_t index) {
    return get_objects().delete_object(make_context(), make_key("", static_cast<int>(index)));
  })));
  EXPECT_LT(count_index_entries(), kGroupSize * kCount / 10);
}

TEST_F(ListingTest, NewMembersDoNotIndexOldTombstones) {
  start_cluster();
  put_keys("", 300);
  for (int index = 0; index < 300; ++index) delete_key(make_key("", index));
  run_for(2s);
  expect_ok(cluster_->add_node().status());
  run_for(2s);
  expect_whole();
  EXPECT_EQ(count_index_entries(), 0);
}

TEST_F(ListingTest, AListingRemovesTheTombstonesWhoseNoticesWereLost) {
  start_cluster();
  put_keys("", 300);
  for (int index = 0; index < 300; ++index) store_tombstone(make_key("", index), kGroupSize);
  EXPECT_THAT(list_keys(1), IsEmpty());
  run_for(1s);
  EXPECT_EQ(count_index_entries(), 0);
}

TEST_F(ListingTest, KeysUnderCommonPrefixesCostNoCalls) {
  start_cluster();
  for (const char* prefix : {"a/", "b/", "c/"}) put_keys(prefix, 400);
  put_key("xb");
  run_for(2s);
  const std::uint64_t call_count = get_call_count();
  EXPECT_THAT(list_keys(10, "/"), ElementsAre("xa/0000", "xb", "xb/0000", "xc/0000"));
  EXPECT_LT(get_call_count() - call_count, 2 * cluster_->get_node_count());
  EXPECT_THAT(list_keys(2, "/"), ElementsAre("xa/0000", "xb"));
}

TEST_F(ListingTest, ACommonPrefixIsListedExactlyIfAConfirmedKeyHasIt) {
  start_cluster();
  put_keys("a/", 2);
  put_keys("b/", 2);
  put_key("xc");
  for (const char* key : {"xa/0000", "xb/0000", "xb/0001"}) store_tombstone(key, kCommitQuorum);
  EXPECT_THAT(list_keys(10, "/"), ElementsAre("xa/0001", "xc"));
}

TEST_F(ListingTest, AKeyThatAListingOmitsIsNotReadLater) {
  start_cluster();
  put_key("xa");
  const std::vector<NodeId> members = store_tombstone("xa", 4);
  disconnect_gateway_from(std::span(members).subspan(kReadQuorum));
  EXPECT_THAT(list_keys(10), IsEmpty());
  restrict_gateway_to({members.begin() + 4, members.end()});
  EXPECT_TRUE(absl::IsNotFound(run_task(get_objects().head_object(make_context(), "xa")).status()));
}

// Members 0 to 2 vote for the write without storing it, because an unfinished delete ranks higher.
TEST_F(ListingTest, AnUnfinishedDeleteOfADeletedKeyDoesNotHideAnAcknowledgedWrite) {
  start_cluster();
  put_key("xa");
  delete_key("xa");
  run_for(2s);
  ASSERT_EQ(count_index_entries(), 0);
  const auto writer = run_task(get_objects().create_object(make_context(), "xa", Layout::for_size(0))).value();
  expect_ok(run_task(writer->write_stripe(0, {}, get_deadline())));
  const std::vector<NodeId> members = store_tombstone("xa", 3);
  store_record("xa", {.version = writer->get_version(), .exists = true, .layout = Layout::for_size(0)}, kCommitQuorum);
  disconnect_gateway_from(std::span(members).subspan(3, 4));
  EXPECT_THAT(list_keys(10), IsEmpty());
  restrict_gateway_to({members.begin() + 3, members.end()});
  EXPECT_TRUE(absl::IsNotFound(run_task(get_objects().head_object(make_context(), "xa")).status()));
}

TEST_F(ListingTest, ListsEveryKeyAtEveryStageOfTheLossOfTwoNodes) {
  config_.controller.out_timeout = 5s;
  start_cluster();
  put_keys("", 300);
  kill_node(0);
  cluster_->pause_process(cluster_->get_node_process(1));
  for (int step = 0; step < 40; ++step) {
    EXPECT_EQ(list_keys(1000).size(), 300) << step;
    run_for(250ms);
  }
}

// On slow disks a stripe's write costs about 9 units, and a page on 144 nodes costs 12.
TEST_F(ListingTest, APageThatCostsMoreThanAStripeIsServedAtTheLimit) {
  config_.node_count = 144;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 2;
  config_.node.disk_profile.io_time = 20ms;
  start_cluster();
  const TenantPolicy policy{.limit = 2};
  const double page_units = to_io_units(config_.node.disk_profile, get_list_price(fetch_map()));
  ASSERT_GT(page_units, get_burst_units(policy, config_.node.disk_profile));
  const TenantId tenant = cluster_->add_tenant("limited", policy).value().id;
  constexpr Duration kDuration = 60s;
  int page_count = 0;
  for (const TimePoint end = cluster_->get_simulator().now() + kDuration; cluster_->get_simulator().now() < end;) {
    const auto page =
        run_task(get_objects().list_objects({.tenant = tenant, .deadline = get_deadline()}, {"x", "y"}, 1));
    page_count += page.ok() && cluster_->get_simulator().now() < end ? 1 : 0;
    run_for(100ms);
  }
  EXPECT_NEAR(page_count * page_units, 2 * to_seconds(kDuration), page_units);
}

TEST(ListPriceTest, GrowsWithTheCluster) {
  const DiskProfile profile;
  EXPECT_EQ(get_list_price(profile, 9), get_metadata_price(profile));
  EXPECT_EQ(get_list_price(profile, 120), 10 * get_metadata_price(profile));
  EXPECT_EQ(get_list_price(profile, 600), 50 * get_metadata_price(profile));
}

}  // namespace
}  // namespace tierq
