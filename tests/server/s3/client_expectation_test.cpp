// Behavior of Amazon S3 on which clients rely.
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using ClientExpectationTest = ServiceTest;

TEST_F(ClientExpectationTest, APlusInTheCopySourceIsASpace) {
  run_call({"PUT", "/bucket/a%20b", "space"});
  run_call({"PUT", "/bucket/a%2Bb", "plus"});
  for (const auto& [source, expected] : Fields{{"bucket/a+b", "space"}, {"bucket/a%2Bb", "plus"}}) {
    run_call({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", source}}});
    EXPECT_EQ(run_call({"GET", "/bucket/copy"}).body, expected);
  }
}

TEST_F(ClientExpectationTest, AMultipartObjectHasTheDateOfItsUploadUnlessItReplacesALaterOne) {
  for (const bool is_written_meanwhile : {false, true}) {
    simulator.run_for(1min);
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    const std::string initiated = run_call({"GET", "/bucket?uploads="}).get_value("//Initiated");
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "data"}).fields["etag"];
    simulator.run_for(1min);
    if (is_written_meanwhile) run_call({"PUT", "/bucket/key", "other"});
    const std::string previous = run_call({"GET", "/bucket"}).get_value("//LastModified");
    simulator.run_for(1min);
    run_call({"POST", upload, make_completion_body({{1, etag}})});
    const std::string modified = run_call({"GET", "/bucket"}).get_value("//LastModified");
    EXPECT_GT(modified, previous);
    EXPECT_EQ(modified == initiated, !is_written_meanwhile);
  }
}

TEST_F(ClientExpectationTest, AHeadOfPartOneReadsNoData) {
  run_call({"PUT", "/bucket/key", "data"});
  store.get_fault = [](Step step, const Bytes&) {
    return step == Step::kRead ? absl::InternalError("a stripe is read") : absl::OkStatus();
  };
  Reply reply = run_call({"HEAD", "/bucket/key?partNumber=1"});
  EXPECT_EQ(reply.status, 206);
  EXPECT_EQ(reply.content_length, 4);
  EXPECT_EQ(reply.fields["content-range"], "bytes 0-3/4");
}

TEST_F(ClientExpectationTest, TheResponsesOfAnUploadAreXmlWhateverItsKey) {
  const Reply created = run_call({"POST", "/bucket/a%1Bb?uploads="});
  const std::string upload = "/bucket/a%1Bb?uploadId=" + created.get_value("//UploadId");
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "data"}).fields["etag"];
  for (const Reply& reply :
       {created, run_call({"GET", upload}), run_call({"POST", upload, make_completion_body({{1, etag}})})}) {
    EXPECT_EQ(reply.get_value("//Key"), "a%1Bb");
  }
}

}  // namespace
}  // namespace tierq::s3
