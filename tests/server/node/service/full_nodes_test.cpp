#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

constexpr Layout kLayout{100, 512 * kKiB};

class FullNodesTest : public ClusterFixture {
 protected:
  // Nodes 0 to `full_count` - 1 are full.
  void start_with_full_nodes(std::size_t node_count, NodeId full_count) {
    config_.node_count = node_count;
    config_.node.disk_count = 1;
    start_cluster();
    for (NodeId node = 0; node < full_count; ++node)
      cluster_->get_node_disk(node).set_config({.capacity_bytes = config_.node.min_free_bytes});
    run_for(1s);
  }
};

TEST_F(FullNodesTest, AWriteWaitsForASilentNodeThatHasSpace) {
  start_with_full_nodes(kGroupSize, 1);
  SimProcess& node = cluster_->get_node_process(1);
  const auto resume_node = [&]() -> Task<> {
    co_await sleep_for(cluster_->get_gateway_process(0), 500ms);
    cluster_->resume_process(node);
  };
  cluster_->pause_process(node);
  cluster_->get_gateway_process(0).spawn(resume_node());
  expect_ok(client_->write_key(0, kLayout));
  run_for(1s);
}

TEST_F(FullNodesTest, WritesFindTheFewNodesThatHaveSpace) {
  start_with_full_nodes(48, 40);
  for (std::uint32_t key = 0; key < 50; ++key) {
    expect_ok(client_->write_key(key, kLayout));
    expect_ok(client_->read_key(key).status());
    run_for(100ms);
  }
}

TEST_F(FullNodesTest, WritesAreRefusedAtOnceAndWithFewMessagesIfTooFewNodesHaveSpace) {
  start_with_full_nodes(48, 41);
  EXPECT_EQ(client_->write_key(0, kLayout).code(), absl::StatusCode::kOutOfRange);
  Simulator& simulator = cluster_->get_simulator();
  const auto count_calls = [&] {
    rpc::Peer& gateway = cluster_->get_rpc_client().get_peer(cluster_->get_gateway_address(0));
    return run_task(rpc::call(gateway, GetGatewayStats{}, simulator.now() + 1s))->call_count;
  };
  const TimePoint start_time = simulator.now();
  const std::uint64_t earlier_count = count_calls();
  for (std::uint32_t key = 1; key <= 10; ++key)
    EXPECT_EQ(client_->write_key(key, kLayout).code(), absl::StatusCode::kOutOfRange);
  EXPECT_LT(count_calls() - earlier_count, 10 * cluster_->get_node_count());
  EXPECT_LT(simulator.now() - start_time, 1s);
}

}  // namespace
}  // namespace tierq
