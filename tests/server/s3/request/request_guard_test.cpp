#include <gmock/gmock.h>

#include <gtest/gtest-spi.h>

#include "net/http/text.h"
#include "server/s3/auth/authenticator.h"
#include "server/s3/request/error.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

class RequestGuardTest : public ServiceTest {
 protected:
  // `text` is the string to sign of SigV2.
  std::string make_credentials(const std::string& text) {
    const std::string signature = encode_base64(digests.create_hmac(Algorithm::kSha1, kSecretKey).compute(text));
    return "AWSAccessKeyId=first&Signature=" + http::encode_component(signature);
  }

  Reply send_presigned(const std::string& target) { return run_call({"GET", target, "", {{"host", "127.0.0.1"}}, ""}); }
};

TEST_F(RequestGuardTest, SignedTextOfOneObjectCannotBeRearrangedForAnother) {
  run_call({"PUT", "/bucket/own", "own"});
  run_call({"PUT", "/bucket/private", "private"});
  const std::string name = "a\n9999999999\n/bucket/private?response-content-disposition=b";
  const std::string credentials =
      make_credentials("GET\n\n\n8888888888\n/bucket/own?response-content-disposition=" + name);
  ASSERT_EQ(send_presigned(fmt::format("/bucket/own?{}&Expires=8888888888&response-content-disposition={}", credentials,
                                       http::encode_component(name)))
                .body,
            "own");

  const std::string prefix = http::encode_component("\n8888888888\n/bucket/own?response-content-disposition=a");
  EXPECT_EQ(send_presigned(fmt::format("/bucket/private?{}&Expires=9999999999&content-type={}"
                                       "&response-content-disposition=b",
                                       credentials, prefix))
                .get_outcome(),
            "InvalidArgument");
}

TEST_F(RequestGuardTest, TheHolderOfAUrlCannotRemoveASignedParameter) {
  run_call({"PUT", "/bucket/key", "<script/>", {{"content-type", "text/html"}}});
  const std::string query = "response-cache-control=private&response-content-disposition=attachment";
  const std::string url =
      "/bucket/key?Expires=8888888888&" + make_credentials("GET\n\n\n8888888888\n/bucket/key?" + query);
  EXPECT_EQ(send_presigned(url + '&' + query).fields["content-disposition"], "attachment");
  EXPECT_EQ(
      send_presigned(url + "&response-cache-control=private%26response-content-disposition%3Dattachment").get_outcome(),
      "InvalidArgument");
}

TEST_F(RequestGuardTest, ASignedValueMayContainAmpersands) {
  run_call({"PUT", "/bucket/key", "data"});
  const std::string value = "attachment; filename=q&a=b&terms&policy";
  const std::string credentials =
      make_credentials("GET\n\n\n8888888888\n/bucket/key?response-content-disposition=" + value);
  EXPECT_EQ(send_presigned(fmt::format("/bucket/key?Expires=8888888888&{}&response-content-disposition={}", credentials,
                                       http::encode_component(value)))
                .fields["content-disposition"],
            value);
}

// The URL is byte for byte the valid one of `TheHolderOfAUrlCannotRemoveASignedParameter`.
using KnownIssueSignatureV2 = RequestGuardTest;

TEST_F(KnownIssueSignatureV2, TheChooserOfASignedValueCannotAddAParameter) {
  run_call({"PUT", "/bucket/key", "data"});
  const std::string chosen_value = "private&response-content-disposition=attachment";
  const std::string credentials =
      make_credentials("GET\n\n\n8888888888\n/bucket/key?response-cache-control=" + chosen_value);
  const Reply reply = send_presigned(
      fmt::format("/bucket/key?Expires=8888888888&{}&response-cache-control={}", credentials, chosen_value));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(reply.status, 200), "reply.status");
}

TEST_F(RequestGuardTest, HeaderFieldDoesNotOverrideAParameter) {
  constexpr const char* kDigestOfA = "DMF1ucDxtqgxw5niaXcmYQ==";
  constexpr const char* kDigestOfB = "kutf/uauL+w61xx3dTFXjw==";
  const std::string target = "/bucket/key?content-md5=" + http::encode_component(kDigestOfA);
  EXPECT_EQ(run_call({"PUT", target, "a", {{"content-md5", kDigestOfA}}}).status, 200);
  EXPECT_EQ(get_outcome({"PUT", target, "b", {{"content-md5", kDigestOfB}}}), "InvalidArgument");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "a");
}

TEST_F(RequestGuardTest, ARepeatedFieldCannotExtendASignedValue) {
  const Tenant tenant{.id = 1, .name = "first", .access_key = "first", .secret_key = kSecretKey};
  Authenticator authenticator(digests, [&](std::string_view) { return &tenant; });
  const std::string expiry = std::to_string((runtime.get_wall_time() + 1h).time_since_epoch() / 1s);
  const std::string target =
      "/bucket/key?Expires=" + expiry + "&" + make_credentials("PUT\n\nimage/png\n" + expiry + "\n/bucket/key");
  const auto authenticate_fields = [&](std::vector<http::Field> fields) {
    const http::RequestHead head{.method = "PUT", .target = target, .fields = std::move(fields)};
    const Result<Request> request = Request::parse(head);
    return request.ok() ? authenticator.authenticate_request(*request, runtime.get_wall_time()).status()
                        : request.status();
  };
  EXPECT_TRUE(authenticate_fields({{"content-type", "image/png"}}).ok());
  EXPECT_EQ(describe_error(authenticate_fields({{"content-type", "image/png"}, {"content-type", "text/html"}})).code,
            "SignatureDoesNotMatch");
}

TEST_F(RequestGuardTest, EqualValuesOfARepeatedFieldCountAsOne) {
  const http::RequestHead head{.method = "GET",
                               .target = "/bucket/key",
                               .fields = {{"range", "bytes=0-1"},
                                          {"range", "bytes=0-1"},
                                          {"x-amz-meta-list", "1"},
                                          {"x-amz-meta-list", "1"},
                                          {"if-match", "1"},
                                          {"if-match", "1"},
                                          {"if-match", "2"},
                                          {"if-match", "1,1,2"}}};
  const Result<Request> request = Request::parse(head);
  ASSERT_TRUE(request.ok());
  EXPECT_EQ(request->find_field("range"), "bytes=0-1");
  EXPECT_EQ(request->get_joined_field("range"), "bytes=0-1,bytes=0-1");
  EXPECT_EQ(request->find_field("x-amz-meta-list"), "1,1");
  EXPECT_EQ(request->find_field("if-match"), "1,1,2,1,1,2");
}

// Both forms have the same signature, in SigV2 and SigV4.
TEST_F(RequestGuardTest, AValueThatIsSplitAtItsCommasKeepsItsMeaning) {
  const http::RequestHead head{.method = "PUT",
                               .target = "/bucket/key",
                               .fields = {{"x-amz-copy-source", "bucket/a"},
                                          {"if-none-match", "1"},
                                          {"x-amz-copy-source", "b"},
                                          {"if-none-match", "2"},
                                          {"x-amz-copy-source", "c"}}};
  const Result<Request> request = Request::parse(head);
  ASSERT_TRUE(request.ok());
  EXPECT_EQ(request->find_field("x-amz-copy-source"), "bucket/a,b,c");
  EXPECT_EQ(request->find_field("if-none-match"), "1,2");
}

TEST_F(RequestGuardTest, XmlWithTooManyTagsIsRefusedUnparsed) {
  Bytes body = "<Delete><Object><Key>key</Key></Object>";
  for (int index = 0; index < 400'000; ++index) body += fmt::format("<a{:x}/>", index);
  const Reply reply = run_call({"POST", "/bucket?delete=", body + "</Delete>"});
  EXPECT_EQ(reply.get_outcome(), "MalformedXML");
  EXPECT_THAT(reply.body, testing::HasSubstr("tags"));
}

}  // namespace
}  // namespace tierq::s3
