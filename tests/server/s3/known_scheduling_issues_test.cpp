// Open bugs of the scheduling of S3 requests. A fix removes the test's EXPECT_NONFATAL_FAILURE, and the looser bound
// after it, which fails if the bug gets much worse.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "control/placement/price.h"
#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

class KnownIssueS3Load : public LoadTest {};

INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueS3Load, testing::Range(1, 4), testing::PrintToStringParamName());

// The reads are admitted at the price of the earlier small ones, so they use the quota of a window at once.
TEST_P(KnownIssueS3Load, ABurstOfLargeReadsGetsTheReservation) {
  const TenantPolicy policy{.tier = Tier::kGold, .reservation = 50, .limit = 60};
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/large", 6 * kMiB);
  set_policy({&client}, policy);
  read_small_objects(client);
  const Duration start_time = get_time();
  std::vector<Transmission> transmissions;
  for (int index = 0; index < 64; ++index) start_traced_call(client, {"GET", "/bucket/large"}, transmissions);
  while (get_time() < start_time + 25s) {
    run_for(400ms);
    start_traced_call(client, {"GET", "/bucket/large"}, transmissions);
  }
  wait_for_calls(3min);
  double window_units = 10 * *policy.limit;
  for (Duration begin = start_time + 1s; begin < start_time + 15s; begin += 100ms) {
    double size = 0;
    for (const Transmission& transmission : transmissions) {
      if (transmission.time >= begin && transmission.time < begin + 10s)
        size += static_cast<double>(transmission.body_size);
    }
    window_units = std::min(window_units, size / kStripeSize * get_stripe_units(get_read_price));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(window_units, 10 * policy.reservation), "window_units");
  EXPECT_GT(window_units, 50);
}

}  // namespace
}  // namespace tierq::s3
