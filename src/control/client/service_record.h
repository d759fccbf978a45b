#pragma once

#include <optional>
#include <vector>

#include "control/metering/latency_histogram.h"
#include "control/placement/cluster_map.h"

// The durable record of the tenants' service, from the gateways' reports. Times count from the Unix epoch.
namespace tierq {

inline constexpr Duration kServiceWindow = 10s;

struct TimeRange {
  Duration begin{};
  Duration end{};

  friend bool operator==(const TimeRange&, const TimeRange&) = default;
};

// A tenant's service in one window, beside what its reservation owed or its limit allowed. In I/O units.
struct ServiceWindow {
  TimeRange range;
  double service = 0;
  double bound = 0;  // Positive.

  [[nodiscard]] double get_ratio() const { return service / bound; }
};

struct TenantService {
  void add_service(const TenantService& other);

  Cost demand{};  // Of all attempts, so a retry counts again.
  Cost service{};
  std::uint64_t busy_count = 0;
  LatencyHistogram latencies;                       // Of the completed operations.
  std::optional<ServiceWindow> reservation_window;  // With the lowest ratio.
  std::optional<ServiceWindow> limit_window;        // With the highest ratio.
};

struct ServicePeriod {
  TimeRange range;
  std::vector<TimeRange> covered_ranges;  // In which every gateway reported. Disjoint, and in order.
  TenantService service;
};

struct ServiceHistory {
  TimeRange range;  // The requested range, widened to whole periods and cut off at the present.
  DiskProfile disk_profile;
  std::vector<ServicePeriod> periods;  // In order. A period without any report is absent.

  // Overrides `covered_ranges`: a gateway that no leader heard in these ranges has said so afterwards.
  std::vector<TimeRange> lost_ranges;
};

// Adds `range` to `ranges`, which are disjoint and in order, and joins those that touch.
void insert_range(std::vector<TimeRange>& ranges, TimeRange range);

// The parts of `history.range` in which some gateway's service may be missing.
std::vector<TimeRange> find_gaps(const ServiceHistory& history);

}  // namespace tierq
