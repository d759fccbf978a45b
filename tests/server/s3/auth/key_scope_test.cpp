// Every S3 operation with every kind of restricted key.
#include <absl/strings/str_replace.h>

#include "server/s3/browser/form_call.h"

namespace tierq::s3 {
namespace {

using testing::ElementsAre;

// The letters stand for the keys of `make_scope`.
constexpr std::string_view kKeyLetters = "arbpqoe";

KeyScope make_scope(char letter, WallTime now) {
  const std::map<char, KeyScope> scopes = {{'a', {.expiry_time = now.time_since_epoch() + 1h}},
                                           {'r', {.is_read_only = true}},
                                           {'b', {.bucket = "bucket"}},
                                           {'p', {.bucket = "bucket", .prefix = "in/"}},
                                           {'q', {.is_read_only = true, .bucket = "bucket", .prefix = "in/"}},
                                           {'o', {.bucket = "buck"}},
                                           {'e', {.expiry_time = now.time_since_epoch()}}};
  return scopes.at(letter);
}

constexpr const char* kTaggingBody = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>";
constexpr const char* kCorsBody =
    "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>"
    "</CORSConfiguration>";
constexpr const char* kLifecycleBody =
    "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule>"
    "</LifecycleConfiguration>";

struct Case {
  std::string method;  // FORM stands for the POST of a form for KEY.
  std::string target;  // KEY stands for an object's key, and UPLOAD for the id of an upload to it.
  std::string allowed_keys;
  Fields fields;
  Bytes body;
};

// A key with a prefix is allowed these only if KEY starts with it.
std::vector<Case> list_object_cases() {
  const Fields inner_source = {{"x-amz-copy-source", "/bucket/in/source"}};
  return {
      {"GET", "/bucket/KEY", "arbpq"},
      {"HEAD", "/bucket/KEY", "arbpq"},
      {"GET", "/bucket/KEY?partNumber=1", "arbpq"},
      {"HEAD", "/bucket/KEY?partNumber=1", "arbpq"},
      {"GET", "/bucket/KEY?tagging=", "arbpq"},
      {"GET", "/bucket/KEY?acl=", "arbpq"},
      {"GET", "/bucket/KEY?attributes=", "arbpq", {{"x-amz-object-attributes", "ETag"}}},
      {"GET", "/bucket/KEY?uploadId=UPLOAD", "arbpq"},
      {"GET", "/bucket?prefix=KEY", "arbpq"},
      {"GET", "/bucket?list-type=2&prefix=KEY", "arbpq"},
      {"GET", "/bucket?prefix=KEY&versions=", "arbpq"},
      {"GET", "/bucket?prefix=KEY&uploads=", "arbpq"},
      {"PUT", "/bucket/KEY", "abp"},
      {"PUT", "/bucket/KEY", "abp", inner_source},
      {"PUT", "/bucket/in/copy", "abp", {{"x-amz-copy-source", "bucket/KEY"}}},
      {"PUT", "/bucket/KEY?partNumber=2&uploadId=UPLOAD", "abp"},
      {"PUT", "/bucket/KEY?partNumber=2&uploadId=UPLOAD", "abp", inner_source},
      {"POST", "/bucket/KEY?uploads=", "abp"},
      {"POST",
       "/bucket/KEY?uploadId=UPLOAD",
       "abp",
       {},
       make_completion_body({{1, "8d777f385d3dfec8815d20f7496026dc"}})},
      {"DELETE", "/bucket/KEY?uploadId=UPLOAD", "abp"},
      {"DELETE", "/bucket/KEY", "abp"},
      {"PUT", "/bucket/KEY?tagging=", "abp", {}, kTaggingBody},
      {"DELETE", "/bucket/KEY?tagging=", "abp"},
      {"FORM", "/bucket", "abp"},
      {"FORM", "/first:bucket", "abp"},
      {"GET", "/first%3Abucket/KEY", "arbpq"},
      {"PUT", "/first%3Abucket/KEY", "abp"},
  };
}

std::vector<Case> list_other_cases() {
  return {
      {"GET", "/", "ar"},
      {"HEAD", "/bucket", "arbpq"},
      {"GET", "/bucket?location=", "arbpq"},
      {"GET", "/bucket?versioning=", "arbpq"},
      {"GET", "/bucket?acl=", "arb"},
      {"GET", "/bucket?logging=", "arb"},
      {"DELETE", "/bucket?policy=", "ab"},
      {"DELETE", "/bucket?cors=", "ab"},
      {"DELETE", "/bucket?lifecycle=", "ab"},
      {"DELETE", "/bucket?tagging=", "ab"},
      {"PUT", "/bucket?acl=", "a", {{"x-amz-acl", "private"}}},
      {"PUT", "/bucket?acl=", "a", {{"x-amz-acl", "public-read"}}},
      {"PUT", "/buck", "a", {{"x-amz-acl", "public-read"}}},
      {"PUT", "/bucket?cors=", "ab", {}, kCorsBody},
      {"PUT", "/bucket?lifecycle=", "ab", {}, kLifecycleBody},
      {"PUT", "/bucket?tagging=", "ab", {}, kTaggingBody},
      {"GET", "/bucket?cors=", "arb"},
      {"GET", "/bucket?lifecycle=", "arb"},
      {"GET", "/bucket?tagging=", "arb"},
      {"GET", "/bucket", "arb"},
      {"GET", "/bucket?list-type=2", "arb"},
      {"GET", "/bucket?delimiter=%2F&prefix=in", "arb"},
      {"GET", "/bucket?versions=", "arb"},
      {"GET", "/bucket?uploads=", "arb"},
      {"PUT", "/bucket", "ab"},
      {"PUT", "/new", "a"},
      {"DELETE", "/buck", "ao"},
      {"POST", "/bucket?delete=", "abp", {}, "<Delete><Object><Key>in/key</Key></Object></Delete>"},
      {"PUT", "/bucket/in/copy", "a", {{"x-amz-copy-source", "/other/in/source"}}},
      {"PUT", "/bucket/KEY?partNumber=2&uploadId=UPLOAD", "ab", {{"x-amz-copy-source", "/bucket/outer"}}},
      {"PUT", "/bucket/in/copy?x-amz-copy-source=bucket%2Fouter", "ab"},
      {"GET", "/in/source", "ar", {{"host", "other.s3.example.com"}}},
  };
}

void check_case(const Case& test_case, const std::string& object_key, char letter, bool is_allowed) {
  SCOPED_TRACE(fmt::format("{} {} on {} with key {}", test_case.method, test_case.target, object_key, letter));
  ServiceFixture fixture;
  const std::string path = "/bucket/" + object_key;
  for (const char* target : {"/buck", "/other"}) ASSERT_EQ(fixture.get_outcome({"PUT", target}), "200");
  for (const char* target : {"/bucket/in/source", "/bucket/outer", "/other/in/source", path.c_str()})
    ASSERT_EQ(fixture.get_outcome({"PUT", target, "data"}), "200");
  const std::string upload = fixture.simulator.run_task(fixture.create_upload(path));
  ASSERT_EQ(fixture.get_outcome({"PUT", ServiceFixture::get_part_target(upload, 1), "data"}), "200");
  for (const auto& [name, body] : Fields{{"cors", kCorsBody}, {"lifecycle", kLifecycleBody}, {"tagging", kTaggingBody}})
    ASSERT_EQ(fixture.get_outcome({"PUT", "/bucket?" + name + "=", body}), "200");
  fixture.get_first_policy().classes.push_back({.name = "anonymous", .limit = ClassRate{100}});
  fixture.add_key("scoped", make_scope(letter, fixture.runtime.get_wall_time()));

  Call call{
      test_case.method,
      absl::StrReplaceAll(test_case.target, {{"KEY", object_key}, {"UPLOAD", upload.substr(upload.find('=') + 1)}}),
      test_case.body, test_case.fields, "scoped"};
  if (const std::size_t query = call.target.find('?'); query != std::string::npos)
    call.target = call.target.substr(0, query) + absl::StrReplaceAll(call.target.substr(query), {{"/", "%2F"}});
  for (auto& [name, value] : call.fields) absl::StrReplaceAll({{"KEY", object_key}}, &value);
  if (test_case.method == "FORM") {
    call = make_form_call(fixture, {{"AWSAccessKeyId", "scoped"}, {"key", object_key}}, "new",
                          R"({"bucket":"bucket"},["starts-with","$key",""])");
    call.target = test_case.target;
  }
  const Reply reply = fixture.run_call(call);
  if (is_allowed) {
    EXPECT_LT(reply.status, 300) << reply.body;
  } else {
    EXPECT_EQ(reply.get_outcome(), "AccessDenied");
    EXPECT_EQ(fixture.run_call({"GET", path}).body, "data");
  }
}

TEST(KeyScopeTest, AllowsAnOperationOnAnObjectOnlyWithinTheScope) {
  for (const Case& test_case : list_object_cases()) {
    for (const char letter : kKeyLetters) {
      const bool is_allowed = test_case.allowed_keys.find(letter) != std::string::npos;
      check_case(test_case, "in/key", letter, is_allowed);
      check_case(test_case, "inner", letter, is_allowed && letter != 'p' && letter != 'q');
    }
  }
}

TEST(KeyScopeTest, AllowsAnyOtherOperationOnlyWithinTheScope) {
  for (const Case& test_case : list_other_cases()) {
    for (const char letter : kKeyLetters)
      check_case(test_case, "in/key", letter, test_case.allowed_keys.find(letter) != std::string::npos);
  }
}

TEST(KeyScopeTest, AllowsTheTenantsReportsOnlyToAKeyWithoutABucket) {
  ServiceFixture fixture;
  for (const char letter : kKeyLetters) {
    fixture.add_key({letter}, make_scope(letter, fixture.runtime.get_wall_time()));
    // The fixture has no reporter.
    EXPECT_EQ(fixture.get_outcome({.method = "GET", .target = "/_tierq/service.json", .access_key = {letter}}),
              letter == 'a' || letter == 'r' ? "NotImplemented" : "AccessDenied");
  }
}

class PrefixKeyTest : public ServiceTest {
 protected:
  void SetUp() override {
    add_key("scoped", {.bucket = "bucket", .prefix = "in/"});
    for (const char* target : {"/bucket/a", "/bucket/in/key", "/bucket/z"}) run_call({"PUT", target, "data"});
  }

  Reply run_scoped_call(Call call) {
    call.access_key = "scoped";
    return run_call(std::move(call));
  }
};

TEST_F(PrefixKeyTest, DeletesOnlyTheListedKeysWithinThePrefix) {
  const Reply reply = run_scoped_call({"POST", "/bucket?delete=",
                                       "<Delete><Object><Key>a</Key></Object><Object><Key>in/key</Key></Object>"
                                       "<Object><Key>z</Key></Object></Delete>"});
  EXPECT_THAT(reply.get_values("//Deleted/Key"), ElementsAre("in/key"));
  EXPECT_THAT(reply.get_values("//Error/Code"), ElementsAre("AccessDenied", "AccessDenied"));
  EXPECT_THAT(run_call({"GET", "/bucket"}).get_values("//Key"), ElementsAre("a", "z"));
}

TEST_F(PrefixKeyTest, ListsNothingOutsideThePrefixWhateverTheMarker) {
  const std::string token = run_call({"GET", "/bucket?list-type=2&max-keys=1"}).get_value("//NextContinuationToken");
  for (const std::string& query :
       {"continuation-token=" + absl::StrReplaceAll(token, {{"=", "%3D"}}) + "&list-type=2&prefix=in%2F",
        std::string("marker=0&prefix=in%2F"), std::string("prefix=in%2F&prefix=z")}) {
    EXPECT_THAT(run_scoped_call({"GET", "/bucket?" + query}).get_values("//Key"), ElementsAre("in/key")) << query;
  }
}

TEST_F(PrefixKeyTest, CannotReachAnotherKeysUploadByItsId) {
  const std::string upload = simulator.run_task(create_upload("/bucket/z"));
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "data"}).fields["etag"];
  const std::string target = "/bucket/in/key" + upload.substr(upload.find('?'));
  EXPECT_EQ(run_scoped_call({"GET", target}).get_outcome(), "NoSuchUpload");
  EXPECT_EQ(run_scoped_call({"PUT", get_part_target(target, 1), "other"}).get_outcome(), "NoSuchUpload");
  EXPECT_EQ(run_scoped_call({"POST", target, make_completion_body({{1, etag}})}).get_outcome(), "NoSuchUpload");
  run_scoped_call({"DELETE", target});
  simulator.run_for(1h);
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "200");
}

}  // namespace
}  // namespace tierq::s3
