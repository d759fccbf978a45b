#pragma once

#include <optional>

#include "base/task.h"
#include "control/client/map_client.h"
#include "control/client/tenant_client.h"

namespace tierq {

// Updates a gateway's tenant table from the nodes' copies, so that a revoked key or a lowered limit also reaches a
// gateway that is cut off from the controllers. It always runs, because noticing such a partition takes longer than a
// change may. Its rate does not depend on the number of nodes (journal/232-revocation-through-the-nodes.md).
class TenantPoller {
 public:
  TenantPoller(MapClient& maps, TenantClient& tenants);

 private:
  void poll_next_node();
  Task<> fetch_updates(GroupId group, bool is_sample);  // From the member in `slot_`.

  MapClient& maps_;
  TenantClient& tenants_;
  Runtime& runtime_;

  // The members of one group are asked in turn. They are spread over the racks, and an idle gateway needs no more
  // connections than that.
  std::optional<GroupId> group_;
  std::size_t slot_ = 0;
  std::size_t answer_count_ = 0;  // Since the last turn of slot 0.

  // While a member or the controllers are silent, each poll also samples a random group.
  bool is_partitioned_ = false;
  std::optional<GroupId> reachable_group_;  // Of the last sample that was answered in this round.
  Timer timer_;
  TaskScope scope_;
};

}  // namespace tierq
