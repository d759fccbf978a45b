#include "server/gateway/spare_node_prober.h"

#include <algorithm>
#include <utility>

#include "net/rpc/call.h"
#include "storage/protocol/messages.h"

namespace tierq {
namespace {

constexpr Duration kProbeTimeout = 1s;

}  // namespace

void SpareNodeProber::start_probes() {
  if (const Epoch epoch = maps_.get_map().epoch; std::exchange(epoch_, epoch) != epoch) update_spare_nodes();
  for (const NodeId node : spare_nodes_) tasks_.spawn(probe_node(node));
}

// The scan of the groups ends once it has seen every node.
void SpareNodeProber::update_spare_nodes() {
  const ClusterMap& map = maps_.get_map();
  std::vector<bool> is_spare;
  is_spare.reserve(map.nodes.size());
  for (const NodeInfo& node : map.nodes) is_spare.push_back(node.up && !node.draining);
  auto spare_count = std::ranges::count(is_spare, true);
  for (std::size_t id = 0; id < map.groups.size() && spare_count > 0; ++id) {
    for (const DiskId disk : map.groups[id].disks) {
      if (is_spare[disk.node]) --spare_count;
      is_spare[disk.node] = false;
    }
  }
  spare_nodes_.clear();
  for (std::size_t id = 0; id < is_spare.size(); ++id) {
    if (is_spare[id]) spare_nodes_.push_back(static_cast<NodeId>(id));
  }
}

Task<> SpareNodeProber::probe_node(NodeId node) {
  const TimePoint deadline = maps_.get_client().get_runtime().now() + kProbeTimeout;
  (co_await rpc::call(maps_.get_node_peer(node), ProbeDisks{}, deadline)).IgnoreError();
}

}  // namespace tierq
