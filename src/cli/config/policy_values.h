#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "control/client/cluster_status.h"

// The values of a tenant's policy as operators write them, in flags and in files. An error states what was expected;
// the caller adds the source and the value.
namespace tierq::config {

inline constexpr std::array<std::string_view, 3> kTierNames = {"gold", "silver", "bronze"};  // Indexed by `Tier`.

// Ignores letter case.
Result<Tier> parse_tier(std::string_view text);

// Converts "5000", "10%" of the measured capacity of `cluster`, or "200@512KiB" reads to I/O units per second.
Result<double> parse_rate(std::string_view text, const ClusterStatus& cluster);

// A rate, or no value for "none".
Result<std::optional<double>> parse_limit(std::string_view text, const ClusterStatus& cluster);

}  // namespace tierq::config
