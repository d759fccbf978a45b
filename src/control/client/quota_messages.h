#pragma once

#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

// The requests of `measure_stored_bytes`, which nodes serve.
namespace tierq::control {

// What one member's records of a group describe.
struct GroupBytes {
  GroupId group = 0;
  std::int64_t byte_count = 0;
  std::uint64_t checksum = 0;  // Of the division of those bytes among tenants.
};

// Lists the groups in which the node votes.
struct ListGroupBytes {
  static constexpr MessageType kType = MessageType::kListGroupBytes;
  struct Reply {
    std::vector<GroupBytes> groups;
  };
};

struct TenantBytes {
  TenantId tenant = 0;
  std::int64_t byte_count = 0;
};

// Fails with kUnavailable unless the node votes in all of `groups`.
struct SumTenantBytes {
  static constexpr MessageType kType = MessageType::kSumTenantBytes;
  struct Reply {
    std::vector<TenantBytes> tenants;  // Omits those without bytes.
  };

  std::vector<GroupId> groups;
  std::optional<std::vector<TenantId>> tenants;  // No value selects all.
};

}  // namespace tierq::control
