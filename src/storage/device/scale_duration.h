#pragma once

#include "base/types.h"

namespace tierq {

inline Duration scale_duration(Duration duration, double factor) { return from_seconds(to_seconds(duration) * factor); }

}  // namespace tierq
