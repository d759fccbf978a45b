#include "storage/engine/deletion_runs.h"

#include <algorithm>

namespace tierq {
namespace {

// Stepping over this many markers costs about as much as listing a hundred keys.
constexpr std::size_t kMaxRunLength = 4096;

class RunDetector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit RunDetector(std::string key_spaces) : key_spaces_(std::move(key_spaces)) {}

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/, rocksdb::EntryType type,
                             rocksdb::SequenceNumber /*sequence*/, std::uint64_t /*file_size*/) override {
    const bool is_marker = type == rocksdb::kEntryDelete && !key.empty() && std::ranges::count(key_spaces_, key[0]) > 0;
    run_length_ = is_marker ? run_length_ + 1 : 0;
    has_long_run_ = has_long_run_ || run_length_ > kMaxRunLength;
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return rocksdb::Status::OK(); }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  [[nodiscard]] const char* Name() const override { return "tierq.DeletionRunDetector"; }
  [[nodiscard]] bool NeedCompact() const override { return has_long_run_; }

 private:
  std::string key_spaces_;
  std::size_t run_length_ = 0;
  bool has_long_run_ = false;
};

class RunDetectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit RunDetectorFactory(std::string key_spaces) : key_spaces_(std::move(key_spaces)) {}

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new RunDetector(key_spaces_);
  }
  [[nodiscard]] const char* Name() const override { return "tierq.DeletionRunDetector"; }

 private:
  std::string key_spaces_;
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_deletion_run_detector(std::string key_spaces) {
  return std::make_shared<RunDetectorFactory>(std::move(key_spaces));
}

}  // namespace tierq
