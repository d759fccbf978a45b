#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "storage/store/record.h"

namespace tierq {

// The ballots of conditional writes that have read a key at this node. The node takes a plain write with a lower
// version only from a sender that knows the ballot, and so still ran after that conditional write had started. Nothing
// is durable, so a fence holds only in its group epoch. spec/fence.pml models the protocol.
class CommitFences {
 public:
  void raise_fence(const Bytes& key, Version ballot);

  // An upper bound of the fences of `key`, or the default version.
  [[nodiscard]] Version get_fence(const Bytes& key) const;

  // The same if `record` is subject to fences, and otherwise the default version.
  [[nodiscard]] Version get_fence(const ClusterMap& map, const Bytes& key, const Record& record) const;

  [[nodiscard]] Version get_evicted_ballot() const { return evicted_ballot_; }

  // The plain write `version` is durable. It has passed the fence with `known_version`, or else is above it, and so
  // outranks every write that the fence stops.
  void record_plain_commit(const Bytes& key, Version version, Version known_version);

  // The `known_version` with which the plain write `version` has passed the fence of `key`.
  [[nodiscard]] std::optional<Version> find_known_version(const Bytes& key, Version version) const;

  // Forgets the fences below which no write can commit any more.
  void expire_fences(Epoch min_write_epoch);

 private:
  struct Fence {
    Version ballot;
    Version passed_version;  // Of the last plain write that has passed.
    Version known_version;   // Of its commit.
  };

  absl::flat_hash_map<Bytes, Fence> fences_;
  std::size_t byte_count_ = 0;
  Version evicted_ballot_;  // The highest that `fences_` had no space for. It applies to every key.
  Epoch min_write_epoch_ = 0;
};

}  // namespace tierq
