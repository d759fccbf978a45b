#pragma once

#include <set>

#include "server/controller/log/control_state.h"
#include "server/controller/recovery/node_survey.h"

namespace tierq {

// What a recovery knows about volumes that were restored from snapshots.
class RestoredVolumes {
 public:
  // `backup` is empty without one. `older_copies` are those that the operator has accepted.
  RestoredVolumes(const NodeSurvey::Replies& members, const StateHistory& backup, const std::set<NodeId>& older_copies);

  // Treats `node` as restored for `may_have_earlier_records`, although no epoch shows that.
  void add_suspect_node(NodeId node);

  // The members of `older_copies`, or all members if the backup shows that none has a current volume.
  [[nodiscard]] const std::set<NodeId>& list_accepted_nodes() const { return accepted_nodes_; }

  // Whether volumes were restored, and too few members of `group` are known to be current.
  [[nodiscard]] bool may_have_earlier_records(const Group& group) const;

 private:
  std::set<NodeId> accepted_nodes_;
  std::set<NodeId> current_nodes_;
  std::set<NodeId> suspect_nodes_;  // Empty without evidence of a restore.
};

}  // namespace tierq
