#pragma once

#include <bitset>

#include "storage/store/key_location.h"

namespace tierq {

// By shard index: the slots whose members can complete a commit quorum before they have caught up. See
// docs/developers/protocol.md, "Votes of a joining member". Until the upgrade is finalized, a merge needs a read
// quorum, which after two more losses includes the slot's migration source.
inline std::bitset<kGroupSize> find_last_voters(const ClusterMap& map, const KeyLocation& location) {
  std::bitset<kGroupSize> indexes;
  for (const Backfill& backfill : map.groups[location.get_group()].backfills) {
    if (backfill.is_source_complete || map.is_upgrade_finalized()) indexes.set(location.get_shard_index(backfill.slot));
  }
  return indexes;
}

}  // namespace tierq
