#pragma once

#include <vector>

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

namespace tierq {

// A group with too few survivors to be certain of its records.
struct LostGroup {
  GroupId id = 0;
  std::uint8_t survivor_count = 0;
  std::vector<NodeId> awaited_nodes;  // Of the members that are absent, and that the operator has not given up.
  bool is_abandoned = false;
};

namespace control {

struct ListLostGroups {
  static constexpr MessageType kType = MessageType::kListLostGroups;
  struct Reply {
    std::vector<LostGroup> groups;
  };
};

struct AbandonGroups {
  static constexpr MessageType kType = MessageType::kAbandonGroups;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
  std::vector<GroupId> groups;
};

}  // namespace control
}  // namespace tierq
