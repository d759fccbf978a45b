#include "server/s3/auth/signature_v4.h"

#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

using std::chrono::sys_seconds;

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kEmptySha256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
constexpr std::size_t kMaxScopeSize = 128;
constexpr std::chrono::seconds kMaxClockSkew = 15min;
constexpr std::chrono::seconds kMaxPresignedLifetime = 7 * 24h;

// Parses "YYYYMMDDTHHMMSSZ".
std::optional<sys_seconds> parse_timestamp(std::string_view text) {
  if (text.size() != 16 || text[8] != 'T' || text[15] != 'Z') return std::nullopt;
  const auto date = http::parse_unsigned(text.substr(0, 8));
  const auto time = http::parse_unsigned(text.substr(9, 6));
  if (!date || !time) return std::nullopt;
  const absl::CivilSecond civil(static_cast<int>(*date / 10'000), static_cast<int>(*date / 100 % 100),
                                static_cast<int>(*date % 100), static_cast<int>(*time / 10'000),
                                static_cast<int>(*time / 100 % 100), static_cast<int>(*time % 100));
  return sys_seconds(std::chrono::seconds(civil - absl::CivilSecond(1970)));
}

Status check_presigned_lifetime(const Request& request, sys_seconds start, WallTime now) {
  const auto lifetime = http::parse_unsigned(request.find_parameter("X-Amz-Expires").value_or(""));
  if (!lifetime || *lifetime > static_cast<std::uint64_t>(kMaxPresignedLifetime.count())) {
    return make_error(kAccessDenied,
                      fmt::format("X-Amz-Expires must be 0 to {} seconds", kMaxPresignedLifetime.count()));
  }
  const sys_seconds second = std::chrono::floor<std::chrono::seconds>(now);
  if (start > second + kMaxClockSkew) return make_error(kAccessDenied, "Request is not valid yet");
  if (second >= start + std::chrono::seconds(*lifetime)) return make_error(kAccessDenied, "Request has expired");
  return absl::OkStatus();
}

void append_canonical_query(std::string& output, const Request& request) {
  std::vector<std::pair<std::string, std::string>> pairs;
  for (const Parameter& parameter : request.get_parameters()) {
    if (parameter.name == "X-Amz-Signature") continue;
    pairs.emplace_back(http::encode_component(parameter.name), http::encode_component(parameter.value));
  }
  std::ranges::sort(pairs);
  for (const auto& [name, value] : pairs) output.append(name).append("=").append(value).append("&");
  if (!pairs.empty()) output.pop_back();
}

// Appends the values of all fields called `name`, with each run of whitespace as one space. A presigner may list a
// field that it has moved to the query, which is signed too.
void append_canonical_values(std::string& output, const Request& request, std::string_view name) {
  // rclone sends Content-Length twice in a presigned upload, and signs it once. It is no list, and its values are
  // equal.
  for (std::string_view rest = name == "content-length" ? request.find_field(name).value_or("")
                                                        : request.get_joined_field(name);
       !rest.empty();) {
    const std::string_view word = rest.substr(0, std::min(rest.find(' '), rest.find('\t')));
    rest = http::trim_whitespace(rest.substr(word.size()));
    output.append(word).append(rest.empty() ? "" : " ");
  }
}

// Without X-Amz-Date, the signed time is that of Date, in either form.
std::string find_timestamp(const Request& request) {
  if (const auto timestamp = request.find_field("x-amz-date")) return std::string(*timestamp);
  const std::string_view date = request.find_field("authorization") ? request.find_field("date").value_or("") : "";
  const std::optional<sys_seconds> time = http::parse_date(date);
  if (!time) return std::string(date);
  return absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixSeconds(time->time_since_epoch().count()),
                          absl::UTCTimeZone());
}

// The payload hash is part of every signature, whether or not its field is listed.
bool requires_signature(std::string_view name) {
  return name == "host" || (name.starts_with("x-amz-") && name != "x-amz-content-sha256");
}

Status append_canonical_fields(std::string& output, const Request& request, std::string_view signed_fields) {
  auto unsigned_count = static_cast<std::size_t>(
      std::ranges::count_if(request.get_head().fields, requires_signature, &http::Field::name));
  for (std::string_view previous_name; !signed_fields.empty();) {
    const std::string_view name = http::consume_token(signed_fields, ';');
    if (name <= previous_name) return make_error(kAuthorizationHeaderMalformed, "SignedHeaders is not sorted");
    previous_name = name;
    output.append(name).append(":");
    append_canonical_values(output, request, name);
    if (requires_signature(name))
      unsigned_count -= std::ranges::count(request.get_head().fields, name, &http::Field::name);
    output += '\n';
  }
  if (unsigned_count > 0) return make_error(kAccessDenied, "Host and every x-amz-* header field must be signed");
  return absl::OkStatus();
}

}  // namespace

Status check_clock_skew(sys_seconds request_time, WallTime now) {
  if (std::chrono::abs(request_time - std::chrono::floor<std::chrono::seconds>(now)) <= kMaxClockSkew) {
    return absl::OkStatus();
  }
  return make_error(kRequestTimeTooSkewed,
                    "the request time is more than 15 minutes from the server time, " + http::format_date(now));
}

Result<SignatureV4> parse_signature_v4(const Request& request, WallTime now) {
  SignatureV4 result{.timestamp = find_timestamp(request)};
  std::string_view algorithm;
  if (auto authorization = request.find_field("authorization")) {
    algorithm = http::consume_token(*authorization, ' ');
    while (!authorization->empty()) {
      std::string_view value = http::trim_whitespace(http::consume_token(*authorization, ','));
      const std::string_view name = http::consume_token(value, '=');
      if (name == "Credential") result.scope = value;
      if (name == "SignedHeaders") result.signed_fields = value;
      if (name == "Signature") result.signature = value;
    }
  } else {
    result.presigned = true;
    algorithm = request.find_parameter("X-Amz-Algorithm").value_or("");
    result.scope = request.find_parameter("X-Amz-Credential").value_or("");
    result.signed_fields = request.find_parameter("X-Amz-SignedHeaders").value_or("");
    result.signature = request.find_parameter("X-Amz-Signature").value_or("");
  }
  result.access_key = http::consume_token(result.scope, '/');

  const ErrorType error_type = result.presigned ? kAuthorizationQueryParametersError : kAuthorizationHeaderMalformed;
  if (algorithm != kAlgorithm) {
    return make_error(error_type, fmt::format("the signature algorithm must be {}, not \"{}\"", kAlgorithm, algorithm));
  }
  if (result.signed_fields.empty() || result.signature.empty()) {
    return make_error(error_type, "SigV4 needs Credential, SignedHeaders and Signature");
  }
  const std::optional<sys_seconds> time = parse_timestamp(result.timestamp);
  if (!time) return make_error(kAccessDenied, "X-Amz-Date must have the form YYYYMMDDTHHMMSSZ");
  if (result.scope.size() > kMaxScopeSize || std::ranges::count(result.scope, '/') != 3 ||
      result.scope.substr(0, result.scope.find('/')) != result.timestamp.substr(0, 8) ||
      !result.scope.ends_with("/s3/aws4_request")) {
    return make_error(error_type,
                      "the credential must be KEY/DATE/REGION/s3/aws4_request, with the date of X-Amz-Date");
  }
  Status status = result.presigned ? check_presigned_lifetime(request, *time, now) : check_clock_skew(*time, now);
  if (!status.ok()) return status;
  return result;
}

Result<std::shared_ptr<Hmac>> SignatureV4Verifier::verify_request(const Request& request, const SignatureV4& signature,
                                                                  const std::string& secret_key) {
  const auto payload_hash = signature.presigned ? "UNSIGNED-PAYLOAD" : request.find_field("x-amz-content-sha256");
  if (!payload_hash) return make_error(kInvalidRequest, "the x-amz-content-sha256 header field is missing");

  buffer_.assign(request.get_head().method).append("\n").append(http::encode_path(request.get_path())).append("\n");
  append_canonical_query(buffer_, request);
  buffer_ += '\n';
  if (Status status = append_canonical_fields(buffer_, request, signature.signed_fields); !status.ok()) return status;
  buffer_.append("\n").append(signature.signed_fields).append("\n").append(*payload_hash);
  sha256_.update(buffer_);
  buffer_.assign(kAlgorithm).append("\n").append(signature.timestamp).append("\n").append(signature.scope);
  buffer_.append("\n").append(encode_hex(sha256_.finish()));

  std::string cache_key = std::string(signature.scope).append("/").append(secret_key);
  const auto cached = keys_.find(cache_key);
  std::shared_ptr<Hmac> key = cached != keys_.end() ? cached->second : derive_key(secret_key, signature.scope);
  if (!are_signatures_equal(encode_hex(key->compute(buffer_)), signature.signature)) {
    return make_error(kSignatureDoesNotMatch, "the signature does not match the request and the secret key");
  }
  if (cached == keys_.end()) {
    if (keys_.size() == kMaxCachedKeyCount) keys_.clear();
    keys_.emplace(std::move(cache_key), key);
  }
  return key;
}

std::shared_ptr<Hmac> SignatureV4Verifier::derive_key(const std::string& secret_key, std::string_view scope) const {
  Hmac hmac = digests_.create_hmac(Algorithm::kSha256, "AWS4" + secret_key);
  while (!scope.empty()) hmac = digests_.create_hmac(Algorithm::kSha256, hmac.compute(http::consume_token(scope, '/')));
  return std::make_shared<Hmac>(std::move(hmac));
}

ChunkVerifier::ChunkVerifier(std::shared_ptr<Hmac> key, const SignatureV4& seed)
    : key_(std::move(key)),
      timestamp_and_scope_(fmt::format("{}\n{}", seed.timestamp, seed.scope)),
      previous_signature_(seed.signature) {}

Status ChunkVerifier::verify_chunk(std::string_view data_digest, std::string_view signature) {
  return verify_next("PAYLOAD", fmt::format("{}\n{}", kEmptySha256, encode_hex(data_digest)), signature);
}

Status ChunkVerifier::verify_trailer(std::string_view trailer_digest, std::string_view signature) {
  return verify_next("TRAILER", encode_hex(trailer_digest), signature);
}

Status ChunkVerifier::verify_next(std::string_view algorithm, const std::string& digests, std::string_view signature) {
  previous_signature_ = encode_hex(key_->compute(
      fmt::format("{}-{}\n{}\n{}\n{}", kAlgorithm, algorithm, timestamp_and_scope_, previous_signature_, digests)));
  if (are_signatures_equal(previous_signature_, signature)) return absl::OkStatus();
  return make_error(kSignatureDoesNotMatch, "the signature of a body chunk or of the trailer does not match");
}

}  // namespace tierq::s3
