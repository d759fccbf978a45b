#pragma once

#include <string_view>
#include <vector>

#include "control/metering/latency_histogram.h"
#include "scheduling/resources/resource.h"
#include "tierq/qos/class_index.h"
#include "tierq/qos/request.h"

// What a gateway measures. A request is one message of a client; an operation is one stripe, or one access to version
// records alone.
namespace tierq {

// These are indexed by `IoClass` or `Tier`, `OperationKind` and `RequestOutcome`.
inline constexpr std::array<std::string_view, qos::kIoClassCount> kIoClassNames = {"gold",   "silver",    "bronze",
                                                                                   "repair", "rebalance", "scrub"};
inline constexpr std::array<std::string_view, 3> kOperationKindNames = {"read", "write", "metadata"};
inline constexpr std::array<std::string_view, 4> kOutcomeNames = {"ok", "busy", "client_error", "server_error"};

enum class OperationKind : std::uint8_t { kRead, kWrite, kMetadata };
enum class RequestOutcome : std::uint8_t { kOk, kBusy, kClientError, kServerError };

// Of all tenants together.
struct GatewayUsage {
  void add_usage(const GatewayUsage& other);

  std::array<std::uint64_t, kOutcomeNames.size()> request_counts{};
  std::array<Cost, qos::kTierCount> service{};  // The prices of the completed operations.
  std::array<std::array<LatencyHistogram, kOperationKindNames.size()>, qos::kTierCount> latencies{};
};

struct LatencyCount {
  std::uint8_t bucket_index = 0;  // Of a `LatencyHistogram`.
  std::uint32_t count = 0;
};

// A traffic class's part of `TenantUsage`.
struct ClassUsage {
  std::uint32_t completed_count = 0;
  std::uint32_t busy_count = 0;
  std::uint32_t queued_count = 0;
  Cost service{};
  Duration latency_sum{};
};

struct TenantUsage {
  TenantId tenant = 0;
  std::uint32_t completed_count = 0;
  std::uint32_t busy_count = 0;
  std::uint32_t queued_count = 0;  // At the end of the period.
  Cost service{};
  Duration latency_sum{};
  Duration max_latency{};
  Duration backlog_time{};                // During which an operation waited for admission.
  Duration limit_time{};                  // The part of `backlog_time` in which the first of them lacked limit tokens.
  Cost unserved_cost{};                   // Of the operations that were refused, failed or were abandoned.
  std::uint32_t unpriced_busy_count = 0;  // The part of `busy_count` that `unserved_cost` lacks.
  std::vector<LatencyCount> latency_counts;
  std::array<Duration, kResourceNames.size()> shortage_times{};  // During which it lacked each `Resource`.
  std::vector<ClassUsage> classes;  // From `ClassIndex` 1 on. The rest is the default class's.
};

// Requests need not wait for this many slow nodes.
inline constexpr std::size_t kAvoidableNodeCount = 2;

// One gateway's usage in one period.
struct UsageReport {
  Duration duration{};
  GatewayUsage total;
  std::vector<TenantUsage> tenants;  // Only those that were active.

  // How many tiers, from bronze up, have lacked the CPU time for their reservations in this period and the previous
  // one.
  std::uint8_t cpu_shed_tier_count = 0;

  // Each is the lesser of its values at the two ends of the period, so that a pause does not count.
  Duration loop_lateness{};
  Duration round_trip_time{};  // To the slowest node that requests cannot avoid.

  Cost reconstruction_cost{};  // What reserved reads of ranges have taken beyond their prices.
};

}  // namespace tierq
