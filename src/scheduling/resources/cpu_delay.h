#pragma once

#include <algorithm>

#include "base/types.h"

namespace tierq {

// What a node reports of its CPU time with a lookup. Unlike a round trip, it contains no delay of the network.
struct CpuDelay {
  void merge_maximum(const CpuDelay& other) {
    queue_wait = std::max(queue_wait, other.queue_wait);
    lateness = std::max(lateness, other.lateness);
  }

  Duration queue_wait{};  // Behind other spare lookups.
  Duration lateness{};    // Of the event loop.
};

}  // namespace tierq
