#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "storage/store/record.h"

namespace tierq {

// The value on which the conditional writes of a key agree. It is the metadata of the key for accepted proposals.
struct WriteProposal {
  // `ballot` is the record of that key. Yields a default value if no proposal was accepted.
  static Result<WriteProposal> decode(const Record& ballot);

  // Proposes `successor` to follow `base`, the key's confirmed record. The previous record must not be pending.
  void replace_record(const Record& successor, const Record& base);

  // The version that was committed at `position`, if a later proposal has it as its base.
  [[nodiscard]] std::optional<Version> find_committed_version(const Position& position) const;

  // Whether the conditional write `proposed`, which the key's record outranks, is the successor of its base. No value
  // if the history does not reach back to it. Requires that the history is decided up to a record that outranks it.
  // `is_retained` says that no proposal since `proposed` was erased, so a history that is not truncated reaches back.
  [[nodiscard]] std::optional<bool> is_successor(const Record& proposed, bool is_retained) const;

  Record record;

  // Two entries for each recent `replace_record`: one that names the previous record, and the rank of the base. Stored
  // histories may lack the first kind.
  std::vector<Rank> history;
};

}  // namespace tierq
