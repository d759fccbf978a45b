#pragma once

#include <span>

#include "control/client/map_client.h"
#include "storage/protocol/io_context.h"
#include "storage/protocol/stripe_ref.h"

namespace tierq {

// Stores the shards of a stripe so that it survives the loss of any two nodes.
class ShardWriter {
 public:
  using Locations = decltype(Record::locations);

  explicit ShardWriter(MapClient& maps) : maps_(maps) {}

  // Succeeds once all shards but one are durable on distinct nodes, and yields the disks that were used. Where too few
  // members answer, substitutes outside the group take their shards. `shards` is indexed by shard index and must
  // outlive the task.
  Task<Result<Locations>> write_shards(StripeRef stripe, std::span<const SharedView> shards, IoContext context);

 private:
  MapClient& maps_;
  std::vector<DiskId> late_disks_;  // Those whose last write was overdue, the latest last.
};

}  // namespace tierq
