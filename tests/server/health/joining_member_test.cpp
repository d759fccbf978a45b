#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// A slot has moved, and its new holder does not have the records yet.
class JoiningMemberTest : public HealthFixture {
 protected:
  JoiningMemberTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
  }

  // The new node reaches no other node, and so lacks the records for as long as the new member of a large group.
  void start_expansion() {
    start_with_small_objects();
    const NodeId new_node = cluster_->add_node().value();
    for (NodeId node = 0; node < new_node; ++node) {
      cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(new_node)},
                                                            {&cluster_->get_node_process(node)});
    }
    run_for(3s);
    ASSERT_GT(fetch_status().moving_slot_count, 0);
  }
};

// The disks are too slow to move more than a few shards meanwhile.
TEST_F(JoiningMemberTest, VotesSoonAlthoughItsShardsMoveSlowly) {
  config_.controller.groups_per_disk = 4;
  start_cluster();
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    const auto writer = run_task(get_objects().create_object(make_context(), std::to_string(index), kSmallLayout));
    expect_ok(run_task(writer.value()->write_stripe(0, Bytes(kSmallLayout.size, 'x'), get_deadline())));
    expect_ok(run_task(writer.value()->commit({}, get_deadline())));
  }
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 100}).status());
  expect_ok(cluster_->add_node().status());
  ASSERT_TRUE(wait_until([&] { return fetch_status().moving_slot_count > 0; }));
  run_for(2s);
  EXPECT_GT(fetch_status().moving_slot_count, 0);
  EXPECT_EQ(fetch_status().unsynced_slot_count, 0);
}

TEST_F(JoiningMemberTest, ReadsContinueAfterARestartWithoutTwoNodes) {
  start_expansion();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
  cluster_->heal_partitions();
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) restart_node(node);
  run_for(20s);
  expect_ok(try_reads());
}

TEST_F(JoiningMemberTest, ThreeSurvivorsRestoreTheirGroups) {
  config_.node_count = 9;
  config_.controller.out_timeout = 5s;
  config_.controller.mass_failure_timeout = 5s;
  start_expansion();
  for (NodeId node = 0; node < 6; ++node) kill_node(node);
  cluster_->heal_partitions();
  run_for(3s);
  for (NodeId node = 0; node < 6; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(1min);
  expect_ok(try_listing());
}

}  // namespace
}  // namespace tierq
