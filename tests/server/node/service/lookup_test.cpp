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

TEST_F(LookupTest, FirstReadsOfATenantsSmallObjectsAskFiveMembers) {
  config_.gateway_count = 2;
  start_cluster();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, {100, 4 * kKiB}));
  Gateway& gateway = cluster_->get_gateway(1);
  const auto open_objects = [&](std::uint32_t first_key, std::uint32_t end_key) {
    for (std::uint32_t key = first_key; key < end_key; ++key) {
      const RequestContext context{.tenant = tenant_, .deadline = cluster_->get_gateway_process(1).now() + 10s};
      expect_ok(
          run_task(gateway.get_objects().open_object(context, campaign::RegisterClient::get_key_name(key))).status());
    }
  };
  open_objects(0, kKeyCount / 2);
  const std::uint64_t initial_count = gateway.get_stats().call_count;
  open_objects(kKeyCount / 2, kKeyCount);
  EXPECT_EQ((gateway.get_stats().call_count - initial_count) / (kKeyCount / 2), kReadQuorum);
}

TEST_F(LookupTest, WithoutADiskModelAStripeIsReadFromSixMembersAndSurvivesTwoOfThem) {
  config_.node.simulate_disks = false;
  start_cluster();
  const Layout layout{600, 512 * kKiB};
  read_all_keys();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->write_key(key, layout));
  run_for(1s);
  const auto get_call_count = [&] { return cluster_->get_gateway(0).get_stats().call_count; };
  const std::uint64_t initial_count = get_call_count();
  read_all_keys();
  // Six lookups and six shard reads. The gateway also makes a few calls for its tenant.
  EXPECT_EQ((get_call_count() - initial_count) / kKeyCount, 2 * kDataShardCount);

  kill_node(0);
  cluster_->pause_process(cluster_->get_node_process(1));
  read_all_keys();
  write_all_keys();
  read_all_keys();
}

}  // namespace
}  // namespace tierq
