#pragma once

#include <string>
#include <vector>

namespace tierq {

// What a process needs to join or administer a cluster.
struct ClusterAccess {
  std::vector<std::string> controller_addresses;
  std::string cluster_secret;
  std::string admin_token;  // For administration only.
  std::string
      alternate_secret;  // Accepted from clients but not used to connect, while the cluster secret is being replaced.
};

}  // namespace tierq
