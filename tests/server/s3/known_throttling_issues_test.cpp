// Open bugs of throttled transfers. A fix removes the test's EXPECT_NONFATAL_FAILURE, and the looser bound after it.
#include <gtest/gtest-spi.h>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

class KnownIssueThrottling : public LoadTest {};

INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueThrottling, testing::Range(1, 4), testing::PrintToStringParamName());

// One stripe of each of the AWS CLI's ten parts takes longer than the CLI's read timeout.
TEST_P(KnownIssueThrottling, PartsOfAnUploadWaitForAVeryLowLimit) {
  start_cluster();
  Client& client = add_client();
  const std::string upload = create_upload(client, "/bucket/key");
  set_policy({&client}, {.limit = get_stripe_units(get_write_price) / 8});
  for (int number = 1; number <= 10; ++number)
    start_call(client, {"PUT", ServiceFixture::get_part_target(upload, number), Bytes(5 * kMiB, 'x')});
  wait_for_calls(10min);
  const std::ptrdiff_t served_count = count_outcomes(client, "200");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served_count, 10), "served_count");
  EXPECT_EQ(served_count + count_outcomes(client, "SlowDown"), 10);
}

// The limit admits one GET in 2 s, and a HEAD precedes the GETs of its age by only 0.5 s.
TEST_P(KnownIssueThrottling, HeadsAreAdmittedBesideThrottledGetsOfSeveralStripes) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/key", 4 * kMiB);
  set_policy({&client}, {.limit = get_stripe_units(get_read_price) * 2});
  for (int count = 0; count < 30; ++count) {
    start_loops(client, {"GET", "/bucket/key"}, 1);
    run_for(370ms);
  }
  run_for(30s);
  int served_count = 0;
  for (int count = 0; count < 10; ++count) {
    const std::string outcome = run_call(client, {"HEAD", "/bucket/key"}).get_outcome();
    if (outcome == "200") ++served_count;
    run_for(700ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served_count, 10), "served_count");
  EXPECT_GT(served_count, 0);
}

}  // namespace
}  // namespace tierq::s3
