#pragma once

#include <nlohmann/json.hpp>

#include "control/client/cluster_status.h"

// The cluster's status as `tierq status`, `tierq top` and the dashboard present it.
namespace tierq::monitoring {

using Json = nlohmann::ordered_json;

template <typename T>
Json to_json_or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

struct Health {
  std::string_view level;             // "healthy", "warning" or "critical".
  std::vector<std::string> problems;  // The critical ones first. Empty if healthy.
};

Health assess_health(const ClusterStatus& status);

// The level and the problems in one line.
std::string format_health(const ClusterStatus& status);

// Says what repair waits for. Requires an empty repair backlog.
std::string_view explain_idle_repair(const ClusterStatus& status);

// What can still be reserved, in I/O units per second: now, and after likely failures.
Json describe_headroom(const ClusterStatus& status);
std::string format_headroom(const ClusterStatus& status);

Json describe_rollout(const RolloutProgress& progress);
std::string format_rollout(const RolloutProgress& progress);

Json describe_storage(const std::optional<StorageUsage>& usage);
Json describe_status(const ClusterStatus& status);

}  // namespace tierq::monitoring
