#pragma once

#include <optional>
#include <vector>

#include "control/client/usage_ledger.h"
#include "net/rpc/message_type.h"

// The requests that measure, store and read the usage ledger. Nodes serve them.
namespace tierq::control {

// What one member's records of a group describe.
struct GroupBytes {
  GroupId group = 0;
  std::int64_t byte_count = 0;
  std::uint64_t checksum = 0;  // Of the division of those bytes among tenants.
  std::int64_t change = 0;     // Of `byte_count`, since the member's ledger was measured.
};

struct LedgerState {
  LedgerVersion version;
  std::optional<Duration> age;  // Of the last measurement with this result. No value after the node's restart.
  Duration node_time{};         // The node's monotonic clock at the reply.
};

// Lists the groups in which the node votes.
struct ListGroupBytes {
  static constexpr MessageType kType = MessageType::kListGroupBytes;
  struct Reply {
    std::vector<GroupBytes> groups;
    std::optional<LedgerState> ledger;         // No value from a node of version 0.6.0.
    std::uint8_t split_count = 0;              // Of the node's map.
    std::vector<GroupBytes> restarted_groups;  // Those in which the node has not voted since its restart.
  };
};

// Fails with kUnavailable unless the node votes in all of `groups` but `restarted_groups`.
struct SumTenantBytes {
  static constexpr MessageType kType = MessageType::kSumTenantBytes;
  struct Reply {
    TenantBytesList tenants;
    TenantBytesList changes;  // Of `tenants`, within the last `change_window`.
  };

  std::vector<GroupId> groups;
  std::optional<std::vector<TenantId>> tenants;  // No value selects all. Only gateways of version 0.6.0 set it.
  Duration change_window{};               // `kMaxUsageChangeAge` selects the changes since the last ledger of the node.
  std::uint8_t split_count = 0;           // Must be that of the node's map.
  std::vector<GroupId> restarted_groups;  // Sorted. Those of `groups` in which the node may also be a restarted member.
};

struct GetUsageLedger {
  static constexpr MessageType kType = MessageType::kGetUsageLedger;
  struct Reply {
    LedgerState state;
    std::optional<UsageLedger> ledger;  // No value unless it is newer than `known_version`.
  };

  LedgerVersion known_version;
};

// A keeper's result. It gets no reply.
struct StoreUsageLedger {
  static constexpr MessageType kType = MessageType::kStoreUsageLedger;
  using Reply = EmptyReply;

  std::optional<NodeId> keeper;  // No value if a gateway passes the ledger on.
  LedgerVersion version;
  std::optional<UsageLedger> ledger;  // No value if the node has reported `version`.

  // When the sums were read, or earlier. It is on the receiver's clock, so a delay cannot make the ledger look recent.
  Duration node_time{};
};

}  // namespace tierq::control
