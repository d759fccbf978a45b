#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/native/client.h"
#include "server/s3/request/digest.h"

namespace tierq::load {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

struct SignedParts {
  std::string_view method;
  std::string_view target;  // Canonical: encoded, with sorted parameters that each have a "=".
  std::string_view host;
  std::string_view payload_hash;
};

// Signs requests with AWS Signature Version 4, and keeps the signing keys.
class RequestSigner {
 public:
  // Returns the request line and the fields that the signature covers, without the empty line that ends a head.
  std::string make_signed_head(const SignedParts& parts, const native::Credentials& credentials, WallTime now);

  // The SHA-256 of `data` in hexadecimal.
  std::string compute_hash(std::string_view data);

 private:
  s3::DigestFactory digests_;
  s3::Digest sha256_ = digests_.create_digest(s3::Algorithm::kSha256);
  absl::flat_hash_map<std::string, s3::Hmac> keys_;  // By date and secret key.
};

}  // namespace tierq::load
