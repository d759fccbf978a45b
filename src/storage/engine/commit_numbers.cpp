#include "storage/engine/commit_numbers.h"

#include <algorithm>

#include "base/codec.h"

namespace tierq {
namespace {

constexpr const char* kNumberKey = "N";

// The default handler fails at any mutation of a second column family.
struct NumberFinder final : rocksdb::WriteBatch::Handler {
  rocksdb::Status PutCF(std::uint32_t family_id, const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    if (family_id != 0 && key == kNumberKey) number = wire::decode<std::uint64_t>(value.ToStringView()).value_or(0);
    return rocksdb::Status::OK();
  }
  rocksdb::Status DeleteCF(std::uint32_t /*family_id*/, const rocksdb::Slice& /*key*/) override {
    return rocksdb::Status::OK();
  }
  rocksdb::Status DeleteRangeCF(std::uint32_t /*family_id*/, const rocksdb::Slice& /*begin*/,
                                const rocksdb::Slice& /*end*/) override {
    return rocksdb::Status::OK();
  }

  std::uint64_t number = 0;
};

}  // namespace

rocksdb::Status stage_commit_number(rocksdb::WriteBatch& batch, rocksdb::ColumnFamilyHandle* family,
                                    std::uint64_t number) {
  return batch.Put(family, kNumberKey, wire::encode(number));
}

rocksdb::Status load_commit_number(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family, std::uint64_t& number) {
  number = 0;
  Bytes encoded;
  const rocksdb::Status status = database.Get({}, family, kNumberKey, &encoded);
  if (!status.ok()) return status.IsNotFound() ? rocksdb::Status::OK() : status;
  number = wire::decode<std::uint64_t>(encoded).value_or(0);
  return number > 0 ? rocksdb::Status::OK() : rocksdb::Status::Corruption("the commit number is malformed");
}

CommitGapFilter::WalProcessingOption CommitGapFilter::LogRecord(const rocksdb::WriteBatch& batch,
                                                                rocksdb::WriteBatch* /*new_batch*/,
                                                                bool* /*batch_changed*/) const {
  NumberFinder finder;
  if (!batch.Iterate(&finder).ok()) return WalProcessingOption::kCorruptedRecord;
  has_found_gap_ = finder.number > last_number_ + 1;
  last_number_ = std::max(last_number_, finder.number);
  return has_found_gap_ ? WalProcessingOption::kStopReplay : WalProcessingOption::kContinueProcessing;
}

}  // namespace tierq
