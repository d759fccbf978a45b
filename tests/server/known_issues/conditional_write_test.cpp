#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueConditionalWrite : public KnownIssueTest {
 protected:
  Task<> create_exclusively(std::size_t gateway, Bytes key) {
    const RequestContext context{.tenant = tenant_,
                                 .deadline = cluster_->get_gateway_process(gateway).now() + 30s,
                                 .expected_version = Version{}};
    auto writer = co_await cluster_->get_gateway(gateway).get_objects().create_object(context, key, kSmallLayout);
    Status status = writer.status();
    if (status.ok()) status = co_await (*writer)->write_stripe(0, Bytes(kSmallLayout.size, 'x'), context.deadline);
    if (status.ok()) status = co_await (*writer)->commit({}, context.deadline);
    ++outcome_count_;
    if (!absl::IsAlreadyExists(status)) first_error_.Update(status);
  }

  std::size_t outcome_count_ = 0;
  Status first_error_;
};

// Each gateway stands for one thread, which runs one proposer per key. The slow syncs stand for saturated nodes.
TEST_F(KnownIssueConditionalWrite, WritersOfOneKeyOnManyGatewaysGetDefiniteAnswers) {
  config_.gateway_count = 50;
  config_.node_count = 9;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 1;
  start_cluster();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 200ms, .maximum_sync_latency = 400ms});
  for (std::size_t gateway = 0; gateway < config_.gateway_count; ++gateway)
    cluster_->get_gateway_process(gateway).spawn(create_exclusively(gateway, "lock"));
  ASSERT_TRUE(wait_until([&] { return outcome_count_ == config_.gateway_count; }));
  EXPECT_NONFATAL_FAILURE(expect_ok(first_error_), "kept preempting");
}

}  // namespace
}  // namespace tierq
