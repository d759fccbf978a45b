// The parsers of S3 requests. An input is the text of an HTTP request, whose body is whatever follows the header.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "net/http/request_parser.h"
#include "server/s3/service_fixture.h"

namespace tierq::fuzz {
namespace {

// Removes the header from `input`. The views in `head` point into `storage`.
bool consume_head(std::string_view& input, http::RequestHead& head, std::string& storage) {
  http::RequestParser parser(head, storage);
  boost::beast::error_code error;
  input.remove_prefix(parser.put(boost::asio::buffer(input), error));
  return !error && parser.is_header_done();
}

Bytes make_request(std::string_view line, std::string_view fields = "", std::string_view body = "") {
  return fmt::format("{} HTTP/1.1\r\nhost: a\r\n{}\r\n{}", line, fields, body);
}

// An object, a multipart object and an open upload. The fixture is deterministic, so the id is always the same.
std::string fill_bucket(s3::ServiceFixture& fixture) {
  fixture.run_call({"PUT", "/bucket/key", "0123456789"});
  fixture.upload_multipart_object("/bucket/dir/parts", {"0123456789"});
  const std::string upload = fixture.simulator.run_task(fixture.create_upload("/bucket/open"));
  fixture.run_call({"PUT", s3::ServiceFixture::get_part_target(upload, 1), ""});
  return upload;
}

// The fixture signs the request, so that it reaches the handlers.
void serve_request(std::string_view input) {
  http::RequestHead head;
  std::string storage;
  if (!consume_head(input, head, storage)) return;
  s3::Call call{std::string(head.method), std::string(head.target), Bytes(input)};
  for (const http::Field& field : head.fields) call.fields.emplace(field.name, field.value);
  s3::ServiceFixture fixture;
  fill_bucket(fixture);
  const s3::Reply reply = fixture.run_call(std::move(call));
  check_invariant(reply.status >= 200 && reply.status != 500, "bad input causes an internal error: " + reply.body);
  check_invariant(head.method == "HEAD" || reply.body.size() == reply.content_length, "a response is incomplete");
}

}  // namespace

// No input knows the secret key, so none may be accepted.
Target make_signatures_target() {
  const std::string scope = "first/20130524/us-east-1/s3/aws4_request";
  return {{make_request("GET /bucket/a%20b?acl",
                        "x-amz-date: 20130524T000000Z\r\nx-amz-content-sha256: UNSIGNED-PAYLOAD\r\n"
                        "authorization: AWS4-HMAC-SHA256 Credential=" +
                            scope + ",SignedHeaders=host;x-amz-content-sha256;x-amz-date,Signature=" + Bytes(64, '0') +
                            "\r\n"),
           make_request("GET /bucket/key?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=" + scope +
                        "&X-Amz-Date=20130524T000000Z&X-Amz-Expires=600&X-Amz-SignedHeaders=host&X-Amz-Signature=" +
                        Bytes(64, '0')),
           make_request("PUT /bucket/key?uploadId=1",
                        "date: Fri, 24 May 2013 00:00:00 GMT\r\nx-amz-meta-a: b\r\n"
                        "authorization: AWS first:Xw+xtkxez7ZeOnq21y+JGyXwfAA=\r\n"),
           make_request("GET /bucket/key?AWSAccessKeyId=first&Signature=Xw%2BxtkxewfAA%3D&Expires=1369354200")},
          [](std::string_view input) {
            http::RequestHead head;
            std::string storage;
            if (!consume_head(input, head, storage)) return;
            const Result<s3::Request> request = s3::Request::parse(head);
            if (!request.ok()) return;
            const Tenant tenant{.id = 1, .secret_key = "unknown to the fuzzer"};
            const s3::DigestFactory digests;
            s3::Authenticator authenticator(digests, [&](std::string_view /*access_key*/) { return &tenant; });
            check_invariant(!authenticator.authenticate_request(*request, WallTime(1'369'353'600s)).ok(),
                            "a request without a valid signature is accepted");
          }};
}

Target make_s3_request_target() {
  s3::ServiceFixture fixture;
  const std::string upload = fill_bucket(fixture);
  const std::string part = s3::ServiceFixture::get_part_target(upload, 2);
  const std::string date = "Fri, 24 May 2013 00:00:00 GMT\r\n";
  const std::string chunked =
      "x-amz-decoded-content-length: 9\r\nx-amz-trailer: x-amz-checksum-crc32\r\nx-amz-content-sha256: ";
  return {
      {make_request("GET /bucket/key", "range: bytes=2-5\r\nif-range: \"a\"\r\nif-none-match: \"a\", W/\"b\"\r\n"),
       make_request("GET /bucket/dir/parts", "range: bytes=-3\r\nif-match: *\r\nif-unmodified-since: " + date),
       make_request("HEAD /bucket/dir/parts?partNumber=1", "if-modified-since: " + date),
       make_request(
           "GET /bucket?continuation-token=a2V5&delimiter=%2F&encoding-type=url&list-type=2&max-keys=2&prefix=d"),
       make_request("GET /bucket?key-marker=a&max-uploads=1&uploads="), make_request("GET " + upload),
       make_request("PUT /bucket/new", chunked + "STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\n",
                    "4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"),
       make_request("PUT /bucket/new", chunked + "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER\r\n",
                    "9;chunk-signature=" + Bytes(64, '0') + "\r\n123456789\r\n0;chunk-signature=0\r\n\r\n"),
       make_request("PUT /bucket/new",
                    "content-md5: 1B2M2Y8AsgTpgAmY7PhCfg==\r\nx-amz-meta-a: b\r\ncontent-type: a/b\r\n"),
       make_request("PUT " + part, "x-amz-copy-source: /bucket/key\r\nx-amz-copy-source-range: bytes=1-4\r\n"),
       make_request("PUT /bucket/copy", "x-amz-copy-source: bucket/dir%2Fparts\r\nx-amz-copy-source-if-match: *\r\n"),
       make_request("POST " + upload, "", s3::make_completion_body({{1, "d41d8cd98f00b204e9800998ecf8427e"}})),
       make_request("POST /bucket?delete=", "", "<Delete><Quiet>true</Quiet><Object><Key>key</Key></Object></Delete>"),
       make_request(
           "PUT /other", "",
           "<CreateBucketConfiguration><LocationConstraint>a</LocationConstraint></CreateBucketConfiguration>")},
      serve_request};
}

}  // namespace tierq::fuzz
