// A request with `x-tierq-timeout-ms` gets its reply by then.
#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

constexpr Duration kTimeout = 200ms;

class RequestDeadlineTest : public LoadTest {
 protected:
  void SetUp() override {
    start_cluster();
    client_ = &add_client();
  }

  void start_call_with_timeout(Call call) {
    call.fields["x-tierq-timeout-ms"] = std::to_string(kTimeout / 1ms);
    start_call(*client_, std::move(call));
  }

  void expect_timely_replies() {
    wait_for_calls(60s);
    for (const Attempt& attempt : client_->attempts)
      EXPECT_LE(attempt.end_time - attempt.start_time, kTimeout + 1ms) << attempt.outcome;
  }

  Client* client_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seed, RequestDeadlineTest, testing::Values(1));

TEST_P(RequestDeadlineTest, HoldsAroundAnInterruptedBucketDeletion) {
  for (const Call& call : {Call{"PUT", "/bucket"}, Call{"POST", "/bucket/key?uploads="}}) {
    start_call_with_timeout({"DELETE", "/bucket"});
    run_for(1s);
    ASSERT_EQ(client_->attempts.back().outcome, "ServiceUnavailable");
    start_call_with_timeout(call);
    expect_timely_replies();
    EXPECT_EQ(client_->attempts.back().outcome, "200");
  }
}

// The pauses are less than a round trip apart, so one meets each step of a completion that is repeated.
TEST_P(RequestDeadlineTest, HoldsForCompletionsWhileTheNodesPause) {
  const std::string target = create_upload(*client_, "/bucket/key");
  Reply part = run_call(*client_, {"PUT", ServiceFixture::get_part_target(target, 1), "data"});
  const Call completion{"POST", target, make_completion_body({{1, part.fields["etag"]}})};
  ASSERT_EQ(run_call(*client_, completion).get_outcome(), "200");
  const auto node_count = static_cast<NodeId>(config_.node_count);
  for (Duration delay{}; count_outcomes(*client_, "200") == 0; delay += 50us) {
    ASSERT_LT(delay, kTimeout);
    start_call_with_timeout(completion);
    run_for(delay);
    for (NodeId node = 0; node < node_count; ++node) cluster_->get_node_process(node).pause();
    run_for(2 * kTimeout);
    for (NodeId node = 0; node < node_count; ++node) cluster_->get_node_process(node).resume();
    run_for(1s);
  }
  expect_timely_replies();
}

}  // namespace
}  // namespace tierq::s3
