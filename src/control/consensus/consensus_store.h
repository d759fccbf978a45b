#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace tierq {

// Counts the store's transactions. 0 stands for a key that does not exist.
using Revision = std::int64_t;

// etcd refuses requests above 1.5 MiB or 128 operations by default. The size counts keys and values.
inline constexpr std::size_t kMaxTransactionSize = kMiB;
inline constexpr std::size_t kMaxTransactionOperationCount = 128;

// The keys from `begin` up to, but excluding, `end`.
struct KeyRange {
  std::string begin;
  std::string end;

  static KeyRange for_key(const std::string& key) { return {key, key + '\0'}; }
};

struct KeyValue {
  std::string key;
  Bytes value;
  Revision revision = 0;  // Of the key's last write. Ignored in a transaction.
};

// Applied atomically, and only if `guard_key` was last written at `guard_revision`. No key may be both written and
// deleted.
struct Transaction {
  std::string guard_key;
  Revision guard_revision = 0;
  std::vector<KeyValue> writes;
  std::vector<KeyRange> deletions;
  std::string required_key;  // If not empty, the guard also requires that this key exists.
};

// One process's connection to a linearizable, replicated key-value store. It outlives its tasks.
class ConsensusStore {
 public:
  virtual ~ConsensusStore() = default;

  // Returns the first `max_count` entries of `range` in key order.
  virtual Task<Result<std::vector<KeyValue>>> read_range(KeyRange range, std::size_t max_count, TimePoint deadline) = 0;

  // Returns the revision of the writes, or kAborted if the guard did not match. After any other error the transaction
  // may have been applied, or may still be applied later. kResourceExhausted means that the store is out of space; that
  // transaction is not applied later.
  virtual Task<Result<Revision>> commit_transaction(Transaction transaction, TimePoint deadline) = 0;

  // Frees the values that were overwritten or deleted before `revision`.
  virtual Task<Status> compact_history(Revision revision, TimePoint deadline) = 0;

  // Whether the values of `revision` are known not to be compacted.
  virtual Task<bool> check_retained(Revision /*revision*/, TimePoint /*deadline*/) { co_return false; }

  // Makes a store that refuses writes for lack of space accept them again, as far as its current values leave room. It
  // compacts the whole history. `step_timeout` applies to each member and step.
  virtual Task<Status> reclaim_space(Duration /*step_timeout*/) { co_return absl::OkStatus(); }

  // Sends the next requests to another member. Call after a read has returned a damaged value.
  virtual void switch_member() {}
};

}  // namespace tierq
