#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// The shards are large enough for the frames' checksums to leave them out.
class CorruptionTest : public ClusterFixture {
 protected:
  static constexpr std::uint32_t kLargeKeyCount = 40;

  void write_large_keys() {
    for (std::uint32_t key = 0; key < kLargeKeyCount; ++key)
      expect_ok(client_->write_key(key, Layout::for_size(key % 2 == 0 ? 40'000 : 200'001)));
  }

  void set_corruption_probability(double probability) {
    cluster_->get_simulator().get_network().set_config({.corruption_probability = probability});
  }

  // Shard `shard_index` of `key` gets a flipped bit on its disk.
  void corrupt_stored_shard(std::uint32_t key, std::uint8_t shard_index) {
    for (const auto& [disk, id] : find_shards(key)) {
      if (id.shard_index != shard_index) continue;
      WriteBatch batch;
      expect_ok(ShardCatalog(cluster_->get_node_storage(disk.node), disk.index).stage_corruption(batch, {id, 40'000}));
      expect_ok(cluster_->get_node_disk(disk.node).apply_batch(batch));
    }
  }
};

TEST_F(CorruptionTest, BitFlipsInTransitAreNeitherStoredNorReturned) {
  start_cluster();
  set_corruption_probability(0.03);
  write_large_keys();
  read_all_keys();
  restart_node(0, RestartDisk::kEmpty);
  run_for(20s);
  set_corruption_probability(0);
  expect_whole();

  // With three nodes down, no stripe has a shard to spare.
  for (NodeId node = 1; node <= 3; ++node) kill_node(node);
  read_all_keys();
  EXPECT_EQ(sum_node_stats(&NodeStats::corrupt_shard_count), 0);
}

TEST_F(CorruptionTest, NodeRefusesAShardThatDoesNotMatchItsChecksums) {
  start_cluster();
  const ShardId id{.key = "key", .shard_index = 8};
  const auto write_shard = [&](const ShardChecksums& checksums) {
    return call_node(0, WriteShard{id, 0, {.modeled_size = 4, .timeout = 1s}, {"data"}, checksums}).status();
  };
  const std::uint32_t checksum = compute_crc32c("data");
  for (const ShardChecksums& checksums :
       {ShardChecksums(), ShardChecksums(8, checksum), ShardChecksums(9, checksum + 1)})
    EXPECT_TRUE(absl::IsUnavailable(write_shard(checksums)));
  EXPECT_FALSE(call_node(0, LocateShard{id}).value().present);
  expect_ok(write_shard(ShardChecksums(9, checksum)));
}

TEST_F(CorruptionTest, RepairStoresNothingThatItDecodedFromACorruptSource) {
  start_cluster();
  write_large_keys();
  expect_whole();
  for (std::uint32_t key = 0; key < kLargeKeyCount; ++key) corrupt_stored_shard(key, key % 4);
  restart_node(0, RestartDisk::kEmpty);
  run_for(20s);
  EXPECT_GT(sum_node_stats(&NodeStats::corrupt_shard_count), 0);
  for (NodeId node = 0; node < 11; ++node) expect_ok(call_node(node, InjectFault{FaultKind::kSweep}).status());
  expect_whole();
  for (NodeId node = 1; node <= 3; ++node) kill_node(node);
  read_all_keys();
}

}  // namespace
}  // namespace tierq
