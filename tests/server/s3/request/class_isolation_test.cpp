// One traffic class, or a change of the classes, does not affect another's requests.
#include <fmt/format.h>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

using ClassIsolationTest = LoadTest;
INSTANTIATE_TEST_SUITE_P(Seed, ClassIsolationTest, testing::Values(1));

TEST_P(ClassIsolationTest, AListingWaitsForOneListingOfAnotherClass) {
  start_cluster();
  Client& owner = add_client();
  Client& batch = add_class_client(owner, {.name = "batch"});
  for (int index = 0; index < 300; ++index) put_object(owner, fmt::format("/bucket/key{}", index), 1);
  const auto measure_listing = [&](Client& client) {
    start_call(client, {"GET", "/bucket"});
    run_for(500ms);
    EXPECT_EQ(client.attempts.back().outcome, "200");
    return client.attempts.back().end_time - client.attempts.back().start_time;
  };
  const Duration unloaded_latency = measure_listing(owner);
  start_loops(batch, {"GET", "/bucket"}, 48);
  run_for(200ms);
  EXPECT_LT(measure_listing(owner), 4 * unloaded_latency);
}

TEST_P(ClassIsolationTest, ADownloadKeepsItsLimitWhenAnEarlierClassIsRemoved) {
  start_cluster();
  Client& owner = add_client();
  const auto change_class = [&](TenantAction action) {
    const TenantChange change{.action = action, .name = owner.tenant.name, .traffic_class = {"unused"}};
    ASSERT_TRUE(cluster_->get_simulator().run_task(cluster_->get_admin().change_tenants({change})).ok());
  };
  change_class(TenantAction::kSetClass);
  const double stripe_rate = 2;
  const Client& limited =
      add_class_client(owner, {.name = "limited", .limit = ClassRate{stripe_rate * get_stripe_units(get_read_price)}});
  put_object(owner, "/bucket/key", 24 * kStripeSize);
  std::vector<Transmission> transmissions;
  start_traced_call(limited, {"GET", "/bucket/key"}, transmissions);
  run_for(1s);
  change_class(TenantAction::kRemoveClass);
  run_for(4s);
  std::size_t size = 0;
  for (const Transmission& transmission : transmissions) size += transmission.body_size;
  EXPECT_NEAR(static_cast<double>(size) / kStripeSize, 5 * stripe_rate, 2 * stripe_rate);
  run_for(20s);
}

}  // namespace
}  // namespace tierq::s3
