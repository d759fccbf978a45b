#include <gmock/gmock.h>

#include <set>
#include <string>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class ContendedWriteTest : public ClusterFixture {
 protected:
  static constexpr Layout kLayout{100, 4 * kKiB};

  Task<> create_exclusively(std::size_t gateway, Bytes key) {
    const RequestContext context{.tenant = tenant_,
                                 .deadline = cluster_->get_gateway_process(gateway).now() + 30s,
                                 .expected_version = Version{}};
    auto writer = co_await cluster_->get_gateway(gateway).get_objects().create_object(context, key, kLayout);
    Status status = writer.status();
    if (status.ok()) status = co_await (*writer)->write_stripe(0, Bytes(kLayout.size, 'x'), context.deadline);
    if (status.ok()) status = co_await (*writer)->commit({}, context.deadline);
    ++outcome_count_;
    if (!status.ok() && !absl::IsAlreadyExists(status)) errors_.insert(status.ToString());
  }

  std::size_t outcome_count_ = 0;
  std::set<std::string> errors_;
};

// Each gateway stands for one thread, which runs one proposer per key. The slow syncs stand for saturated nodes.
TEST_F(ContendedWriteTest, WritersOfOneKeyOnManyGatewaysGetDefiniteAnswers) {
  constexpr std::size_t kLockCount = 4;
  config_.gateway_count = 50;
  config_.node_count = 9;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 1;
  start_cluster();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 200ms, .maximum_sync_latency = 400ms});
  for (std::size_t gateway = 0; gateway < config_.gateway_count; ++gateway) {
    for (std::size_t key = 0; key < kLockCount; ++key) {
      cluster_->get_gateway_process(gateway).spawn(create_exclusively(gateway, "lock-" + std::to_string(key)));
      run_for(5ms);
    }
  }
  ASSERT_TRUE(
      cluster_->get_simulator().run_until([&] { return outcome_count_ == kLockCount * config_.gateway_count; }, 1min));
  EXPECT_THAT(errors_, testing::IsEmpty());
}

}  // namespace
}  // namespace tierq
