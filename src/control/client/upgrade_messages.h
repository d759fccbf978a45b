#pragma once

#include "base/types.h"
#include "net/rpc/message_type.h"

namespace tierq::control {

// A controller that does not lead answers with kUnavailable.
struct FinalizeUpgrade {
  static constexpr MessageType kType = MessageType::kFinalizeUpgrade;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
};

}  // namespace tierq::control
