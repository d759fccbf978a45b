#include "server/s3/s3_limits.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using ObjectTest = ServiceTest;
using testing::ElementsAre;

TEST_F(ObjectTest, RoundTripsSizesAroundStripeBoundaries) {
  for (const std::uint64_t size : {0UL, 1UL, kStripeSize - 1, kStripeSize, kStripeSize + 1, 5 * kStripeSize}) {
    const Bytes data = make_random_bytes(size, size);
    Reply put = run_call({"PUT", "/bucket/key", data});
    EXPECT_EQ(put.fields["etag"], format_etag(digests.compute_digest(Algorithm::kMd5, data)));
    const Reply get = run_call({"GET", "/bucket/key"});
    EXPECT_EQ(get.content_length, size);
    EXPECT_TRUE(get.body == data) << size;
  }
}

TEST_F(ObjectTest, BoundsStripesInFlight) {
  const Bytes data = make_random_bytes(3 * kMaxStripesInFlight * kStripeSize);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", data}), "200");
  EXPECT_EQ(std::exchange(store.max_concurrent_step_count, 0), kMaxStripesInFlight + 1);
  EXPECT_TRUE(run_call({"GET", "/bucket/key"}).body == data);
  EXPECT_EQ(store.max_concurrent_step_count, kMaxStripesInFlight);
}

TEST_F(ObjectTest, ServesRanges) {
  run_call({"PUT", "/bucket/key", "0123456789"});
  const Fields expected = {{"bytes=2-4", "234"},
                           {"bytes=7-", "789"},
                           {"bytes=-2", "89"},
                           {"bytes=8-99", "89"},
                           {"bytes=-99", "0123456789"},
                           {"bytes=4-2", "0123456789"},
                           {"bytes=0-1,3-4", "0123456789"},
                           {"bytes=9-18446744073709551615", "9"}};
  for (const auto& [range, body] : expected) {
    EXPECT_EQ(run_call({"GET", "/bucket/key", "", {{"range", range}}}).body, body) << range;
  }
  EXPECT_EQ(run_call({"GET", "/bucket/key", "", {{"range", "bytes=2-4"}}}).fields["content-range"], "bytes 2-4/10");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"range", "bytes=10-"}}}), "InvalidRange");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"range", "bytes=-0"}}}), "InvalidRange");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"range", "bytes=2-4"}, {"if-range", "\"old\""}}}), "200");
}

TEST_F(ObjectTest, ChargesEachSmallRequestOnce) {
  const std::string etag = run_call({"PUT", "/bucket/key", "data"}).fields["etag"];
  const std::vector<std::pair<Call, std::string>> cases = {
      {{"PUT", "/bucket/key", "data"}, "200"},
      {{"GET", "/bucket/key", "", {{"if-match", etag}}}, "200"},
      {{"GET", "/bucket/key", "", {{"if-none-match", etag}}}, "304"},
      {{"GET", "/bucket/key", "", {{"if-match", "\"other\""}}}, "PreconditionFailed"},
      {{"GET", "/bucket/missing"}, "NoSuchKey"},
      {{"HEAD", "/bucket/key"}, "200"},
      {{"DELETE", "/bucket/key"}, "204"}};
  for (const auto& [call, outcome] : cases) {
    simulator.run_for(2 * kBucketLeaseDuration);
    store.priced_step_count = 0;
    EXPECT_EQ(get_outcome(call), outcome);
    EXPECT_EQ(store.priced_step_count, 1) << call.method << " " << outcome;
  }
}

TEST_F(ObjectTest, AnswersSlowDownBeforeReadingTheBody) {
  store.queue_status = make_busy_status("over the limit", 1200ms);
  Reply reply = run_call({"PUT", "/bucket/key", "data"});
  EXPECT_EQ(reply.status, 503);
  EXPECT_EQ(reply.get_outcome(), "SlowDown");
  EXPECT_EQ(reply.fields["retry-after"], "2");
  EXPECT_EQ(reply.fields["x-amz-retry-after"], "1200");
  EXPECT_FALSE(reply.read_request_body);
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(ObjectTest, AnswersSlowDownIfAdmissionRefusesAReceivedBody) {
  store.get_fault = [](Step step, const Bytes&) {
    return step == Step::kCreate ? make_busy_status("over the limit", 1200ms) : absl::OkStatus();
  };
  Reply reply = run_call({"PUT", "/bucket/key", "data"});
  EXPECT_EQ(reply.status, 503);
  EXPECT_EQ(reply.get_outcome(), "SlowDown");
  EXPECT_EQ(reply.fields["x-amz-retry-after"], "1200");
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(ObjectTest, AnswersSlowDownForAShedWriteUnlessTheRequestWasCharged) {
  run_call({"PUT", "/bucket/key", "old"});
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  store.get_fault = [](Step step, const Bytes&) {
    return step == Step::kWrite ? make_busy_status("shed", 10ms) : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "SlowDown");
  EXPECT_EQ(get_outcome({"PUT", get_part_target(upload, 1), "new"}), "SlowDown");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", Bytes(kStripeSize + 1, 'x')}), "ServiceUnavailable");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "bucket/key"}}}), "ServiceUnavailable");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(ObjectTest, DelaysTheLaterStepsOfARequestInsteadOfRefusingThem) {
  run_call({"PUT", "/bucket/source", "data"});
  int refusal_count = 5;
  store.get_fault = [&](Step step, const Bytes&) {
    return step == Step::kCreate && refusal_count-- > 0 ? make_busy_status("busy", 1s) : absl::OkStatus();
  };
  const Call copy{"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "bucket/source"}}};
  EXPECT_EQ(get_outcome(copy), "200");
  refusal_count = 1000;
  EXPECT_EQ(get_outcome(copy), "ServiceUnavailable");
}

TEST_F(ObjectTest, KeepsTheOldObjectIfTheBodyIsWrong) {
  run_call({"PUT", "/bucket/key", "old"});
  const std::vector<std::pair<Fields, std::string>> cases = {
      {{{"content-md5", encode_base64(Bytes(16, 'x'))}}, "BadDigest"},
      {{{"content-md5", "short"}}, "InvalidDigest"},
      {{{"x-amz-checksum-crc32", "AAAAAA=="}}, "BadDigest"},
      {{{"x-amz-content-sha256", std::string(64, '0')}}, "XAmzContentSHA256Mismatch"},
      {{{"x-amz-trailer", "x-amz-checksum-crc32"}}, "InvalidRequest"},
      {{{"content-length", "4"}}, "IncompleteBody"},
      {{{"content-length", std::to_string(kMaxUploadSize + 1)}}, "EntityTooLarge"},
      {{{"x-amz-meta-large", std::string(kMaxUserMetadataSize, 'x')}}, "MetadataTooLarge"}};
  for (const auto& [fields, code] : cases) EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "new", fields}), code);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(ObjectTest, RefusesUnsupportedFeatures) {
  const std::vector<Call> calls = {
      {"PUT", "/bucket/key?acl=", "<AccessControlPolicy/>"},
      {"PUT", "/bucket/key?partNumber=1", "data"},
      {"PUT", "/bucket?versioning="},
      {"PUT", "/bucket?policy="},
      {"DELETE", "/bucket?analytics="},
      {"DELETE", "/bucket/key?versionId=1"},
      {"PUT", "/bucket/key", "data", {{"if-unmodified-since", "Sat, 01 Jan 2000 00:00:00 GMT"}}},
      {"PUT", "/bucket/key", "data", {{"x-amz-acl", "public-read"}}},
      {"PUT", "/bucket/key", "data", {{"x-amz-server-side-encryption", "AES256"}}},
      {"PUT", "/bucket/key", "data", {{"x-amz-checksum-xxhash64", "AAAA"}}},
      {"PUT", "/bucket/key?x-amz-storage-class=GLACIER", "data"}};
  for (const Call& call : calls) EXPECT_EQ(get_outcome(call), "NotImplemented") << call.target;
  EXPECT_EQ(count_keys(""), 1);
}

TEST_F(ObjectTest, ValidatesKeys) {
  EXPECT_EQ(get_outcome({"PUT", "/bucket/" + std::string(kMaxObjectKeySize, 'k')}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/" + std::string(kMaxObjectKeySize + 1, 'k')}), "KeyTooLongError");
  for (const char* key : {"%00", "%FF", "%C3", "%4"}) {
    EXPECT_EQ(get_outcome({"PUT", std::string("/bucket/") + key}), "InvalidURI") << key;
  }
}

TEST_F(ObjectTest, StoresAndCopiesMetadata) {
  run_call({"PUT", "/bucket/key", "data", {{"content-type", "text/plain"}, {"x-amz-meta-color", "blue"}}});
  run_call({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "/bucket/key"}, {"x-amz-meta-color", "ignored"}}});
  Reply copy = run_call({"GET", "/bucket/copy"});
  EXPECT_EQ(copy.body, "data");
  EXPECT_EQ(copy.fields["content-type"], "text/plain");
  EXPECT_EQ(copy.fields["x-amz-meta-color"], "blue");

  run_call({"PUT", "/bucket/key", "", {{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}}});
  EXPECT_FALSE(run_call({"HEAD", "/bucket/key"}).fields.contains("x-amz-meta-color"));
}

TEST_F(ObjectTest, KeepsLineBreaksInValuesFromStartingAField) {
  run_call({"PUT", "/bucket/key?x-amz-meta-note=a%0D%0Astored%3A%201"});
  Reply reply = run_call({"GET", "/bucket/key?response-content-type=a%0D%0Aoverride%3A%201"});
  EXPECT_EQ(reply.fields["x-amz-meta-note"], "a  stored: 1");
  EXPECT_EQ(reply.fields["content-type"], "a  override: 1");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?x-amz-meta-a%3Ab=1"}), "InvalidArgument");
}

TEST_F(ObjectTest, ReopensAnObjectThatWasCollectedBeforeItsFirstStripe) {
  run_call({"PUT", "/bucket/key", "data"});
  int abort_count = 2;
  store.get_fault = [&](Step step, const Bytes&) {
    return step == Step::kRead && abort_count-- > 0 ? absl::AbortedError("overwritten") : absl::OkStatus();
  };
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "data");
}

TEST_F(ObjectTest, LeavesTheBodyShortIfALaterStripeFails) {
  const Bytes data = make_random_bytes(4 * kStripeSize);
  run_call({"PUT", "/bucket/key", data});
  int read_count = 0;
  store.get_fault = [&](Step step, const Bytes&) {
    return step == Step::kRead && ++read_count == 3 ? absl::UnavailableError("no quorum") : absl::OkStatus();
  };
  const Reply reply = run_call({"GET", "/bucket/key"});
  EXPECT_EQ(reply.content_length, data.size());
  EXPECT_TRUE(reply.body == data.substr(0, 2 * kStripeSize));
}

TEST_F(ObjectTest, ReportsEachKeyOfABatchDelete) {
  for (const char* key : {"a", "b", "c%26"}) run_call({"PUT", std::string("/bucket/") + key});
  store.get_fault = [](Step step, const Bytes& key) {
    return step == Step::kDelete && key == "obucket/b" ? absl::UnavailableError("no quorum") : absl::OkStatus();
  };
  const Reply reply = run_call({"POST", "/bucket?delete=",
                                "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object>"
                                "<Object><Key>c&amp;</Key></Object></Delete>"});
  EXPECT_THAT(reply.get_values("//Deleted/Key"), ElementsAre("a", "c&"));
  EXPECT_THAT(reply.get_values("//Error/Key"), ElementsAre("b"));
  EXPECT_EQ(count_keys("o"), 1);
  EXPECT_EQ(get_outcome({"POST", "/bucket?delete=", "<Delete><Object>"}), "MalformedXML");
  EXPECT_EQ(get_outcome({"POST", "/bucket?delete=", Bytes(kMaxXmlBodySize + 1, ' ')}), "MaxMessageLengthExceeded");
}

}  // namespace
}  // namespace tierq::s3
