#pragma once

#include <absl/container/flat_hash_set.h>

#include "storage/protocol/record_reader.h"

namespace tierq {

// Refuses the write of a new key before it has any effect, if a commit quorum has no space for its record. A commit
// that only some members refuse would be finished by a write-back, from their reserve.
class RecordSpaceCheck {
 public:
  explicit RecordSpaceCheck(MapClient& maps) : maps_(maps) {}

  // Records which members of `lookup` refuse new keys. Returns true if `key` is new, and too many of its members did so
  // in their last answers.
  bool may_lack_space(const Bytes& key, const Lookup& lookup);

  // Asks all members, and fails with kOutOfRange if `may_lack_space` still holds. `key` must outlive the task.
  Task<Status> check_space(const Bytes& key, TimePoint deadline);

 private:
  MapClient& maps_;
  absl::flat_hash_set<NodeId> refusing_nodes_;
};

}  // namespace tierq
