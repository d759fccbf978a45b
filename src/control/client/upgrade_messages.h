#pragma once

#include <string>

#include "base/types.h"
#include "net/rpc/message_type.h"

namespace tierq::control {

// A controller that does not lead answers with kUnavailable.
struct FinalizeUpgrade {
  static constexpr MessageType kType = MessageType::kFinalizeUpgrade;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
};

inline constexpr Duration kUpgradeBlockerInterval = 1s;

// Sent at that interval by a process whose configuration a finalized cluster does not allow. Every controller answers.
struct ReportUpgradeBlocker {
  static constexpr MessageType kType = MessageType::kReportUpgradeBlocker;
  struct Reply {
    bool is_finalized = false;  // The sender must exit.
  };

  std::string description;  // Names the process and the setting.
};

}  // namespace tierq::control
