#include "storage/store/shard_set.h"

#include <bit>
#include <utility>

#include "base/check.h"
#include "base/layout.h"

namespace tierq {
namespace {

std::size_t find_last_index(ShardSet::Mask mask) { return std::bit_width(mask.to_ulong()) - 1; }

// Checks decoded shards without the writer's checksums: with them, `views` must yield the source at `source_index`.
bool verify_by_recoding(ErasureCode& code, ShardViews views, std::size_t source_index) {
  const std::optional<std::string_view> source = std::exchange(views[source_index], std::nullopt);
  return code.rebuild_shard(views, source_index) == source;
}

Status make_mismatch_status() { return absl::DataLossError("a decoded shard does not match its checksum"); }

}  // namespace

void ShardSet::add_shard(std::size_t shard_index, std::string_view data, ShardChecksums checksums) {
  check_invariant(mask_.none() || data.size() == shard_size_, "the shards of a stripe differ in size");
  mask_.set(shard_index);
  shard_size_ = data.size();
  shards_[shard_index].checksums = std::move(checksums);
  if (is_for_stripe_ && shard_index < kDataShardCount) {
    copy_to_stripe(shard_index, data);
  } else {
    shards_[shard_index].data.assign(data);
  }
}

// Only the gap before a shard that arrives early is written twice.
void ShardSet::copy_to_stripe(std::size_t shard_index, std::string_view data) {
  const std::size_t offset = shard_index * shard_size_;
  stripe_.reserve(kDataShardCount * shard_size_);
  if (stripe_.size() < offset) stripe_.resize(offset);
  stripe_.replace(offset, shard_size_, data);
}

ShardViews ShardSet::get_views() const {
  ShardViews views;
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    if (!mask_[index]) continue;
    views[index] = is_for_stripe_ && index < kDataShardCount
                       ? std::string_view(stripe_).substr(index * shard_size_, shard_size_)
                       : std::string_view(shards_[index].data);
  }
  return views;
}

const ShardChecksums* ShardSet::find_stripe_checksums() const {
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    if (mask_[index] && shards_[index].checksums.size() != 1) return &shards_[index].checksums;
  }
  return nullptr;
}

Shard ShardSet::take_any_shard() && {
  check_invariant(mask_.any() && !is_for_stripe_, "the shard set is empty, or is for a stripe");
  return std::move(shards_[find_last_index(mask_)]);
}

Result<Bytes> ShardSet::take_stripe(ErasureCode& code, std::size_t size) && {
  check_invariant(size <= kDataShardCount * shard_size_, "size exceeds the size of 6 shards");
  for (std::size_t index = 0; index < kDataShardCount && !is_for_stripe_; ++index) {
    if (mask_[index]) copy_to_stripe(index, shards_[index].data);
  }
  stripe_.resize(kDataShardCount * shard_size_);
  ShardViews views = get_views();
  code.decode_absent_shards(views, stripe_);
  const ShardChecksums* checksums = find_stripe_checksums();
  for (std::size_t index = 0; index < kDataShardCount; ++index) {
    const std::string_view shard = std::string_view(stripe_).substr(index * shard_size_, shard_size_);
    if (checksums != nullptr && !verify_shard(shard, index, *checksums)) return make_mismatch_status();
    views[index] = shard;
  }
  const std::size_t last_index = find_last_index(mask_);
  if (checksums == nullptr && last_index >= kDataShardCount && !verify_by_recoding(code, views, last_index))
    return make_mismatch_status();
  stripe_.resize(size);
  return std::move(stripe_);
}

Result<Shard> ShardSet::take_shard(ErasureCode& code, std::size_t shard_index) && {
  check_invariant(!is_for_stripe_, "the shard set is for a stripe");
  if (mask_[shard_index]) {
    Shard& copy = shards_[shard_index];
    if (copy.checksums.size() != 1 && !verify_shard(copy.data, shard_index, copy.checksums))
      return make_mismatch_status();
    return std::move(copy);
  }
  ShardViews views = get_views();
  Shard shard{.data = code.rebuild_shard(views, shard_index)};
  if (const ShardChecksums* checksums = find_stripe_checksums()) {
    if (!verify_shard(shard.data, shard_index, *checksums)) return make_mismatch_status();
    shard.checksums = *checksums;
    return shard;
  }
  shard.checksums = {compute_crc32c(shard.data)};
  views[shard_index] = shard.data;
  if (!verify_by_recoding(code, views, find_last_index(mask_))) return make_mismatch_status();
  return shard;
}

}  // namespace tierq
