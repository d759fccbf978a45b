#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "storage/store/key_location.h"
#include "storage/store/node_metadata.h"
#include "storage/store/record_store.h"
#include "storage/store/shard_catalog.h"

namespace tierq {
namespace {

// These tests pin format version 3. A change that fails them needs a new version and a migration.
class FormatTest : public testing::Test {
 protected:
  std::vector<std::string> dump_disk() {
    simulator_.run_for(1s);
    std::vector<std::string> lines;
    for (const auto& [key, value] : disk_.get_entries())
      lines.push_back(absl::BytesToHexString(key) + "=" + absl::BytesToHexString(value));
    return lines;
  }

  const ShardId shard_id_{.key = "k", .version = {1, 2, 3}, .stripe = 4, .shard_index = 5};
  Simulator simulator_;
  SimDisk disk_;
  SimStorage storage_{simulator_.add_process("node"), disk_};
};

TEST_F(FormatTest, StoresRecords) {
  RecordStore records(storage_);
  RecordStore::Batch batch;
  const Record record{
      .version = {1, 2, 3}, .exists = true, .layout = Layout::for_size(4), .locations = {{5, {6, 7}}}, .metadata = "m"};
  records.stage_record(batch, {8, 9}, "k", record, true);
  records.stage_sync_marker(batch, {8, 9});
  records.write_batch(std::move(batch), [](const Status&) {});
  EXPECT_EQ(records.get_latest_version({8, 9}, "k").value(), record.version);
  EXPECT_FALSE(records.get_record({8, 9}, "k")->exists) << "a record must be invisible until it is durable";

  EXPECT_EQ(dump_disk(), (std::vector<std::string>{"4700000008=09000000", "4b6b=",
                                                   "5200000008000000096b=0100000002000000000000000300000000000000"
                                                   "01040000000000000004000000000000000000180000000000"
                                                   "0100000005060007010000006d",
                                                   "550000000800000009=000000000000000000000000000000000000000000000000"
                                                   "0100000000000000839762afc536d0735ea21dd9f08de59f"}));
  EXPECT_EQ(records.get_record({8, 9}, "k")->metadata, "m");
  EXPECT_FALSE(records.get_record({8, 10}, "k")->exists);
}

TEST_F(FormatTest, StoresShards) {
  WriteBatch batch;
  ShardCatalog(storage_, 6).stage_shard(batch, {shard_id_, 7}, {{compute_crc32c("data")}, "data"});
  const WriteBatch::Bulk bulk = batch.mutations.back().bulk.value_or(WriteBatch::Bulk{});
  EXPECT_EQ(bulk.size, 4);
  EXPECT_EQ(bulk.checksum, compute_crc32c("data"));
  ASSERT_TRUE(disk_.apply_batch(batch).ok());
  const std::string name = "0600016b00000001000000000000000200000000000000030000000405";
  EXPECT_EQ(dump_disk(), (std::vector<std::string>{"43" + name + "=0700000000000000",
                                                   "44" + name + "=64617461d17dd8ae0173686432a5936731"}));
}

TEST_F(FormatTest, StoresSuspectMarks) {
  ShardCatalog shards(storage_, 6);
  WriteBatch batch;
  shards.stage_entry(batch, {shard_id_, 7, /*is_suspect=*/true});
  ASSERT_TRUE(disk_.apply_batch(batch).ok());
  EXPECT_EQ(dump_disk(), std::vector<std::string>{
                             "430600016b00000001000000000000000200000000000000030000000405=070000000000000001"});
  EXPECT_TRUE(shards.find_entry(shard_id_).value().value_or(CatalogEntry{}).is_suspect);
  EXPECT_EQ(shards.scan_catalog(nullptr, 1).value().at(0).modeled_size, 7);
}

TEST_F(FormatTest, ReadsShardOfFormat1) {
  const Bytes key = absl::HexStringToBytes("440600016b00000001000000000000000200000000000000030000000405");
  const auto read_value = [&](std::string_view hex_value) {
    WriteBatch batch;
    batch.put(key, absl::HexStringToBytes({hex_value.data(), hex_value.size()}));
    EXPECT_TRUE(disk_.apply_batch(batch).ok());
    return ShardCatalog(storage_, 6).read_shard(shard_id_, /*verify_data=*/false);
  };
  const Shard shard = read_value("646174614d2284e7").value();
  EXPECT_EQ(shard.data, "data");
  EXPECT_EQ(shard.checksums, ShardChecksums{compute_crc32c("data")});
  EXPECT_TRUE(absl::IsDataLoss(read_value("646174604d2284e7").status()));
}

TEST_F(FormatTest, DetectsEveryFlippedBitOfAShardValue) {
  ShardCatalog shards(storage_, 0);
  WriteBatch batch;
  shards.stage_shard(batch, {shard_id_, 7}, {ShardChecksums(kGroupSize, compute_crc32c("data")), "data"});
  for (std::size_t bit = 0; bit < 8 * batch.mutations.back().value.size(); ++bit) {
    WriteBatch corrupt_batch = batch;
    char& byte = corrupt_batch.mutations.back().value[bit / 8];
    byte = static_cast<char>(static_cast<unsigned char>(byte) ^ (1U << (bit % 8)));
    ASSERT_TRUE(disk_.apply_batch(corrupt_batch).ok());
    EXPECT_TRUE(absl::IsDataLoss(shards.read_shard(shard_id_).status())) << bit;
  }
}

TEST_F(FormatTest, DetectsCorruptShard) {
  ShardCatalog shards(storage_, 0);
  WriteBatch batch;
  shards.stage_shard(batch, {shard_id_, 7}, {{compute_crc32c("data")}, "data"});
  ASSERT_TRUE(disk_.apply_batch(std::exchange(batch, {})).ok());
  EXPECT_EQ(shards.read_shard(shard_id_).value().data, "data");
  EXPECT_TRUE(absl::IsNotFound(ShardCatalog(storage_, 1).read_shard(shard_id_).status()));

  ASSERT_TRUE(shards.stage_corruption(batch, {shard_id_, 7}).ok());
  ASSERT_TRUE(disk_.apply_batch(batch).ok());
  EXPECT_TRUE(absl::IsDataLoss(shards.read_shard(shard_id_).status()));
}

TEST_F(FormatTest, RaisesOlderFormatVersion) {
  WriteBatch batch;
  stage_node_metadata(batch, {.format_version = 1});
  ASSERT_TRUE(disk_.apply_batch(batch).ok());
  EXPECT_EQ(load_node_metadata(storage_).value().value_or(NodeMetadata{.format_version = 0}).format_version, 3);
}

TEST_F(FormatTest, RefusesNewerFormatVersion) {
  WriteBatch batch;
  stage_node_metadata(batch, {.format_version = 7});
  ASSERT_TRUE(disk_.apply_batch(batch).ok());
  EXPECT_EQ(get_message(load_node_metadata(storage_).status()),
            "the storage has format version 7, but this program reads up to version 6");
}

TEST_F(FormatTest, HashesKeysToGroups) {
  const KeyLocation location("123456789", 1000);
  EXPECT_EQ(location.get_hash(), mix_bits(0xe3069283));  // The CRC32C check value.
  EXPECT_EQ(location.get_group(), 521);
  EXPECT_EQ(location.get_slot(0), 4);
}

}  // namespace
}  // namespace tierq
