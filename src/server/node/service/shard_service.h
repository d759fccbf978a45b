#pragma once

#include "net/rpc/server.h"
#include "runtime/pause_detector.h"
#include "server/node/gc/collector.h"
#include "server/node/service/shard_prefetcher.h"
#include "storage/protocol/messages.h"

namespace tierq {

// Serves shard requests. Shards are immutable, so these need no membership and no epoch.
class ShardService {
 public:
  ShardService(NodeState node, Collector& collector, rpc::Server& server);

  // Returns true if the member of `id.shard_index` has started to read that shard of an object with `layout`.
  bool offer_prefetch(std::uint8_t disk_index, ShardId id, const Layout& layout, Prefetch prefetch, Duration lead_time);

  // Fault injection: the probability that a request's feedback is lost.
  void set_drop_probability(double probability) { drop_probability_ = probability; }

 private:
  Result<ShardStatus> locate_shard(const LocateShard& request);

  // Adjusts the tags of a request that has just arrived. Fails if its deadline may have passed during a pause.
  Status accept_tags(IoTags& tags);

  NodeState node_;
  Collector& collector_;
  PauseDetector pauses_;
  ShardPrefetcher prefetcher_;
  double drop_probability_ = 0;
};

}  // namespace tierq
