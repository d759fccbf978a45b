#include "storage/engine/large_values.h"

#include <rocksdb/snapshot.h>

#include <algorithm>
#include <limits>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "storage/engine/commit_numbers.h"
#include "storage/engine/nonblocking_reads.h"

namespace tierq {
namespace {

// The keys of the column family that hold an extent. That of a live key is followed by its trailer.
constexpr char kErasedPrefix = 'E';    // Followed by an extent whose space may not be free yet.
constexpr char kLivePrefix = 'L';      // Followed by the key of a large value.
constexpr const char* kTailKey = "T";  // The last extent of the log.

constexpr char kSummaryPrefix = 'S';  // Followed by a segment. Holds a `SegmentSummary`.

constexpr std::size_t kMaxReportBatchSize = 4096;

// Just fits 8,191 slots. A full table starts over, and its hot keys are back after one miss each.
constexpr std::size_t kMaxRecentEntryCount = 7000;

Bytes make_live_key(std::string_view key) { return kLivePrefix + Bytes(key); }

Bytes make_erased_key(Extent extent) { return kErasedPrefix + wire::encode(extent); }

rocksdb::ReadOptions make_scan_options() {
  rocksdb::ReadOptions options;
  options.ignore_range_deletions = true;  // This family has none, and RocksDB 7.8 would drop read errors.
  return options;
}

void keep_first_error(rocksdb::Status& status, const rocksdb::Status& next) {
  if (status.ok()) status = next;
}

rocksdb::Status decode_extent(std::string_view encoded, Extent& extent) {
  const std::optional<Extent> decoded = wire::decode<Extent>(encoded);
  extent = decoded.value_or(Extent{});
  return decoded ? rocksdb::Status::OK() : rocksdb::Status::Corruption("an extent is malformed");
}

}  // namespace

rocksdb::Status LargeValues::scan_family(const Bytes& begin, const Bytes& end, EntryVisitor visit_entry) {
  const rocksdb::Slice upper_bound(end);
  rocksdb::ReadOptions options = make_scan_options();
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options, family_.get()));
  for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
    rocksdb::Status status = visit_entry(iterator->key().ToStringView(), iterator->value().ToStringView());
    if (!status.ok()) return status;
  }
  return iterator->status();
}

rocksdb::Status LargeValues::open_for_reading() {
  if (rocksdb::Status status = log_.open_directory(); !status.ok()) return status;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(make_scan_options(), family_.get()));
  for (std::size_t byte = 0; byte < has_extents_.size(); ++byte) {
    iterator->Seek(make_live_key(Bytes(byte == 0 ? 0 : 1, static_cast<char>(byte))));
    if (!iterator->status().ok()) return iterator->status();
    if (!iterator->Valid() || iterator->key()[0] != kLivePrefix) break;
    byte = get_first_byte(iterator->key().ToStringView().substr(1));
    has_extents_[byte] = true;
  }
  return rocksdb::Status::OK();
}

rocksdb::Status LargeValues::recover_state(bool is_new_store) {
  if (rocksdb::Status status = open_for_reading(); !status.ok()) return status;
  rocksdb::Status status = scan_family(
      {kErasedPrefix}, {kErasedPrefix + 1},
      [&](std::string_view /*key*/, std::string_view value) { return decode_extent(value, erased_.emplace_back()); });
  if (status.ok()) status = load_commit_number(database_, family_.get(), commit_number_);
  if (status.ok()) status = load_segment_table();
  if (!status.ok()) return status;

  // A store of format 1 or 2 has no release mark, and gets its summaries here.
  release_mark_ = log_.load_release_mark().value_or(std::numeric_limits<std::uint64_t>::max());
  if (release_mark_ > commit_number_ || !log_.has_all_segments()) status = check_extents(is_new_store);
  if (!status.ok()) return status;
  if (!erased_.empty()) erasure_commit_number_ = commit_number_;

  Bytes encoded;
  Extent last;
  status = database_.Get({}, family_.get(), kTailKey, &encoded);
  if (status.ok()) status = decode_extent(encoded, last);
  return status.ok() || status.IsNotFound() ? log_.recover_segments(last) : status;
}

rocksdb::Status LargeValues::load_segment_table() {
  return scan_family({kSummaryPrefix}, {kSummaryPrefix + 1}, [&](std::string_view key, std::string_view value) {
    const std::optional<std::uint32_t> segment = wire::decode<std::uint32_t>(key.substr(1));
    const std::optional<SegmentSummary> summary = wire::decode<SegmentSummary>(value);
    if (!segment || !summary) return rocksdb::Status::Corruption("a segment's summary is malformed");
    segments_.load_summary(*segment, *summary);
    return rocksdb::Status::OK();
  });
}

// The summaries and the release mark change last, so a start that is interrupted here repeats the check.
rocksdb::Status LargeValues::check_extents(bool is_new_store) {
  rocksdb::WriteBatch batch;
  segments_.remove_all_values();
  rocksdb::Status status =
      scan_family({kLivePrefix}, {kLivePrefix + 1}, [&](std::string_view key, std::string_view value) {
        Extent extent;
        rocksdb::Status result = decode_extent(value.substr(0, wire::get_encoded_size(extent)), extent);
        if (!result.ok()) return result;
        const bool is_intact = log_.has_value(extent);
        segments_.add_value(extent, is_intact);
        if (is_intact) return result;
        result = batch.Put(make_storage_key(KeySpace::kDamageReport, key.substr(1)), "");
        if (++damaged_count_ % kMaxReportBatchSize != 0) return result;
        keep_first_error(result, database_.Write({}, &batch));
        batch.Clear();
        return result;
      });
  if (status.ok() && !is_new_store) status = batch.Put(make_storage_key(KeySpace::kDamageReport), "");
  if (status.ok()) status = prepare_commit(batch);
  rocksdb::WriteOptions options;
  options.sync = true;
  if (status.ok() && batch.Count() > 0) status = database_.Write(options, &batch);
  release_mark_ = commit_number_;
  return status.ok() ? log_.save_release_mark(release_mark_) : status;
}

rocksdb::Status LargeValues::read_entry(const rocksdb::ReadOptions& options, std::string_view key, Entry& entry) {
  Bytes& encoded = entry.trailer;
  rocksdb::Status status = database_.Get(options, family_.get(), make_live_key(key), &encoded);
  if (!status.ok()) return status;
  const std::size_t extent_size = wire::get_encoded_size(entry.extent);
  status = decode_extent(std::string_view(encoded).substr(0, extent_size), entry.extent);
  encoded.erase(0, extent_size);
  return status;
}

// The writer frees an erased extent without waiting for its readers. So a failed read counts only if the key still has
// that extent, which is never reused.
rocksdb::Status LargeValues::read_value(std::string_view key, Bytes& value) {
  std::optional<Extent> failed_extent;
  for (rocksdb::Status failure;;) {
    rocksdb::ManagedSnapshot snapshot(&database_);
    rocksdb::ReadOptions options;
    options.snapshot = snapshot.snapshot();
    Entry entry;
    rocksdb::Status status = read_entry(options, key, entry);
    // The value is really empty, or a write has replaced the placeholder that the caller saw.
    if (status.IsNotFound()) return database_.Get(options, key, &value);
    if (!status.ok()) return status;
    if (entry.extent == failed_extent) return failure;
    value.reserve(entry.extent.size + entry.trailer.size());
    failure = log_.read_value(entry.extent, value);
    value.append(entry.trailer);
    if (failure.ok()) return failure;
    failed_extent = entry.extent;
  }
}

const LargeValues::Entry* LargeValues::find_entry(std::string_view key) {
  if (!may_have_extent(key)) return nullptr;
  const auto recent = recent_entries_.find(absl::string_view(key.data(), key.size()));
  if (recent != recent_entries_.end()) return &recent->second;
  Entry entry;
  if (!read_entry({}, key, entry).ok()) return nullptr;
  if (recent_entries_.size() == kMaxRecentEntryCount) recent_entries_.clear();
  return &recent_entries_.emplace(key, std::move(entry)).first->second;
}

void LargeValues::forget_entries(const WriteBatch& batch) {
  for (const WriteBatch::Mutation& mutation : batch.mutations) {
    if (mutation.kind != WriteBatch::Kind::kEraseRange) {
      if (may_have_extent(mutation.key)) recent_entries_.erase(mutation.key);
    } else if (may_have_extent(mutation.key) || get_first_byte(mutation.key) != get_first_byte(mutation.value)) {
      recent_entries_.clear();
    }
  }
}

// An empty value may be the placeholder of an entry that is not cached.
std::optional<StoredValue> LargeValues::find_cached_value(std::string_view key, bool allows_file_range) {
  const NonblockingReadScope scope;
  StoredValue value;
  const Entry* entry = find_entry(key);
  if (entry == nullptr) {
    if (!database_.Get({}, key, &value.bytes).ok() || value.bytes.empty()) return std::nullopt;
    return value;
  }
  const Extent extent = entry->extent;
  std::optional<SharedView> range =
      cached_.find_file_range(ValueLog::get_file_name(extent.segment), extent.offset, extent.size);
  if (!range) return std::nullopt;
  if (allows_file_range && range->file && !entry->trailer.empty() && extent.size >= kMinGatheredSize)
    return StoredValue{std::move(*range), entry->trailer};
  value.bytes.reserve(extent.size + entry->trailer.size());
  range->append_to(value.bytes);
  if (compute_crc32c(value.bytes) != extent.checksum) return std::nullopt;
  value.bytes.append(entry->trailer);
  return value;
}

rocksdb::Status LargeValues::drop_extent(rocksdb::WriteBatch& batch, const Bytes& key) {
  if (!may_have_extent(key)) return rocksdb::Status::OK();
  std::optional<Entry> entry;
  if (const auto staged = staged_.find(key); staged != staged_.end()) {
    entry = staged->second;
  } else if (rocksdb::Status status = read_entry({}, key, entry.emplace()); !status.ok()) {
    return status.IsNotFound() ? rocksdb::Status::OK() : status;
  }
  if (!entry) return rocksdb::Status::OK();
  staged_[key] = std::nullopt;
  dropped_.push_back(entry->extent);
  return batch.Put(family_.get(), make_erased_key(entry->extent), wire::encode(entry->extent));
}

rocksdb::Status LargeValues::drop_extents(rocksdb::WriteBatch& batch, const Bytes& begin, const Bytes& end) {
  rocksdb::Status status;
  for (auto staged = staged_.lower_bound(begin); staged != staged_.end() && staged->first < end; ++staged) {
    keep_first_error(status, drop_extent(batch, staged->first));
  }
  if (!status.ok()) return status;
  return scan_family(make_live_key(begin), make_live_key(end), [&](std::string_view key, std::string_view /*value*/) {
    return drop_extent(batch, Bytes(key.substr(1)));
  });
}

rocksdb::Status LargeValues::stage_mutation(rocksdb::WriteBatch& batch, const WriteBatch::Mutation& mutation) {
  const auto& [kind, key, value, bulk] = mutation;
  if (kind == WriteBatch::Kind::kEraseRange) {
    // RocksDB fails the whole write for a range that ends before it begins.
    if (key >= value) return rocksdb::Status::OK();
    const rocksdb::Status status = drop_extents(batch, key, value);
    return status.ok() ? batch.DeleteRange(key, value) : status;
  }
  if (rocksdb::Status status = drop_extent(batch, key); !status.ok()) return status;
  if (kind == WriteBatch::Kind::kErase) return batch.Delete(key);
  if (bulk ? bulk->size < kMinBulkSize : value.size() < kMinSize) return batch.Put(key, value);

  const std::string_view data = std::string_view(value).substr(0, bulk ? bulk->size : value.size());
  Extent& extent = last_appended_.emplace();
  rocksdb::Status status = log_.append_value(data, bulk ? bulk->checksum : compute_crc32c(data), extent);
  if (!status.ok()) return status;
  segments_.add_value(extent);
  has_extents_[get_first_byte(key)] = true;
  staged_[key] = {extent, value.substr(data.size())};
  return batch.Put(key, "");
}

rocksdb::Status LargeValues::prepare_commit(rocksdb::WriteBatch& batch) {
  rocksdb::Status status;
  for (const auto& [key, entry] : std::exchange(staged_, {})) {
    keep_first_error(status,
                     entry ? batch.Put(family_.get(), make_live_key(key), wire::encode(entry->extent) + entry->trailer)
                           : batch.Delete(family_.get(), make_live_key(key)));
  }
  for (const Extent extent : std::exchange(released_, {})) {
    keep_first_error(status, batch.Delete(family_.get(), make_erased_key(extent)));
  }
  if (const std::optional<Extent> last = std::exchange(last_appended_, std::nullopt)) {
    keep_first_error(status, batch.Put(family_.get(), kTailKey, wire::encode(*last)));
    keep_first_error(status, log_.sync_values());
  }
  // Not earlier: an append may remove a segment without values, which must wait until their erasure is committed.
  for (const Extent extent : std::exchange(dropped_, {})) {
    segments_.remove_value(extent);
    erased_.push_back(extent);
    erasure_commit_number_ = commit_number_ + 1;
  }
  for (const std::uint32_t segment : segments_.take_changed_segments()) {
    const Bytes key = kSummaryPrefix + wire::encode(segment);
    const auto entry = segments_.get_summaries().find(segment);
    keep_first_error(status, entry == segments_.get_summaries().end()
                                 ? batch.Delete(family_.get(), key)
                                 : batch.Put(family_.get(), key, wire::encode(entry->second)));
  }
  if (batch.Count() > 0) keep_first_error(status, stage_commit_number(batch, family_.get(), ++commit_number_));
  return status;
}

rocksdb::Status LargeValues::release_space(std::size_t max_count) {
  if (erased_.empty()) return rocksdb::Status::OK();
  rocksdb::Status status;
  is_release_stalled_ = true;
  if (release_mark_ < erasure_commit_number_) {
    status = log_.save_release_mark(erasure_commit_number_);
    if (!status.ok()) return status;
    release_mark_ = erasure_commit_number_;
  }
  for (std::size_t count = std::min(max_count, erased_.size()); count > 0; --count) {
    const Extent extent = erased_.front();
    erased_.pop_front();
    if (const rocksdb::Status released = log_.release_value(extent); !released.ok()) {
      keep_first_error(status, released);
      erased_.push_back(extent);
      continue;
    }
    is_release_stalled_ = false;
    unsynced_releases_[extent.segment].push_back(extent);
    ++unsynced_release_count_;
  }
  keep_first_error(status, sync_releases());
  return status;
}

rocksdb::Status LargeValues::sync_releases() {
  while (unsynced_release_count_ > kMaxUnsyncedReleaseCount) {
    const auto largest = unsynced_releases_.extract(
        std::ranges::max_element(unsynced_releases_, {}, [](const auto& entry) { return entry.second.size(); }));
    const std::vector<Extent>& extents = largest.mapped();
    unsynced_release_count_ -= extents.size();
    if (rocksdb::Status status = log_.sync_releases(largest.key()); !status.ok()) {
      erased_.insert(erased_.end(), extents.begin(), extents.end());
      is_release_stalled_ = true;
      return status;
    }
    released_.insert(released_.end(), extents.begin(), extents.end());
  }
  return rocksdb::Status::OK();
}

}  // namespace tierq
