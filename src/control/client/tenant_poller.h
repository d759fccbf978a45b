#pragma once

#include <optional>
#include <vector>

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

  // Whether the table is known to have every change that was acknowledged a second before `time`.
  [[nodiscard]] bool is_table_current(TimePoint time) const;

  // Waits for that, and asks all members of a group at once meanwhile. Fails with kUnavailable.
  Task<Status> confirm_table(TimePoint time, TimePoint deadline);

 private:
  void poll_next_node();
  GroupId draw_group();
  Task<> fetch_updates(GroupId group, std::size_t slot, bool is_sample, Duration timeout);
  void record_answer(GroupId group, NodeId node, TimePoint poll_time);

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

  std::vector<TimePoint>
      poll_times_;  // By node: the start of the last poll after which the table was as new as the node's.
  TimePoint confirmed_time_ = TimePoint::min();   // The table has every change that was acknowledged before this.
  TimePoint next_round_time_ = TimePoint::min();  // Of `confirm_table`.
  Timer timer_;
  TaskScope scope_;
};

}  // namespace tierq
