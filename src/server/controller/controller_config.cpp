#include "server/controller/controller_config.h"

#include <fmt/format.h>

namespace tierq {
namespace {

template <typename Value>
Status make_error(std::string_view key, const Value& value, std::string_view requirement) {
  return absl::InvalidArgumentError(fmt::format("{} = {}: {}", key, value, requirement));
}

std::string format_seconds(Duration duration) { return fmt::format("{}s", to_seconds(duration)); }

}  // namespace

Status validate_config(const ControllerConfig& config) {
  if (config.key_prefix.empty()) return make_error("key_prefix", "\"\"", "must not be empty");
  if (config.initial_node_count < kGroupSize || config.initial_node_count > std::numeric_limits<NodeId>::max()) {
    return make_error("initial_node_count", config.initial_node_count, "must be from 9 to 65535");
  }
  if (config.groups_per_disk < 1 || config.groups_per_disk > 1000) {
    return make_error("groups_per_disk", config.groups_per_disk, "must be from 1 to 1000");
  }
  if (config.scatter_width != 0 && config.scatter_width < kGroupSize - 1) {
    return make_error("scatter_width", config.scatter_width, "must be at least 8, because a stripe spans 9 nodes");
  }
  if (config.max_moves_per_disk == 0) return make_error("max_moves_per_disk", 0, "must be at least 1");
  if (config.disk_profile.bytes_per_second == 0) return make_error("bandwidth", 0, "must be positive");
  for (const auto& [key, value] : {std::pair("io_time", config.disk_profile.io_time),
                                   {"out_timeout", config.out_timeout},
                                   {"repair_deadline", config.repair_deadline},
                                   {"mass_failure_timeout", config.mass_failure_timeout}}) {
    if (value < 0s) return make_error(key, format_seconds(value), "must not be negative");
  }
  if (config.write_timeout < 1s) {
    return make_error("write_timeout", format_seconds(config.write_timeout), "must be at least 1s");
  }
  return absl::OkStatus();
}

std::vector<std::string> find_ignored_settings(const ControllerConfig& config, const ClusterMap& map,
                                               const std::optional<PlacementSettings>& placement) {
  std::vector<std::string> descriptions;
  const auto compare = [&](std::string_view key, const std::string& value, const std::string& stored_value) {
    if (value == stored_value) return;
    descriptions.push_back(
        fmt::format("{} = {} has no effect, because the cluster was created with {}", key, value, stored_value));
  };
  compare("disk.io_time", format_seconds(config.disk_profile.io_time), format_seconds(map.disk_profile.io_time));
  compare("disk.bandwidth", fmt::format("{}B/s", config.disk_profile.bytes_per_second),
          fmt::format("{}B/s", map.disk_profile.bytes_per_second));
  if (placement)
    compare("scatter_width", std::to_string(config.scatter_width), std::to_string(placement->scatter_width));
  return descriptions;
}

}  // namespace tierq
