#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "runtime/runtime.h"

// Replicates a versioned value, such as the cluster map, as deltas. A reader that is too far behind gets a snapshot in
// chunks instead.
namespace tierq {

// What a reader has.
struct FeedCursor {
  std::uint64_t cluster_id = 0;  // 0 until the first update.
  std::uint64_t version = 0;
  std::uint64_t snapshot_version = 0;  // Of the snapshot that is being downloaded.
  std::uint64_t snapshot_offset = 0;
};

struct SnapshotChunk {
  std::uint64_t version = 0;
  std::uint64_t total_size = 0;
  std::uint64_t offset = 0;
  Bytes data;
};

// The next step from a cursor towards `latest_version`: deltas, a chunk, or neither if the reader is current.
struct FeedUpdate {
  std::uint64_t cluster_id = 0;
  std::uint64_t latest_version = 0;
  std::uint64_t first_delta_version = 0;
  std::vector<Bytes> deltas;
  std::optional<SnapshotChunk> chunk;
};

// Keeps the most recent deltas, and serves readers.
class FeedSource {
 public:
  // `encode_snapshot` encodes the value at the latest version.
  FeedSource(Runtime& runtime, std::function<Bytes()> encode_snapshot);

  // Records the delta from `version` - 1.
  void append_delta(std::uint64_t cluster_id, std::uint64_t version, Bytes delta);

  // Records that the value was replaced as a whole.
  void reset_to_version(std::uint64_t cluster_id, std::uint64_t version);

  [[nodiscard]] std::uint64_t get_version() const { return version_; }

  // True if the deltas after `cursor` are no longer kept.
  [[nodiscard]] bool needs_snapshot(const FeedCursor& cursor) const {
    return cursor.version < version_ - deltas_.size();
  }

  // Fails with kFailedPrecondition if the reader belongs to another cluster.
  Result<FeedUpdate> read_update(const FeedCursor& cursor);

 private:
  SnapshotChunk read_chunk(const FeedCursor& cursor);

  Runtime& runtime_;
  std::function<Bytes()> encode_snapshot_;
  std::uint64_t cluster_id_ = 0;
  std::uint64_t version_ = 0;
  std::deque<Bytes> deltas_;  // The last one leads to `version_`.
  std::size_t deltas_size_ = 0;
  std::optional<Bytes> snapshot_;
  std::uint64_t snapshot_version_ = 0;
  Timer snapshot_expiry_;
};

// The value of a `FeedReader`. The methods return false, and change nothing, if their input is malformed.
class FeedSink {
 public:
  virtual ~FeedSink() = default;

  virtual bool apply_delta(std::string_view delta) = 0;
  virtual bool apply_snapshot(std::string_view snapshot) = 0;
};

// Applies updates from any number of sources, in any order. The version never decreases.
class FeedReader {
 public:
  FeedReader(Runtime& runtime, FeedSink& sink) : runtime_(runtime), sink_(sink) {}

  [[nodiscard]] const FeedCursor& get_cursor() const { return cursor_; }

  // Returns true if the cursor advanced.
  bool apply_update(const FeedUpdate& update);

 private:
  bool apply_chunk(const SnapshotChunk& chunk);
  void discard_download();

  Runtime& runtime_;
  FeedSink& sink_;
  FeedCursor cursor_;
  Bytes download_;
  TimePoint last_chunk_time_;
};

}  // namespace tierq
