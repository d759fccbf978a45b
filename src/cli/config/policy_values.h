#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "control/client/cluster_status.h"
#include "control/placement/tenant.h"

// The values of a tenant's policy as operators write them, in flags and in files. An error states what was expected;
// the caller adds the source and the value.
namespace tierq::config {

inline constexpr std::array<std::string_view, 3> kTierNames = {"gold", "silver", "bronze"};  // Indexed by `Tier`.

// Ignores letter case.
Result<Tier> parse_tier(std::string_view text);

// Converts to I/O units per second: "5000", "10%" of the capacity of `cluster`, or reads, as "100/s", "50MB/s",
// "200@512KiB" or "50MB/s@64KiB".
Result<double> parse_rate(std::string_view text, const ClusterStatus& cluster);

// The text to store with the valid rate `text`: empty for a plain number or "none", and otherwise `text`, followed by
// the size of a read if that was assumed.
std::string get_rate_text(std::string_view text);

// A size, or no value for "none".
Result<std::optional<std::uint64_t>> parse_quota(std::string_view text);

// A rate, or no value for "none".
Result<std::optional<double>> parse_limit(std::string_view text, const ClusterStatus& cluster);

// The same two for a traffic class, whose percentage is of its tenant's rate.
Result<ClassRate> parse_class_rate(std::string_view text, const ClusterStatus& cluster);
Result<std::optional<ClassRate>> parse_class_limit(std::string_view text, const ClusterStatus& cluster);

}  // namespace tierq::config
