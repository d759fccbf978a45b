#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/client/map_client.h"
#include "storage/protocol/io_context.h"
#include "storage/protocol/late_node_reporter.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/stripe_ref.h"
#include "storage/store/erasure_code.h"

namespace tierq {

struct StoredShards {
  ShardLocations locations;  // Every disk that has a shard, or may yet store one.
  ShardLocations durable;
};

// Stores the shards of a stripe so that it survives the loss of any two nodes.
class ShardWriter {
 public:
  // The latest estimate of each disk's wait, by node and index.
  using DiskWaits = absl::flat_hash_map<std::pair<NodeId, std::uint8_t>, Duration>;

  // A disk's latest refusal for lack of space. It may still take smaller shards.
  struct Refusal {
    TimePoint time;
    std::uint64_t modeled_size = 0;
  };
  using Refusals = absl::flat_hash_map<std::pair<NodeId, std::uint8_t>, Refusal>;

  explicit ShardWriter(MapClient& maps) : maps_(maps), late_nodes_(maps) {}

  // Encodes `data`, and succeeds once all shards but one are durable on distinct nodes. Where too few members answer in
  // time, substitutes outside the group or the members' other disks take their shards. The shards `present` are durable
  // on distinct nodes already. Fails with kOutOfRange only if too few nodes have space.
  Task<Result<StoredShards>> write_shards(StripeRef stripe, Bytes data, IoContext context, ShardLocations present = {});

  // Keeps the members' quotes for later writes. One lookup ends before all of them have answered.
  void record_quotes(std::string_view key, const Lookup& lookup);

  [[nodiscard]] const LateNodeReporter& get_late_nodes() const { return late_nodes_; }

 private:
  MapClient& maps_;
  ErasureCode code_;
  DiskWaits waits_;
  Refusals refusals_;
  LateNodeReporter late_nodes_;
};

}  // namespace tierq
