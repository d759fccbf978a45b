#pragma once

#include "base/types.h"
#include "tierq/qos/request.h"

namespace tierq {

// Describes one shard I/O to the disk that serves it.
struct IoTags {
  IoClass io_class = IoClass::kSilver;
  qos::Feedback feedback;
  std::uint64_t modeled_size = 0;
  Duration timeout{};      // The I/O is dropped if it has not started after this long.
  bool redundant = false;  // It duplicates another I/O of the same request.
  bool preload = false;    // It bypasses the scheduler.
};

}  // namespace tierq
