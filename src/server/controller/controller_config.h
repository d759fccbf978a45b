#pragma once

#include <string>

#include "base/result.h"
#include "control/client/settings.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// All controllers of a cluster should have the same values, apart from the addresses.
struct ControllerConfig {
  std::string listen_address = "127.0.0.1:0";
  std::string advertised_address;  // Defaults to the bound address.
  std::string cluster_secret;
  std::string alternate_secret;        // As in `ClusterAccess`.
  std::string admin_token;             // If it is empty, nobody can administer the cluster.
  std::string key_prefix = "/tierq/";  // Of all keys in the consensus store.

  // These take effect once, when the cluster is created.
  DiskProfile disk_profile;
  std::uint32_t initial_node_count = kGroupSize;  // The groups are created when this many nodes are up.
  std::uint32_t scatter_width = 0;                // The number of nodes that share groups with one node; 0 for all.
  std::uint32_t initial_format_version = kCurrentFormatVersion;  // Tests of upgrades lower it.

  std::uint32_t groups_per_disk = 100;    // At creation. The groups split when far fewer are left.
  Duration out_timeout = 60s;             // From a node's failure to the start of its repair.
  Duration mass_failure_timeout = 15min;  // Replaces a shorter `out_timeout` while many nodes are down at once.
  Duration repair_deadline{};             // From the start of repair to its end. Zero means none.
  Duration write_timeout = 1h;            // A write that takes longer may be refused, and its shards collected.
  std::uint32_t max_moves_per_disk = 8;   // Concurrent rebalancing moves to or from one disk.
};

// The error names the key and its value.
Status validate_config(const ControllerConfig& config);

// Describes the settings that took effect when `map` was created, and that `config` now gives other values.
std::vector<std::string> find_ignored_settings(const ControllerConfig& config, const ClusterMap& map,
                                               const std::optional<PlacementSettings>& placement);

}  // namespace tierq
