#pragma once

#include "base/types.h"

namespace tierq {

// How long a tenant's limit delays a continuation that is queued now. Zero for a tenant that is not at a limit.
struct ContinuationDelay {
  Duration min{};  // If this gateway gets the whole limit.
  Duration max{};  // If it takes turns with all others.
};

}  // namespace tierq
