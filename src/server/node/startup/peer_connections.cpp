#include "server/node/startup/peer_connections.h"

#include <vector>

#include "net/rpc/frame.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

// An encrypted connection takes about 1 ms of CPU time to establish.
constexpr Duration kConnectInterval = 25ms;

std::vector<bool> find_peers(const ClusterMap& map, NodeId node) {
  std::vector<bool> is_peer(map.nodes.size());
  for (const Group& group : map.groups) {
    if (!group.find_slot(node)) continue;
    for (const DiskId disk : group.disks) is_peer[disk.node] = true;
  }
  return is_peer;
}

}  // namespace

Task<> connect_to_peers(MapClient& maps, NodeId node) {
  const std::vector<bool> is_peer = find_peers(maps.get_map(), node);
  // Each node starts at its successor, so nodes that start together connect to different ones.
  for (std::size_t offset = 1; offset < is_peer.size(); ++offset) {
    const auto peer = static_cast<NodeId>((node + offset) % is_peer.size());
    if (!is_peer[peer]) continue;
    co_await sleep_for(maps.get_client().get_runtime(), kConnectInterval);
    if (maps.get_map().nodes[peer].up) maps.get_node_peer(peer).send_one_way(rpc::Ping{});
  }
}

}  // namespace tierq
