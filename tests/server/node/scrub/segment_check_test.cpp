#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

using SegmentCheckTest = ClusterFixture;

TEST_F(SegmentCheckTest, EndsWhenTheReplacementOfTheHeadIsDropped) {
  constexpr std::uint32_t kStripeCount = 4;
  config_.node_count = kGroupSize;
  shorten_collection();
  start_cluster();
  const Layout layout{std::uint64_t{100} * kStripeCount, kStripeCount * kStripeSize};
  const auto writer = run_task(get_objects().create_object(make_context(), "large", layout)).value();
  for (std::uint32_t stripe = 0; stripe < kStripeCount; ++stripe)
    expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
  expect_ok(run_task(writer->commit({}, get_deadline())));
  expect_clean(60s);

  // A write that reaches one member, which is then away until the write has expired.
  const ClusterMap map = fetch_map();
  const Bytes key = make_tenant_key(tenant_, "large");
  const CommitRecord request{.key = key,
                             .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
                             .record = {.version = {.epoch = map.epoch, .counter = 1000}, .exists = true}};
  expect_ok(call_node(0, request).status());
  kill_node(0);
  run_for(4 * config_.controller.write_timeout);
  restart_node(0);
  expect_clean(60s);
  EXPECT_LT(run_task(get_objects().head_object(make_context(), "large")).value().version, request.record.version);
}

}  // namespace
}  // namespace tierq
