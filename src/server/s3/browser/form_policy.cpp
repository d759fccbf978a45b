#include "server/s3/browser/form_policy.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "net/http/text.h"
#include "server/s3/auth/signature_v2.h"
#include "server/s3/auth/signature_v4.h"
#include "server/s3/request/digest.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

using nlohmann::json;

constexpr ErrorType kInvalidPolicyDocument{400, "InvalidPolicyDocument"};

// Some upload libraries send the numbers as strings.
std::optional<std::uint64_t> parse_size(const json& operand) {
  if (operand.is_number_unsigned()) return operand.get<std::uint64_t>();
  return operand.is_string() ? http::parse_unsigned(operand.get<std::string>()) : std::nullopt;
}

class ConditionChecker {
 public:
  explicit ConditionChecker(const FormFields& fields) : fields_(fields) {}

  Status check_condition(const json& condition) {
    if (condition.is_object() && condition.size() == 1 && condition.front().is_string())
      return check_field(condition.begin().key(), condition.front().get<std::string>(), /*is_prefix=*/false);
    if (condition.is_array() && condition.size() == 3 && condition[0].is_string()) {
      const std::string operation = http::to_lower_case(condition[0].get<std::string>());
      const std::optional<std::uint64_t> min_size = parse_size(condition[1]);
      const std::optional<std::uint64_t> max_size = parse_size(condition[2]);
      if (operation == "content-length-range" && min_size && max_size) {
        sizes_ = {std::max(sizes_.min, *min_size), std::min(sizes_.max, *max_size)};
        return absl::OkStatus();
      }
      if ((operation == "eq" || operation == "starts-with") && condition[1].is_string() && condition[2].is_string() &&
          condition[1].get<std::string>().starts_with('$')) {
        return check_field(condition[1].get<std::string>().substr(1), condition[2].get<std::string>(),
                           operation != "eq");
      }
    }
    return make_error(
        kInvalidPolicyDocument,
        "a condition must be one field with its value, or eq, starts-with or content-length-range with two operands");
  }

  [[nodiscard]] Result<SizeRange> finish_checks() const {
    for (const auto& [name, value] : fields_) {
      // A page computes the file's checksum after the policy is signed.
      if (!checked_names_.contains(name) && !name.starts_with("x-ignore-") && !name.starts_with("x-amz-checksum-"))
        return make_error(kAccessDenied, fmt::format("the policy has no condition for the field \"{:.64}\"", name));
    }
    return sizes_;
  }

 private:
  Status check_field(std::string_view original_name, const std::string& expected, bool is_prefix) {
    const std::string& name = *checked_names_.insert(http::to_lower_case(original_name)).first;
    std::string_view rest = get_form_field(fields_, name);
    // A browser uses the last of several types, so each must have the prefix.
    const bool is_list = is_prefix && name == "content-type";
    do {
      const std::string_view value =
          is_list ? http::trim_whitespace(http::consume_token(rest, ',')) : std::exchange(rest, {});
      if (is_prefix ? !value.starts_with(expected) : value != expected)
        return make_error(kAccessDenied,
                          fmt::format("the field \"{:.64}\" does not meet the policy's condition", name));
    } while (!rest.empty());
    return absl::OkStatus();
  }

  const FormFields& fields_;
  std::set<std::string> checked_names_{"awsaccesskeyid", "policy", "signature", "x-amz-signature"};
  SizeRange sizes_;
};

// The object gets `now` as its date, from which lifecycle rules count. So `now` must not be far behind the signer's
// clock.
Status check_clock_not_behind(const FormFields& fields, absl::Time expiration, WallTime now) {
  if (Status status = check_upload_lifetime(static_cast<std::uint64_t>(absl::ToUnixSeconds(expiration)), now);
      !status.ok())
    return status;
  absl::Time date;
  if (!absl::ParseTime("%E4Y%m%dT%H%M%SZ", std::string(get_form_field(fields, "x-amz-date")), &date, nullptr) ||
      date == absl::InfinitePast() || date == absl::InfiniteFuture())
    return absl::OkStatus();
  const std::chrono::sys_seconds signing_time{absl::ToChronoSeconds(date - absl::UnixEpoch())};
  return signing_time > std::chrono::floor<std::chrono::seconds>(now) ? check_clock_skew(signing_time, now)
                                                                      : absl::OkStatus();
}

}  // namespace

std::string_view get_form_field(const FormFields& fields, const std::string& name) {
  const auto field = fields.find(name);
  return field == fields.end() ? std::string_view() : field->second;
}

Result<SizeRange> check_form_policy(const FormFields& fields, WallTime now) {
  json policy =
      json::parse(decode_base64(get_form_field(fields, "policy")).value_or(""), nullptr, /*allow_exceptions=*/false);
  absl::Time expiration;
  if (!policy.is_object() || !policy["conditions"].is_array() || policy["conditions"].empty() ||
      !policy["expiration"].is_string() ||
      !absl::ParseTime(absl::RFC3339_full, policy["expiration"].get<std::string>(), &expiration, nullptr)) {
    return make_error(kInvalidPolicyDocument,
                      R"(the policy must be JSON in Base64, with "conditions" and an "expiration" in ISO 8601)");
  }
  if (expiration <= absl::FromUnixNanos(now.time_since_epoch().count()))
    return make_error(kAccessDenied, "the policy has expired");
  if (Status status = check_clock_not_behind(fields, expiration, now); !status.ok()) return status;
  ConditionChecker checker(fields);
  for (const json& condition : policy["conditions"]) {
    if (Status status = checker.check_condition(condition); !status.ok()) return status;
  }
  return checker.finish_checks();
}

}  // namespace tierq::s3
