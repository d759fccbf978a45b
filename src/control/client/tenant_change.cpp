#include "control/client/tenant_change.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace tierq {
namespace {

// Far above any cluster, and low enough that rates in nanoseconds per second fit 63 bits.
constexpr double kMaxRate = 1e10;
constexpr double kMinWeight = 1e-6;
constexpr double kMaxWeight = 1e6;
constexpr Duration kMaxBurst = 1h;

}  // namespace

Status validate_tenant_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  };
  if (!name.empty() && name.size() <= kMaxTenantNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "tenant name {:?} must have 1 to {} letters, digits, '-', '_' or '.', and start with a letter or digit",
      name.substr(0, kMaxTenantNameLength), kMaxTenantNameLength));
}

// The comparisons are false for NaN.
std::optional<std::string> find_policy_error(const TenantPolicy& policy) {
  const auto is_within = [](double value, double minimum, double maximum) {
    return value >= minimum && value <= maximum;
  };
  if (!is_within(policy.reservation, 0, kMaxRate)) {
    return fmt::format("reservation = {} must be from 0 to {}", policy.reservation, kMaxRate);
  }
  if (!is_within(policy.weight, kMinWeight, kMaxWeight)) {
    return fmt::format("weight = {} must be from {} to {}", policy.weight, kMinWeight, kMaxWeight);
  }
  if (policy.burst < 0s || policy.burst > kMaxBurst) {
    return fmt::format("burst = {}s must be from 0s to {}s", to_seconds(policy.burst), to_seconds(kMaxBurst));
  }
  if (!policy.limit) return std::nullopt;
  if (!is_within(*policy.limit, 0, kMaxRate) || *policy.limit == 0) {
    return fmt::format("limit = {} must be above 0 and at most {}", *policy.limit, kMaxRate);
  }
  if (*policy.limit * kRoundingTolerance < policy.reservation) {
    return fmt::format("limit = {:.8g} is below reservation = {:.8g} I/O units/s", *policy.limit, policy.reservation);
  }
  // A bucket that refills at exactly the reservation loses 0.5% to jitter. Half of the burst allowance, spread over the
  // 10 s window, has to cover that.
  if (*policy.limit * (1 + (to_seconds(policy.burst) / 20)) * kRoundingTolerance < policy.reservation * 1.005) {
    return fmt::format(
        "burst = {}s is too small to deliver reservation = {:.8g} under limit = {:.8g}: use at least 0.1s",
        to_seconds(policy.burst), policy.reservation, *policy.limit);
  }
  return std::nullopt;
}

void update_policy(TenantPolicy& policy, const TenantChange& change) {
  policy.tier = change.tier.value_or(policy.tier);
  policy.reservation = change.reservation.value_or(policy.reservation);
  policy.weight = change.weight.value_or(policy.weight);
  policy.burst = change.burst.value_or(policy.burst);
  if (change.limit || change.remove_limit) policy.limit = change.limit;
}

void update_terms(TenantTerms& terms, const TenantChange& change) {
  if (change.reservation) terms.reservation_text = change.terms.reservation_text;
  if (change.limit || change.remove_limit) terms.limit_text = change.terms.limit_text;
  if (change.terms.quota_bytes || change.remove_quota) terms.quota_bytes = change.terms.quota_bytes;
}

}  // namespace tierq
