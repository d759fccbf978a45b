#pragma once

#include <optional>
#include <string>

#include "base/types.h"

// The settings that only the controllers keep. These structs are part of the controllers' log.
namespace tierq {

// The part of a disk's time that repair gets whatever the tenants ask for.
inline constexpr double kRepairFloor = 0.15;

struct RepairSettings {
  Duration deadline{};         // From the start of repair to its end. Zero means none.
  double rate = kRepairFloor;  // Of each disk's time: what repair takes ahead of unreserved traffic.
  double ceiling = 1;          // Of each disk's time: the most that repair takes, even of an idle disk.
};

// Fields without a value keep theirs.
struct RepairOverrides {
  std::optional<Duration> deadline;
  std::optional<double> rate;
  std::optional<double> ceiling;

  [[nodiscard]] RepairOverrides apply_change(const RepairOverrides& change) const {
    return {change.deadline ? change.deadline : deadline, change.rate ? change.rate : rate,
            change.ceiling ? change.ceiling : ceiling};
  }

  [[nodiscard]] RepairSettings resolve_settings(Duration configured_deadline) const {
    return {deadline.value_or(configured_deadline), rate.value_or(kRepairFloor), ceiling.value_or(1)};
  }
};

// As they were when the groups were created.
struct PlacementSettings {
  std::uint32_t groups_per_disk = 0;
  std::uint32_t scatter_width = 0;
};

// What a tenant was sold, beyond its `TenantPolicy`.
struct TenantTerms {
  std::optional<std::uint64_t> quota_bytes;

  // The rates as they were entered. Empty for a number of I/O units.
  std::string reservation_text;
  std::string limit_text;

  friend bool operator==(const TenantTerms&, const TenantTerms&) = default;
};

struct TenantTermsEntry {
  TenantId tenant = 0;
  TenantTerms terms;
};

}  // namespace tierq
