#pragma once

#include <vector>

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

// What a gateway needs to enforce storage quotas while no controller leads.
namespace tierq::control {

struct TenantQuota {
  TenantId tenant = 0;
  std::uint64_t byte_count = 0;
};

struct QuotaList {
  std::uint32_t checksum = 0;       // Of `quotas`.
  std::vector<TenantQuota> quotas;  // By tenant.
};

// Served by nodes. One that has records of groups in which it does not vote scales all counts down by their share.
struct GetStoredBytes {
  static constexpr MessageType kType = MessageType::kGetStoredBytes;
  struct Reply {
    Epoch map_epoch = 0;
    std::vector<std::int64_t> byte_counts;  // What the node's records describe, for each of `tenants`.
  };

  std::vector<TenantId> tenants;
};

}  // namespace tierq::control
