#include "storage/engine/block_cache.h"

#include <gtest/gtest.h>
#include <rocksdb/table.h>

#include "support/temporary_directory.h"

namespace tierq {
namespace {

constexpr int kKeyCount = 256;
constexpr std::size_t kLiveBytes = kKeyCount * kKiB;

// Replaces the only table 20 times, and reads all of it each time. Returns the bytes in the cache.
std::size_t measure_cache_usage(std::size_t max_capacity) {
  const TemporaryDirectory directory;
  const auto block_cache = std::make_shared<BlockCache>(max_capacity);
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = block_cache->get_cache();
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.listeners.push_back(block_cache);
  rocksdb::DB* opened = nullptr;
  EXPECT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  Bytes value(kKiB, 'x');
  for (int round = 0; round < 20; ++round) {
    for (int key = 0; key < kKeyCount; ++key) EXPECT_TRUE(database->Put({}, std::to_string(key), value).ok());
    EXPECT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
    for (int key = 0; key < kKeyCount; ++key) EXPECT_TRUE(database->Get({}, std::to_string(key), &value).ok());
  }
  return block_cache->get_cache()->GetUsage();
}

TEST(BlockCacheTest, HoldsAllLiveBlocksAndFewOfDeletedTables) {
  const std::size_t usage = measure_cache_usage(8 * kMiB);
  EXPECT_GT(usage, kLiveBytes);
  EXPECT_LT(usage, 2 * kLiveBytes);
}

TEST(BlockCacheTest, KeepsItsMaximumCapacity) { EXPECT_LE(measure_cache_usage(kLiveBytes / 2), kLiveBytes / 2); }

}  // namespace
}  // namespace tierq
