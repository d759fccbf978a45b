#pragma once

#include <string>

#include "control/consensus/consensus_store.h"
#include "runtime/runtime.h"

namespace tierq {

// The value of the key that guards every transaction. Each transaction also rewrites it, so the transactions of all
// leaders form one chain, and one that is late or repeated cannot apply.
struct LogHead {
  std::uint32_t format_version = 1;
  std::uint64_t writer_id = 0;  // Of the term. With `transaction_count`, it makes every value of the key unique.
  std::uint64_t transaction_count = 0;
  std::string leader_address;
  std::uint32_t short_term_count = 0;  // Consecutive terms, this one included, that have not made progress.
  std::uint64_t last_sequence = 0;     // Of the last entry.
  std::uint64_t snapshot_sequence = 0;
  std::uint64_t snapshot_size = 0;
  std::uint64_t size_since_snapshot = 0;
};

// The state that a `ReplicatedLog` builds.
class LogSink {
 public:
  virtual ~LogSink() = default;

  // These return false if the input is malformed.
  virtual bool apply_entry(std::string_view entry) = 0;
  virtual bool apply_snapshot(std::string_view snapshot) = 0;

  // Returns to the state before the first entry.
  virtual void reset_state() = 0;
};

// A log of entries of any size in the consensus store, with snapshots, that only its last claimant can write. Use it
// from one task at a time. etcd has no checksums of values, so the head, the entries and the snapshots get their own.
// Those that version 0.5.0 wrote have none.
class ReplicatedLog {
 public:
  ReplicatedLog(Runtime& runtime, ConsensusStore& store, std::string key_prefix, LogSink& sink);

  [[nodiscard]] const LogHead& get_head() const { return head_; }
  [[nodiscard]] Revision get_head_revision() const { return head_revision_; }
  [[nodiscard]] std::uint64_t get_applied_sequence() const { return applied_sequence_; }

  // The start of the write that is in progress, or `kNever`.
  [[nodiscard]] TimePoint get_write_start_time() const { return write_start_time_; }

  // Whether the store has refused a write for lack of space, and the head has not changed since.
  [[nodiscard]] bool is_out_of_space() const { return refused_revision_ == head_revision_; }

  // Whether a controller of version 0.5.0 wrote the head that `catch_up` has just read, after one of a later version.
  [[nodiscard]] bool has_obsolete_writer() const {
    return checksum_revision_ != 0 && checksum_revision_ < head_revision_;
  }

  // Reads the head, and gives the sink everything up to it. If the store no longer has the entries that the sink has
  // applied, because it was restored or emptied, this resets the sink and fails with kDataLoss.
  Task<Status> catch_up();

  // The *note* is one small value that a leader passes on to the next, outside the log. After `acquire_leadership`,
  // this is the last one that was committed, or empty if there is none or it is damaged.
  [[nodiscard]] const Bytes& get_note() const { return note_; }

  // The next transaction stores `note`.
  void stage_note(Bytes note) { staged_note_ = std::move(note); }

  // These retry until they know the outcome, and return false if another process has written the head since this one
  // read or wrote it, or if the store is out of space. An entry may have been committed even then; `catch_up` delivers
  // it.

  // Requires a successful `catch_up`.
  Task<bool> acquire_leadership(std::string address);

  // Rewrites the head, which tells the followers that the leader is alive.
  Task<bool> renew_leadership();

  // Reads the head without renewing it. Also returns false if the read fails.
  Task<bool> verify_leadership();

  // Commits `entry` and gives it to the sink.
  // While the last entry `is_finalized`, the head has a format that the controllers of earlier releases refuse.
  Task<bool> append_entry(Bytes entry, bool is_finalized = false);

  // Stores the sink's current state, and deletes the entries that followers no longer need.
  Task<bool> write_snapshot(Bytes snapshot);
  [[nodiscard]] bool needs_snapshot() const;

  // Whether a controller that starts now reads the entries from the first one on, and whether it would do so even
  // after `write_snapshot`.
  [[nodiscard]] bool is_read_from_start() const;
  [[nodiscard]] bool is_shorter_than_retention() const;

  // Empty unless the leader has found that the store is shared, and that nobody else compacts it either.
  [[nodiscard]] const std::string& get_history_problem() const { return history_problem_; }

 private:
  [[nodiscard]] std::string make_blob_prefix(std::string_view kind, std::uint64_t sequence) const;
  Task<Result<KeyValue>> read_head();
  Task<Status> read_note();
  Task<Result<Bytes>> read_blob(std::string prefix);
  Task<Status> verify_last_entry(LogHead head);
  Task<Status> apply_next_blob();
  Task<bool> write_blob(std::string prefix, Bytes blob, LogHead head, std::vector<KeyRange> deletions);
  Task<bool> commit_head(LogHead head, Transaction transaction);
  Task<> compact_history();
  Task<> reclaim_space();

  // The chunks of blobs whose writers did not finish.
  [[nodiscard]] std::vector<KeyRange> list_uncommitted_ranges() const;

  // Also turns to another member of the store.
  Status report_damage(std::string_view key, std::string_view problem);

  template <typename Operation>
  auto run_operation(Operation operation) -> decltype(operation(kNever));

  Runtime& runtime_;
  ConsensusStore& store_;
  std::string key_prefix_;
  std::string head_key_;
  std::string head_checksum_key_;
  std::string note_key_;
  Bytes note_;
  Bytes staged_note_;
  LogSink& sink_;
  std::uint64_t writer_id_;
  LogHead head_;
  Revision head_revision_ = 0;
  Revision refused_revision_ = -1;  // Of the head when the store last refused a write for lack of space.
  Revision checksum_revision_ = 0;  // Of the checksum that was last read with the head.
  std::uint64_t applied_sequence_ = 0;
  std::uint32_t applied_checksum_ = 0;  // Of the entry `applied_sequence_`.
  TimePoint write_start_time_ = kNever;
  TimePoint next_reclaim_time_ = TimePoint::min();
  std::string history_problem_;
  std::uint64_t renewal_count_ = 0;
  std::uint64_t slow_operation_count_ = 0;  // Consecutive operations that failed or were slow.
};

}  // namespace tierq
