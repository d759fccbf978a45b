#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <compare>
#include <optional>
#include <string>

#include "base/layout.h"
#include "control/placement/cluster_map.h"

namespace tierq {

inline constexpr std::size_t kMaxKeySize = 2 * kKiB;
inline constexpr std::size_t kMaxStoredKeySize = sizeof(TenantId) + kMaxKeySize;  // A gateway prefixes the tenant id.
inline constexpr std::size_t kMaxMetadataSize = 16 * kKiB;

// The proposal of a conditional write holds the whole record, and the history of the key's latest ones.
inline constexpr std::size_t kMaxProposalSize = kMaxMetadataSize + (8 * kKiB);

// Identifies a write of one key, and orders the plain ones. The default value stands for "never written".
struct Version {
  Epoch epoch = 0;  // The map epoch in which the write started.
  std::uint64_t counter = 0;
  std::uint64_t write_id = 0;  // Random.

  friend auto operator<=>(const Version&, const Version&) = default;
};

// The `step`-th conditional write after the plain write `base`. No other plain write can come between the two.
struct Position {
  Version base;  // Never above the version of the write, so shards below it are garbage once the write is confirmed.
  std::uint64_t step = 0;

  friend auto operator<=>(const Position&, const Position&) = default;
};

// Totally orders the records of one key.
struct Rank {
  Position position;
  Version version;

  friend auto operator<=>(const Rank&, const Rank&) = default;
};

struct ShardLocation {
  std::uint8_t shard_index = 0;
  DiskId disk;

  friend bool operator==(const ShardLocation&, const ShardLocation&) = default;
};

using ShardLocations = absl::InlinedVector<ShardLocation, kGroupSize>;

// The state of one key. Records with equal versions describe the same object, and differ at most in `locations` and
// `is_confirmed`.
struct Record {
  Version version;
  bool exists = false;                 // False for a tombstone and for a key that was never written.
  Layout layout;                       // Of the shards that this record names. See `get_object_layout`.
  ShardLocations locations;            // Where writers stored or restored the shards.
  Bytes metadata;                      // The writer's. A tail stripe's is read by `find_anchored_segment`.
  std::optional<Position> position;    // Set for a conditional write.
  std::optional<Layout> whole_layout;  // Set if the object has tail stripes.

  wire::Format4Marker format4_marker;
  bool is_confirmed = false;  // A commit quorum has stored the record, so it is never abandoned.

  // Covers the tail stripes too, whereas `layout` then covers only stripe 0.
  [[nodiscard]] const Layout& get_object_layout() const { return whole_layout ? *whole_layout : layout; }

  [[nodiscard]] Rank get_rank() const { return {position.value_or(Position{version}), version}; }
  [[nodiscard]] bool is_tombstone() const { return !exists && version != Version{}; }
  [[nodiscard]] bool has_shard(std::size_t shard_index) const {
    return exists && shard_index < layout.get_shard_count();
  }

  // Returns true if one of `others` was not listed yet.
  bool add_locations(const ShardLocations& others) {
    if (others == locations) return false;
    const std::size_t previous_count = locations.size();
    for (const ShardLocation& location : others) {
      if (std::ranges::find(locations, location) == locations.end()) locations.push_back(location);
    }
    return locations.size() > previous_count;
  }
};

// One period of a node's membership in a group. Records are stored per membership interval, so those of an earlier
// membership interval can never take part in a vote.
struct MembershipInterval {
  GroupId group = 0;
  Epoch join_epoch = 0;

  friend auto operator<=>(const MembershipInterval&, const MembershipInterval&) = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash,
                            const MembershipInterval& membership_interval) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), membership_interval.group, membership_interval.join_epoch);
  }
};

struct KeyedRecord {
  Bytes key;
  Record record;
};

// Names one shard of one stripe of one version. Every copy of a small object has its own `shard_index`.
struct ShardId {
  friend bool operator==(const ShardId&, const ShardId&) = default;

  Bytes key;
  Version version;
  std::uint32_t stripe = 0;
  std::uint8_t shard_index = 0;
};

}  // namespace tierq
