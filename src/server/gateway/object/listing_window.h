#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace tierq {

// Bounds the listings that a gateway thread has in progress, so that they wait about `kTargetWait` at the nodes. The
// backlog then stays at the gateway, which can order and refuse it. The listings share a budget of `kCapacity`.
class ListingWindow {
 public:
  static constexpr std::uint64_t kCapacity = 1U << 16U;
  static constexpr Duration kTargetWait = 20ms;

  // What a listing that starts now holds of the budget.
  [[nodiscard]] std::uint64_t get_listing_amount() const { return kCapacity / size_; }

  // Call after each round trip. A window that is mostly unused does not grow, so a burst starts with a size that the
  // nodes have carried.
  void record_step(Duration queue_wait, std::uint64_t used_amount) {
    if (queue_wait > kTargetWait) {
      size_ = std::max(size_ - 1, kMinSize);
    } else if (used_amount > kCapacity / 3) {
      size_ = std::min(size_ + 1, kMaxSize);
    }
  }

 private:
  // With fewer, a listing would exceed the part of a `TenantBudget` that is kept for a reserved tenant's first grant.
  static constexpr std::uint64_t kMinSize = 8;
  static constexpr std::uint64_t kMaxSize = 256;

  std::uint64_t size_ = 32;
};

}  // namespace tierq
