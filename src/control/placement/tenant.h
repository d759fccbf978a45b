#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace tierq {

// Rates are in I/O units per second, over all gateways together.
struct TenantPolicy {
  Tier tier = Tier::kSilver;
  double reservation = 0;
  double weight = 1;
  std::optional<double> limit;
  Duration burst = 1s;  // The burst allowance is limit * burst, but see `get_burst_units` for its minimum.

  friend bool operator==(const TenantPolicy&, const TenantPolicy&) = default;
};

// Ids from this one on are not assigned to tenants.
inline constexpr TenantId kEndTenantId = TenantId{1} << 31U;

struct Tenant {
  TenantId id = 0;  // Never reused, and never 0.
  std::string name;
  TenantPolicy policy;
  std::string access_key;
  std::string secret_key;
};

}  // namespace tierq
