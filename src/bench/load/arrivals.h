#pragma once

#include <vector>

#include "base/random.h"
#include "bench/history/run_record.h"
#include "bench/scenario/workload.h"

// What the tenants ask for and when, as a function of the scenario and its seed alone.
namespace tierq::load {

// When a group has demand.
class DemandSchedule {
 public:
  DemandSchedule(const scenario::TenantGroup& group, Duration run_duration);

  // The time at which the group has had demand for `seconds`, or no value if it never has.
  [[nodiscard]] std::optional<Duration> find_time(double seconds) const;

  // The first period of demand that ends after `time`.
  [[nodiscard]] std::optional<history::Interval> find_period(Duration time) const;

 private:
  history::Interval active_;
  Duration on_time_;
  Duration cycle_time_;
};

// Draws ranks with a probability proportional to (rank + 1) ^ -skew.
class ZipfTable {
 public:
  explicit ZipfTable(double skew) : skew_(skew) {}

  // Returns a rank below `count`. The table grows to the largest `count`, so one serves all tenants of a group.
  std::uint32_t draw_rank(Random& random, std::uint32_t count);

 private:
  double skew_;
  std::vector<double> cumulative_weights_;
};

struct RequestDraw {
  history::Operation operation = history::Operation::kGet;
  const scenario::KeyRange* range = nullptr;
  std::uint32_t key = 0;           // Numbered over all tenants.
  std::uint32_t gateway_rank = 0;  // Index into the tenant's gateways.
};

// One tenant's sequence of requests. The arguments outlive it.
class RequestStream {
 public:
  RequestStream(const scenario::Scenario& scenario, const scenario::TenantPlan& tenant, std::uint32_t tenant_index,
                ZipfTable& key_ranks);

  RequestDraw draw_request();

  // The next Poisson arrival, or no value after the last.
  std::optional<Duration> draw_arrival();

 private:
  const scenario::TenantGroup& group_;
  const scenario::TenantPlan& tenant_;
  ZipfTable& key_ranks_;
  DemandSchedule schedule_;
  std::uint32_t gateway_count_;
  double requests_per_second_;
  double demand_seconds_ = 0;
  Random random_;
};

// The indexes of the gateways that a tenant uses.
std::vector<std::uint16_t> list_tenant_gateways(const scenario::Scenario& scenario, const scenario::TenantPlan& tenant,
                                                std::uint32_t tenant_index);

}  // namespace tierq::load
