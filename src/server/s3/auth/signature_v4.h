#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "server/s3/request/digest.h"
#include "server/s3/request/request.h"

namespace tierq::s3 {

// The parts of a SigV4 signature, from the Authorization field or from the query. The views point into the request.
struct SignatureV4 {
  std::string_view access_key;
  std::string_view scope;  // "date/region/s3/aws4_request"
  std::string timestamp;   // "YYYYMMDDTHHMMSSZ"
  std::string_view signed_fields;
  std::string_view signature;
  bool presigned = false;
};

// Also checks that the signature is valid at `now`.
Result<SignatureV4> parse_signature_v4(const Request& request, WallTime now);

// Verifies the chain of signatures in an aws-chunked body, which starts at the request's signature.
class ChunkVerifier {
 public:
  ChunkVerifier(std::shared_ptr<Hmac> key, const SignatureV4& seed);

  // The digests are SHA-256.
  Status verify_chunk(std::string_view data_digest, std::string_view signature);
  Status verify_trailer(std::string_view trailer_digest, std::string_view signature);

 private:
  Status verify_next(std::string_view algorithm, const std::string& digests, std::string_view signature);

  std::shared_ptr<Hmac> key_;
  std::string timestamp_and_scope_;
  std::string previous_signature_;
};

// Caches the signing keys, each of which takes four HMACs to derive.
class SignatureV4Verifier {
 public:
  explicit SignatureV4Verifier(const DigestFactory& digests)
      : digests_(digests), sha256_(digests.create_digest(Algorithm::kSha256)) {}

  // Returns the signing key if the signature is right.
  Result<std::shared_ptr<Hmac>> verify_request(const Request& request, const SignatureV4& signature,
                                               const std::string& secret_key);

  [[nodiscard]] std::shared_ptr<Hmac> derive_key(const std::string& secret_key, std::string_view scope) const;

 private:
  static constexpr std::size_t kMaxCachedKeyCount = 32'768;

  const DigestFactory& digests_;
  Digest sha256_;
  std::string buffer_;
  absl::flat_hash_map<std::string, std::shared_ptr<Hmac>> keys_;  // By scope and secret key.
};

// Fails with RequestTimeTooSkewed if `request_time` is more than 15 minutes from `now`.
Status check_clock_skew(std::chrono::sys_seconds request_time, WallTime now);

}  // namespace tierq::s3
