#pragma once

#include <bitset>

#include "base/result.h"
#include "storage/store/erasure_code.h"
#include "storage/store/shard.h"

namespace tierq {

// Shards of one stripe by shard index, of equal size. Those with a single checksum must have been verified; the others
// need not be, because a wrong source makes every shard that is decoded from it wrong.
class ShardSet {
 public:
  using Mask = std::bitset<kGroupSize>;

  // With `is_for_stripe`, each data shard is stored at its position in the stripe, so `take_stripe` copies nothing.
  explicit ShardSet(bool is_for_stripe) : is_for_stripe_(is_for_stripe) {}

  // Copies `data`, and replaces an earlier shard of that index.
  void add_shard(std::size_t shard_index, std::string_view data, ShardChecksums checksums);

  [[nodiscard]] Mask get_mask() const { return mask_; }
  [[nodiscard]] ShardViews get_views() const;

  // Requires a shard, and a set that is not for a stripe.
  Shard take_any_shard() &&;

  // These need 6 shards, and fail with kDataLoss unless the result is what the stripe's writer encoded.

  // Yields the first `size` bytes of the stripe.
  Result<Bytes> take_stripe(ErasureCode& code, std::size_t size) &&;

  // Needs only shard `shard_index` if that is present. Requires a set that is not for a stripe.
  Result<Shard> take_shard(ErasureCode& code, std::size_t shard_index) &&;

 private:
  void copy_to_stripe(std::size_t shard_index, std::string_view data);

  // Returns null for a stripe from storage format 1.
  [[nodiscard]] const ShardChecksums* find_stripe_checksums() const;

  bool is_for_stripe_;
  Mask mask_;
  std::size_t shard_size_ = 0;
  std::array<Shard, kGroupSize> shards_;  // Without the data that is in `stripe_`.
  Bytes stripe_;
};

}  // namespace tierq
