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

// Those of S3.
constexpr std::size_t kMinBucketLength = 3;
constexpr std::size_t kMaxBucketLength = 63;
constexpr std::size_t kMaxPrefixSize = 1024;

Status validate_name(std::string_view kind, std::string_view name, std::size_t max_length) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  };
  if (!name.empty() && name.size() <= max_length && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("{} name {:?} must have 1 to {} letters, digits, '-', '_' or '.', and start with a letter or digit",
                  kind, name.substr(0, max_length), max_length));
}

}  // namespace

void append_class_changes(const std::string& name, const std::vector<TrafficClass>& previous,
                          const std::vector<TrafficClass>& classes, std::vector<TenantChange>& changes) {
  for (const TrafficClass& definition : previous) {
    if (std::ranges::count(classes, definition.name, &TrafficClass::name) == 0)
      changes.push_back({.action = TenantAction::kRemoveClass, .name = name, .traffic_class = {definition.name}});
  }
  for (const TrafficClass& definition : classes)
    changes.push_back(
        {.action = TenantAction::kSetClass, .name = name, .traffic_class = ClassChange::for_class(definition)});
}

Status validate_tenant_name(std::string_view name) { return validate_name("tenant", name, kMaxTenantNameLength); }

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

std::optional<std::string> find_class_error(const TenantPolicy& policy) {
  if (policy.classes.size() > kMaxClassCount)
    return fmt::format("{} classes exceed the limit of {}", policy.classes.size(), kMaxClassCount);
  double total_reservation = 0;
  for (const TrafficClass& definition : policy.classes) {
    if (const Status status = validate_name("class", definition.name, kMaxClassNameLength); !status.ok())
      return std::string(get_message(status));
    for (const ClassRate& rate : {definition.reservation, definition.limit.value_or(ClassRate{})}) {
      if (rate.is_fraction && rate.value != 0 && policy.reservation == 0 && !policy.limit)
        return fmt::format("class {:?}: a percentage needs a tenant with a reservation or a limit", definition.name);
    }
    const TenantPolicy rates = policy.resolve_class(definition);
    if (const std::optional<std::string> error = find_policy_error(rates))
      return fmt::format("class {:?}: {}", definition.name, *error);
    total_reservation += rates.reservation;
  }
  const double bound = policy.reservation > 0 ? policy.reservation : policy.limit.value_or(kMaxRate);
  if (total_reservation <= bound * kRoundingTolerance) return std::nullopt;
  return fmt::format("the classes reserve {:.8g} I/O units/s, above the tenant's {} of {:.8g}", total_reservation,
                     policy.reservation > 0 ? "reservation" : "limit", bound);
}

std::optional<std::string> find_scope_error(const KeyScope& scope, const TenantPolicy& policy, WallTime now) {
  const std::string_view bucket = scope.bucket;
  if (!bucket.empty() && (bucket.size() < kMinBucketLength || bucket.size() > kMaxBucketLength ||
                          bucket.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") != std::string::npos)) {
    return fmt::format("bucket {:?} must have {} to {} lower-case letters, digits, '.' or '-'",
                       bucket.substr(0, kMaxBucketLength + 1), kMinBucketLength, kMaxBucketLength);
  }
  if (scope.prefix.size() > kMaxPrefixSize)
    return fmt::format("a prefix of {} bytes exceeds the limit of {}", scope.prefix.size(), kMaxPrefixSize);
  if (!scope.prefix.empty() && bucket.empty()) return "a prefix needs a bucket";
  if (scope.is_expired(now)) return "the key's expiry time has passed";
  if (!policy.find_class_index(scope.class_name)) {
    return fmt::format("class {:?} does not exist; define it with `tierq tenant class set`",
                       scope.class_name.substr(0, kMaxClassNameLength + 1));
  }
  return std::nullopt;
}

std::string make_access_key(TenantId tenant, std::uint64_t nonce) {
  return fmt::format("TQ{:010X}{:08X}", nonce % (std::uint64_t{1} << 40U), tenant);
}

void update_class(TrafficClass& traffic_class, const ClassChange& change) {
  traffic_class.reservation = change.reservation.value_or(traffic_class.reservation);
  traffic_class.weight = change.weight.value_or(traffic_class.weight);
  if (change.limit || change.remove_limit) traffic_class.limit = change.limit;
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
