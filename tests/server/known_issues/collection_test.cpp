#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueCollection : public KnownIssueTest {
 protected:
  static constexpr std::uint32_t kStripeCount = 4;

  KnownIssueCollection() {
    config_.node_count = 9;
    config_.node.disk_count = 1;
    config_.node.collection_delay = 8s;
    config_.node.sweep_interval = 2s;
    config_.controller.groups_per_disk = 4;
    start_cluster();
  }

  void open_replaced_objects(int count) {
    for (int index = 0; index < count; ++index) {
      const Bytes key = "large-" + std::to_string(index);
      put_object(key, kStripeCount);
      readers_.push_back(run_task(get_objects().open_object(make_context(), key)).value());
      expect_ok(run_task(readers_.back()->read_stripe(0, get_deadline())).status());
      put_object(key, 1);
    }
  }

  Status read_last_stripes() {
    Status status;
    for (const auto& reader : readers_)
      status.Update(run_task(reader->read_stripe(kStripeCount - 1, get_deadline())).status());
    return status;
  }

  std::vector<std::unique_ptr<ObjectReader>> readers_;
};

TEST_F(KnownIssueCollection, ReplacedVersionStaysReadableWhileItsGroupMoves) {
  open_replaced_objects(1);
  for (NodeId node = 0; node < 9; ++node) expect_ok(cluster_->add_node().status());
  run_for(1s);
  for (NodeId node = 0; node < 9; ++node) expect_ok(change_node(node, NodeAction::kDrain));
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(expect_ok(read_last_stripes()), "ABORTED");
}

TEST_F(KnownIssueCollection, ReplacedVersionStaysReadableWhileOneNodeHasLatencySpikes) {
  open_replaced_objects(20);
  for (int spike = 0; spike < 60; ++spike) {
    cluster_->get_node_process(0).set_link_fault({.round_trip = 150ms});
    run_for(700ms);
    cluster_->get_node_process(0).set_link_fault({.round_trip = 700ms});
    run_for(400ms);
  }
  cluster_->get_node_process(0).set_link_fault({});
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(expect_ok(read_last_stripes()), "ABORTED");
}

TEST_F(KnownIssueCollection, DeletedShardsAreErasedWhileNodesKeepRestarting) {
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
