#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

// A second tenant sends requests that cannot succeed, while the fixture's tenant reads at gateway 0. Neither has a
// reservation. The parameter is the index of the second tenant's gateway.
class BlockedRequestTest : public ClusterFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  using RequestSender = std::function<Task<Status>(Bytes key)>;

  BlockedRequestTest() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.gateway_count = 2;
  }

  void SetUp() override {
    start_cluster();
    blocked_tenant_ = cluster_->add_tenant("blocked").value().id;
    expect_ok(client_->write_key(0, {100, 4 * kKiB}));
    expect_ok(run_task(put_object("object")));
    expect_whole();
  }

  void kill_nodes(NodeId count) {
    for (NodeId node = 0; node < count; ++node) kill_node(node);
    run_for(3s);
  }

  Task<Status> put_object(Bytes key, Layout layout = {600, kStripeSize}) {
    const RequestContext context = make_blocked_context();
    const auto writer = co_await get_blocked_objects().create_object(context, std::move(key), layout);
    if (!writer.ok()) co_return writer.status();
    const Status status = co_await (*writer)->write_stripe(0, Bytes(layout.size, 'x'), context.deadline);
    if (!status.ok()) co_return status;
    co_return co_await (*writer)->commit({}, context.deadline);
  }

  Task<Status> get_object(Bytes key) {
    const RequestContext context = make_blocked_context();
    const auto reader = co_await get_blocked_objects().open_object(context, std::move(key));
    if (!reader.ok()) co_return reader.status();
    co_return (co_await (*reader)->read_stripe(0, context.deadline)).status();
  }

  Task<Status> delete_object(Bytes key) {
    return get_blocked_objects().delete_object(make_blocked_context(), std::move(key));
  }

  // Each of `client_count` clients repeats `send_request` with a key of its own.
  void expect_low_read_latency(int client_count, const RequestSender& send_request) {
    for (int index = 0; index < client_count; ++index)
      cluster_->get_gateway_process(GetParam()).spawn(repeat_request(send_request, std::to_string(index)));
    Simulator& simulator = cluster_->get_simulator();
    Duration max_latency{};
    for (const TimePoint end_time = simulator.now() + 20s; simulator.now() < end_time; run_for(100ms)) {
      const TimePoint start_time = simulator.now();
      const Status status = client_->read_key(0).status();
      const Duration latency = simulator.now() - start_time;
      if (latency < 1s) expect_ok(status);
      max_latency = std::max(max_latency, latency);
    }
    EXPECT_LT(to_seconds(max_latency), 1);
  }

  TenantId blocked_tenant_ = 0;

 private:
  ObjectService& get_blocked_objects() { return cluster_->get_gateway(GetParam()).get_objects(); }
  RequestContext make_blocked_context() {
    return {.tenant = blocked_tenant_, .deadline = cluster_->get_gateway_process(GetParam()).now() + 10s};
  }

  Task<> repeat_request(RequestSender send_request, Bytes key) {
    while (true) {
      const Status status = co_await send_request(key);
      EXPECT_FALSE(status.ok());
      co_await sleep_for(cluster_->get_gateway_process(GetParam()), 100ms);
    }
  }
};

TEST_P(BlockedRequestTest, WritesWithTooFewNodesDoNotStallReads) {
  kill_nodes(2);
  expect_low_read_latency(40, [this](Bytes key) { return put_object(std::move(key)); });
}

TEST_P(BlockedRequestTest, WritesOfOneKeyWithTooFewNodesDoNotStallReads) {
  kill_nodes(2);
  expect_low_read_latency(40, [this](const Bytes& /*key*/) { return put_object("object"); });
}

TEST_P(BlockedRequestTest, ReadsWithTooFewShardsDoNotStallReads) {
  kill_nodes(4);
  expect_low_read_latency(40, [this](const Bytes& /*key*/) { return get_object("object"); });
}

TEST_P(BlockedRequestTest, SmallWritesWithoutACommitQuorumDoNotStallReads) {
  kill_nodes(3);
  expect_low_read_latency(1000, [this](Bytes key) { return put_object(std::move(key), {100, 4 * kKiB}); });
}

TEST_P(BlockedRequestTest, DeletesWithoutACommitQuorumDoNotStallReads) {
  kill_nodes(3);
  expect_low_read_latency(400, [this](Bytes key) { return delete_object(std::move(key)); });
}

INSTANTIATE_TEST_SUITE_P(GatewayIndex, BlockedRequestTest, testing::Values(0, 1));

class BlockedLookupTest : public BlockedRequestTest {
 protected:
  BlockedLookupTest() { config_.node_count = 11; }
};

TEST_P(BlockedLookupTest, LookupsWithoutAQuorumDoNotStallReads) {
  // Only six members of the group of key 0 stay up.
  const ClusterMap map = fetch_map();
  const KeyLocation location(make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(0)), map.groups.size());
  std::set<NodeId> live_nodes;
  for (std::size_t index = 0; index < 6; ++index) live_nodes.insert(location.get_member(map, index).node);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (!live_nodes.contains(node)) kill_node(node);
  }
  run_for(3s);
  const auto has_quorum = [&](const Bytes& key) {
    const GroupId group = KeyLocation(make_tenant_key(blocked_tenant_, key), map.groups.size()).get_group();
    const auto is_live = [&](DiskId disk) { return live_nodes.contains(disk.node); };
    return std::cmp_greater_equal(std::ranges::count_if(map.groups[group].disks, is_live), kReadQuorum);
  };
  Bytes blocked_key = "x";
  for (; has_quorum(blocked_key); blocked_key += 'x') ASSERT_LT(blocked_key.size(), 100);
  const RequestSender send_request = [this, blocked_key](const Bytes& /*key*/) { return get_object(blocked_key); };
  expect_low_read_latency(400, send_request);
}

INSTANTIATE_TEST_SUITE_P(GatewayIndex, BlockedLookupTest, testing::Values(0));

}  // namespace
}  // namespace tierq
