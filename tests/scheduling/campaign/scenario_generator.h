#pragma once

#include <cstdint>
#include <string>

namespace tierq::campaign {

// Returns a scenario file with a random cluster, disk profile, tenant set and fault schedule. It is a function of
// its arguments. `has_brownout` adds a loss of capacity that makes the cluster degraded.
std::string generate_scenario(std::uint64_t seed, bool has_brownout);

// A scenario that exercises `weight`: saturating tenants with weights from 1 to 16, some on one or two gateways.
std::string generate_weight_scenario(std::uint64_t seed);

}  // namespace tierq::campaign
