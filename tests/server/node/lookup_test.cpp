#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using LookupTest = ClusterFixture;

// The gateway asks five members for a key that it last saw as small, and all nine once a reply shows a striped object.
TEST_F(LookupTest, StaleSizeHintOnASlowNetworkCostsNoRequest) {
  config_.gateway_count = 2;
  start_cluster();
  for (std::uint32_t key = 0; key < 50; ++key) {
    const RequestContext context{.tenant = tenant_, .deadline = cluster_->get_gateway_process(1).now() + 10s};
    const Bytes name = "other-" + std::to_string(key);
    EXPECT_TRUE(absl::IsNotFound(run_task(get_objects().open_object(make_context(), name)).status()));
    const auto writer =
        run_task(cluster_->get_gateway(1).get_objects().create_object(context, name, {100, 512 * kKiB})).value();
    expect_ok(run_task(writer->write_stripe(0, Bytes(100, 'x'), context.deadline)));
    expect_ok(run_task(writer->commit({}, context.deadline)));
  }
  cluster_->get_simulator().get_network().set_config({.latency = 50us, .jitter = 10ms});
  for (std::uint32_t key = 0; key < 50; ++key) {
    const std::uint64_t start = cluster_->get_simulator().now().time_since_epoch() / 1ms;
    expect_ok(run_task(get_objects().open_object(make_context(), "other-" + std::to_string(key))).status());
    EXPECT_LE(cluster_->get_simulator().now().time_since_epoch() / 1ms - start, 42) << "two round trips suffice";
  }
}

}  // namespace
}  // namespace tierq
