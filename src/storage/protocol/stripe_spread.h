#pragma once

#include <cstddef>

#include "control/placement/failure_domains.h"
#include "storage/store/key_location.h"
#include "storage/store/record.h"

namespace tierq {

// Of a stripe of `layout` whose shards are at `locations`. It counts the domains that the group of `key` can protect.
inline DomainSpread make_spread(const ClusterMap& map, const KeyLocation& key, const Layout& layout,
                                const ShardLocations& locations = {}) {
  DomainSpread spread(map, layout.get_shard_count(), layout.get_required_shard_count());
  spread.exempt_unprotectable_domains(map.groups[key.get_group(map)]);
  for (const ShardLocation location : locations) spread.add_shard(location.shard_index, location.disk.node);
  return spread;
}

// The same if each shard is on its member.
inline DomainSpread make_member_spread(const ClusterMap& map, const KeyLocation& key, const Layout& layout) {
  DomainSpread spread = make_spread(map, key, layout);
  for (std::size_t index = 0; index < layout.get_shard_count(); ++index)
    spread.add_shard(index, key.get_member(map, index).node);
  return spread;
}

}  // namespace tierq
