#include <gmock/gmock.h>

#include <vector>

#include "control/client/monitoring_messages.h"
#include "net/rpc/call.h"
#include "server/controller/membership/membership.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

class UnreachableNodeTest : public ControllerTest {
 protected:
  void call_node(NodeId caller, NodeId node) { nodes_[caller].node->get_maps().synchronize_with(node); }

  void close_port(NodeId node) {
    nodes_[node].node->close_port();
    call_node(0, node);
  }
};

TEST_F(UnreachableNodeTest, NewNodeIsRegisteredOnlyAtAnAddressThatAnswersAsItself) {
  start_cluster(10);
  NodeHost& closed = add_node(10);
  closed.node->close_port();
  NodeHost& misdirected = add_node(11);
  kill_node(misdirected);
  misdirected.identity.address = get_map().nodes[0].address;
  start_node(misdirected);
  simulator_.run_for(10s);
  EXPECT_EQ(get_map().nodes.size(), 10);
  EXPECT_TRUE(has_initial_placement());
  EXPECT_THAT(get_status().unreachable_nodes, testing::SizeIs(2));

  misdirected.identity.address.clear();
  for (NodeHost* host : {&closed, &misdirected}) {
    kill_node(*host);
    start_node(*host);
  }
  simulator_.run_for(5s);
  ASSERT_TRUE(wait_until_settled());
  ASSERT_EQ(get_map().nodes.size(), 12);
  EXPECT_GT(count_node_slots(get_map())[10], 0);
  EXPECT_GT(count_node_slots(get_map())[11], 0);
  EXPECT_THAT(get_status().unreachable_nodes, testing::IsEmpty());
}

TEST_F(UnreachableNodeTest, MemberWhosePortClosesStaysDownUntilItAnswers) {
  config_.out_timeout = 1h;
  start_cluster(10);
  close_port(5);
  ASSERT_TRUE(wait_until([&] { return !get_map().nodes[5].up; }, 10s));
  EXPECT_THAT(get_status().unreachable_nodes, testing::ElementsAre(testing::HasSubstr("node 5 accepts no connection")));
  simulator_.run_for(1s);
  kill_controller(wait_for_leader());
  EXPECT_FALSE(wait_until([&] { return get_map().nodes[5].up; }, 10s));

  kill_node(nodes_[5]);
  start_node(nodes_[5]);
  EXPECT_TRUE(wait_until([&] { return get_map().nodes[5].up; }, 5s));
}

TEST_F(UnreachableNodeTest, NodeWhoseHeartbeatsAreAnsweredLateStaysUp) {
  start_cluster(10);
  nodes_[5].process->set_link_fault({.round_trip = 1400ms});
  EXPECT_FALSE(wait_until([&] { return !get_map().nodes[5].up; }, 20s));
}

TEST_F(UnreachableNodeTest, NodeThatOnlyOnePeerCannotReachStaysUp) {
  start_cluster(10);
  simulator_.get_network().add_partition({nodes_[0].process}, {nodes_[5].process});
  call_node(0, 5);
  call_node(5, 0);
  const Epoch epoch = get_map().epoch;
  simulator_.run_for(20s);
  EXPECT_EQ(get_map().epoch, epoch);
}

TEST_F(UnreachableNodeTest, StatusNamesANodeThatOnlyTheLeaderReachesUntilItsLinksReturn) {
  start_cluster(10);
  simulator_.get_network().add_partition({nodes_[0].process}, {nodes_[5].process});
  call_node(0, 5);
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().unreachable_nodes, testing::ElementsAre(testing::HasSubstr("node 5:")));
  simulator_.get_network().heal_partitions();
  EXPECT_TRUE(wait_until([&] { return get_status().unreachable_nodes.empty(); }, 20s));
}

TEST_F(UnreachableNodeTest, StatusNamesANodeThatFailsToCallAllOthersInTheirPlace) {
  config_.out_timeout = 1h;
  start_cluster(10);
  for (NodeId node = 1; node < 10; ++node) {
    simulator_.get_network().add_partition({nodes_[0].process}, {nodes_[node].process});
    call_node(0, node);
  }
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().unreachable_nodes,
              testing::ElementsAre(testing::StartsWith("node 0 cannot reach most nodes:")));

  for (NodeId node = 1; node < 10; ++node) call_node(node, 0);
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().unreachable_nodes,
              testing::ElementsAre(testing::StartsWith("node 0 cannot reach most nodes:"),
                                   testing::HasSubstr("cannot reach node 0:")));
}

TEST_F(UnreachableNodeTest, StatusNamesTheNodesIfAllPortsAreClosed) {
  start_cluster(10);
  for (NodeId node = 0; node < 10; ++node) close_port(node);
  simulator_.run_for(10s);
  EXPECT_THAT(get_status().unreachable_nodes, testing::ElementsAre(testing::HasSubstr("1, 2, 3")));
}

TEST_F(UnreachableNodeTest, MemberThatOnlyAGatewayReportsGoesDown) {
  start_cluster(10);
  nodes_[5].node->close_port();
  ASSERT_FALSE(wait_until([&] { return !get_map().nodes[5].up; }, 10s));
  rpc::Client gateway(simulator_.get_supervisor(), access_.cluster_secret);
  rpc::Peer& leader = gateway.get_peer(access_.controller_addresses[wait_for_leader()]);
  const control::ReportUsage report{.thread_id = 1, .report = {.duration = 1s}, .failing_nodes = {5}};
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(simulator_.run_task(rpc::call(leader, report, simulator_.now() + 1s)).ok());
    simulator_.run_for(1s);
  }
  EXPECT_FALSE(get_map().nodes[5].up);
}

}  // namespace
}  // namespace tierq
