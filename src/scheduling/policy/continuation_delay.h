#pragma once

#include "base/types.h"

namespace tierq {

// The longest time that throttling adds to the timeout of a continuation.
inline constexpr Duration kMaxContinuationDelay = 10min;

// How long a tenant's limit delays a continuation that is queued now. Zero for a tenant that is not at a limit.
struct ContinuationDelay {
  Duration min{};                // If this gateway gets the whole limit.
  Duration max{};                // If it takes turns with all others.
  std::size_t queued_count = 0;  // The tenant's operations of any kind that wait at this gateway.
};

}  // namespace tierq
