#include <numeric>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// The tenant has an object of one full stripe.
class RangeReadTest : public ClusterFixture {
 protected:
  static constexpr std::uint64_t kShardSize = kStripeSize / kDataShardCount;
  static constexpr ByteRange kInShard2{(2 * kShardSize) + 5, (2 * kShardSize) + 5 + (4 * kKiB)};

  void SetUp() override {
    start_cluster();
    Random random(1);
    for (char& byte : content_) byte = static_cast<char>(random.draw_bits());
    const auto writer =
        run_task(get_objects().create_object(make_context(), name_, Layout::for_size(kStripeSize))).value();
    expect_ok(run_task(writer->write_stripe(0, content_, get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
    run_for(1s);
  }

  Result<Bytes> read_range(ByteRange range) {
    const auto reader = run_task(get_objects().open_object(make_context(), name_)).value();
    return run_task(reader->read_stripe(0, get_deadline(), range));
  }

  // Checks the bytes, and returns the number of shards that the nodes have read.
  std::uint64_t count_shard_reads(ByteRange range) {
    const std::uint64_t initial_count = sum_node_stats(&NodeStats::read_count);
    EXPECT_TRUE(read_range(range).value_or("") == content_.substr(range.begin, range.get_size()));
    return sum_node_stats(&NodeStats::read_count) - initial_count;
  }

  Cost get_charged_cost() {
    const auto service = cluster_->get_gateway(0).get_usage().service;
    return std::reduce(service.begin(), service.end());
  }

  std::pair<DiskId, ShardId> find_shard(std::uint8_t shard_index) {
    const auto shards = find_shards(kKeyCount);
    return *std::ranges::find(shards, shard_index, [](const auto& shard) { return shard.second.shard_index; });
  }

  Bytes name_ = campaign::RegisterClient::get_key_name(kKeyCount);
  Bytes content_ = Bytes(kStripeSize, 0);
};

TEST_F(RangeReadTest, ReadsAndPaysForOnlyTheShardsOfTheRange) {
  const std::vector<std::pair<ByteRange, int>> cases{{kInShard2, 1},
                                                     {{0, kShardSize}, 1},
                                                     {{kStripeSize - 1, kStripeSize}, 1},
                                                     {{kShardSize - 1, kShardSize + 1}, 2},
                                                     {{kShardSize + 7, (4 * kShardSize) + 7}, 4},
                                                     {{1, kStripeSize}, 6},
                                                     {{0, kStripeSize}, 6}};
  const DiskProfile profile = fetch_map().disk_profile;
  for (const auto& [range, shard_count] : cases) {
    const Cost initial_cost = get_charged_cost();
    EXPECT_EQ(count_shard_reads(range), shard_count) << range.begin;
    EXPECT_EQ(get_charged_cost() - initial_cost, profile.get_io_cost(kShardSize) * shard_count);
  }
  EXPECT_TRUE(absl::IsInvalidArgument(read_range({1, kStripeSize + 1}).status()));
}

TEST_F(RangeReadTest, ALaterStripeAlsoCostsOneShard) {
  const auto writer =
      run_task(get_objects().create_object(make_context(), "long", Layout::for_size(2 * kStripeSize))).value();
  for (const std::uint32_t stripe : {0, 1}) expect_ok(run_task(writer->write_stripe(stripe, content_, get_deadline())));
  expect_ok(run_task(writer->commit({}, get_deadline())));
  run_for(1s);
  const std::uint64_t initial_count = sum_node_stats(&NodeStats::read_count);
  const Cost initial_cost = get_charged_cost();
  const auto reader = run_task(get_objects().open_object(make_context(), "long")).value();
  EXPECT_EQ(run_task(reader->read_stripe(1, get_deadline(), kInShard2)).value_or(""),
            content_.substr(kInShard2.begin, kInShard2.get_size()));
  EXPECT_EQ(sum_node_stats(&NodeStats::read_count) - initial_count, 1);
  EXPECT_EQ(get_charged_cost() - initial_cost, fetch_map().disk_profile.get_io_cost(kShardSize));
}

TEST_F(RangeReadTest, DecodesTheRangeOnlyIfItsHolderIsDown) {
  kill_node(find_shard(2).first.node);
  EXPECT_EQ(count_shard_reads(kInShard2), kDataShardCount);
  EXPECT_EQ(count_shard_reads({0, 100}), 1);
}

TEST_F(RangeReadTest, DecodesTheRangeIfItsDiskStalls) {
  const DiskId disk = find_shard(2).first;
  expect_ok(call_node(disk.node, InjectFault{FaultKind::kSlowDisk, disk.index, 2000}).status());
  const TimePoint start_time = cluster_->get_simulator().now();
  EXPECT_EQ(count_shard_reads(kInShard2), 1 + kDataShardCount);
  EXPECT_LT(cluster_->get_simulator().now() - start_time, 1s);
}

TEST_F(RangeReadTest, NeverReturnsACorruptShard) {
  const auto [disk, id] = find_shard(2);
  Storage& storage = cluster_->get_node_storage(disk.node);
  WriteBatch batch;
  expect_ok(ShardCatalog(storage, disk.index).stage_corruption(batch, {id, kShardSize}));
  storage.write(std::move(batch), [](const Status& status) { expect_ok(status); });
  run_for(100ms);
  EXPECT_GT(count_shard_reads({2 * kShardSize, 3 * kShardSize}), kDataShardCount);
  EXPECT_EQ(sum_node_stats(&NodeStats::corrupt_shard_count), 1);
}

}  // namespace
}  // namespace tierq
