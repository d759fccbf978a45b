#include "storage/engine/hashed_memtable.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/snapshot.h>

#include <atomic>
#include <map>
#include <thread>

#include "base/check.h"
#include "base/random.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using Store = std::map<Bytes, Bytes>;

class HashedMemtableTest : public testing::Test {
 protected:
  HashedMemtableTest() { reopen_database(); }

  void reopen_database() {
    database_.reset();
    rocksdb::Options options;
    options.create_if_missing = true;
    options.fail_if_options_file_error = true;
    options.allow_concurrent_memtable_write = false;
    options.memtable_factory = make_hashed_memtable_factory();
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = rocksdb::DB::Open(options, directory_.get_path(), &database);
    check_invariant(status.ok(), status.ToString());
    database_.reset(database);
  }

  // Has empty and hot keys, keys that are prefixes of others, and key spaces that stay empty.
  Bytes draw_key() {
    if (random_.draw_bool(0.01)) return "";
    const char space = std::array{'\0', 'C', 'C', 'C', 'D', 'R', '\xff'}[random_.draw_below(7)];
    return space + std::to_string(random_.draw_below(random_.draw_bool(0.3) ? 3 : 100'000));
  }

  void write_random_batch() {
    rocksdb::WriteBatch batch;
    for (std::uint64_t count = random_.draw_below(60); count > 0; --count) {
      const Bytes key = draw_key();
      if (random_.draw_bool(0.002)) {
        ASSERT_TRUE(batch.DeleteRange(key, key + '5').ok());
        store_.erase(store_.lower_bound(key), store_.lower_bound(key + '5'));
      } else if (random_.draw_bool(0.2)) {
        ASSERT_TRUE(batch.Delete(key).ok());
        store_.erase(key);
      } else {
        ASSERT_TRUE(batch.Put(key, store_[key] = std::to_string(random_.draw_bits())).ok());
      }
    }
    ASSERT_TRUE(database_->Write({}, &batch).ok());
  }

  void expect_scan(const rocksdb::ReadOptions& options, const Store& store, const Bytes& begin, std::size_t count) {
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    iterator->Seek(begin);
    auto expected = store.lower_bound(begin);
    for (; count > 0 && expected != store.end(); --count, ++expected, iterator->Next()) {
      ASSERT_TRUE(iterator->Valid());
      ASSERT_EQ(iterator->key().ToString(), expected->first);
      ASSERT_EQ(iterator->value().ToString(), expected->second);
    }
    ASSERT_EQ(iterator->Valid(), expected != store.end());
  }

  void expect_get(const rocksdb::ReadOptions& options, const Store& store, const Bytes& key) {
    Bytes value;
    ASSERT_EQ(database_->Get(options, key, &value).ok(), store.contains(key));
    if (store.contains(key)) ASSERT_EQ(value, store.at(key));
  }

  TemporaryDirectory directory_;
  std::unique_ptr<rocksdb::DB> database_;
  Random random_{1};
  Store store_;
};

// The first batches of a round have no scan, so that the writer sorts too.
TEST_F(HashedMemtableTest, GetsScansSnapshotsFlushesAndRecoveriesEqualAMap) {
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    for (int count = 0; count < 300; ++count) write_random_batch();
    {
      rocksdb::ManagedSnapshot snapshot(database_.get());
      rocksdb::ReadOptions snapshot_options;
      snapshot_options.snapshot = snapshot.snapshot();
      const Store earlier_store = store_;
      for (int count = 0; count < 200 && !HasFailure(); ++count) {
        write_random_batch();
        for (int get_count = 0; get_count < 5; ++get_count) {
          expect_get({}, store_, draw_key());
          expect_get(snapshot_options, earlier_store, draw_key());
        }
        expect_scan({}, store_, draw_key(), 20);
        expect_scan(snapshot_options, earlier_store, Bytes(1, static_cast<char>(random_.draw_bits())), 20);
      }
    }
    expect_scan({}, store_, "", store_.size());
    if (round == 0) reopen_database();
    ASSERT_TRUE(database_->Flush({}).ok());
    expect_scan({}, store_, "", store_.size());
  }
}

// Each batch adds a key and stores their number, so a reader knows what its snapshot must show.
TEST_F(HashedMemtableTest, ReadersOfOtherThreadsSeeWholeBatches) {
  constexpr std::uint64_t kBatchCount = 10'000;
  const auto make_key = [](std::uint64_t index) { return fmt::format("K{:016x}", mix_bits(index)); };
  std::atomic<bool> is_finished = false;
  const auto check_snapshots = [&] {
    do {
      const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator({}));
      std::uint64_t key_count = 0;
      for (iterator->SeekToFirst(); iterator->Valid() && iterator->key()[0] == 'K'; iterator->Next()) ++key_count;
      ASSERT_EQ(iterator->Valid() ? iterator->value().ToString() : "0", std::to_string(key_count));
      Bytes value;
      ASSERT_TRUE(key_count == 0 || database_->Get({}, make_key(key_count), &value).ok());
    } while (!is_finished);
  };
  const std::array readers{std::jthread(check_snapshots), std::jthread(check_snapshots)};
  for (std::uint64_t count = 1; count <= kBatchCount; ++count) {
    rocksdb::WriteBatch batch;
    EXPECT_TRUE(batch.Put(make_key(count), "").ok() && batch.Put("N", std::to_string(count)).ok());
    EXPECT_TRUE(database_->Write({}, &batch).ok());
  }
  is_finished = true;
}

// RocksDB's skip list makes 19,000 comparisons.
TEST_F(HashedMemtableTest, NeitherInsertionsNorAScanPastAHotKeyCompareItsEntries) {
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  rocksdb::get_perf_context()->Reset();
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(database_->Put({}, "hot", "value").ok());
  expect_scan({}, {{"hot", "value"}}, "", 1);
  EXPECT_LT(rocksdb::get_perf_context()->user_key_comparison_count, 100);
}

}  // namespace
}  // namespace tierq
