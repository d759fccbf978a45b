#include "control/client/feed.h"

#include <fmt/format.h>

namespace tierq {
namespace {

// A delta of any size is kept until this many bytes of deltas follow it, so a large change sends no reader to a
// snapshot.
constexpr std::size_t kRetainedSize = kMiB;

constexpr std::size_t kChunkSize = 128 * kKiB;

constexpr std::size_t kMaxSnapshotSize = 256 * kMiB;
constexpr Duration kSnapshotRetention = 10s;

// A download without progress for this long gives way to an older snapshot from another source.
constexpr Duration kDownloadTimeout = 1s;

}  // namespace

FeedSource::FeedSource(Runtime& runtime, std::function<Bytes()> encode_snapshot)
    : runtime_(runtime),
      encode_snapshot_(std::move(encode_snapshot)),
      snapshot_expiry_(runtime.get_timers(), [this] { snapshot_.reset(); }) {}

void FeedSource::append_delta(std::uint64_t cluster_id, std::uint64_t version, Bytes delta) {
  history_.cluster_id = cluster_id;
  history_.version = version;
  deltas_size_ += sizeof(Bytes) + delta.size();
  deltas_.push_back(std::move(delta));
  while (deltas_size_ - sizeof(Bytes) - deltas_.front().size() >= kRetainedSize) {
    deltas_size_ -= sizeof(Bytes) + deltas_.front().size();
    deltas_.pop_front();
  }
}

void FeedSource::reset_to_version(std::uint64_t cluster_id, std::uint64_t version) {
  history_.cluster_id = cluster_id;
  history_.version = version;
  deltas_.clear();
  deltas_size_ = 0;
  snapshot_.reset();
}

Result<FeedUpdate> FeedSource::read_update(const FeedCursor& cursor, std::optional<std::uint64_t> attachment_version) {
  if (!error_.ok()) return error_;
  if (history_.is_foreign(cursor)) {
    return absl::FailedPreconditionError(
        fmt::format("the reader belongs to cluster {:016x}, not to {:016x}", cursor.cluster_id, history_.cluster_id));
  }
  if (history_.has_other_incarnation(cursor) || (cursor.version <= history_.version && !history_.contains(cursor))) {
    return absl::DataLossError(
        fmt::format("the reader has another value for version {}, so a state has been rolled back", cursor.version));
  }
  FeedUpdate update{
      .cluster_id = history_.cluster_id, .latest_version = history_.version, .first_delta_version = cursor.version + 1};
  if (attachment_version && *attachment_version < attachment_.version && cursor.version <= history_.version)
    update.attachment = attachment_;
  if (cursor.version >= history_.version) return update;
  if (needs_snapshot(cursor)) {
    update.chunk = read_chunk(cursor);
    update.lineage = history_.lineage;
    return update;
  }
  update.lineage = history_.lineage.get_suffix(cursor.version);
  std::size_t size = 0;
  for (std::size_t index = deltas_.size() - (history_.version - cursor.version);
       index < deltas_.size() && size < kChunkSize; ++index) {
    update.deltas.push_back(deltas_[index]);
    size += deltas_[index].size();
  }
  return update;
}

FeedUpdate FeedSource::make_full_update() const {
  Bytes snapshot = encode_snapshot_();
  const std::uint64_t total_size = snapshot.size();
  return {.cluster_id = history_.cluster_id,
          .latest_version = history_.version,
          .chunk = SnapshotChunk{.version = history_.version, .total_size = total_size, .data = std::move(snapshot)},
          .lineage = history_.lineage,
          .attachment = attachment_.version > 0 ? std::optional(attachment_) : std::nullopt};
}

// The snapshot is kept while the deltas after it are, so that a stream of changes does not restart its downloads.
SnapshotChunk FeedSource::read_chunk(const FeedCursor& cursor) {
  if (!snapshot_ || history_.version - snapshot_version_ > deltas_.size()) {
    snapshot_ = encode_snapshot_();
    snapshot_version_ = history_.version;
  }
  snapshot_expiry_.start_at(runtime_.now() + kSnapshotRetention);
  const bool continues = cursor.snapshot_version == snapshot_version_ && cursor.snapshot_offset < snapshot_->size();
  const std::uint64_t offset = continues ? cursor.snapshot_offset : 0;
  return {snapshot_version_, snapshot_->size(), offset, snapshot_->substr(offset, kChunkSize)};
}

bool FeedReader::is_acceptable(const FeedUpdate& update) const {
  const FeedHistory history{update.cluster_id, update.latest_version, update.lineage};
  if (prepared_) return history.continues(cursor_, *prepared_);
  return history.contains(cursor_) || (update.chunk && !history.is_foreign(cursor_) && history.starts_after(cursor_));
}

bool FeedReader::apply_update(const FeedUpdate& update) {
  if (!is_acceptable(update)) return false;
  if (update.attachment && update.attachment->version > attachment_.version) attachment_ = *update.attachment;
  const std::uint64_t previous_version = cursor_.version;
  bool advanced = update.chunk && apply_chunk(*update.chunk);
  for (std::size_t index = 0; index < update.deltas.size(); ++index) {
    if (update.first_delta_version + index != cursor_.version + 1) continue;
    if (!sink_.apply_delta(update.deltas[index])) break;
    ++cursor_.version;
    advanced = true;
  }
  if (advanced) cursor_.cluster_id = update.cluster_id;
  if (cursor_.version != previous_version) {
    if (update.chunk) lineage_ = {};
    lineage_.extend(update.lineage, cursor_.version);
    lineage_.trim_terms(sink_.get_common_version());
    cursor_.term_id = lineage_.get_term_id(cursor_.version);
    cursor_.incarnation_id = lineage_.get_incarnation_id();
  }
  if (cursor_.snapshot_version <= cursor_.version) discard_download();
  return advanced;
}

// Every source encodes a version identically, so a download may continue at another one.
bool FeedReader::apply_chunk(const SnapshotChunk& chunk) {
  if (chunk.version <= cursor_.version || chunk.total_size > kMaxSnapshotSize || chunk.data.empty()) return false;
  if (chunk.version != cursor_.snapshot_version) {
    const bool is_preferred =
        chunk.version > cursor_.snapshot_version || runtime_.now() - last_chunk_time_ > kDownloadTimeout;
    if (chunk.offset != 0 || !is_preferred) return false;
    discard_download();
    cursor_.snapshot_version = chunk.version;
    download_.reserve(chunk.total_size);
  }
  if (chunk.offset != download_.size()) return false;
  download_ += chunk.data;
  cursor_.snapshot_offset = download_.size();
  last_chunk_time_ = runtime_.now();
  if (download_.size() < chunk.total_size) return true;
  const bool is_applied = sink_.apply_snapshot(download_);
  if (is_applied) cursor_.version = chunk.version;
  discard_download();
  return is_applied;
}

void FeedReader::discard_download() {
  Bytes().swap(download_);
  cursor_.snapshot_version = cursor_.snapshot_offset = 0;
}

}  // namespace tierq
