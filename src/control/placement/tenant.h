#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/plain_codec.h"
#include "base/types.h"
#include "tierq/qos/class_index.h"

namespace tierq {

using qos::ClassIndex;

// The class of the keys that name none. It exists without a definition too.
inline constexpr std::string_view kDefaultClassName = "default";

// The class of unsigned requests, if the tenant defines it.
inline constexpr std::string_view kAnonymousClassName = "anonymous";

inline constexpr std::size_t kMaxClassCount = qos::kClassIndexCount - 1;

struct ClassRate {
  double value = 0;          // I/O units per second, or a fraction.
  bool is_fraction = false;  // Of the tenant's rate of the same kind, or of its other rate if it lacks that one.

  friend bool operator==(const ClassRate&, const ClassRate&) = default;
};

// Divides what its tenant gets.
struct TrafficClass {
  std::string name;
  ClassRate reservation;
  double weight = 1;
  std::optional<ClassRate> limit;

  // Whether this entry of `TenantPolicy::list_classes` stands for a removed class.
  [[nodiscard]] bool is_vacant() const { return name.empty(); }

  friend bool operator==(const TrafficClass&, const TrafficClass&) = default;
};

// Rates are in I/O units per second, over all gateways together.
struct TenantPolicy {
  Tier tier = Tier::kSilver;
  double reservation = 0;
  double weight = 1;
  std::optional<double> limit;
  Duration burst = 1s;  // The burst allowance is limit * burst, but see `get_burst_units` for its minimum.

  wire::Format4Marker format4_marker;
  std::vector<TrafficClass> classes;  // The definitions. Except for the default class, they are in the order of index.

  // Bit `i` is set if the class with index `i` was removed. The later ones keep theirs, which running requests hold.
  std::uint8_t vacant_class_mask = 0;

  // An empty `name` means the default class. Yields no value for any other class without a definition.
  [[nodiscard]] std::optional<ClassIndex> find_class_index(std::string_view name) const;

  // Returns the classes by their `ClassIndex`, so the default class comes first. Some may be vacant.
  [[nodiscard]] std::vector<TrafficClass> list_classes() const;

  // Returns the definition of `name`, which it adds if there is none. No other class changes its index.
  TrafficClass& find_or_add_class(const std::string& name);

  // Returns whether `name` was defined. No other class changes its index.
  bool remove_class(std::string_view name);

  // Whether the policies differ at most in the indexes of their classes.
  [[nodiscard]] bool is_equivalent(const TenantPolicy& other) const;

  // The rates of `traffic_class` in I/O units per second, with this policy's tier and burst.
  [[nodiscard]] TenantPolicy resolve_class(const TrafficClass& traffic_class) const;

  friend bool operator==(const TenantPolicy&, const TenantPolicy&) = default;
};

// What an access key allows. The defaults allow everything.
struct KeyScope {
  bool is_read_only = false;
  std::string bucket;
  std::string prefix;                   // Of the object keys. Requires `bucket`.
  std::optional<Duration> expiry_time;  // Since the Unix epoch.
  std::string class_name;               // Empty for the default class.

  [[nodiscard]] bool is_expired(WallTime now) const { return expiry_time && now.time_since_epoch() >= *expiry_time; }

  friend bool operator==(const KeyScope&, const KeyScope&) = default;
};

// A key in addition to its tenant's primary one. It never changes.
struct AddedKey {
  std::string access_key;
  std::string secret_key;
  KeyScope scope;
};

// The primary key or an added one. It refers to its tenant.
struct KeyView {
  const std::string& secret_key;
  const KeyScope& scope;
};

// Ids from this one on are not assigned to tenants.
inline constexpr TenantId kEndTenantId = TenantId{1} << 31U;

struct Tenant {
  TenantId id = 0;  // Never reused, and never 0.
  std::string name;
  TenantPolicy policy;
  std::string access_key;  // Of the primary key, which has no restrictions.
  std::string secret_key;

  wire::Format4Marker format4_marker;
  std::vector<AddedKey> added_keys;

  // Returns the added key whose access key is `key_id`, or else the primary key.
  [[nodiscard]] KeyView get_key(std::string_view key_id) const;
};

}  // namespace tierq
