#include <absl/strings/str_replace.h>

#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

// Fixed signatures are for 2013-05-24T00:00:00Z, the time of the examples in Amazon's SigV4 specification.
class AuthenticationTest : public ServiceTest {
 protected:
  AuthenticationTest() { runtime.set_wall_clock_skew(WallTime(1'369'353'600s) - runtime.get_wall_time()); }

  // The specification's example: 65 KiB of 'a' in two chunks.
  static Call make_chunked_call(const std::vector<std::string>& signatures, const std::string& trailer) {
    Call call{"PUT", "/examplebucket/chunkObject.txt"};
    call.body =
        fmt::format("10000;chunk-signature={}\r\n{}\r\n400;chunk-signature={}\r\n{}\r\n0;chunk-signature={}\r\n{}\r\n",
                    signatures[1], Bytes(65536, 'a'), signatures[2], Bytes(1024, 'a'), signatures[3], trailer);
    call.fields = {{"content-encoding", "aws-chunked"},
                   {"host", "s3.amazonaws.com"},
                   {"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"},
                   {"x-amz-date", "20130524T000000Z"},
                   {"x-amz-decoded-content-length", "66560"},
                   {"x-amz-storage-class", "REDUCED_REDUNDANCY"}};
    if (trailer.empty()) {
      call.fields["content-length"] = "66824";
    } else {
      call.fields["x-amz-content-sha256"] += "-TRAILER";
      call.fields["x-amz-trailer"] = "x-amz-checksum-crc32c";
    }
    std::string names;
    for (const auto& field : call.fields) names += (names.empty() ? "" : ";") + field.first;
    call.fields["authorization"] = fmt::format(
        "AWS4-HMAC-SHA256 Credential=first/20130524/us-east-1/s3/aws4_request,SignedHeaders={},Signature={}", names,
        signatures[0]);
    return call;
  }

  void check_chunked_call(const Call& call) {
    run_call({"PUT", "/examplebucket"});
    Call altered = call;
    altered.body[66'000] = 'b';
    EXPECT_EQ(get_outcome(altered), "SignatureDoesNotMatch");
    altered.body = call.body.substr(0, call.body.rfind("0;chunk"));
    EXPECT_EQ(get_outcome(altered), "IncompleteBody");
    EXPECT_EQ(count_keys("o"), 0);

    EXPECT_EQ(get_outcome(call), "200");
    const Reply reply = run_call({"GET", call.target});
    EXPECT_TRUE(reply.body == Bytes(66560, 'a'));
    EXPECT_FALSE(reply.fields.contains("content-encoding"));
  }
};

TEST_F(AuthenticationTest, VerifiesSignedChunks) {
  check_chunked_call(make_chunked_call({"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
                                        "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
                                        "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
                                        "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"},
                                       ""));
}

TEST_F(AuthenticationTest, VerifiesASignedTrailer) {
  check_chunked_call(make_chunked_call(
      {"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
       "b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
       "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
       "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"},
      "x-amz-checksum-crc32c:sOO8/Q==\r\n"
      "x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n"));
}

TEST_F(AuthenticationTest, StoresAnUnsignedChunkedBodyOnlyIfItIsIntact) {
  const Call call{"PUT",
                  "/bucket/key",
                  "4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:y/Q5Jg==\r\n\r\n",
                  {{"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
                   {"x-amz-decoded-content-length", "9"},
                   {"x-amz-trailer", "x-amz-checksum-crc32"}}};
  ASSERT_EQ(get_outcome(call), "200");
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    Call mutated = call;
    const std::size_t offset = random.draw_below(call.body.size());
    const char byte = static_cast<char>(random.draw_bits());
    mutated.body.replace(offset, random.draw_below(round % 5 == 0 ? 50 : 3),
                         random.draw_below(round % 7 == 0 ? 900 : 3), byte);
    ASSERT_THAT(run_call(mutated).status, testing::AnyOf(200, 400)) << mutated.body;
    ASSERT_EQ(store.tenants[1].at("obucket/key")->stripes.at(0), "123456789") << mutated.body;
  }
}

TEST_F(AuthenticationTest, AcceptsPresignedUrlsOfBoto3UntilTheyExpire) {
  run_call({"PUT", "/bucket/a%20b%2B%C3%BC", "data"});
  const auto send_get = [&](const std::string& url) { return run_call({"GET", url, "", {{"host", "127.0.0.1"}}, ""}); };
  const std::vector<std::string> urls = {
      "/bucket/"
      "a%20b%2B%C3%BC?response-content-type=text%2Fx%20y&X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=first%"
      "2F20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=600&X-Amz-SignedHeaders="
      "host&X-Amz-Signature=d6c5072bf052313e84eecf13ccd94cfbff24284601ce71c3dd698ce6edf32377",
      "/bucket/"
      "a%20b%2B%C3%BC?response-content-type=text%2Fx%20y&AWSAccessKeyId=first&Signature=Xw%2Bxtkxez7ZeOnq21y%"
      "2BJGyXwfAA%3D&Expires=1369354200"};
  for (const std::string& url : urls) {
    EXPECT_EQ(send_get(url).body, "data");
    for (const std::string& altered : {absl::StrReplaceAll(url, {{"a%20b", "a%20c"}}), url + "&x-amz-meta-a=1",
                                       absl::StrReplaceAll(url, {{"x%20y", "html"}})}) {
      EXPECT_EQ(send_get(altered).get_outcome(), "SignatureDoesNotMatch");
    }
  }
  const Fields unsigned_field = {{"host", "127.0.0.1"}, {"x-amz-copy-source", "bucket/other"}};
  EXPECT_EQ(get_outcome({"GET", urls[0], "", unsigned_field, ""}), "AccessDenied");
  simulator.run_for(600s);
  for (const std::string& url : urls) EXPECT_EQ(send_get(url).get_outcome(), "AccessDenied");
}

TEST_F(AuthenticationTest, RefusesBadCredentialsFreeOfCharge) {
  store.priced_step_count = 0;
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {}, ""}), "AccessDenied");
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {}, "unknown"}), "InvalidAccessKeyId");
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {{"x-amz-date", "20130524T001600Z"}}}), "RequestTimeTooSkewed");
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {{"x-amz-date", "99999999T999999Z"}}}), "RequestTimeTooSkewed");
  EXPECT_EQ(get_outcome({"GET", "/bucket", "", {{"authorization", "Bearer x"}}}), "AuthorizationHeaderMalformed");
  EXPECT_EQ(store.priced_step_count, 0);
}

TEST_F(AuthenticationTest, ReportsAnIncompleteSigV2FieldAsInvalid) {
  for (const char* authorization : {"AWS first", "AWS unknown", "AWS first:", "AWS :signature"}) {
    const Fields fields = {{"date", "Fri, 24 May 2013 00:00:00 GMT"}, {"authorization", authorization}};
    EXPECT_EQ(get_outcome({"GET", "/bucket", "", fields, ""}), "InvalidArgument") << authorization;
  }
}

TEST_F(AuthenticationTest, ReportsAMissingSigV4ComponentAsMalformed) {
  constexpr std::string_view kCredential = "Credential=first/20130524/us-east-1/s3/aws4_request";
  for (const char* component : {"SignedHeaders=host;x-amz-date", "Signature=00"}) {
    const Fields fields = {{"x-amz-date", "20130524T000000Z"},
                           {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"},
                           {"authorization", fmt::format("AWS4-HMAC-SHA256 {},{}", kCredential, component)}};
    EXPECT_EQ(get_outcome({"GET", "/bucket", "", fields, ""}), "AuthorizationHeaderMalformed") << component;
    const std::string url = fmt::format(
        "/bucket?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=20130524T000000Z&X-Amz-Expires=600&X-Amz-{}&X-Amz-{}",
        kCredential, component);
    EXPECT_EQ(get_outcome({"GET", url, "", {}, ""}), "AuthorizationQueryParametersError") << component;
  }
}

TEST_F(AuthenticationTest, RefusesAFormWithoutAFile) {
  const Fields form = {{"content-type", "multipart/form-data; boundary=b"}};
  store.priced_step_count = 0;
  EXPECT_EQ(get_outcome({"POST", "/bucket", "--b--\r\n", form, ""}), "MalformedPOSTRequest");
  EXPECT_EQ(get_outcome({"POST", "/bucket", "", {}, ""}), "AccessDenied");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "--b--\r\n", form, ""}), "AccessDenied");
  EXPECT_EQ(store.priced_step_count, 0);
}

// botocore computed the signature.
TEST_F(AuthenticationTest, TakesTheTimeOfASignatureFromDateWithoutXAmzDate) {
  Call call{"GET", "/"};
  call.fields = {{"date", "Fri, 24 May 2013 00:00:00 -0000"},
                 {"host", "s3.amazonaws.com"},
                 {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"},
                 {"authorization",
                  "AWS4-HMAC-SHA256 Credential=first/20130524/us-east-1/s3/aws4_request, "
                  "SignedHeaders=date;host;x-amz-content-sha256, "
                  "Signature=edaa03b688f2543e2306df2ad7eef71f1a4baef3c0619b2c551e596a77e2b87c"}};
  EXPECT_EQ(get_outcome(call), "200");
  simulator.run_for(1h);
  EXPECT_EQ(get_outcome(call), "RequestTimeTooSkewed");
  call.fields["date"] = "Fri, 24 May 2013 01:00:00 -0000";
  EXPECT_EQ(get_outcome(call), "SignatureDoesNotMatch");
}

TEST_F(AuthenticationTest, AcceptsADateInUtc) {
  const Fields fields = {{"date", "Fri, 24 May 2013 00:00:00 UTC"},
                         {"authorization", "AWS first:w6YSnBf9rlLIeB4AyE/XrxnQuEE="}};
  EXPECT_EQ(get_outcome({"GET", "/", "", fields, ""}), "200");
}

TEST_F(AuthenticationTest, AcceptsSigV2OfABucketWithAndWithoutAFinalSlash) {
  for (const std::string signature : {"2GIldi1c0sPGG5AxR6SD9/dC9Uc=", "R7CYrorpG0j9EGZmEqFcUpWkwpo="}) {
    const Fields fields = {{"date", "Fri, 24 May 2013 00:00:00 GMT"}, {"authorization", "AWS first:" + signature}};
    EXPECT_EQ(get_outcome({"GET", "/bucket", "", fields, ""}), "200");
    EXPECT_EQ(get_outcome({"GET", "/bucket//", "", fields, ""}), "SignatureDoesNotMatch");
  }
}

// The form of the JavaScript SDK v2.
TEST_F(AuthenticationTest, AcceptsAPresignedUrlWithItsSignedFieldsInTheQuery) {
  const std::string url =
      "/bucket/"
      "key?Content-Type=text%2Fx&X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=first%2F20130524%2Fus-east-1%2Fs3%"
      "2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=600&X-Amz-SignedHeaders=host%3Bx-amz-meta-a&x-amz-meta-"
      "a=b&X-Amz-Signature=c17c14f2a1740254a35c380b3fc63dfc569006a641ac67601b7afb2e0acfbcc8";
  const Fields host = {{"host", "127.0.0.1"}};
  EXPECT_EQ(get_outcome({"PUT", absl::StrReplaceAll(url, {{"a=b", "a=c"}}), "data", host, ""}),
            "SignatureDoesNotMatch");
  EXPECT_EQ(get_outcome({"PUT", url, "data", {{"host", "127.0.0.1"}, {"x-amz-meta-c", "d"}}, ""}), "AccessDenied");
  ASSERT_EQ(get_outcome({"PUT", url, "data", host, ""}), "200");
  const Reply reply = run_call({"HEAD", "/bucket/key"});
  EXPECT_EQ(reply.fields.at("content-type"), "text/x");
  EXPECT_EQ(reply.fields.at("x-amz-meta-a"), "b");
}

}  // namespace
}  // namespace tierq::s3
