#include <gtest/gtest-spi.h>

#include "net/rpc/call.h"
#include "server/s3/cluster_service_fixture.h"
#include "storage/protocol/test_messages.h"

namespace tierq::s3 {
namespace {

class KnownIssueSupersededPut : public ClusterServiceTest {
 protected:
  std::uint64_t count_shard_reads() {
    Simulator& simulator = cluster_->get_simulator();
    std::uint64_t read_count = 0;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      rpc::Peer& peer = cluster_->get_rpc_client().get_peer(cluster_->get_node_address(node));
      read_count += simulator.run_task(rpc::call(peer, GetNodeStats{}, simulator.now() + 1s)).value().read_count;
    }
    return read_count;
  }
};

TEST_F(KnownIssueSupersededPut, ReadsNoShard) {
  cluster_->get_gateway_process(0).set_link_fault({.round_trip = 50ms});
  const Call call{"PUT", "/bucket/key", make_random_bytes(12 * kStripeSize)};
  std::string outcome;
  const auto put_large_object = [&]() -> Task<> { outcome = (co_await send_call(call)).get_outcome(); };
  TaskScope scope;
  scope.spawn(put_large_object());
  while (outcome.empty()) ASSERT_EQ(run_call({"PUT", "/bucket/key", "later"}).get_outcome(), "200");
  ASSERT_EQ(outcome, "200");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_shard_reads(), 0), "count_shard_reads");
}

}  // namespace
}  // namespace tierq::s3
