// Classifies every operation of the S3 service model, and every header field and parameter of the supported ones.
#include <fmt/ranges.h>

#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

std::vector<std::string> split_words(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

// All others get 501. ListDirectoryBuckets has the request of ListBuckets.
constexpr const char* kSupportedOperations = R"(
    AbortMultipartUpload CompleteMultipartUpload CopyObject CreateBucket CreateMultipartUpload DeleteBucket
    DeleteBucketEncryption DeleteBucketOwnershipControls DeleteBucketPolicy DeleteBucketReplication DeleteBucketWebsite
    DeleteObject DeleteObjects DeletePublicAccessBlock GetBucketAccelerateConfiguration GetBucketAcl GetBucketCors
    GetBucketEncryption GetBucketLifecycle GetBucketLifecycleConfiguration GetBucketLocation GetBucketLogging
    GetBucketNotification GetBucketNotificationConfiguration GetBucketOwnershipControls GetBucketPolicy
    GetBucketPolicyStatus GetBucketReplication GetBucketRequestPayment GetBucketTagging GetBucketVersioning
    GetBucketWebsite GetObject GetObjectAcl GetObjectAttributes GetObjectLockConfiguration GetObjectTagging
    GetPublicAccessBlock HeadBucket HeadObject ListBuckets ListDirectoryBuckets ListMultipartUploads ListObjectVersions
    ListObjects ListObjectsV2 ListParts PutObject UploadPart UploadPartCopy
    DeleteBucketCors DeleteBucketLifecycle DeleteBucketTagging DeleteObjectTagging PutBucketAcl PutBucketCors
    PutBucketLifecycle PutBucketLifecycleConfiguration PutBucketTagging PutObjectTagging
)";

// An empty value is not tried.
struct InputClass {
  const char* names;
  std::string accepted_value;
  std::string refused_value;  // It gets 501.
};

std::vector<InputClass> list_input_classes() {
  return {
      // Implemented.
      {R"(cache-control content-disposition content-encoding content-language content-length content-md5 content-type
          expires if-match if-modified-since if-none-match if-unmodified-since range x-amz-checksum-crc32
          x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-md5 x-amz-checksum-mode x-amz-checksum-sha1
          x-amz-checksum-sha256 x-amz-checksum-type x-amz-copy-source x-amz-copy-source-if-match
          x-amz-copy-source-if-modified-since x-amz-copy-source-if-none-match x-amz-copy-source-if-unmodified-since
          x-amz-copy-source-range x-amz-expected-bucket-owner x-amz-if-match-initiated-time
          x-amz-if-match-last-modified-time x-amz-if-match-size x-amz-max-parts x-amz-meta- x-amz-metadata-directive
          x-amz-mp-object-size x-amz-object-attributes x-amz-part-number-marker x-amz-source-expected-bucket-owner
          x-amz-tagging-directive ?bucket-region ?continuation-token ?delimiter ?encoding-type ?fetch-owner ?key-marker
          ?marker ?max-buckets ?max-keys ?max-parts ?max-uploads ?part-number-marker ?partNumber ?prefix
          ?response-cache-control ?response-content-disposition ?response-content-encoding ?response-content-language
          ?response-content-type ?response-expires ?start-after ?upload-id-marker ?version-id-marker)",
       "0"},
      {"x-amz-checksum-algorithm x-amz-sdk-checksum-algorithm", "CRC32"},
      {"x-amz-tagging", "a=b"},
      // Accepted with a value that asks for what tierq does anyway.
      {"?versionId", "null", "1"},
      {"x-amz-acl", "private", "public-read-write"},
      {"x-amz-bucket-namespace", "global", "account-regional"},
      {"x-amz-bucket-object-lock-enabled x-amz-server-side-encryption-bucket-key-enabled", "false", "true"},
      {"x-amz-bypass-governance-retention", "true"},
      {"x-amz-object-lock-legal-hold", "OFF", "ON"},
      {"x-amz-object-ownership", "BucketOwnerEnforced", "ObjectWriter"},
      {"x-amz-optional-object-attributes", "RestoreStatus", "Other"},
      {"x-amz-request-payer", "requester"},
      {"x-amz-storage-class", "STANDARD", "GLACIER"},
      {"x-amz-transition-default-minimum-object-size", "all_storage_classes_128K"},
      // Refused.
      {R"(x-amz-checksum-sha512 x-amz-checksum-xxhash128 x-amz-checksum-xxhash3 x-amz-checksum-xxhash64
          x-amz-copy-source-server-side-encryption-customer-algorithm
          x-amz-copy-source-server-side-encryption-customer-key
          x-amz-copy-source-server-side-encryption-customer-key-md5 x-amz-grant-full-control x-amz-grant-read
          x-amz-grant-read-acp x-amz-grant-write x-amz-grant-write-acp x-amz-mfa x-amz-object-lock-mode
          x-amz-object-lock-retain-until-date x-amz-server-side-encryption x-amz-server-side-encryption-aws-kms-key-id
          x-amz-server-side-encryption-context x-amz-server-side-encryption-customer-algorithm
          x-amz-server-side-encryption-customer-key x-amz-server-side-encryption-customer-key-md5
          x-amz-website-redirect-location x-amz-write-offset-bytes ?max-directory-buckets)",
       "", "0"}};
}

Call add_input(Call call, const std::string& name, const std::string& value) {
  if (!name.starts_with('?')) {
    call.fields[name] = value;
    return call;
  }
  const std::size_t query_start = call.target.find('?') + 1;
  std::string query = call.target.substr(query_start);
  std::ranges::replace(query, '&', ' ');
  std::vector<std::string> parameters = split_words(query);
  parameters.push_back(name.substr(1) + '=' + value);
  std::ranges::sort(parameters);
  call.target = fmt::format("{}{}", call.target.substr(0, query_start), fmt::join(parameters, "&"));
  return call;
}

class ServiceModelTest : public testing::Test, public RaceFixture {
 protected:
  bool is_implemented(const Call& call) {
    const Reply reply = run_call(call);
    EXPECT_THAT(reply.body, testing::Not(testing::HasSubstr("SignatureDoesNotMatch"))) << call.target;
    EXPECT_NE(reply.status, 500) << reply.body;
    return reply.status != 501;
  }

  void check_input(const Call& call, const std::string& name) {
    const auto input_class = std::ranges::find_if(classes_, [&](const InputClass& candidate) {
      return std::ranges::count(split_words(candidate.names), name) > 0;
    });
    ASSERT_NE(input_class, classes_.end()) << name << " is not classified";
    if (!input_class->accepted_value.empty())
      EXPECT_TRUE(is_implemented(add_input(call, name, input_class->accepted_value))) << name;
    if (!input_class->refused_value.empty())
      EXPECT_FALSE(is_implemented(add_input(call, name, input_class->refused_value))) << name;
  }

  std::vector<InputClass> classes_ = list_input_classes();
};

TEST_F(ServiceModelTest, EveryOperationAndInputIsClassified) {
  const std::vector<std::string> names = split_words(kSupportedOperations);
  std::set<std::string> unseen_names(names.begin(), names.end());
  std::ifstream file(SERVICE_MODEL_PATH);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('#')) continue;
    const std::vector<std::string> words = split_words(line);
    SCOPED_TRACE(words[0]);
    Call call{words[1], words[2]};
    if (std::ranges::count(words, "x-amz-copy-source") > 0) call.fields["x-amz-copy-source"] = "bucket/source";
    if (words[0] == "PutBucketAcl") call.fields["x-amz-acl"] = "private";
    if (words[0] == "ListObjectsV2") call.target = "/bucket?list-type=2";
    const bool is_supported = unseen_names.erase(words[0]) > 0;
    EXPECT_EQ(is_implemented(call), is_supported);
    for (std::size_t index = 3; is_supported && index < words.size(); ++index) check_input(call, words[index]);
  }
  EXPECT_THAT(unseen_names, testing::IsEmpty());
}

TEST_F(ServiceModelTest, AnAbsentConfigurationHasTheAnswerOfAmazonS3) {
  EXPECT_EQ(get_outcome({"GET", "/bucket?policy="}), "NoSuchBucketPolicy");
  EXPECT_EQ(run_call({"GET", "/bucket?website="}).status, 404);
  EXPECT_EQ(run_call({"GET", "/bucket?requestPayment="}).get_value("//Payer"), "BucketOwner");
  EXPECT_EQ(get_outcome({"GET", "/other?policy="}), "NoSuchBucket");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket?policy="}), "204");
  EXPECT_EQ(run_call({"HEAD", "/bucket"}).fields["x-amz-bucket-region"], "us-east-1");
  EXPECT_THAT(run_call({"GET", "/?bucket-region=eu-west-1"}).get_values("//Bucket/Name"), testing::IsEmpty());
  EXPECT_EQ(run_call({"GET", "/?bucket-region=us-east-1"}).get_value("//Bucket/Name"), "bucket");
}

TEST_F(ServiceModelTest, ChecksTheExpectedOwner) {
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {{"x-amz-expected-bucket-owner", "first"}}}), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {{"x-amz-expected-bucket-owner", "second"}}}), "AccessDenied");
}

TEST_F(ServiceModelTest, ARangeErrorHasTheObjectSize) {
  const std::string etag = run_call({"PUT", "/bucket/empty"}).fields["etag"];
  Reply reply = run_call({"GET", "/bucket/empty", "", {{"range", "bytes=0-8388607"}}});
  EXPECT_EQ(reply.get_value("//ActualObjectSize"), "0");
  EXPECT_EQ(reply.fields["content-range"], "bytes */0");
  EXPECT_EQ(get_outcome({"GET", "/bucket/empty", "", {{"if-none-match", "W/" + etag}}}), "304");
}

using ConditionalDeleteTest = ServiceModelTest;

TEST_F(ConditionalDeleteTest, DeletesOnlyAMatchingObject) {
  upload_multipart_object("/bucket/key", {"data"});
  Fields head = run_call({"HEAD", "/bucket/key"}).fields;
  const Fields matching{{"if-match", head["etag"]},
                        {"x-amz-if-match-size", "4"},
                        {"x-amz-if-match-last-modified-time", head["last-modified"]}};
  for (const auto& [name, value] : Fields{{"if-match", "other"},
                                          {"x-amz-if-match-size", "5"},
                                          {"x-amz-if-match-last-modified-time", "Sat, 01 Jan 2000 00:00:00 GMT"}}) {
    EXPECT_EQ(get_outcome(add_input({"DELETE", "/bucket/key", "", matching}, name, value)), "PreconditionFailed");
  }
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", {{"x-amz-if-match-size", "-1"}}}), "InvalidArgument");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", matching}), "204");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", matching}), "NoSuchKey");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", {{"if-match", "*"}}}), "NoSuchKey");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", {{"x-amz-if-match-size", "4"}}}), "204");
  simulator.run_for(2min);
  EXPECT_EQ(count_keys("o") + count_keys("p"), 0);
}

TEST_F(ConditionalDeleteTest, DeleteObjectsJudgesEachKey) {
  for (const char* path : {"/bucket/a", "/bucket/b"}) run_call({"PUT", path, "data"});
  const Reply reply = run_call({"POST", "/bucket?delete=",
                                "<Delete><Object><Key>a</Key><ETag>other</ETag></Object>"
                                "<Object><Key>b</Key><Size>4</Size></Object></Delete>"});
  EXPECT_EQ(reply.get_value("//Error[Key='a']/Code"), "PreconditionFailed");
  EXPECT_EQ(run_call({"GET", "/bucket"}).get_values("//Key"), std::vector<std::string>{"a"});
}

TEST_F(ConditionalDeleteTest, DeleteObjectsReportsAMissingKeyOnlyForAnETag) {
  const Reply reply = run_call({"POST", "/bucket?delete=",
                                "<Delete><Object><Key>a</Key><ETag>*</ETag></Object>"
                                "<Object><Key>b</Key><Size>4</Size></Object></Delete>"});
  EXPECT_EQ(reply.get_value("//Error[Key='a']/Code"), "NoSuchKey");
  EXPECT_EQ(reply.get_value("//Deleted/Key"), "b");
}

TEST_F(ConditionalDeleteTest, NeverDeletesAnObjectThatReplacesTheMatchingOne) {
  for (int step_index = 0;; ++step_index) {
    const std::string etag = run_call({"PUT", "/bucket/key", "old"}).fields["etag"];
    if (!start_stalled_call({"DELETE", "/bucket/key", "", {{"if-match", etag}}}, step_index)) break;
    ASSERT_EQ(run_call({"PUT", "/bucket/key", "new"}, 1).status, 200);
    simulator.run_for(2 * kStallDuration);
    EXPECT_EQ(outcomes.back(), "PreconditionFailed");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "new");
  }
}

}  // namespace
}  // namespace tierq::s3
