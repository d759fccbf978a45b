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

TEST_F(ClientExpectationTest, AMultipartObjectIsListedWithTheDateOfItsUploadAndIsNewerThanItsPredecessor) {
  for (const bool is_written_meanwhile : {false, true}) {
    simulator.run_for(1min);
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    const std::string initiated = run_call({"GET", "/bucket?uploads="}).get_value("//Initiated");
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "data"}).fields["etag"];
    simulator.run_for(1min);
    if (is_written_meanwhile) run_call({"PUT", "/bucket/key", "other"});
    const auto previous = http::parse_date(run_call({"HEAD", "/bucket/key"}).fields["last-modified"]);
    simulator.run_for(1min);
    run_call({"POST", upload, make_completion_body({{1, etag}})});
    EXPECT_GT(http::parse_date(run_call({"HEAD", "/bucket/key"}).fields["last-modified"]), previous);
    EXPECT_EQ(run_call({"GET", "/bucket"}).get_value("//LastModified"), initiated);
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

TEST_F(ClientExpectationTest, DeleteObjectsRefusesAKeyThatItsResponseCouldNotName) {
  for (const char* path : {"/bucket/a%1Bb", "/bucket/a%251Bb", "/bucket/plain"}) run_call({"PUT", path, "data"});
  for (const std::string key : {"a\033b", "a&#27;b"}) {
    const Reply reply =
        run_call({"POST", "/bucket?delete=",
                  "<Delete><Object><Key>plain</Key></Object><Object><Key>" + key + "</Key></Object></Delete>"});
    EXPECT_EQ(reply.get_outcome(), "MalformedXML");
    EXPECT_THAT(reply.get_value("//Message"), testing::HasSubstr("a%1Bb"));
  }
  EXPECT_EQ(get_outcome({"GET", "/bucket/a%1Bb"}), "200");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/a%1Bb"}), "204");
  EXPECT_EQ(get_outcome({"GET", "/bucket/a%1Bb"}), "NoSuchKey");
  for (const char* path : {"/bucket/a%251Bb", "/bucket/plain"}) EXPECT_EQ(get_outcome({"GET", path}), "200");
}

TEST_F(ClientExpectationTest, AnEchoedLocationOrContinuationTokenIsXml) {
  run_call({"PUT", "/other",
            "<CreateBucketConfiguration><LocationConstraint>a&#27;b</LocationConstraint></CreateBucketConfiguration>"});
  EXPECT_EQ(run_call({"GET", "/other?location="}).get_value("/LocationConstraint"), "a%1Bb");
  // The base64 decoder skips a form feed.
  EXPECT_EQ(run_call({"GET", "/bucket?continuation-token=YWJj%0C&list-type=2"}).get_value("//ContinuationToken"),
            "YWJj%0C");
}

}  // namespace
}  // namespace tierq::s3
