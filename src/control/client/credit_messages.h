#pragma once

#include <optional>

#include "base/types.h"
#include "net/rpc/message_type.h"

namespace tierq::control {

// Asks for a tenant's unused reservation. The leader passes it on to the nodes that may be the tenant's sequencer.
struct GetTenantCredit {
  static constexpr MessageType kType = MessageType::kGetTenantCredit;
  struct Reply {
    std::optional<double> credit_units;  // No value if no active sequencer knows the tenant.
  };

  TenantId tenant = 0;
};

}  // namespace tierq::control
