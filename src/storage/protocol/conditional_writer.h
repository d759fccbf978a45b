#pragma once

#include <absl/container/flat_hash_set.h>

#include "storage/protocol/record_reader.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/stripe_restorer.h"

namespace tierq {

// The error of a conditional write that had no effect because its key has changed. Its code is kAlreadyExists.
Status make_conflict_status();

// Commits a record only if it directly follows the record that its writer has read, its base.
//
// The record ranks right after its base, so a plain write that is newer than the base wins without knowing of it.
// Conditional writes with the same base decide on one of them by Paxos. Its promise and its accepted proposal are
// tombstones under two further keys, which the members store, merge and collect like any other.
// docs/developers/protocol.md has the argument, and spec/conditional_write.pml the model.
class ConditionalWriter {
 public:
  ConditionalWriter(MapClient& maps, RecordWriter& records, StripeRestorer& restorer)
      : maps_(maps), records_(records), restorer_(restorer) {}

  // Reads the confirmed record of `key`. Fails with a conflict unless it has `expected_version`, where the default
  // version stands for a key that does not exist. For such a key, an outdated map is first updated from the members.
  // The result's `map_epoch` includes the caller's map.
  Task<Result<Lookup>> read_base(const Bytes& key, Version expected_version, TimePoint deadline);

  // A tombstone with the version and the position for a conditional write on `base`.
  [[nodiscard]] Record make_successor(const Lookup& base) const;

  // `record` comes from `make_successor(base)`, and its shards are written. After an error other than a conflict, it
  // may or may not apply. The arguments must outlive the task.
  Task<Status> commit_record(const Bytes& key, const Record& record, const Record& base, TimePoint deadline,
                             const ShardRestorer* restore_shards = nullptr);

  // Commits the stored proposal of `key` in place of its writer, unless the key has reached the position of `proposed`.
  // After a success, that proposal is no longer pending. `key` must outlive the task.
  Task<Status> finish_proposal(const Bytes& key, Rank proposed, TimePoint deadline);

  // Yields a ballot above the fences of `base`, below which no conditional write on that record can be decided any
  // more. Fails with kUnavailable if one may have been decided. The arguments must outlive the task.
  Task<Result<Version>> preempt_ballots(const Bytes& key, const Lookup& base, TimePoint deadline);

 private:
  class Proposer;

  MapClient& maps_;
  RecordWriter& records_;
  StripeRestorer& restorer_;
  // One write per key runs ballots, and the others only watch the key. Hundreds would preempt each other indefinitely.
  absl::flat_hash_set<Bytes> proposing_keys_;
};

}  // namespace tierq
