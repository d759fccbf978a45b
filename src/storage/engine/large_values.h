#pragma once

#include <rocksdb/db.h>

#include <array>
#include <atomic>
#include <deque>
#include <map>

#include "runtime/storage.h"
#include "storage/engine/cached_files.h"
#include "storage/engine/value_log.h"

namespace tierq {

// Keeps a database's large values in a `ValueLog`. Such a key has an empty placeholder in the default column family,
// and its extent in a second one. docs/developers/storage-format.md has the layout, and journal/044-large-values.md the
// reasons.
//
// `may_be_placeholder` and `read_value` run on any thread, `find_cached_value` and `forget_entries` on the event loop,
// and the other methods on one thread at a time: for each group, `stage_mutation` for its mutations, `prepare_commit`,
// the database's write, and `release_space` if all succeeded.
class LargeValues {
 public:
  static constexpr std::size_t kMinSize = 16 * kKiB;

  // For a value with a `WriteBatch::Bulk`. The padding to a block then at most doubles its space.
  static constexpr std::size_t kMinBulkSize = 2 * kKiB;

  static constexpr const char* kFamilyName = "extents";

  // Releases that a start repeats because they are not synced. More of them share each sync of a segment.
  static constexpr std::size_t kMaxUnsyncedReleaseCount = 4096;

  // Bounds the descriptors whatever the store's size.
  static constexpr std::size_t kMaxOpenSegmentCount = 128;

  // Takes ownership of `family`. `database` and `timers` outlive this object.
  LargeValues(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family, TimerQueue& timers)
      : database_(database),
        family_(family),
        log_(database.GetName(), segments_),
        cached_(log_.get_directory_file(), timers, kMaxOpenSegmentCount) {}

  // Call first. Discards uncommitted values, and resumes the releases that a crash interrupted. If the files may not
  // match the extents, it checks all of those and stores damage reports (`KeySpace::kDamageReport`).
  rocksdb::Status recover_state(bool is_new_store);

  // Replaces `recover_state` if nothing will be written, and changes no file.
  rocksdb::Status open_for_reading();

  // The values that `recover_state` has reported.
  [[nodiscard]] std::uint64_t get_damaged_count() const { return damaged_count_; }

  // If true, the value must be read through `read_value`.
  [[nodiscard]] bool may_be_placeholder(std::string_view key, std::string_view value) const {
    return value.empty() && may_have_extent(key);
  }

  rocksdb::Status read_value(std::string_view key, Bytes& value);

  // Returns no value if `key` is absent or damaged, or if reading it could wait for a device.
  std::optional<StoredValue> find_cached_value(std::string_view key, bool allows_file_range);

  // Call between a batch's commit and its callback.
  void forget_entries(const WriteBatch& batch);

  // Adds `mutation`, of any size, to `batch`.
  rocksdb::Status stage_mutation(rocksdb::WriteBatch& batch, const WriteBatch::Mutation& mutation);

  // Makes the staged values durable, and adds their extents to `batch`. Unless that stays empty, it gets a commit
  // number and must be written.
  rocksdb::Status prepare_commit(rocksdb::WriteBatch& batch);

  // Frees the space of up to `max_count` erased values. A later call repeats a release that fails.
  rocksdb::Status release_space(std::size_t max_count);

  // Whether a further group, even an empty one, would free more space.
  [[nodiscard]] bool has_unreleased_space() const { return !erased_.empty() && !is_release_stalled_; }

  // See `ValueLog::check_next_segments`. Call between groups.
  bool check_next_segments() { return log_.check_next_segments(); }

 private:
  // What the column family holds for a large value.
  struct Entry {
    Extent extent;
    Bytes trailer;  // The part of the value after its bulk.
  };

  rocksdb::Status read_entry(const rocksdb::ReadOptions& options, std::string_view key, Entry& entry);

  // Returns null if the entry is absent or not cached. The pointer is valid until the next call.
  const Entry* find_entry(std::string_view key);

  static std::uint8_t get_first_byte(std::string_view key) { return key.empty() ? 0 : key.front(); }
  [[nodiscard]] bool may_have_extent(std::string_view key) const { return has_extents_[get_first_byte(key)]; }

  using EntryVisitor = absl::FunctionRef<rocksdb::Status(std::string_view key, std::string_view value)>;
  rocksdb::Status scan_family(const Bytes& begin, const Bytes& end, EntryVisitor visit_entry);
  rocksdb::Status load_segment_table();
  rocksdb::Status check_extents(bool is_new_store);
  rocksdb::Status drop_extent(rocksdb::WriteBatch& batch, const Bytes& key);
  rocksdb::Status drop_extents(rocksdb::WriteBatch& batch, const Bytes& begin, const Bytes& end);
  rocksdb::Status sync_releases();

  rocksdb::DB& database_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> family_;
  SegmentTable segments_;
  ValueLog log_;
  CachedFiles cached_;
  absl::flat_hash_map<Bytes, Entry> recent_entries_;  // Of the keys that were read lately.

  // By a key's first byte. Key spaces without large values are spared the lookup of an extent in every mutation.
  std::array<std::atomic<bool>, 256> has_extents_{};

  std::uint64_t commit_number_ = 0;
  std::uint64_t erasure_commit_number_ = 0;  // No entry of `erased_` is from a later commit.
  std::uint64_t release_mark_ = 0;
  std::uint64_t damaged_count_ = 0;

  std::vector<Extent> dropped_;                   // By the current group.
  std::map<Bytes, std::optional<Entry>> staged_;  // The current group's changes, by key.
  std::optional<Extent> last_appended_;           // In the current group.
  std::deque<Extent> erased_;                     // Their space is not free yet.
  bool is_release_stalled_ = false;               // The last group freed nothing, so an empty one would not either.

  // By segment. Their space is free, but their entries stay until that is durable.
  std::map<std::uint32_t, std::vector<Extent>> unsynced_releases_;
  std::size_t unsynced_release_count_ = 0;

  std::vector<Extent> released_;  // Their space is durably free, and the next group deletes their entries.
};

}  // namespace tierq
