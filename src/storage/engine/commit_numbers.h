#pragma once

#include <rocksdb/db.h>
#include <rocksdb/wal_filter.h>

#include <cstdint>

// Each batch stores its number, counted from 1, in the column family of the extents.
namespace tierq {

rocksdb::Status stage_commit_number(rocksdb::WriteBatch& batch, rocksdb::ColumnFamilyHandle* family,
                                    std::uint64_t number);

// Yields 0 if no batch had a number.
rocksdb::Status load_commit_number(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family, std::uint64_t& number);

// Ends the replay of RocksDB's logs at the first batch whose predecessor is missing, so the recovered state is one that
// the store once had. RocksDB itself does not notice a missing or truncated log, or a table that its MANIFEST lost.
class CommitGapFilter final : public rocksdb::WalFilter {
 public:
  // `flushed_number` is that of the last batch in the tables.
  explicit CommitGapFilter(std::uint64_t flushed_number) : last_number_(flushed_number) {}

  WalProcessingOption LogRecord(const rocksdb::WriteBatch& batch, rocksdb::WriteBatch* new_batch,
                                bool* batch_changed) const override;
  [[nodiscard]] const char* Name() const override { return "TierqCommitGapFilter"; }

  [[nodiscard]] bool has_found_gap() const { return has_found_gap_; }

 private:
  mutable std::uint64_t last_number_;
  mutable bool has_found_gap_ = false;
};

}  // namespace tierq
