#pragma once

#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

// The requests of `measure_stored_bytes`, which nodes serve, and that for a controller's last result.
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

struct CellBytes {
  std::uint16_t cell = 0;
  std::vector<TenantBytes> tenants;
  std::vector<GroupId> missing_groups;
};

// Any controller of the cluster answers with its last `StoredBytes`. Fails with kUnavailable unless that is recent, and
// the controller knows what its missing groups hold.
struct GetStoredBytes {
  static constexpr MessageType kType = MessageType::kGetStoredBytes;
  struct Reply {
    std::vector<CellBytes> cells;
    std::vector<TenantBytes> missing_bytes;
  };

  std::uint64_t cluster_id = 0;
  std::vector<TenantId> tenants;
};

}  // namespace tierq::control
