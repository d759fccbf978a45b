#pragma once

#include <string>

#include "base/task.h"
#include "runtime/runtime.h"
#include "server/s3/request_signer.h"

namespace tierq::campaign {

struct S3Request {
  std::string method;
  std::string target;  // Canonical, as `s3::sign_request` requires.
  Bytes body;
  s3::Fields fields;
};

struct S3Response {
  [[nodiscard]] bool is_success() const { return status / 100 == 2; }

  // The text of the first element `name` of the body, or an empty string.
  [[nodiscard]] std::string find_element(std::string_view name) const;

  int status = 0;  // 0 without a complete response.
  std::string etag;
  std::string value_id;  // The user metadata "value-id".
  Bytes body;
};

// Sends `request` over a connection of its own, which it closes after the response or after `timeout`.
// It is unsigned if `credentials` are empty.
Task<S3Response> send_s3_request(Runtime& runtime, const s3::DigestFactory& digests, std::string address,
                                 s3::Credentials credentials, S3Request request, Duration timeout);

}  // namespace tierq::campaign
