#pragma once

#include "control/placement/failure_domains.h"
#include "storage/store/record.h"

namespace tierq {

// Of a stripe of `layout` whose shards are at `locations`.
inline DomainSpread make_spread(const ClusterMap& map, const Layout& layout, const ShardLocations& locations = {}) {
  DomainSpread spread(map, layout.get_shard_count(), layout.get_required_shard_count());
  for (const ShardLocation location : locations) spread.add_shard(location.shard_index, location.disk.node);
  return spread;
}

}  // namespace tierq
