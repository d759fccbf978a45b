#pragma once

#include "base/types.h"

namespace tierq {

// The kernel's minimum over the last minutes for the TCP `socket`, or zero if it has no sample. Unlike the smoothed
// round-trip time, it includes neither delayed acknowledgements nor the peer's batching.
Duration read_min_round_trip_time(int socket);

}  // namespace tierq
