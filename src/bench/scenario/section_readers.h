#pragma once

#include "base/config/toml_reader.h"
#include "bench/scenario/scenario.h"

// The parts of the parser. Each needs the cluster and the disk profile of `scenario` to be read already.
namespace tierq::scenario {

inline constexpr std::uint32_t kMaxNodeCount = 4096;
inline constexpr std::uint32_t kMaxProcessCount = 256;  // Of gateways, and of clients.
inline constexpr std::uint32_t kMaxThreadsPerGateway = 8;
inline constexpr Duration kMaxDuration = 24h;

// A number of I/O units per second, or a percentage of the cluster's capacity.
bool read_rate(const config::Field& field, const Scenario& scenario, double& output);

// The keys `reservation`, `limit`, `weight` and `tier` of `table`.
PolicyChange read_policy_change(const config::Field& table, const Scenario& scenario);

// Rejects the key of `table` that puts the limit of `policy` below its reservation.
void check_limit(const config::Field& table, const TenantPolicy& policy);

TenantGroup read_tenant_group(const config::Field& table, const Scenario& scenario);

// Adds the classes of `table` to the policy of the group at `owner_index`, and appends a group for the load of each.
void read_class_groups(const config::Field& table, std::uint32_t owner_index, Scenario& scenario);

// Needs the groups of `scenario` too.
Event read_event(const config::Field& table, const Scenario& scenario);

}  // namespace tierq::scenario
