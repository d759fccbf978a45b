#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace tierq {

inline constexpr std::size_t kGroupSize = 9;
inline constexpr std::size_t kDataShardCount = 6;
inline constexpr std::size_t kSmallObjectCopyCount = 4;

// Objects up to this modeled size are replicated instead of striped.
inline constexpr std::uint64_t kMaxSmallObjectSize = 64 * kKiB;

// The modeled size of a full stripe's data: six shards of 256 KiB.
inline constexpr std::uint64_t kStripeSize = kDataShardCount * 256 * kKiB;

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;  // Exclusive.

  [[nodiscard]] std::uint64_t get_size() const { return end - begin; }
};

// Consecutive data shards of a stripe.
struct ShardSpan {
  std::size_t first = 0;
  std::size_t count = 0;
};

// How an object is cut into stripes. Disks and prices use the modeled sizes. They exceed the real sizes only in a test
// cluster. Every stripe has at least one real byte, unless the object is empty.
struct Layout {
  std::uint64_t size = 0;
  std::uint64_t modeled_size = 0;
  std::uint64_t modeled_stripe_size = kStripeSize;  // Larger only for a test cluster's cold data.

  static Layout for_size(std::uint64_t byte_count) { return {.size = byte_count, .modeled_size = byte_count}; }

  [[nodiscard]] bool is_valid() const {
    return modeled_stripe_size >= kStripeSize && size <= modeled_size && modeled_size <= 1024 * 1024 * kGiB &&
           modeled_size / modeled_stripe_size < (1U << 24U) && (modeled_size == 0 || size >= get_stripe_count()) &&
           get_stripe_size(0) <= kStripeSize && get_stripe_size(get_stripe_count() - 1) <= kStripeSize;
  }

  [[nodiscard]] bool is_small() const { return modeled_size <= kMaxSmallObjectSize; }

  // Shards per stripe, and how many of them restore it.
  [[nodiscard]] std::uint8_t get_shard_count() const { return is_small() ? kSmallObjectCopyCount : kGroupSize; }
  [[nodiscard]] std::size_t get_required_shard_count() const { return is_small() ? 1 : kDataShardCount; }

  // At least 1.
  [[nodiscard]] std::uint32_t get_stripe_count() const {
    return static_cast<std::uint32_t>(
        std::max<std::uint64_t>(1, divide_rounding_up(modeled_size, modeled_stripe_size)));
  }

  // The offset of a stripe in the real bytes. `stripe` may equal the stripe count.
  [[nodiscard]] std::uint64_t get_stripe_offset(std::uint32_t stripe) const {
    if (stripe >= get_stripe_count()) return size;
    if (size == modeled_size) return stripe * modeled_stripe_size;
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(size) * stripe / get_stripe_count());
  }

  [[nodiscard]] std::uint64_t get_stripe_size(std::uint32_t stripe) const {
    return get_stripe_offset(stripe + 1) - get_stripe_offset(stripe);
  }

  [[nodiscard]] std::uint64_t get_shard_size(std::uint32_t stripe) const {
    return divide_rounding_up(get_stripe_size(stripe), get_required_shard_count());
  }

  // The data shards that hold `slice`, which is relative to the stripe. A whole stripe or an empty slice needs all.
  [[nodiscard]] ShardSpan find_shards(std::uint32_t stripe, ByteRange slice) const {
    if (slice.get_size() == 0 || slice.get_size() == get_stripe_size(stripe)) return {0, get_required_shard_count()};
    const std::size_t first = slice.begin / get_shard_size(stripe);
    return {first, ((slice.end - 1) / get_shard_size(stripe)) - first + 1};
  }

  [[nodiscard]] std::uint64_t get_modeled_stripe_size(std::uint32_t stripe) const {
    return std::min(modeled_stripe_size, modeled_size - (stripe * modeled_stripe_size));
  }

  [[nodiscard]] std::uint64_t get_modeled_shard_size(std::uint32_t stripe) const {
    return divide_rounding_up(get_modeled_stripe_size(stripe), get_required_shard_count());
  }
};

}  // namespace tierq
