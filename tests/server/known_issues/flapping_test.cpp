#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class FlappingTest : public KnownIssueTest {
 protected:
  FlappingTest() {
    config_.node_count = 15;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.out_timeout = 10min;
    start_cluster();
  }

  // The first `node_count` nodes pause in turn. Returns the epochs that begin after each has had seven outages.
  Epoch count_late_epochs(NodeId node_count) {
    const auto run_rounds = [&](int round_count) {
      for (int round = 0; round < round_count; ++round) {
        for (NodeId node = 0; node < node_count; ++node) {
          cluster_->pause_process(cluster_->get_node_process(node));
          run_for(1500ms);
          cluster_->resume_process(cluster_->get_node_process(node));
          run_for(500ms);
        }
      }
    };
    run_rounds(7);
    const Epoch start_epoch = fetch_map().epoch;
    run_rounds(3);
    return fetch_map().epoch - start_epoch;
  }
};

TEST_F(FlappingTest, TwoNodesAreHeldDown) { EXPECT_EQ(count_late_epochs(2), 0); }

using KnownIssueFlapping = FlappingTest;

TEST_F(KnownIssueFlapping, ThreeNodesAreHeldDown) {
  const Epoch epoch_count = count_late_epochs(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(epoch_count, 0), "epoch_count");
}

}  // namespace
}  // namespace tierq
