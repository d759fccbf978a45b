#include "storage/store/shard_set.h"

#include <algorithm>

#include "base/layout.h"

namespace tierq {
namespace {

ShardViews get_views(const ShardSet& shards) {
  ShardViews views;
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    if (const auto& shard = shards[index]) views[index] = shard->data;
  }
  return views;
}

// Returns null for a stripe from storage format 1.
const ShardChecksums* find_stripe_checksums(const ShardSet& shards) {
  for (const std::optional<Shard>& shard : shards) {
    if (shard && shard->checksums.size() != 1) return &shard->checksums;
  }
  return nullptr;
}

std::size_t find_last_index(const ShardViews& views) {
  std::size_t index = kGroupSize - 1;
  while (!views[index]) --index;
  return index;
}

// Checks decoded shards without the writer's checksums: with them, `views` must yield the source at `source_index`.
bool verify_by_recoding(ErasureCode& code, ShardViews views, std::size_t source_index) {
  const std::optional<std::string_view> source = std::exchange(views[source_index], std::nullopt);
  return code.rebuild_shard(views, source_index) == source;
}

Status make_mismatch_status() { return absl::DataLossError("a decoded shard does not match its checksum"); }

}  // namespace

Result<Bytes> decode_verified_stripe(ErasureCode& code, const ShardSet& shards, std::size_t size) {
  ShardViews views = get_views(shards);
  const std::size_t last_index = find_last_index(views);
  const std::size_t shard_size = divide_rounding_up(size, kDataShardCount);
  Bytes data = code.decode_stripe(views, shard_size * kDataShardCount);
  const ShardChecksums* checksums = find_stripe_checksums(shards);
  for (std::size_t index = 0; index < kDataShardCount; ++index) {
    const std::string_view shard = std::string_view(data).substr(index * shard_size, shard_size);
    if (checksums != nullptr && !verify_shard(shard, index, *checksums)) return make_mismatch_status();
    views[index] = shard;
  }
  if (checksums == nullptr && last_index >= kDataShardCount && !verify_by_recoding(code, views, last_index))
    return make_mismatch_status();
  data.resize(size);
  return data;
}

Result<Shard> rebuild_verified_shard(ErasureCode& code, ShardSet shards, std::size_t shard_index) {
  if (std::optional<Shard>& copy = shards[shard_index]) {
    if (copy->checksums.size() != 1 && !verify_shard(copy->data, shard_index, copy->checksums))
      return make_mismatch_status();
    return std::move(*copy);
  }
  ShardViews views = get_views(shards);
  Shard shard{.data = code.rebuild_shard(views, shard_index)};
  if (const ShardChecksums* checksums = find_stripe_checksums(shards)) {
    if (!verify_shard(shard.data, shard_index, *checksums)) return make_mismatch_status();
    shard.checksums = *checksums;
    return shard;
  }
  shard.checksums = {compute_crc32c(shard.data)};
  const std::size_t source_index = find_last_index(views);
  views[shard_index] = shard.data;
  if (!verify_by_recoding(code, views, source_index)) return make_mismatch_status();
  return shard;
}

}  // namespace tierq
