#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>

#include "control/client/map_client.h"
#include "storage/protocol/io_context.h"
#include "storage/protocol/stripe_ref.h"
#include "storage/store/erasure_code.h"

namespace tierq {

struct ShardHolder {
  ShardLocation location;
  Duration wait{};
};

using ShardHolders = absl::InlinedVector<ShardHolder, kGroupSize>;

// Fetched shards by shard index.
struct ShardSet {
  std::array<std::optional<Bytes>, kGroupSize> shards;

  [[nodiscard]] ShardViews get_views() const;

  // Requires at least one shard.
  Bytes take_any_shard();
};

// Orders holders by their wait. Data shards win ties, since they need no decoding.
void sort_by_wait(ShardHolders& holders);

// Finds and reads shards, for gateways and for repair.
class ShardReader {
 public:
  explicit ShardReader(MapClient& maps) : maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  // Asks the members, the disks that the writer used and the earlier holders of each slot. Yields those that have a
  // shard, in shard order. A disk that is much slower to answer than the others is left out.
  Task<ShardHolders> locate_shards(StripeRef stripe, IoClass io_class, TimePoint deadline);

  // Reads `required_count` shards with distinct indexes, preferring the first of `holders`. A read that fails or stalls
  // is replaced by the next holder. The error is a busy status if a disk's queue was full.
  Task<Result<ShardSet>> fetch_shards(StripeRef stripe, ShardHolders holders, std::size_t required_count,
                                      IoContext context);

 private:
  MapClient& maps_;
  Runtime& runtime_;
  HedgeBudget hedge_budget_;
};

}  // namespace tierq
