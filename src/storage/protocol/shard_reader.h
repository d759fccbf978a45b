#pragma once

#include <absl/container/inlined_vector.h>

#include "control/client/map_client.h"
#include "storage/protocol/io_context.h"
#include "storage/protocol/stripe_ref.h"
#include "storage/store/shard_set.h"

namespace tierq {

struct ShardHolder {
  ShardLocation location;
  Duration wait{};
  PrefetchId prefetch_id = kNoPrefetch;  // Set if the holder has already started the read.
};

using ShardHolders = absl::InlinedVector<ShardHolder, kGroupSize>;

// Orders holders by their wait, after those that have prefetched. Data shards win ties, since they need no decoding.
void sort_by_wait(ShardHolders& holders);

// Finds and reads shards, for gateways and for repair.
class ShardReader {
 public:
  explicit ShardReader(MapClient& maps) : maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  // Asks the members, the disks that the writer used and the earlier holders of each slot. Yields those that have a
  // shard, in shard order. A disk that is much slower to answer than the others is left out.
  Task<ShardHolders> locate_shards(StripeRef stripe, IoClass io_class, TimePoint deadline);

  // These read as many shards as they need, preferring the first of `holders`, and verify the result against the
  // writer's checksums. A read that fails, stalls or is corrupt is replaced by the next holder. The error is a busy
  // status if a disk's queue was full.

  // Reads only the data shards that hold `slice`, unless one of them has to be decoded.
  Task<Result<Bytes>> read_slice(StripeRef stripe, ByteRange slice, ShardHolders holders, IoContext context);

  // Copies the shard if `holders` have no other index, and otherwise decodes it.
  Task<Result<Shard>> read_shard(StripeRef stripe, std::size_t shard_index, ShardHolders holders, IoContext context);

 private:
  MapClient& maps_;
  Runtime& runtime_;
  ErasureCode code_;
};

}  // namespace tierq
