#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// The parameter is the policy. A round trip takes 2 ms, which is longer than the I/O of a shard.
class PrefetchTest : public ClusterFixture, public testing::WithParamInterface<const char*> {
 protected:
  static constexpr Duration kRoundTrip = 2ms;

  void SetUp() override {
    policy_ = make_policy(GetParam()).value();
    start_cluster();
    expect_ok(client_->write_key(0, {600, 512 * kKiB}));
    expect_ok(client_->write_key(1, {600, 4 * kKiB}));
    cluster_->get_simulator().get_network().set_config({.latency = kRoundTrip / 2, .jitter = {}});
    read_all_keys();  // The gateway measures its lookups.
  }

  std::unique_ptr<ObjectReader> open_key(std::uint32_t key, ReadIntent intent) {
    RequestContext context = make_context();
    context.read_intent = intent;
    return run_task(get_objects().open_object(context, campaign::RegisterClient::get_key_name(key))).value();
  }

  Duration measure_read(std::uint32_t key, ReadIntent intent) {
    const TimePoint start_time = cluster_->get_simulator().now();
    expect_ok(run_task(open_key(key, intent)->read_stripe(0, get_deadline())).status());
    return cluster_->get_simulator().now() - start_time;
  }

  std::uint64_t count_reads() { return sum_node_stats(&NodeStats::read_count); }
};

TEST_P(PrefetchTest, TheSecondRoundTripHidesTheIoAndNoShardIsReadTwice) {
  for (const auto& [key, shard_count] : {std::pair(0U, 6), std::pair(1U, 1)}) {
    EXPECT_GT(measure_read(key, ReadIntent::kAnyData), (2 * kRoundTrip) + 500us);
    const std::uint64_t initial_count = count_reads();
    for (int repeat = 0; repeat < 10; ++repeat) {
      EXPECT_LT(measure_read(key, ReadIntent::kFirstStripe), (2 * kRoundTrip) + 100us);
    }
    EXPECT_EQ(count_reads() - initial_count, 10 * shard_count);
  }
}

TEST_P(PrefetchTest, ALookupAloneReadsNothingUnlessItOffersAPrefetch) {
  const std::uint64_t initial_count = count_reads();
  open_key(0, ReadIntent::kAnyData);
  EXPECT_EQ(count_reads(), initial_count);
}

TEST_P(PrefetchTest, AnUnclaimedShardServesNoOtherRequest) {
  const std::uint64_t initial_count = count_reads();
  open_key(1, ReadIntent::kFirstStripe);
  EXPECT_GT(measure_read(1, ReadIntent::kAnyData), (2 * kRoundTrip) + 500us);
  EXPECT_EQ(count_reads() - initial_count, 2);
}

TEST_P(PrefetchTest, ASlowDiskIsStillAvoided) {
  const auto shards = find_shards(0);
  const DiskId disk = std::ranges::find(shards, 0, [](const auto& shard) { return shard.second.shard_index; })->first;
  expect_ok(call_node(disk.node, InjectFault{FaultKind::kSlowDisk, disk.index, 50}).status());
  run_for(5s);  // The disk is measured.
  EXPECT_LT(measure_read(0, ReadIntent::kFirstStripe), 3 * kRoundTrip);
}

TEST_P(PrefetchTest, AClaimOfAnotherShardGetsThatShard) {
  const auto shards = find_shards(1);
  const auto [disk, id] = *std::ranges::find(shards, 0, [](const auto& shard) { return shard.second.shard_index; });
  const ClusterMap map = fetch_map();
  const IoTags tags{.feedback = {.tenant = tenant_}, .timeout = 1s};
  const ReadRecord lookup{.key = id.key,
                          .group_epoch = map.get_group_epoch(KeyLocation(id.key, map.groups.size()).get_group()),
                          .notice = {.lead_time = kRoundTrip},
                          .prefetch = Prefetch{7, tags}};
  ASSERT_TRUE(call_node(disk.node, lookup).value().shard.is_prefetched);
  ReadShard claim{.id = id, .disk_index = disk.index, .tags = tags, .prefetch_id = 7};
  ++claim.id.version.write_id;
  EXPECT_TRUE(absl::IsNotFound(call_node(disk.node, claim).status()));

  // The shard is dropped once its retention has passed.
  run_for(1s);
  const std::uint64_t initial_count = count_reads();
  claim.id = id;
  expect_ok(call_node(disk.node, claim).status());
  EXPECT_EQ(count_reads(), initial_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Policies, PrefetchTest, testing::Values("tierq", "dmclock-select"));

}  // namespace
}  // namespace tierq
