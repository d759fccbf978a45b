#pragma once

#include "control/client/map_client.h"
#include "storage/store/node_metadata.h"

namespace tierq {

// A node's part of an upgrade. It refuses the record requests of releases before 0.6.0. Once the map is finalized, it
// refuses all earlier releases, and raises the format version of the storage, which they then do not open.
class UpgradeGuard {
 public:
  // Construct it before any other listener of `maps` that writes, so that the version is durable before their values.
  UpgradeGuard(rpc::Server& server, MapClient& maps, NodeMetadata& metadata, Storage& storage);
  UpgradeGuard(const UpgradeGuard&) = delete;
  UpgradeGuard& operator=(const UpgradeGuard&) = delete;

 private:
  [[nodiscard]] Status check_request(const rpc::EarlierReleaseRequest& request) const;
  void raise_format_version();

  const ClusterMap& map_;
  NodeMetadata& metadata_;
  Storage& storage_;
};

}  // namespace tierq
