#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

using RequestFormTest = ServiceTest;
using testing::ElementsAre;

TEST_F(RequestFormTest, AHostBelowADomainNamesTheBucket) {
  run_call({"PUT", "/bucket/a", "path-style"});
  for (const char* host : {"prod.localhost", "prod.s3.example.com:9000", "PROD.S3.Example.com."}) {
    EXPECT_EQ(get_outcome({"PUT", "/", "", {{"host", host}}}), "200");
    EXPECT_EQ(get_outcome({"PUT", "/bucket/a", host, {{"host", host}}}), "200");
    EXPECT_EQ(run_call({"GET", "/prod/bucket/a"}).body, host);
    EXPECT_THAT(run_call({"GET", "/", "", {{"host", host}}}).get_values("//Key"), ElementsAre("bucket/a"));
  }
  EXPECT_EQ(get_outcome({"PUT", "/bucket/a", "", {{"host", "a.b.localhost"}}}), "NoSuchBucket");
  for (const char* host : {"s3.example.com", "localhost:80", "gateway-1:9000", "[::1]:9000", "[::ffff:127.0.0.1]"})
    EXPECT_EQ(run_call({"GET", "/bucket/a", "", {{"host", host}}}).body, "path-style") << host;
}

TEST_F(RequestFormTest, RefusesAHostThatMayContainABucket) {
  for (const char* host : {"prod.example.org", "prod.gateway-1", "prod.127.0.0.1", "prods3.example.com"})
    EXPECT_EQ(get_outcome({"PUT", "/bucket/a", "", {{"host", host}}}), "InvalidRequest") << host;
  for (const char* host : {".localhost", "bucket/a.localhost"})
    EXPECT_EQ(get_outcome({"PUT", "/bucket/a", "", {{"host", host}}}), "InvalidBucketName") << host;
  EXPECT_EQ(count_keys("o"), 0);
}

Call make_delete_call(std::string_view object) {
  return {"POST", "/bucket?delete=", fmt::format("<Delete>\n  <Object>{}</Object>\n</Delete>\n", object)};
}

TEST_F(RequestFormTest, ReadsTheWholeTextOfAnXmlElement) {
  const std::vector<std::pair<std::string, std::string>> texts = {{"foo<![CDATA[bar]]>", "foobar"},
                                                                  {"foo<!-- comment -->bar", "foobar"},
                                                                  {"foo<?target data?>bar", "foobar"},
                                                                  {"<![CDATA[foo]]> <![CDATA[&amp;]]>", "foo &amp;"},
                                                                  {"foo&#x62;&#233;&amp;lt;", "foob\u00e9&lt;"}};
  run_call({"PUT", "/bucket/foo"});
  for (const auto& [text, key] : texts)
    EXPECT_THAT(run_call(make_delete_call("<Key>" + text + "</Key>")).get_values("//Deleted/Key"), ElementsAre(key));
  EXPECT_EQ(count_keys("o"), 1);
}

TEST_F(RequestFormTest, RefusesXmlThatHasNoSingleMeaning) {
  run_call({"PUT", "/bucket/foo"});
  for (const std::string& object : std::vector<std::string>{
           "<Key>foo&#0;bar</Key>", "<Key>foo&#x100000000;</Key>", "<Key>foo&unknown;</Key>", "<Key>foo&</Key>",
           "<Key>foo<b/>bar</Key>", "<Key>foo</Key><Key>bar</Key>", "<Key>foo</Key><s3:VersionId>1</s3:VersionId>",
           "<Key>foo</Key><Versionid>1</Versionid>", std::string("<Key>foo") + '\0' + "bar</Key>"}) {
    EXPECT_EQ(get_outcome(make_delete_call(object)), "MalformedXML") << object;
  }
  Call call = make_delete_call("<Key>foo</Key>");
  for (const Bytes& body : {call.body + call.body, "<!DOCTYPE Delete [<!ENTITY a 'b'>]>" + call.body})
    EXPECT_EQ(get_outcome({call.method, call.target, body}), "MalformedXML") << body;
  EXPECT_EQ(count_keys("o"), 1);
  call.body.insert(0, "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
  EXPECT_EQ(get_outcome(call), "200");
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(RequestFormTest, IgnoresOnlyTheQueryChecksumOfAnEmptyBody) {
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?x-amz-checksum-crc32=AAAAAA%3D%3D", "data"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key?x-amz-checksum-crc32=AAAAAQ%3D%3D", "data"}), "BadDigest");
  for (const char* target : {"/bucket/key", "/bucket/key?x-amz-checksum-crc32=AAAAAA%3D%3D"})
    EXPECT_EQ(get_outcome({"PUT", target, "data", {{"x-amz-checksum-crc32", "AAAAAA=="}}}), "BadDigest");
}

TEST_F(RequestFormTest, ReturnsNonAsciiMetadataEncodedAndAcceptsItBack) {
  const auto store_value = [&](const std::string& value) {
    EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "data", {{"x-amz-meta-a", value}}}), "200");
    return run_call({"HEAD", "/bucket/key"}).fields.at("x-amz-meta-a");
  };
  EXPECT_EQ(store_value("Zo\xC3\xAB"), "=?UTF-8?B?Wm/Dqw==?=");
  EXPECT_EQ(store_value("Zo\xEB"), "=?ISO-8859-1?B?Wm/r?=");
  for (const std::string value : {"=?UTF-8?B?Wm/Dqw==?=", "=?UTF-8?B?Wm9l?=", "=?B?", "=?UTF-8?Q?Zo=C3=AB?="})
    EXPECT_EQ(store_value(value), value);
  const std::string long_value = store_value(std::string(2000, '\xEB'));
  EXPECT_EQ(store_value(long_value), long_value);
}

}  // namespace
}  // namespace tierq::s3
