#pragma once

#include <vector>

#include "net/rpc/message_type.h"
#include "storage/store/record.h"

namespace tierq {

// A collection entry that has had `version` for its timeout.
struct OverdueCollection {
  TenantId tenant = 0;
  Bytes key;  // Without the tenant.
  Version version;
};

// A gateway's request for work. The node offers an entry again later unless it changes.
struct TakeOverdueCollections {
  static constexpr MessageType kType = MessageType::kTakeOverdueCollections;
  struct Reply {
    std::vector<OverdueCollection> collections;
  };
};

}  // namespace tierq
