#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "scheduling/policy/policy.h"

namespace tierq {

// Returns the policy that `name` describes: a policy's name, optionally followed by a colon and comma-separated
// parameters, as in "dmclock:slice=256KiB,share=0.15". An error names the unknown or invalid part.
//
//   tierq            slice, repair_ceiling, repair_rate   the product; see `TierqOptions`
//   fifo             slice                                all I/O in order of arrival
//   throttle         slice, share                         the same, with background I/O paced at `share` of each disk
//   dmclock          slice, share, ceiling                dmClock, with background I/O as a class of `share`
//   dmclock-select   slice, share, ceiling, gateways      the same with the least-loaded shards, background I/O in idle
//                                                         time, and a token bucket at each of `gateways` gateways
Result<std::unique_ptr<Policy>> make_policy(std::string_view name);

// Returns `name` with the parameter `gateways`, if its policy takes that and it is not given.
std::string add_gateway_count(const std::string& name, std::uint32_t gateway_count);

}  // namespace tierq
