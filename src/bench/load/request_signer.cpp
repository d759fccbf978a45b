#include "bench/load/request_signer.h"

#include <fmt/compile.h>

#include "net/http/text.h"

namespace tierq::load {
namespace {

constexpr std::string_view kSignedFields = "host;x-amz-content-sha256;x-amz-date";

std::string format_timestamp(WallTime now) {
  const auto day = std::chrono::floor<std::chrono::days>(now);
  const std::chrono::year_month_day date(day);
  const std::int64_t second = (now - day) / 1s;
  return fmt::format(FMT_COMPILE("{:04}{:02}{:02}T{:02}{:02}{:02}Z"), static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()), second / 3600,
                     second / 60 % 60, second % 60);
}

}  // namespace

std::string RequestSigner::compute_hash(std::string_view data) {
  sha256_.update(data);
  return s3::encode_hex(sha256_.finish());
}

std::string RequestSigner::make_signed_head(const SignedParts& parts, const native::Credentials& credentials,
                                            WallTime now) {
  const std::string timestamp = format_timestamp(now);
  const std::string scope = timestamp.substr(0, 8) + "/us-east-1/s3/aws4_request";
  const std::string key_name = scope + credentials.secret_key;
  auto key = keys_.find(key_name);
  if (key == keys_.end()) {
    s3::Hmac hmac = digests_.create_hmac(s3::Algorithm::kSha256, "AWS4" + credentials.secret_key);
    for (std::string_view rest = scope; !rest.empty();) {
      hmac = digests_.create_hmac(s3::Algorithm::kSha256, hmac.compute(http::consume_token(rest, '/')));
    }
    key = keys_.emplace(key_name, std::move(hmac)).first;
  }

  std::string_view query = parts.target;
  const std::string_view path = http::consume_token(query, '?');
  const std::string canonical_hash = compute_hash(
      fmt::format(FMT_COMPILE("{}\n{}\n{}\nhost:{}\nx-amz-content-sha256:{}\nx-amz-date:{}\n\n{}\n{}"), parts.method,
                  path, query, parts.host, parts.payload_hash, timestamp, kSignedFields, parts.payload_hash));
  const Bytes signature =
      key->second.compute(fmt::format(FMT_COMPILE("AWS4-HMAC-SHA256\n{}\n{}\n{}"), timestamp, scope, canonical_hash));
  return fmt::format(
      FMT_COMPILE("{} {} HTTP/1.1\r\nHost: {}\r\nX-Amz-Content-SHA256: {}\r\nX-Amz-Date: {}\r\n"
                  "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}\r\n"),
      parts.method, parts.target, parts.host, parts.payload_hash, timestamp, credentials.access_key, scope,
      kSignedFields, s3::encode_hex(signature));
}

}  // namespace tierq::load
