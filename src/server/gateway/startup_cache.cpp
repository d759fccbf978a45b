#include "server/gateway/startup_cache.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "control/client/replica_loader.h"

namespace tierq {
namespace {

struct StoredCache {
  std::uint32_t checksum = 0;
  Bytes contents;
};

}  // namespace

StartupCache::StartupCache(const GatewayConfig& config) : save_cache_(config.save_cache), saved_cache_(config.cache) {
  const std::vector<std::string>& controllers = config.access.controller_addresses;
  const std::optional<StoredCache> stored = wire::decode<StoredCache>(config.cache);
  if (stored && stored->checksum == compute_crc32c(stored->contents)) {
    std::string_view input = stored->contents;  // It may end with fields that are no longer used.
    if (!wire::consume_encoded(input, contents_)) contents_ = {};
  }
  if (std::ranges::find_first_of(controllers, contents_.controller_addresses) == controllers.end()) contents_ = {};
  contents_.controller_addresses = controllers;
}

void StartupCache::set_map(const ClusterMap& map) {
  contents_.cluster_id = map.cluster_id;
  contents_.node_addresses = list_node_addresses(map);
  save_contents();
}

void StartupCache::save_contents() {
  if (!save_cache_) return;
  const Bytes contents = wire::encode(contents_);
  const Bytes cache = wire::encode(StoredCache{compute_crc32c(contents), contents});
  if (std::exchange(saved_cache_, cache) != cache) save_cache_(cache);
}

}  // namespace tierq
