#pragma once

#include "server/s3/request/digest.h"
#include "server/s3/request/request.h"

namespace tierq::s3 {

// The parts of a SigV2 signature, which boto3 and s3cmd put into presigned URLs. The views point into the request.
struct SignatureV2 {
  std::string_view access_key;
  std::string_view signature;
  std::string_view time;  // The expiry, the Date field, or empty if X-Amz-Date replaces it.
};

// For an upload whose signature has an `expiry_second` since the Unix epoch. Fails if that is over 7 days after `now`:
// the wall clock may then be far behind, and lifecycle rules would take the new object for an old one.
Status check_upload_lifetime(std::uint64_t expiry_second, WallTime now);

// Also checks that the signature is valid at `now`.
Result<SignatureV2> parse_signature_v2(const Request& request, WallTime now);

Status verify_signature_v2(const DigestFactory& digests, const Request& request, const SignatureV2& signature,
                           const std::string& secret_key);

}  // namespace tierq::s3
