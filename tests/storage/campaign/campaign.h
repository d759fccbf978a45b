#pragma once

#include "base/result.h"

namespace tierq::campaign {

struct CampaignResult {
  Status status;
  std::size_t attempt_count = 0;
  std::size_t success_count = 0;
  std::uint64_t trace_hash = 0;
};

// Runs rounds of random faults under load on a random cluster. After each round the faults stop, and the cluster must
// regain full redundancy and serve every key. In a last round only two nodes and any controllers stop, and no request
// may fail. At the end all garbage must be gone, the history linearizable, and every request answered by its deadline.
CampaignResult run_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
