// Open bugs of the S3 service. A fix removes the test's EXPECT_NONFATAL_FAILURE.
#include <gtest/gtest-spi.h>

#include <utility>

#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using KnownIssueS3 = ServiceTest;

TEST_F(KnownIssueS3, TheDateOfADeletedObjectDoesNotValidateItsSuccessor) {
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  runtime.set_wall_clock_skew(-1min);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "200");
  const std::string outcome = get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "200"), "304");
}

TEST_F(KnownIssueS3, ADeletedObjectFromTheSecondOfAnUploadsCreationDoesNotValidateItsResult) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "new"}).fields["etag"];
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  simulator.run_for(2s);
  ASSERT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "200");
  const std::string outcome = get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "200"), "304");
}

// The commit of a gateway that has crashed applies after DeleteBucket.
TEST_F(KnownIssueS3, AnObjectThatOutlivesItsBucketIsCollected) {
  run_call({"PUT", "/bucket/key", "content"});
  auto late_object = store.tenants[1].extract("obucket/key");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  store.tenants[1].insert(std::move(late_object));
  simulator.run_for(72h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_keys("o"), 0), "count_keys");
}

}  // namespace
}  // namespace tierq::s3
