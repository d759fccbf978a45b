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
inline constexpr std::size_t kMaxAddedKeyCount = 100;  // Of one tenant.
inline constexpr std::size_t kMaxClassNameLength = 32;

// Of the added keys and the classes of all tenants together, as they are encoded.
inline constexpr std::size_t kMaxTenantExtensionSize = 4 * kMiB;

// Admits a rate that is at its bound but for the rounding of its terms.
inline constexpr double kRoundingTolerance = 1 + 1e-9;

enum class TenantAction : std::uint8_t {
  kAdd,  // Fails with kAlreadyExists if the name is taken.
  kSet,  // Fails with kNotFound if it is not.
  kAddOrSet,
  kRotateKeys,  // Replaces the primary key, and ignores the policy fields.
  kRemove,

  // These ignore the policy fields too, and need a finalized upgrade.
  kAddKey,
  kRemoveKey,
  kSetClass,
  kRemoveClass,

  kDefine,  // As kAddOrSet, and replaces all classes.
  kMaxValue = kDefine,
};

// Fields without a value keep the class's value, or the default for a new class.
struct ClassChange {
  std::string name;
  std::optional<ClassRate> reservation;
  std::optional<double> weight;
  std::optional<ClassRate> limit;
  bool remove_limit = false;

  // Returns a change that sets every field of `definition`.
  static ClassChange for_class(const TrafficClass& definition) {
    return {definition.name, definition.reservation, definition.weight, definition.limit, !definition.limit};
  }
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

  // For kAddKey. The random `key_nonce` determines the access key, so a repeated change adds no second one.
  KeyScope key_scope;
  std::uint64_t key_nonce = 0;

  std::string access_key;     // For kRemoveKey.
  ClassChange traffic_class;  // For kSetClass and kRemoveClass.

  std::vector<TrafficClass> classes;  // For kDefine.

  // Returns a change that sets every field of `policy` and `terms`.
  static TenantChange for_policy(TenantAction action, std::string name, const TenantPolicy& policy,
                                 const TenantTerms& terms = {}) {
    TenantChange change{action,        std::move(name), policy.tier, policy.reservation, policy.weight, policy.limit,
                        !policy.limit, policy.burst,    terms,       !terms.quota_bytes};
    if (action == TenantAction::kDefine) change.classes = policy.classes;
    return change;
  }
};

struct TenantChangeOptions {
  bool dry_run = false;           // Validates, and changes nothing. The result has no keys, and no ids for new tenants.
  bool allow_overcommit = false;  // Accepts reservations above `kMaxReservedFraction` of the capacity.
};

// Appends the changes that give the tenant `name` exactly `classes` instead of `previous`.
void append_class_changes(const std::string& name, const std::vector<TrafficClass>& previous,
                          const std::vector<TrafficClass>& classes, std::vector<TenantChange>& changes);

Status validate_tenant_name(std::string_view name);

// Returns the reason why `policy` is invalid, if any.
std::optional<std::string> find_policy_error(const TenantPolicy& policy);

// The same for its classes, and for the scope of a key that a tenant with `policy` would get at `now`.
std::optional<std::string> find_class_error(const TenantPolicy& policy);
std::optional<std::string> find_scope_error(const KeyScope& scope, const TenantPolicy& policy, WallTime now);

// 20 characters, as S3 clients expect. The id makes it unique among the tenants.
std::string make_access_key(TenantId tenant, std::uint64_t nonce);

// Sets the fields of `policy` that `change` has a value for.
void update_policy(TenantPolicy& policy, const TenantChange& change);
void update_class(TrafficClass& traffic_class, const ClassChange& change);
void update_terms(TenantTerms& terms, const TenantChange& change);

}  // namespace tierq
