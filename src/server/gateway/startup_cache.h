#pragma once

#include <functional>
#include <string>
#include <vector>

#include "control/placement/cluster_map.h"
#include "server/gateway/gateway_config.h"

namespace tierq {

// What a gateway keeps across restarts so that it can start without a controller: where the nodes are. It holds no keys
// and no placement.
class StartupCache {
 public:
  struct Contents {
    std::vector<std::string> controller_addresses;
    std::uint64_t cluster_id = 0;
    std::vector<std::string> node_addresses;
  };

  // Starts empty if `config.cache` is damaged, or names none of the controllers of `config`.
  explicit StartupCache(const GatewayConfig& config);

  [[nodiscard]] const Contents& get_contents() const { return contents_; }

  // Saves the contents if they have changed.
  void set_map(const ClusterMap& map);

 private:
  void save_contents();

  std::function<void(Bytes)> save_cache_;
  Bytes saved_cache_;
  Contents contents_;
};

}  // namespace tierq
