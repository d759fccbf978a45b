// Open bugs of the S3 API. A fix removes the test's EXPECT_NONFATAL_FAILURE, and any looser check after it.
#include <gtest/gtest-spi.h>

#include "server/s3/cluster_service_fixture.h"
#include "server/s3/race_fixture.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

class KnownIssueS3Api : public testing::Test, public RaceFixture {};

TEST_F(KnownIssueS3Api, ACompletionSucceedsBesideConditionalWritesOfItsKey) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  const Bytes body = make_completion_body({{1, run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"]}});
  delay_commits("obucket/key", 200ms);
  start_call({"POST", upload, body}, 0);
  while (outcomes.back().empty()) {
    simulator.run_for(100ms);
    ASSERT_EQ(run_call({"DELETE", "/bucket/key", "", {{"x-amz-if-match-size", "0"}}}, 1).status, 204);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcomes.back(), "200"), "ServiceUnavailable");
  EXPECT_EQ(get_outcome({"POST", upload, body}), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

TEST_F(KnownIssueS3Api, ListPartsCostsOnePage) {
  constexpr int kPartCount = (kMaxListSize / 2) + 1;
  store.max_page_size = kMaxListSize;
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  for (int number = 1; number <= kPartCount; ++number) run_call({"PUT", get_part_target(upload, number), "x"});
  int page_count = 0;
  store.get_fault = [&](Step step, const Bytes&) {
    if (step == Step::kList) ++page_count;
    return absl::OkStatus();
  };
  EXPECT_EQ(run_call({"GET", upload}).get_values("//Part/PartNumber").size(), kPartCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(page_count, 1), "page_count");
  EXPECT_LE(page_count, 2);
}

using KnownIssueListParts = ClusterServiceTest;

TEST_F(KnownIssueListParts, SucceedsWithSixMembersAsOtherReadsDo) {
  const std::string upload =
      "/bucket/key?uploadId=" + run_call({"POST", "/bucket/key?uploads="}).get_value("//UploadId");
  ASSERT_EQ(run_call({"PUT", ServiceFixture::get_part_target(upload, 1), "part"}).get_outcome(), "200");
  for (NodeId node = 0; node < 3; ++node) {
    cluster_->get_simulator().run_for(3s);
    ASSERT_EQ(run_call({"GET", upload}).get_outcome(), "200");
    cluster_->kill_process(cluster_->get_node_process(node));
  }
  cluster_->get_simulator().run_for(3s);
  ASSERT_EQ(run_call({"GET", "/bucket"}).get_outcome(), "200");
  const std::string outcome = run_call({"GET", upload}).get_outcome();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "200"), "ServiceUnavailable");
}

}  // namespace
}  // namespace tierq::s3
