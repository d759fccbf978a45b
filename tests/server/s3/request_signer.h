#pragma once

#include <absl/time/time.h>
#include <fmt/format.h>

#include <map>
#include <string>

#include "net/http/text.h"
#include "server/s3/request/digest.h"

namespace tierq::s3 {

// By name, in lower case.
using Fields = std::map<std::string, std::string>;

struct Credentials {
  std::string access_key;
  std::string secret_key;
};

// Adds a SigV4 Authorization field that covers all of `fields`, which must include host and x-amz-content-sha256.
// `target` must be canonical: encoded, with sorted parameters that each have a "=".
inline void sign_request(const DigestFactory& digests, const Credentials& credentials, absl::Time now,
                         std::string_view method, std::string_view target, Fields& fields) {
  fields.emplace("x-amz-date", absl::FormatTime("%Y%m%dT%H%M%SZ", now, absl::UTCTimeZone()));
  const std::string_view path = http::consume_token(target, '?');
  std::string canonical = fmt::format("{}\n{}\n{}\n", method, path, target);
  std::string names;
  for (const auto& [name, value] : fields) {
    canonical += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }
  canonical += fmt::format("\n{}\n{}", names, fields["x-amz-content-sha256"]);

  const std::string date = fields["x-amz-date"].substr(0, 8);
  const std::string scope = date + "/us-east-1/s3/aws4_request";
  const std::string text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", fields["x-amz-date"], scope,
                                       encode_hex(digests.compute_digest(Algorithm::kSha256, canonical)));
  Bytes value = "AWS4" + credentials.secret_key;
  for (const std::string_view message :
       std::initializer_list<std::string_view>{date, "us-east-1", "s3", "aws4_request", text}) {
    value = digests.create_hmac(Algorithm::kSha256, value).compute(message);
  }
  fields["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                                        credentials.access_key, scope, names, encode_hex(value));
}

}  // namespace tierq::s3
