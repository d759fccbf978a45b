#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "control/client/settings.h"
#include "control/placement/tenant.h"

namespace tierq {

inline constexpr std::size_t kMaxTenantCount = 65'536;
inline constexpr std::size_t kMaxTenantNameLength = 64;
inline constexpr std::size_t kMaxRateTextLength = 32;

// Admits a rate that is at its bound but for the rounding of its terms.
inline constexpr double kRoundingTolerance = 1 + 1e-9;

enum class TenantAction : std::uint8_t {
  kAdd,  // Fails with kAlreadyExists if the name is taken.
  kSet,  // Fails with kNotFound if it is not.
  kAddOrSet,
  kRotateKeys,  // Replaces both keys, and ignores the policy fields.
  kRemove,
  kMaxValue = kRemove,
};

// A change to one tenant. Fields without a value keep the tenant's value, or the default for a new tenant.
struct TenantChange {
  TenantAction action = TenantAction::kAdd;
  std::string name;
  std::optional<Tier> tier;
  std::optional<double> reservation;
  std::optional<double> weight;
  std::optional<double> limit;
  bool remove_limit = false;
  std::optional<Duration> burst;
  TenantTerms terms;  // A text applies with its rate.
  bool remove_quota = false;
  bool deletes_objects = false;  // Without it, kRemove fails with kFailedPrecondition if the tenant has an object.

  // Returns a change that sets every field of `policy` and `terms`.
  static TenantChange for_policy(TenantAction action, std::string name, const TenantPolicy& policy,
                                 const TenantTerms& terms = {}) {
    return {action,        std::move(name), policy.tier, policy.reservation, policy.weight, policy.limit,
            !policy.limit, policy.burst,    terms,       !terms.quota_bytes};
  }
};

struct TenantChangeOptions {
  bool dry_run = false;           // Validates, and changes nothing. The result has no keys, and no ids for new tenants.
  bool allow_overcommit = false;  // Accepts reservations above `kMaxReservedFraction` of the capacity.
};

Status validate_tenant_name(std::string_view name);

// Returns the reason why `policy` is invalid, if any.
std::optional<std::string> find_policy_error(const TenantPolicy& policy);

// Sets the fields of `policy` that `change` has a value for.
void update_policy(TenantPolicy& policy, const TenantChange& change);
void update_terms(TenantTerms& terms, const TenantChange& change);

}  // namespace tierq
