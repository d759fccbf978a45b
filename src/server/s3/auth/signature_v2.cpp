#include "server/s3/auth/signature_v2.h"

#include <algorithm>
#include <array>
#include <map>

#include "net/http/text.h"
#include "server/s3/auth/signature_v4.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

// The longest lifetime of a presigned URL of SigV4, plus the allowed skew of the signer's clock.
constexpr Duration kMaxUploadLifetime = (7 * 24h) + 15min;

// The query parameters that SigV2 signs, beside the "response-" overrides.
constexpr auto kSubresources =
    std::to_array<std::string_view>({"acl", "cors", "delete", "lifecycle", "location", "logging", "notification",
                                     "partNumber", "policy", "requestPayment", "restore", "tagging", "torrent",
                                     "uploadId", "uploads", "versionId", "versioning", "versions", "website"});

// The string to sign joins its parts with line feeds and colons, unescaped. A field that contains those could stand for
// the later parts, and so make one signature valid for another key or expiry. Only a query parameter can contain them.
Status check_field_syntax(const Request& request) {
  for (const http::Field& field : request.get_fields()) {
    if (field.name.find_first_of(":\n") == std::string_view::npos && field.value.find('\n') == std::string_view::npos)
      continue;
    return make_error(
        kInvalidArgument,
        fmt::format("the query parameter {:.64} has a line feed, or a colon in its name, which needs SigV4",
                    http::encode_component(field.name)));
  }
  return absl::OkStatus();
}

bool is_signed_parameter(std::string_view name) {
  return name.starts_with("response-") || std::ranges::count(kSubresources, name) > 0;
}

// It joins the parameters with ampersands, also unescaped. The holder of a URL could otherwise remove a parameter, by
// appending it to the value of the one before.
Status check_parameter_syntax(const Request& request) {
  for (const Parameter& parameter : request.get_parameters()) {
    if (!is_signed_parameter(parameter.name)) continue;
    std::string_view rest = parameter.value;
    for (http::consume_token(rest, '&'); !rest.empty();) {
      std::string_view element = http::consume_token(rest, '&');
      const std::string_view name = http::consume_token(element, '=');
      // Signed parameters are sorted, and a file may well be named "terms&policy".
      if (!is_signed_parameter(name) || name < parameter.name) continue;
      return make_error(kInvalidArgument,
                        fmt::format("the value of the query parameter {:.64} contains \"&{:.64}\", which needs SigV4",
                                    http::encode_component(parameter.name), http::encode_component(name)));
    }
  }
  return absl::OkStatus();
}

std::string get_canonical_fields(const Request& request) {
  std::map<std::string_view, std::string_view> values;
  for (const http::Field& field : request.get_fields()) {
    if (field.name.starts_with("x-amz-")) values.emplace(field.name, field.value);
  }
  std::string text;
  for (const auto& [name, value] : values) text += fmt::format("{}:{}\n", name, value);
  return text;
}

std::string get_canonical_query(const Request& request) {
  std::multimap<std::string_view, std::string_view> values;
  for (const Parameter& parameter : request.get_parameters()) {
    if (is_signed_parameter(parameter.name)) values.emplace(parameter.name, parameter.value);
  }
  std::string text;
  for (const auto& [name, value] : values) {
    text += fmt::format("{}{}{}{}", text.empty() ? '?' : '&', name, value.empty() ? "" : "=", value);
  }
  return text;
}

}  // namespace

Status check_upload_lifetime(std::uint64_t expiry_second, WallTime now) {
  if (std::cmp_less_equal(expiry_second, (now + kMaxUploadLifetime).time_since_epoch() / 1s)) return absl::OkStatus();
  return make_error(kAccessDenied, "a presigned upload or form must expire within 7 days of the server time, " +
                                       http::format_date(now));
}

Result<SignatureV2> parse_signature_v2(const Request& request, WallTime now) {
  if (auto authorization = request.find_field("authorization")) {
    http::consume_token(*authorization, ' ');
    const std::string_view access_key = http::consume_token(*authorization, ':');
    if (access_key.empty() || authorization->empty()) {
      return make_error(kInvalidArgument, "the Authorization header field must have the form AWS KEY:SIGNATURE");
    }
    const auto amz_date = request.find_field("x-amz-date");
    const std::string_view date = request.find_field("date").value_or("");
    const auto time = http::parse_date(amz_date.value_or(date));
    if (!time) return make_error(kAccessDenied, "the request needs a valid Date or X-Amz-Date header field");
    if (Status status = check_clock_skew(*time, now); !status.ok()) return status;
    return SignatureV2{access_key, *authorization, amz_date ? "" : date};
  }
  const SignatureV2 result{request.find_parameter("AWSAccessKeyId").value_or(""),
                           request.find_parameter("Signature").value_or(""),
                           request.find_parameter("Expires").value_or("")};
  const auto second = std::chrono::floor<std::chrono::seconds>(now).time_since_epoch().count();
  const std::uint64_t expiry_second = http::parse_unsigned(result.time).value_or(0);
  if (std::cmp_greater_equal(second, expiry_second)) return make_error(kAccessDenied, "Request has expired");
  if (request.get_head().method == "PUT" || request.get_head().method == "POST") {
    if (Status status = check_upload_lifetime(expiry_second, now); !status.ok()) return status;
  }
  return result;
}

Status verify_signature_v2(const DigestFactory& digests, const Request& request, const SignatureV2& signature,
                           const std::string& secret_key) {
  if (Status status = check_field_syntax(request); !status.ok()) return status;
  if (Status status = check_parameter_syntax(request); !status.ok()) return status;
  const std::string path =
      (request.is_virtual_hosted() ? "/" + request.get_name().bucket : "").append(request.get_raw_path());
  const auto matches_path = [&](const std::string& signed_path) {
    const std::string text =
        fmt::format("{}\n{}\n{}\n{}\n{}{}{}", request.get_head().method, request.find_field("content-md5").value_or(""),
                    request.find_field("content-type").value_or(""), signature.time, get_canonical_fields(request),
                    signed_path, get_canonical_query(request));
    const std::string expected = encode_base64(digests.create_hmac(Algorithm::kSha1, secret_key).compute(text));
    return are_signatures_equal(expected, signature.signature);
  };
  // botocore signs a bucket's path with a final slash, whether or not it sends one.
  const bool may_add_slash = request.get_name().key.empty() && !path.ends_with('/');
  if (matches_path(path) || (may_add_slash && matches_path(path + '/'))) return absl::OkStatus();
  return make_error(kSignatureDoesNotMatch, "the signature does not match the request and the secret key");
}

}  // namespace tierq::s3
