#pragma once

#include <absl/time/time.h>

#include "server/s3/service_fixture.h"

namespace tierq::s3 {

inline std::string encode_form_policy(WallTime expiry_time, const std::string& conditions) {
  const std::string expiration =
      absl::FormatTime(absl::FromUnixNanos(expiry_time.time_since_epoch().count()), absl::UTCTimeZone());
  return encode_base64(fmt::format(R"({{"expiration":"{}","conditions":[{}]}})", expiration, conditions));
}

// A POST form for "/bucket", whose policy has `conditions` and expires in an hour. It is signed with SigV2 by the key
// "first" unless `fields` say otherwise. `suffix` has the fields after the file.
inline Call make_form_call(ServiceFixture& fixture, Fields fields, const Bytes& file, const std::string& conditions,
                           const std::string& suffix = "") {
  fields.emplace("policy", encode_form_policy(fixture.runtime.get_wall_time() + 1h, conditions));
  fields.emplace(
      "signature",
      encode_base64(
          fixture.digests.create_hmac(Algorithm::kSha1, ServiceFixture::kSecretKey).compute(fields["policy"])));
  fields.emplace("AWSAccessKeyId", "first");
  Call call{"POST", "/bucket", "", {{"content-type", "multipart/form-data; boundary=Boundary"}}, ""};
  const std::string start = "--Boundary\r\nContent-Disposition: form-data; name=";
  for (const auto& [name, value] : fields) call.body += fmt::format("{}\"{}\"\r\n\r\n{}\r\n", start, name, value);
  call.body += start + "\"file\"; filename=\"a;b\"\r\n\r\n" + file + "\r\n" + suffix + "--Boundary--\r\n";
  return call;
}

}  // namespace tierq::s3
