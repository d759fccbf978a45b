#pragma once

#include <optional>

#include "storage/store/key_location.h"

namespace tierq {

// The shard index of the slot that was last taken from a complete holder. Its member can complete a commit quorum
// before it has caught up; see docs/developers/protocol.md, "Votes during a move". A move starts only while all members
// have caught up.
inline std::optional<std::uint8_t> find_moving_shard_index(const ClusterMap& map, const KeyLocation& location) {
  const Group& group = map.groups[location.get_group()];
  const Backfill* last = nullptr;
  for (const Backfill& backfill : group.backfills) {
    if (backfill.is_source_complete &&
        (last == nullptr || group.join_epochs[backfill.slot] > group.join_epochs[last->slot]))
      last = &backfill;
  }
  if (last == nullptr) return std::nullopt;
  return location.get_shard_index(last->slot);
}

}  // namespace tierq
