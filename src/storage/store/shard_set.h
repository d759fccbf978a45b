#pragma once

#include "base/result.h"
#include "storage/store/erasure_code.h"
#include "storage/store/shard.h"

namespace tierq {

// Shards of one stripe by shard index, of equal size. Those with a single checksum must have been verified; the others
// need not be, because a wrong source makes every shard that is decoded from it wrong.
using ShardSet = std::array<std::optional<Shard>, kGroupSize>;

// These need 6 shards, and fail with kDataLoss unless the result is what the stripe's writer encoded.

// Yields the first `size` bytes of the stripe.
Result<Bytes> decode_verified_stripe(ErasureCode& code, const ShardSet& shards, std::size_t size);

// Needs only shard `shard_index` if that is present.
Result<Shard> rebuild_verified_shard(ErasureCode& code, ShardSet shards, std::size_t shard_index);

}  // namespace tierq
