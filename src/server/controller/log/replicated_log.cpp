#include "server/controller/log/replicated_log.h"

#include <fmt/format.h>

#include <limits>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/signal.h"
#include "server/controller/log/foreign_keys.h"

namespace tierq {
namespace {

constexpr std::uint32_t kFinalizedHeadFormatVersion = 2;

constexpr std::size_t kChunkSize = 256 * kKiB;
constexpr std::size_t kChunksPerRead = 2;

// The first byte of a chunk's value.
constexpr char kInnerChunk = 0;
constexpr char kLastChunk = 1;
constexpr char kChecksumChunk = 2;  // Follows the last chunk, and covers the blob.

// The short timeout leaves a paused member quickly. The long one applies when every member is slow.
constexpr Duration kShortTimeout = 300ms;
constexpr Duration kLongTimeout = 3s;
constexpr std::uint64_t kShortTimeoutCount = 10;
constexpr Duration kRetryDelay = 20ms;

// A member of etcd serves nothing while it is defragmented.
constexpr Duration kReclaimTimeout = 1min;
constexpr Duration kMinReclaimInterval = 5s;

constexpr std::uint64_t kMaxEntriesPerSnapshot = 512;
constexpr std::uint64_t kRetainedEntryCount = 32;
constexpr std::uint64_t kRenewalsPerCompaction = 256;
constexpr std::uint64_t kRenewalsPerShortTerm = 8;

// The renewals of about a day. A longer history shows that nobody compacts the store.
constexpr Revision kMaxRetainedRevisionCount = 500'000;

std::string make_chunk_key(const std::string& prefix, std::size_t index) {
  return fmt::format("{}{:06}", prefix, index);
}

Bytes encode_checksum(std::string_view value) { return wire::encode(compute_crc32c(value)); }

}  // namespace

ReplicatedLog::ReplicatedLog(Runtime& runtime, ConsensusStore& store, std::string key_prefix, LogSink& sink)
    : runtime_(runtime),
      store_(store),
      key_prefix_(std::move(key_prefix)),
      head_key_(key_prefix_ + "head"),
      head_checksum_key_(head_key_ + "/checksum"),
      note_key_(key_prefix_ + "note"),
      sink_(sink),
      writer_id_(runtime.get_random().draw_bits()) {}

template <typename Operation>
auto ReplicatedLog::run_operation(Operation operation) -> decltype(operation(kNever)) {
  const TimePoint start = runtime_.now();
  auto result = co_await operation(start + (slow_operation_count_ < kShortTimeoutCount ? kShortTimeout : kLongTimeout));
  const bool has_failed = !result.ok() && !absl::IsAborted(result.status());
  slow_operation_count_ = has_failed || runtime_.now() - start >= kShortTimeout ? slow_operation_count_ + 1 : 0;
  if (has_failed) {
    if (slow_operation_count_ % 100 == kShortTimeoutCount) {
      runtime_.get_logger().warn("the consensus store is unavailable: {}", get_message(result.status()));
    }
    co_await sleep_until(runtime_, start + kRetryDelay);
  }
  co_return result;
}

std::string ReplicatedLog::make_blob_prefix(std::string_view kind, std::uint64_t sequence) const {
  return fmt::format("{}{}/{:020}/", key_prefix_, kind, sequence);
}

Status ReplicatedLog::report_damage(std::string_view key, std::string_view problem) {
  store_.switch_member();
  return absl::DataLossError(fmt::format("{} {}", key, problem));
}

Task<Result<KeyValue>> ReplicatedLog::read_head() {
  auto entries = co_await run_operation([&](TimePoint deadline) {
    return store_.read_range({head_key_, KeyRange::for_key(head_checksum_key_).end}, 2, deadline);
  });
  if (!entries.ok()) co_return entries.status();
  if (entries->empty()) co_return KeyValue{.value = wire::encode(LogHead{})};
  if (entries->front().key != head_key_) co_return report_damage(head_key_, "is missing, although it has a checksum");
  const KeyValue& checksum = entries->back();
  checksum_revision_ = checksum.key == head_checksum_key_ ? checksum.revision : 0;
  // Version 0.5.0 writes the head without a checksum, but nothing writes a checksum without the head.
  if (checksum_revision_ > entries->front().revision) co_return report_damage(head_key_, "is older than its checksum");
  if (checksum_revision_ == entries->front().revision && checksum.value != encode_checksum(entries->front().value)) {
    co_return report_damage(head_key_, "fails its checksum");
  }
  co_return std::move(entries->front());
}

// The note is written only together with the head, so a claim that succeeds has read the last one.
Task<Status> ReplicatedLog::read_note() {
  Result<std::vector<KeyValue>> entries = std::vector<KeyValue>();
  if (head_revision_ != 0) {
    entries = co_await run_operation(
        [&](TimePoint deadline) { return store_.read_range(KeyRange::for_key(note_key_), 1, deadline); });
  }
  if (!entries.ok()) co_return entries.status();
  const Bytes value = entries->empty() ? Bytes() : entries->front().value;
  note_ = value.substr(std::min(value.size(), sizeof(std::uint32_t)));
  if (!value.starts_with(encode_checksum(note_))) note_.clear();
  staged_note_ = note_;
  co_return absl::OkStatus();
}

// Chunks after the last one may remain from a longer blob whose writer was deposed.
Task<Result<Bytes>> ReplicatedLog::read_blob(std::string prefix) {
  Bytes blob;
  bool is_complete = false;
  for (std::size_t index = 0;;) {
    const auto chunks = co_await run_operation([&](TimePoint deadline) {
      return store_.read_range({make_chunk_key(prefix, index), make_chunk_key(prefix, index + kChunksPerRead)},
                               kChunksPerRead, deadline);
    });
    if (!chunks.ok()) co_return chunks.status();
    for (const KeyValue& chunk : *chunks) {
      if (is_complete) {
        if (!chunk.value.starts_with(kChecksumChunk) || chunk.value.substr(1) == encode_checksum(blob)) co_return blob;
        co_return report_damage(prefix, "fails its checksum");
      }
      is_complete = chunk.value.starts_with(kLastChunk);
      if (chunk.key != make_chunk_key(prefix, index++) || (!is_complete && !chunk.value.starts_with(kInnerChunk)))
        co_return report_damage(chunk.key, "is malformed or follows a missing chunk");
      blob.append(chunk.value, 1);
    }
    if (is_complete && chunks->size() < kChunksPerRead) co_return blob;
    if (chunks->empty()) {
      store_.switch_member();
      co_return absl::NotFoundError(make_chunk_key(prefix, index) + " has been deleted");
    }
  }
}

Task<Status> ReplicatedLog::catch_up() {
  const Result<KeyValue> stored = co_await read_head();
  if (!stored.ok()) co_return stored.status();
  std::optional<LogHead> head = wire::decode<LogHead>(stored->value);
  if (!head || head->format_version < LogHead{}.format_version || head->format_version > kFinalizedHeadFormatVersion) {
    co_return report_damage(head_key_, "is malformed or has an unknown format version");
  }
  if (const Status status = co_await verify_last_entry(*head); !status.ok()) co_return status;
  head_ = std::move(*head);
  head_revision_ = stored->revision;
  while (applied_sequence_ < head_.last_sequence) {
    if (const Status status = co_await apply_next_blob(); !status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

// Each entry names its term, so equal entries have equal predecessors. A log that has diverged has another writer.
Task<Status> ReplicatedLog::verify_last_entry(LogHead head) {
  if (applied_sequence_ == 0) co_return absl::OkStatus();
  if (head.last_sequence >= applied_sequence_) {
    if (head.writer_id == head_.writer_id) co_return absl::OkStatus();
    const Result<Bytes> entry = co_await read_blob(make_blob_prefix("log", applied_sequence_));
    if (absl::IsNotFound(entry.status())) {
      applied_sequence_ = 0;  // A snapshot has replaced the entry, and replaces the sink's state too.
      co_return absl::OkStatus();
    }
    if (!entry.ok() || compute_crc32c(*entry) == applied_checksum_) co_return entry.status();
  }
  sink_.reset_state();
  co_return absl::DataLossError(fmt::format("the log of {} has lost entry {}, which this controller had applied",
                                            head_key_, std::exchange(applied_sequence_, 0)));
}

Task<Status> ReplicatedLog::apply_next_blob() {
  const bool is_snapshot = applied_sequence_ + kRetainedEntryCount < head_.snapshot_sequence;
  const std::uint64_t sequence = is_snapshot ? head_.snapshot_sequence : applied_sequence_ + 1;
  const std::string prefix = make_blob_prefix(is_snapshot ? "snapshot" : "log", sequence);
  const Result<Bytes> blob = co_await read_blob(prefix);
  if (!blob.ok()) co_return blob.status();
  Result<Bytes> entry = blob;
  if (is_snapshot) entry = co_await read_blob(make_blob_prefix("log", sequence));
  if (!entry.ok()) co_return entry.status();
  if (!(is_snapshot ? sink_.apply_snapshot(*blob) : sink_.apply_entry(*blob))) {
    // The sink may have applied a part of the blob.
    sink_.reset_state();
    applied_sequence_ = 0;
    co_return report_damage(prefix, "is malformed");
  }
  applied_sequence_ = sequence;
  applied_checksum_ = compute_crc32c(*entry);
  co_return absl::OkStatus();
}

Task<bool> ReplicatedLog::commit_head(LogHead head, Transaction transaction) {
  head.writer_id = writer_id_;
  head.transaction_count = head_.transaction_count + 1;
  const Bytes value = wire::encode(head);
  transaction.guard_key = head_key_;
  transaction.guard_revision = head_revision_;
  transaction.writes.push_back({head_key_, value});
  transaction.writes.push_back({head_checksum_key_, encode_checksum(value)});
  if (staged_note_ != note_) {
    note_ = staged_note_;
    transaction.writes.push_back({note_key_, encode_checksum(note_) + note_});
  }

  write_start_time_ = runtime_.now();
  Result<Revision> revision = absl::UnknownError("not attempted");
  while (!revision.ok() && !absl::IsAborted(revision.status()) && !absl::IsResourceExhausted(revision.status())) {
    revision =
        co_await run_operation([&](TimePoint deadline) { return store_.commit_transaction(transaction, deadline); });
  }
  const bool is_out_of_space = absl::IsResourceExhausted(revision.status());
  // The guard also fails if an earlier attempt was applied and its reply lost.
  while (!revision.ok()) {
    const Result<KeyValue> stored = co_await read_head();
    if (stored.ok() && stored->value != value) break;
    if (stored.ok()) revision = stored->revision;
  }
  if (!revision.ok() && is_out_of_space) {
    refused_revision_ = head_revision_;
    co_await reclaim_space();
  }
  write_start_time_ = kNever;
  if (!revision.ok()) co_return false;
  head_ = std::move(head);
  head_revision_ = *revision;
  co_return true;
}

// Only the transaction of the last chunk writes `head`, so readers never see a part of the blob.
Task<bool> ReplicatedLog::write_blob(std::string prefix, Bytes blob, LogHead head, std::vector<KeyRange> deletions) {
  for (std::size_t index = 0;; ++index) {
    const bool is_last = (index + 1) * kChunkSize >= blob.size();
    Transaction transaction;
    transaction.writes.push_back({make_chunk_key(prefix, index),
                                  (is_last ? kLastChunk : kInnerChunk) + blob.substr(index * kChunkSize, kChunkSize)});
    if (is_last) {
      // etcd checks its quota against what it has flushed, and a compaction flushes. A blob that exceeds the quota must
      // fail, because once it is committed nothing can free its space.
      if (index > 0) {
        co_await compact_history();
        transaction.required_key = make_chunk_key(prefix, 0);  // See `reclaim_space`.
      }
      transaction.writes.push_back({make_chunk_key(prefix, index + 1), kChecksumChunk + encode_checksum(blob)});
      transaction.deletions = std::move(deletions);
      co_return co_await commit_head(std::move(head), std::move(transaction));
    }
    if (!co_await commit_head(head_, std::move(transaction))) co_return false;
  }
}

Task<bool> ReplicatedLog::acquire_leadership(std::string address) {
  if (!(co_await read_note()).ok()) co_return false;
  LogHead head = head_;
  head.leader_address = std::move(address);
  ++head.short_term_count;
  ++writer_id_;
  renewal_count_ = 0;
  co_return co_await commit_head(std::move(head), {.deletions = list_uncommitted_ranges()});
}

Task<bool> ReplicatedLog::renew_leadership() {
  LogHead head = head_;
  if (++renewal_count_ >= kRenewalsPerShortTerm) head.short_term_count = 0;
  if (!co_await commit_head(std::move(head), {})) co_return false;
  if (renewal_count_ % kRenewalsPerCompaction == 0) co_await compact_history();
  co_return true;
}

Task<bool> ReplicatedLog::verify_leadership() {
  const Result<KeyValue> stored = co_await read_head();
  co_return stored.ok() && stored->revision == head_revision_;
}

Task<bool> ReplicatedLog::append_entry(Bytes entry, bool is_finalized) {
  LogHead head = head_;
  head.format_version = is_finalized ? kFinalizedHeadFormatVersion : LogHead{}.format_version;
  const std::uint64_t sequence = ++head.last_sequence;
  head.size_since_snapshot += entry.size();
  head.short_term_count = 0;
  if (!co_await write_blob(make_blob_prefix("log", sequence), entry, std::move(head), {})) co_return false;
  check_invariant(sink_.apply_entry(entry), "the leader committed a log entry that does not apply");
  applied_sequence_ = sequence;
  applied_checksum_ = compute_crc32c(entry);
  co_return true;
}

bool ReplicatedLog::needs_snapshot() const {
  const std::uint64_t entry_count = head_.last_sequence - head_.snapshot_sequence;
  return entry_count >= kMaxEntriesPerSnapshot ||
         (entry_count > kRetainedEntryCount && head_.size_since_snapshot > std::max(4 * kMiB, head_.snapshot_size));
}

bool ReplicatedLog::is_read_from_start() const { return head_.snapshot_sequence <= kRetainedEntryCount; }

bool ReplicatedLog::is_shorter_than_retention() const { return head_.last_sequence <= kRetainedEntryCount; }

Task<bool> ReplicatedLog::write_snapshot(Bytes snapshot) {
  LogHead head = head_;
  const std::uint64_t sequence = head.snapshot_sequence = head.last_sequence;
  head.snapshot_size = snapshot.size();
  head.size_since_snapshot = 0;
  const std::string prefix = make_blob_prefix("snapshot", sequence);
  std::vector<KeyRange> deletions = {
      {make_blob_prefix("snapshot", 0), prefix},
      {make_blob_prefix("log", 0), make_blob_prefix("log", sequence + 1 - std::min(sequence, kRetainedEntryCount))}};
  if (!co_await write_blob(prefix, std::move(snapshot), std::move(head), std::move(deletions))) co_return false;
  co_await compact_history();
  co_return true;
}

std::vector<KeyRange> ReplicatedLog::list_uncommitted_ranges() const {
  constexpr std::uint64_t kEndSequence = std::numeric_limits<std::uint64_t>::max();
  return {{make_blob_prefix("log", head_.last_sequence + 1), make_blob_prefix("log", kEndSequence)},
          {make_blob_prefix("snapshot", head_.snapshot_sequence + 1), make_blob_prefix("snapshot", kEndSequence)}};
}

// Only a leader compacts otherwise, and none is elected while the store refuses writes.
Task<> ReplicatedLog::reclaim_space() {
  // This deletion cannot rewrite the head, so the chunks' writer notices it only by its `required_key`. A writer of
  // version 0.5.0, whose head has no checksum, would not.
  if (checksum_revision_ == head_revision_) {
    Transaction deletion{
        .guard_key = head_key_, .guard_revision = head_revision_, .deletions = list_uncommitted_ranges()};
    std::ignore = co_await store_.commit_transaction(std::move(deletion), runtime_.now() + kLongTimeout);
  }
  if (runtime_.now() < next_reclaim_time_) co_return;
  Status status = co_await check_no_foreign_keys(store_, key_prefix_, runtime_.now() + kLongTimeout);
  if (status.ok()) status = co_await store_.reclaim_space(kReclaimTimeout);
  next_reclaim_time_ = runtime_.now() + kMinReclaimInterval;
  runtime_.get_logger().error("etcd has reached its space quota; raise --quota-backend-bytes if this repeats. {}",
                              status.ok() ? "It was compacted and defragmented" : get_message(status));
}

// A failure is harmless: the next compaction covers the same revisions.
Task<> ReplicatedLog::compact_history() {
  const Status status = co_await check_no_foreign_keys(store_, key_prefix_, runtime_.now() + kLongTimeout);
  if (status.ok()) std::ignore = co_await store_.compact_history(head_revision_, runtime_.now() + kShortTimeout);
  const bool is_growing =
      absl::IsFailedPrecondition(status) && head_revision_ > kMaxRetainedRevisionCount &&
      co_await store_.check_retained(head_revision_ - kMaxRetainedRevisionCount, runtime_.now() + kShortTimeout);
  history_problem_ = is_growing ? get_message(status) + "; it will fill up without --auto-compaction-retention" : "";
}

}  // namespace tierq
