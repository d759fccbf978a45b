#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "bench/check/capacity.h"
#include "bench/check/verdict.h"

// The figures of one run. docs/developers/reports.md defines them.
namespace tierq::report {

enum class RequestKind : std::uint8_t { kStripeRead, kSmallRead, kLargeRead, kWrite };
inline constexpr std::size_t kRequestKindCount = 4;

// In milliseconds. A percentile is infinite if it falls on a request that never succeeded, and NaN without requests.
struct LatencySummary {
  std::uint64_t request_count = 0;
  std::uint64_t failed_count = 0;
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
  double worst_window_p99 = 0;
};

// One value for each step of the timeline. NaN marks a step without data.
using Series = std::vector<double>;

struct LatencyReport {
  LatencySummary before_fault;
  LatencySummary during_repair;
  Series p50;
  Series p99;
  Series p999;
};

// In I/O units per second.
struct TierSeries {
  Series demand;
  Series completed;
  Series reservation;
  Series limit;              // Of the tenants that have one.
  Series limited_completed;  // What those tenants completed. Empty if all tenants have a limit, or none has.
};

struct RepairSummary {
  double disk_share = 0;
  double modeled_bytes_per_second = 0;
  double restored_bytes_per_second = 0;
  double restored_bytes = 0;
  double useful_fraction = 1;
  double pending_seconds = 0;

  // For all the lost data, sampled or not, at the rate that repair had under load.
  std::optional<double> projected_seconds;

  std::optional<double> seconds_to_full_redundancy;  // No value if there was no repair or it did not finish.
};

struct AttemptCounts {
  std::uint64_t total = 0;
  std::uint64_t busy = 0;
  std::uint64_t timeout = 0;
  std::uint64_t error = 0;
};

// From a request's scheduled arrival until its generator sent it.
struct ClientLag {
  Duration p99{};
  Duration maximum{};
  std::uint64_t unsent_count = 0;
  bool kept_up = true;
};

struct FaultMark {
  std::string label;
  history::Interval interval;
};

struct RunReport {
  history::RunMetadata metadata;
  Duration duration{};
  std::uint32_t node_count = 0;
  std::uint32_t disks_per_node = 0;
  std::uint32_t gateway_count = 0;
  std::size_t tenant_count = 0;
  std::vector<FaultMark> faults;
  std::vector<history::Refusal> refusals;
  std::vector<check::Verdict> promises;

  std::array<LatencyReport, kRequestKindCount> latencies;  // By RequestKind.
  RepairSummary repair;
  AttemptCounts attempts;
  std::uint64_t request_count = 0;
  std::uint64_t failed_request_count = 0;
  double requests_per_second = 0;
  double tenant_disk_utilization = 0;
  double redundant_disk_utilization = 0;
  double cache_hit_fraction = 0;
  std::uint64_t max_queued_requests = 0;
  std::optional<double> cpu_us_per_request;
  std::optional<double> calls_per_request;
  std::optional<double> packets_per_request;
  std::optional<double> wakeups_per_request;
  ClientLag client_lag;
  std::optional<history::CpuTime> cpu_time;

  // Series start at time zero and cover the measured run. The repair backlog goes on until the last sample.
  Duration step{};
  std::array<TierSeries, check::kTierCount> tiers;
  std::array<Series, qos::kIoClassCount> disk_fractions;  // Of the live disks' time, by IoClass.
  Series queued_requests;
  Series repair_backlog_bytes;

  [[nodiscard]] const LatencyReport& get_latency(RequestKind kind) const {
    return latencies[static_cast<std::size_t>(kind)];
  }

  [[nodiscard]] bool has_broken_promise() const {
    return std::ranges::find(promises, check::PromiseStatus::kBroken, &check::Verdict::status) != promises.end();
  }
};

}  // namespace tierq::report
