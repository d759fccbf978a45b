#pragma once

#include <cstdint>
#include <string>

namespace tierq::campaign {

// Returns a scenario file that is a function of `seed`. Every key of the format varies. No tenant set is left out, and
// the only fault schedules left out are those that destroy the data of more than two nodes.
std::string generate_scenario(std::uint64_t seed);

}  // namespace tierq::campaign
