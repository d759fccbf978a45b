#include "server/node/startup/peer_connections.h"

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using PeerConnectionsTest = ClusterFixture;

TEST_F(PeerConnectionsTest, ConnectsToEveryOtherMember) {
  config_.node.connects_ahead = true;
  start_cluster();
  Simulator& simulator = cluster_->get_simulator();
  SimProcess& process = simulator.add_process("member");
  rpc::Client client(process, cluster_->get_access().cluster_secret);
  MapClient maps(client, cluster_->get_access());
  run_for(1s);
  constexpr NodeId kOwnId = 3;
  TaskScope scope;
  scope.spawn(connect_to_peers(maps, kOwnId));
  run_for(1s);

  simulator.get_network().reset_connections(process);
  run_for(100ms);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    EXPECT_EQ(maps.get_node_peer(node).get_disconnect_count(), node == kOwnId ? 0 : 1) << node;
  }
}

}  // namespace
}  // namespace tierq
