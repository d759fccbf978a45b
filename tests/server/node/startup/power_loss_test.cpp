#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using PowerLossTest = ClusterFixture;

TEST_F(PowerLossTest, ClientsAreNotToldOfARecovery) {
  start_cluster();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) restart_node(node);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  const Status status = client_->read_key(0).status();
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_THAT(get_message(status), testing::Not(testing::HasSubstr("recover")));
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
}

}  // namespace
}  // namespace tierq
