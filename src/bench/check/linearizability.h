#pragma once

#include <optional>
#include <span>
#include <string>

#include "bench/history/run_record.h"

namespace tierq::check {

struct Anomaly {
  history::Interval interval;
  std::string description;
};

// Decides whether the attempts on one key are linearizable, in O(n log n). Returns no value if they are.
//
// Puts must have distinct value ids. A put or delete that was refused as busy never applies; one that failed in any
// other way may apply at any time after it was sent, or never. Failed gets are ignored. An attempt precedes another
// only if it completed strictly before the other was sent.
std::optional<Anomaly> find_linearizability_anomaly(std::span<const history::Attempt> attempts,
                                                    history::ValueId initial_value);

}  // namespace tierq::check
