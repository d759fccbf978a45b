#pragma once

#include "control/client/cluster_status.h"
#include "control/metering/usage.h"
#include "control/placement/tenant.h"

// What a cluster is doing now. Rates are means over `Overview::window`, and service is in I/O units.
namespace tierq {

// Fractions of the live disks' time, indexed by `IoClass`.
using DiskFractions = std::array<double, qos::kIoClassCount>;

// In order of severity, except the last.
enum class ThrottleCause : std::uint8_t {
  kNone,
  kSpareCapacity,  // The tenant is beyond its reservation, and competes by weight for congested disks.
  kCpu,            // It uses its whole share of a gateway's `Resource`, like the next two.
  kMemory,
  kConnections,
  kLimit,             // It waits for limit tokens.
  kShed,              // The cluster is degraded and sheds this traffic.
  kBelowReservation,  // It is backlogged below its reservation, although its tier is not shed.
  kClassLimit,        // One of its traffic classes is at its own limit.
  kMaxValue = kClassLimit,
};

// A traffic class's part of `TenantTotals`, or of one second of `TenantActivity`.
struct ClassAmounts {
  double service = 0;
  double completed_count = 0;
  double busy_count = 0;
  double latency_seconds = 0;
  double queued_count = 0;  // Only in an activity.

  void add_scaled(const ClassAmounts& other, double factor);
};

// Since the election of the leader.
struct TenantTotals {
  double service = 0;
  std::uint64_t completed_count = 0;
  std::uint64_t busy_count = 0;
  double latency_seconds = 0;
  std::vector<ClassAmounts> classes;  // As `TenantUsage::classes`.
};

struct TenantActivity {
  double service_rate = 0;
  double operation_rate = 0;
  double busy_rate = 0;
  std::uint32_t queued_count = 0;
  std::uint32_t gateway_count = 0;
  Duration mean_latency{};
  Duration max_latency{};

  // The parts of the window in which an operation waited for admission, and for limit tokens, at the gateway where
  // the wait was longest.
  double backlog_fraction = 0;
  double limit_fraction = 0;

  // The same for a shortage of each `Resource`.
  std::array<double, kResourceNames.size()> shortage_fractions{};

  double unserved_rate = 0;  // In I/O units per second: what was refused, failed or was abandoned.

  std::vector<ClassAmounts> classes;  // As `TenantUsage::classes`.
};

struct TenantOverview {
  std::string name;
  TenantPolicy policy;
  TenantActivity activity;
  ThrottleCause cause = ThrottleCause::kNone;
  TenantTotals totals;
  std::optional<StorageUsage> storage;
  std::optional<std::uint64_t> quota_bytes;
};

struct ClassOverview {
  std::string name;
  TenantPolicy policy;  // As `TenantPolicy::resolve_class`.
  ClassAmounts rates;
  ClassAmounts totals;
};

// The default class comes first. Returns none for a tenant that defines none.
std::vector<ClassOverview> list_class_overviews(const TenantPolicy& policy, const TenantActivity& activity,
                                                const TenantTotals& totals);

// No values without operations.
struct LatencyQuantiles {
  std::optional<Duration> p50;
  std::optional<Duration> p99;
  std::optional<Duration> p999;
};

struct Traffic {
  double service_rate = 0;
  double operation_rate = 0;
  LatencyQuantiles read_latency;
  LatencyQuantiles write_latency;
};

struct ClusterTraffic {
  std::uint32_t gateway_count = 0;
  std::array<double, kOutcomeNames.size()> request_rates{};  // Indexed by `RequestOutcome`.
  Traffic total;
  std::array<Traffic, qos::kTierCount> tiers{};
};

struct DiskOverview {
  bool is_failed = false;
  bool is_full = false;
  bool is_slow = false;
  float relative_speed = 1;
};

struct NodeOverview {
  NodeId id = 0;
  bool is_up = false;
  bool is_out = false;
  bool is_draining = false;
  DiskFractions disk_fractions{};
  std::uint32_t queued_count = 0;
  std::uint32_t impaired_disk_count = 0;  // Slow, full or failed.
  std::uint64_t repair_backlog_bytes = 0;
  std::optional<std::uint64_t> used_bytes;
  std::optional<std::uint64_t> free_bytes;
  std::string rack;
  std::string zone;
  bool is_in_maintenance = false;
  std::vector<DiskOverview> disks;
};

struct HistorySample {
  Duration age{};
  DiskFractions disk_fractions{};
  std::array<Traffic, qos::kTierCount> tiers{};
  std::uint64_t repair_backlog_bytes = 0;
};

struct Overview {
  ClusterStatus status;
  Duration window{};
  Duration report_interval{};  // Of the gateways.
  ClusterTraffic traffic;
  DiskFractions disk_fractions{};
  std::uint64_t repaired_bytes = 0;  // Since the backlog was last empty, or since the election.
  std::uint32_t matching_tenant_count = 0;
  std::uint32_t throttled_tenant_count = 0;  // Of the matching tenants.
  std::vector<TenantOverview> tenants;
  std::vector<NodeOverview> nodes;
  std::vector<HistorySample> history;  // Oldest first.
};

// Each puts the highest value first, except `kName`.
enum class TenantOrder : std::uint8_t { kRate, kThrottle, kLatency, kName, kMaxValue = kName };
inline constexpr std::array<std::string_view, 4> kTenantOrderNames = {"rate", "throttle", "latency", "name"};

// Keeps a reply well within one frame.
inline constexpr std::uint32_t kMaxOverviewTenantCount = 10'000;

struct OverviewQuery {
  std::uint32_t max_tenant_count = 0;  // A new leader refuses to list tenants until it has measured them.
  TenantOrder order = TenantOrder::kRate;
  std::string name_filter;  // A substring of the selected tenants' names. An exact match comes first.
  bool with_nodes_and_history = false;
};

}  // namespace tierq
