#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// Controller 0 leads nodes 1 to 3 on a copy of the consensus store. A partition separates them from the other
// controllers and their eight nodes. Node 0 is dead.
class TwoLeadersTest : public ClusterFixture {
 protected:
  void SetUp() override {
    config_.node_count = 12;
    config_.controller.out_timeout = 1h;
    start_cluster();
    kill_node(0);
    run_for(5s);
  }

  void TearDown() override {
    if (copy_controller_) stop_copy_controller();
    ClusterFixture::TearDown();
  }

  void split_cluster() {
    SimProcess& process = cluster_->get_controller_process(0);
    cluster_->kill_process(process);
    run_for(5s);
    copy_.replace_entries(cluster_->get_consensus().get_entries());
    std::vector<SimProcess*> minority = {&process};
    std::vector<SimProcess*> majority = {&cluster_->get_controller_process(1), &cluster_->get_controller_process(2),
                                         &cluster_->get_gateway_process(0)};
    for (NodeId node = 1; node < cluster_->get_node_count(); ++node)
      (node <= 3 ? minority : majority).push_back(&cluster_->get_node_process(node));
    process.restart();
    cluster_->get_simulator().get_network().add_partition(minority, majority);
    ControllerConfig config = config_.controller;
    config.listen_address = cluster_->get_access().controller_addresses[0];
    config.cluster_secret = cluster_->get_access().cluster_secret;
    config.admin_token = cluster_->get_access().admin_token;
    copy_store_ = copy_.connect(process);
    copy_controller_ = Controller::start(config, process, *copy_store_).value();
    run_for(20s);
  }

  void stop_copy_controller() {
    cluster_->get_controller_process(0).crash();
    copy_controller_.reset();
    copy_store_.reset();
  }

  Status change_node_at(const std::vector<std::size_t>& controller_indexes, NodeId node, NodeAction action) {
    ClusterAccess access = cluster_->get_access();
    access.controller_addresses.clear();
    for (const std::size_t index : controller_indexes)
      access.controller_addresses.push_back(cluster_->get_access().controller_addresses[index]);
    AdminClient admin(cluster_->get_simulator().get_supervisor(), access);
    return run_task(admin.change_node(node, action));
  }

  Status change_at_minority(NodeId node, NodeAction action) { return change_node_at({0}, node, action); }
  Status change_at_majority(NodeId node, NodeAction action) { return change_node_at({1, 2}, node, action); }

  // Gives controller 0 the original consensus store again, and returns the map once its nodes are adopted.
  ClusterMap reunite_cluster() {
    stop_copy_controller();
    cluster_->heal_partitions();
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(0)));
    run_for(10s);
    const RecoveryResult result =
        run_task(cluster_->get_admin().recover_state({}, /*allow_missing_nodes=*/true)).value();
    EXPECT_FALSE(result.was_needed);
    EXPECT_THAT(result.refused_nodes, testing::ElementsAre(1, 2, 3));
    for (const NodeId node : result.refused_nodes) expect_ok(run_task(cluster_->get_admin().adopt_node(node)));
    expect_ok(cluster_->wait_until_serving());
    read_all_keys();
    return fetch_map();
  }

 private:
  MemoryConsensus copy_;
  std::unique_ptr<ConsensusStore> copy_store_;
  std::unique_ptr<Controller> copy_controller_;
};

TEST_F(TwoLeadersTest, EveryAcknowledgedDrainSurvives) {
  split_cluster();
  EXPECT_THAT(get_message(change_at_minority(0, NodeAction::kDrain)), testing::HasSubstr("recover --lost"));
  EXPECT_THAT(get_message(change_at_minority(1, NodeAction::kDrain)), testing::HasSubstr("the change is committed"));
  expect_ok(change_at_majority(11, NodeAction::kDrain));
  const ClusterMap map = reunite_cluster();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    EXPECT_EQ(map.nodes[node].draining, node == 11) << "node " << node;
}

TEST_F(TwoLeadersTest, NoDrainFromBeforeTheCopyIsRevived) {
  expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kDrain)));
  split_cluster();
  expect_ok(change_at_majority(0, NodeAction::kUndrain));
  EXPECT_FALSE(reunite_cluster().nodes[0].draining);
}

}  // namespace
}  // namespace tierq
