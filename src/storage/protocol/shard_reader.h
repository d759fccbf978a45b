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

// Selects at most one holder per shard and one shard per node. Members go first, since no two of them conflict.
ShardLocations select_independent_shards(const ClusterMap& map, std::string_view key, const ShardHolders& holders);

// The members that a small object assigns no copy to, starting with a different one for each `shard_index`. They keep
// the copy for a member that is full. Empty for a stripe.
std::vector<ShardLocation> list_spare_members(const ClusterMap& map, const StripeRef& stripe, std::uint8_t shard_index);

struct ShardSurvey {
  ShardHolders holders;
  bool is_exhaustive = true;    // Every other disk that is up and could have a shard has answered that it has none.
  bool is_pinned = false;       // At any of them.
  bool has_all_answers = true;  // As `is_exhaustive`, but a disk may have a suspect shard.
  ShardLocations recoverable;   // The suspect shards that may still become readable.
};

// Finds and reads shards, for gateways and for repair.
class ShardReader {
 public:
  explicit ShardReader(MapClient& maps) : maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  // Asks the members, the disks that the writer used and the migration sources of each slot. Yields those that have a
  // shard, in shard order. A disk that is much slower to answer than the others is left out.
  Task<ShardHolders> locate_shards(StripeRef stripe, IoClass io_class, TimePoint deadline);

  // The same for repair, but it waits for every disk, and asks the spare members even if another holder has a copy.
  Task<ShardSurvey> survey_shards(StripeRef stripe);

  // These read as many shards as they need, preferring the first of `holders`, and verify the result against the
  // writer's checksums. A read that fails, stalls or is corrupt is replaced by the next holder. The error is a busy
  // status if a disk's queue was full.

  // Reads only the data shards that hold `slice`, unless one of them has to be decoded.
  Task<Result<Bytes>> read_slice(StripeRef stripe, ByteRange slice, ShardHolders holders, IoContext context);

  // Copies the shard if `holders` have no other index, and otherwise decodes it.
  Task<Result<Shard>> read_shard(StripeRef stripe, std::size_t shard_index, ShardHolders holders, IoContext context);

 private:
  // Waits for `linger_duration` once enough shards are found.
  Task<ShardSurvey> ask_candidates(StripeRef stripe, std::vector<ShardLocation> candidates, IoClass io_class,
                                   TimePoint deadline, Duration linger_duration);

  MapClient& maps_;
  Runtime& runtime_;
  ErasureCode code_;
};

}  // namespace tierq
