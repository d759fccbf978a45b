#pragma once

#include <vector>

#include "bench/scenario/scenario.h"

namespace tierq::bench {

// Where the objects of sampled cold data are (`scenario::is_cold_data_sampled`).
struct ColdSample {
  std::vector<std::uint32_t> key_numbers;  // Their names.
  double fraction = 1;                     // Of the cold bytes of each group that has any.
};

// Chooses `object_count` keys of `tenant` in the groups of the nodes that the scenario kills, because repair reads no
// others. If it kills none, all groups get keys.
ColdSample choose_cold_sample(const scenario::Scenario& scenario, const ClusterMap& map, TenantId tenant,
                              std::uint32_t object_count);

}  // namespace tierq::bench
