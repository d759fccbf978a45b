#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "control/client/lineage.h"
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
  std::uint64_t term_id = 0;  // Of `version`.

  wire::Format4Marker format4_marker;
  std::optional<std::uint64_t>
      incarnation_id;  // Of `version`. No value before the first update, or from version 0.6.0.

  // True until the reader has a version of `prepared`, or of a later incarnation.
  [[nodiscard]] bool precedes(const PreparedIncarnation& prepared) const {
    return version < prepared.first_version && incarnation_id != prepared.id;
  }
};

// The versions that led to one copy of the value.
struct FeedHistory {
  [[nodiscard]] FeedCursor get_cursor() const {
    return {.cluster_id = cluster_id,
            .version = version,
            .term_id = lineage.get_term_id(version),
            .incarnation_id = version > 0 ? std::optional(lineage.get_incarnation_id()) : std::nullopt};
  }

  [[nodiscard]] bool is_foreign(const FeedCursor& cursor) const {
    return cursor.cluster_id != 0 && cluster_id != 0 && cursor.cluster_id != cluster_id;
  }

  // An ancestor can differ in its id alone, because earlier releases trim that of a recovery before format 4.
  [[nodiscard]] bool has_other_incarnation(const FeedCursor& cursor) const {
    return cursor.incarnation_id && *cursor.incarnation_id != lineage.get_incarnation_id() && !contains(cursor);
  }

  // True if the lineage does not reach back to `cursor`, so that nothing shows whether that is an ancestor.
  [[nodiscard]] bool starts_after(const FeedCursor& cursor) const {
    return cursor.version > 0 && !lineage.terms.empty() && cursor.version < lineage.terms.front().first_version;
  }

  // True if the copy is known to have everything that the reader at `cursor` has.
  [[nodiscard]] bool contains(const FeedCursor& cursor) const {
    return !is_foreign(cursor) && cursor.version <= version && !starts_after(cursor) &&
           !lineage.has_conflict(cursor.version, cursor.term_id);
  }

  // As `contains`, but also true for a version that a recovery has found in the history that it selected.
  [[nodiscard]] bool descends_from(const FeedCursor& cursor) const {
    return contains(cursor) || (!is_foreign(cursor) && starts_after(cursor) && cursor.term_id != 0 &&
                                Lineage{lineage.earlier_terms}.get_term_id(cursor.version) == cursor.term_id);
  }

  // True if a node at `cursor` may store this copy, given the last incarnation that it has prepared.
  [[nodiscard]] bool continues(const FeedCursor& cursor, const PreparedIncarnation& prepared) const {
    return cursor.precedes(prepared) ? lineage.get_incarnation_id() == prepared.id : contains(cursor);
  }

  std::uint64_t cluster_id = 0;
  std::uint64_t version = 0;
  Lineage lineage;
};

struct SnapshotChunk {
  std::uint64_t version = 0;
  std::uint64_t total_size = 0;
  std::uint64_t offset = 0;
  Bytes data;
};

// A part of the value that is sent whole, beside the deltas, and only to the readers that ask for it. Processes that do
// not know it can therefore read and serve the same feed.
struct FeedAttachment {
  std::uint64_t version = 0;  // A version of the feed that has this `data`, or 0 if there is no attachment.
  Bytes data;
};

// The next step from a cursor towards `latest_version`: deltas, a chunk, or neither if the reader is current.
struct FeedUpdate {
  std::uint64_t cluster_id = 0;
  std::uint64_t latest_version = 0;
  std::uint64_t first_delta_version = 0;
  std::vector<Bytes> deltas;
  std::optional<SnapshotChunk> chunk;
  Lineage lineage;                           // Whole with a chunk, and otherwise from the cursor's version on.
  std::optional<FeedAttachment> attachment;  // That of `latest_version`, if the reader's may be older.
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

  // Call after each change, before the next read.
  void set_lineage(Lineage lineage) { history_.lineage = std::move(lineage); }

  void set_attachment(FeedAttachment attachment) { attachment_ = std::move(attachment); }
  [[nodiscard]] const FeedAttachment& get_attachment() const { return attachment_; }

  // Every read fails with `error` unless it is OK.
  void set_error(Status error) { error_ = std::move(error); }

  [[nodiscard]] std::uint64_t get_version() const { return history_.version; }
  [[nodiscard]] const FeedHistory& get_history() const { return history_; }

  // True if the deltas after `cursor` are no longer kept.
  [[nodiscard]] bool needs_snapshot(const FeedCursor& cursor) const {
    return cursor.version < history_.version - deltas_.size();
  }

  // Fails with kFailedPrecondition if the reader belongs to another cluster, and with kDataLoss if it is of another
  // incarnation, or neither ahead of this source nor known to be its ancestor.
  // A reader without `attachment_version` gets no attachment.
  Result<FeedUpdate> read_update(const FeedCursor& cursor,
                                 std::optional<std::uint64_t> attachment_version = std::nullopt);

  // Returns one update of any size that takes a new reader to the latest version.
  [[nodiscard]] FeedUpdate make_full_update() const;

 private:
  SnapshotChunk read_chunk(const FeedCursor& cursor);

  Runtime& runtime_;
  std::function<Bytes()> encode_snapshot_;
  FeedHistory history_;
  FeedAttachment attachment_;
  Status error_;
  std::deque<Bytes> deltas_;  // The last one leads to the latest version.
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

  // For `Lineage::trim_terms`.
  [[nodiscard]] virtual std::uint64_t get_common_version() const { return std::numeric_limits<std::uint64_t>::max(); }
};

// Applies updates from any number of sources, in any order. The version never decreases, and an update from a
// history that has diverged from the reader's is ignored. A snapshot whose lineage starts after the reader's version
// replaces the value.
class FeedReader {
 public:
  FeedReader(Runtime& runtime, FeedSink& sink) : runtime_(runtime), sink_(sink) {}

  [[nodiscard]] const FeedCursor& get_cursor() const { return cursor_; }
  [[nodiscard]] const Lineage& get_lineage() const { return lineage_; }
  [[nodiscard]] const FeedAttachment& get_attachment() const { return attachment_; }

  // For a node, whose data belongs to one history. The reader then accepts only what `FeedHistory::continues` allows.
  void set_prepared_incarnation(const PreparedIncarnation& prepared) { prepared_ = prepared; }

  // The id of the prepared incarnation while the reader waits for it, and otherwise that of its cursor.
  [[nodiscard]] std::optional<std::uint64_t> get_expected_incarnation_id() const {
    return prepared_ && cursor_.precedes(*prepared_) ? prepared_->id : cursor_.incarnation_id;
  }

  // Returns true if the cursor advanced.
  bool apply_update(const FeedUpdate& update);

 private:
  [[nodiscard]] bool is_acceptable(const FeedUpdate& update) const;
  bool apply_chunk(const SnapshotChunk& chunk);
  void discard_download();

  Runtime& runtime_;
  FeedSink& sink_;
  FeedCursor cursor_;
  Lineage lineage_;
  std::optional<PreparedIncarnation> prepared_;
  FeedAttachment attachment_;
  Bytes download_;
  TimePoint last_chunk_time_;
};

}  // namespace tierq
