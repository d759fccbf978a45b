#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class RestartLoopTest : public HealthFixture {
 protected:
  RestartLoopTest() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.node.collection_delay = 8s;
    config_.node.sweep_interval = 2s;
    config_.controller.groups_per_disk = 4;
    start_cluster();
  }

  void delete_keys() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  }

  // Each round takes half of `collection_delay`.
  void restart_nodes(NodeId node_count, int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (NodeId node = 0; node < node_count; ++node) restart_node(node);
      run_for(config_.node.collection_delay / 2);
    }
  }

  std::unique_ptr<ObjectReader> put_and_open_object(std::uint32_t stripe_count) {
    const Layout layout{100ULL * stripe_count, stripe_count * kStripeSize};
    const auto writer = run_task(get_objects().create_object(make_context(), "large", layout)).value();
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
    expect_ok(run_task(writer->commit({}, get_deadline())));
    return run_task(get_objects().open_object(make_context(), "large")).value();
  }

  std::size_t count_garbage_shards() { return campaign::audit_storage(*cluster_).value().garbage_shard_count; }
};

TEST_F(RestartLoopTest, DeletedShardsAreErasedWhileNodesKeepRestarting) {
  delete_keys();
  restart_nodes(3, 8);
  EXPECT_EQ(count_garbage_shards(), 0);
}

TEST_F(RestartLoopTest, DeletedShardsAndTailStripesAreErasedWhileAllNodesKeepRestarting) {
  put_and_open_object(3);
  delete_keys();
  expect_ok(run_task(get_objects().delete_object(make_context(), "large")));
  restart_nodes(9, 12);
  EXPECT_EQ(count_garbage_shards(), 0);
}

TEST_F(RestartLoopTest, OpenReaderKeepsItsDeletedVersionWhileAllNodesKeepRestarting) {
  const auto reader = put_and_open_object(3);
  expect_ok(run_task(get_objects().delete_object(make_context(), "large")));
  restart_nodes(9, 8);
  // The next processes get no pin, and must find the last one in their storage.
  restrict_gateway_to({});
  restart_nodes(9, 1);
  cluster_->heal_partitions();
  for (std::uint32_t stripe = 0; stripe < 3; ++stripe)
    expect_ok(run_task(reader->read_stripe(stripe, get_deadline())).status());
}

}  // namespace
}  // namespace tierq
