#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <algorithm>
#include <atomic>

#include "base/types.h"

namespace tierq {

// A database's block cache, whose capacity follows the size of the live tables. RocksDB leaves the blocks of a deleted
// table in the cache until it is full, so a fixed capacity fills with them (journal/150-soak-growth.md).
class BlockCache final : public rocksdb::EventListener {
 public:
  explicit BlockCache(std::size_t max_capacity)
      : max_capacity_(max_capacity), cache_(rocksdb::NewLRUCache(max_capacity, /*num_shard_bits=*/0)) {}

  [[nodiscard]] const std::shared_ptr<rocksdb::Cache>& get_cache() const { return cache_; }

  // Of the live tables, as of the last flush, compaction or call of `measure_tables`.
  [[nodiscard]] std::uint64_t get_table_bytes() const { return table_bytes_; }

  void measure_tables(rocksdb::DB& database) {
    std::uint64_t table_bytes = 0;
    if (database.GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes))
      table_bytes_ = table_bytes;
  }

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*job*/) override {
    update_capacity(*database);
  }
  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& /*job*/) override {
    update_capacity(*database);
  }

 private:
  // The margin is for the allocator's rounding and the cache's metadata, which count against the capacity.
  void update_capacity(rocksdb::DB& database) {
    measure_tables(database);
    cache_->SetCapacity(std::min(max_capacity_, get_table_bytes() * 3 / 2));
  }

  std::size_t max_capacity_;
  std::shared_ptr<rocksdb::Cache> cache_;
  std::atomic<std::uint64_t> table_bytes_ = 0;
};

}  // namespace tierq
