#pragma once

#include "server/node/cluster_fixture.h"

namespace tierq {

// A cluster that repairs and collects soon after a node has lost its volume.
class VolumeFixture : public ClusterFixture {
 protected:
  void start_nodes(std::size_t node_count) {
    config_.node_count = node_count;
    config_.controller.out_timeout = 2s;
    shorten_collection();
    start_cluster();
  }
};

}  // namespace tierq
