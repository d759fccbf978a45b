#pragma once

#include "base/types.h"

namespace tierq {

// Bounds of the error of a wall time. Neither is negative.
struct ClockError {
  Duration max_lag{};   // The true time may be this much later.
  Duration max_lead{};  // It may be this much earlier.
};

}  // namespace tierq
