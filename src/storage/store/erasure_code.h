#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace tierq {

// The shards of one stripe by shard index. At least 6 are present, and all of those have the same size.
using ShardViews = std::array<std::optional<std::string_view>, 9>;

// Systematic Reed-Solomon 6+3 over GF(2^8). The parity rows form a Cauchy matrix, so any 6 shards determine the rest.
// The methods abort if a precondition is violated, so callers validate the sizes of shards that they receive.
class ErasureCode {
 public:
  // Shards 0 to 5 are consecutive parts of `data`, zero-padded to ceil(size / 6) bytes; shards 6 to 8 are parity.
  // The shards are views of `data` and of `buffer`, which is overwritten.
  std::array<std::string_view, 9> encode_stripe(std::string_view data, Bytes& buffer);

  // Writes each absent data shard to its position in `stripe`, which has 6 times the shard size.
  void decode_absent_shards(const ShardViews& shards, std::span<char> stripe);

  // Returns the shard that `encode_stripe` returned at `shard_index`.
  Bytes rebuild_shard(const ShardViews& shards, std::size_t shard_index);

 private:
  // Computes the shards whose bits are set in `target_mask` into `outputs`, in order of their indexes.
  void compute_shards(const ShardViews& shards, unsigned target_mask, std::span<char*> outputs);

  // ISA-L's multiplication tables by (source mask, target mask): at most 84 x 4 entries of at most 576 bytes.
  absl::flat_hash_map<std::pair<unsigned, unsigned>, std::vector<unsigned char>> tables_;
};

}  // namespace tierq
