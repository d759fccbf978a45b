#pragma once

#include "control/client/overview.h"
#include "net/rpc/message_type.h"

// A controller that does not lead answers these with kUnavailable.
namespace tierq::control {

inline constexpr Duration kMinReportInterval = 1s;
inline constexpr Duration kMaxReportInterval = 60s;

// Sent by gateways.
struct ReportUsage {
  static constexpr MessageType kType = MessageType::kReportUsage;
  struct Reply {
    Duration interval{};  // Until the next report.
  };

  std::uint64_t process_id = 0;
  UsageReport report;
};

struct GetOverview {
  static constexpr MessageType kType = MessageType::kGetOverview;
  using Reply = Overview;

  OverviewQuery query;
};

}  // namespace tierq::control
