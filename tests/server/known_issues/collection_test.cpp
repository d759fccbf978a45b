#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

using KnownIssueCollection = KnownIssueTest;

TEST_F(KnownIssueCollection, DeletedShardsAreErasedWhileNodesKeepRestarting) {
  config_.node_count = 9;
  config_.node.disk_count = 1;
  config_.node.collection_delay = 8s;
  config_.node.sweep_interval = 2s;
  config_.controller.groups_per_disk = 4;
  start_cluster();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  for (int round = 0; round < 8; ++round) {
    for (NodeId node = 0; node < 3; ++node) restart_node(node);
    run_for(config_.node.collection_delay / 2);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(campaign::audit_storage(*cluster_).value().garbage_shard_count, 0),
                          "garbage_shard_count");
}

}  // namespace
}  // namespace tierq
