#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>

#include "storage/store/record.h"

namespace tierq {

// The versions that writers have claimed at this node and not committed here. A later write ranks above them, whichever
// members hold their records. Nothing is durable: a restart starts a new group epoch, whose versions are all higher.
class VersionAllocations {
 public:
  // Records `ReadRecord::claim` for `key`, whose durable record and fence are at most `lower_bound`.
  void add_claim(std::string_view key, Version claim, Version lower_bound, Epoch map_epoch);

  // An upper bound of the claims of `key`.
  [[nodiscard]] std::optional<Version> find_claim(std::string_view key) const;

  // The plain write `stored_version` of `key` is durable, and stands for the claims up to it. A conditional write's
  // version does not, because a plain write with a lower one can replace it.
  void release_claim(std::string_view key, Version stored_version);

  // The writer of a refused commit gets a moment to repeat it, in which no further conditional write of `key` starts.
  void record_refusal(std::string_view key, TimePoint now);
  void record_plain_commit(std::string_view key);
  [[nodiscard]] bool awaits_commit(std::string_view key, TimePoint now) const;

  // Forgets the claims of writes that can no longer commit.
  void expire_claims(Epoch min_write_epoch);

 private:
  absl::flat_hash_map<std::size_t, Version> claims_;  // By the hash of the key, which bounds an entry's size.
  Version evicted_version_;                           // The highest claim that `claims_` had no space for.
  Epoch min_write_epoch_ = 0;
  absl::flat_hash_map<std::size_t, TimePoint> repeat_deadlines_;
  TimePoint next_cleanup_time_ = TimePoint::min();
};

}  // namespace tierq
