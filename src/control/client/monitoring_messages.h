#pragma once

#include "control/client/overview.h"
#include "control/client/service_record.h"
#include "net/rpc/message_type.h"

// A controller that does not lead answers these with kUnavailable.
namespace tierq::control {

inline constexpr Duration kMinReportInterval = 1s;
inline constexpr Duration kMaxReportInterval = 60s;

// Bounds the rate of entries at the leader, if all senders' reports together have `entry_count`.
inline Duration get_report_interval(std::size_t entry_count) {
  constexpr double kMaxEntriesPerSecond = 200'000;
  const Duration interval = from_seconds(static_cast<double>(entry_count) / kMaxEntriesPerSecond);
  return std::clamp<Duration>(std::chrono::ceil<std::chrono::seconds>(interval), kMinReportInterval,
                              kMaxReportInterval);
}

// Storage changes slowly, so its reports get a tenth of the gateways' rate. One costs as much as 100 entries.
inline Duration get_storage_report_interval(std::size_t report_count, std::size_t entry_count) {
  return get_report_interval(10 * (entry_count + (100 * report_count)));
}

struct ReportSchedule {
  Duration next_report_delay{};
  Duration max_send_delay{};  // The next report is sent a random time of up to this after it is made.
};

// Sent by each thread of a gateway.
struct ReportUsage {
  static constexpr MessageType kType = MessageType::kReportUsage;
  struct Reply {
    ReportSchedule schedule;
    std::optional<std::vector<TenantId>> tenants_at_quota;  // Never set, so a gateway of 0.6.0 asks the nodes.
  };

  std::uint64_t thread_id = 0;
  UsageReport report;
  Duration lost_time{};               // Of the reports directly before this one that may not have arrived.
  std::uint64_t process_id = 0;       // 0 if the thread is the only one of its process.
  std::vector<NodeId> failing_nodes;  // See `MapClient::list_failing_nodes`.
};

// Sent by nodes.
struct ReportStorage {
  static constexpr MessageType kType = MessageType::kReportStorage;
  struct Reply {
    ReportSchedule schedule;
  };

  NodeId node = 0;
  StorageReport report;
};

struct GetServiceHistory {
  static constexpr MessageType kType = MessageType::kGetServiceHistory;
  using Reply = ServiceHistory;

  std::string tenant_name;
  TimeRange range;
  TenantId tenant = 0;  // If not 0, it replaces `tenant_name`, which a later tenant may have.
};

// Sent by a gateway for a tenant. Unlike `GetOverview`, it takes constant time.
struct GetTenantOverview {
  static constexpr MessageType kType = MessageType::kGetTenantOverview;
  struct Reply {
    TenantOverview tenant;
    Duration window{};
  };

  TenantId tenant = 0;
};

struct GetOverview {
  static constexpr MessageType kType = MessageType::kGetOverview;
  using Reply = Overview;

  OverviewQuery query;
};

}  // namespace tierq::control
