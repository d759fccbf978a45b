#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "control/client/map_client.h"
#include "storage/protocol/io_context.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/stripe_ref.h"

namespace tierq {

// Stores the shards of a stripe so that it survives the loss of any two nodes.
class ShardWriter {
 public:
  using Locations = decltype(Record::locations);

  // The latest estimate of each disk's wait, by node and index.
  using DiskWaits = absl::flat_hash_map<std::pair<NodeId, std::uint8_t>, Duration>;

  explicit ShardWriter(MapClient& maps) : maps_(maps) {}

  // Succeeds once all shards but one are durable on distinct nodes, and yields the disks that were used. Where too few
  // members answer in time, substitutes outside the group take their shards. `shards` is indexed by shard index and
  // must outlive the task.
  Task<Result<Locations>> write_shards(StripeRef stripe, std::span<const SharedView> shards, IoContext context);

  // Keeps the members' quotes for later writes. One lookup ends before all of them have answered.
  void record_quotes(std::string_view key, const Lookup& lookup);

 private:
  MapClient& maps_;
  DiskWaits waits_;
};

}  // namespace tierq
