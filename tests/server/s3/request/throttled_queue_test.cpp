#include <algorithm>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

using ThrottledQueueTest = LoadTest;
INSTANTIATE_TEST_SUITE_P(Seed, ThrottledQueueTest, testing::Range(1, 4), testing::PrintToStringParamName());

// In the order of arrival, each request would wait about 2 s.
TEST_P(ThrottledQueueTest, RevalidationsKeepItsOrder) {
  start_cluster();
  Client& client = add_client();
  const std::string etag = run_call(client, {"PUT", "/bucket/key", Bytes(kMiB, 'x')}).fields["etag"];
  set_policy({&client}, {.tier = Tier::kGold, .reservation = 80, .limit = 100});
  start_loops(client, {"GET", "/bucket/key"}, 20);
  for (int index = 0; index < 200; ++index) {
    start_call(client, {"GET", "/bucket/key", "", {{"if-none-match", etag}}});
    run_for(100ms);
  }
  const auto get_wait = [&](const Attempt& attempt) {
    return (attempt.outcome.empty() ? get_time() : attempt.end_time) - attempt.start_time;
  };
  const double max_wait_seconds = to_seconds(get_wait(std::ranges::max(client.attempts, {}, get_wait)));
  EXPECT_LT(max_wait_seconds, 5);
}

}  // namespace
}  // namespace tierq::s3
