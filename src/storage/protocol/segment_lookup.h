#pragma once

#include <optional>

#include "base/task.h"
#include "control/client/map_client.h"
#include "storage/store/tail_stripe.h"

namespace tierq {

// Yields the segment of `tail_stripe`, or no value if the cluster has no anchor of it.
Task<Result<std::optional<Segment>>> look_up_segment(MapClient& maps, const KeyedRecord& tail_stripe,
                                                     TimePoint deadline);

}  // namespace tierq
