#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

// A slot's earlier holder stops voting before the new one has the records.
class KnownIssueSlotMove : public KnownIssueTest {
 protected:
  KnownIssueSlotMove() {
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

TEST_F(KnownIssueSlotMove, WritesContinueWithTwoNodesCutOff) {
  start_expansion();
  cluster_->get_simulator().get_network().add_partition(
      {&cluster_->get_gateway_process(0)}, {&cluster_->get_node_process(0), &cluster_->get_node_process(1)});
  run_for(2s);
  EXPECT_NONFATAL_FAILURE(expect_ok(try_writes()), "6 of the 7");
}

}  // namespace
}  // namespace tierq
