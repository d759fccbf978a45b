#pragma once

#include "runtime/signal.h"
#include "server/node/gc/purge_fence.h"
#include "server/node/node_state.h"

namespace tierq {

// Erases tombstones as soon as the purge fence has passed them. All members do so at about the same time, so their
// digests stay equal.
class TombstonePurger {
 public:
  explicit TombstonePurger(NodeState node);

  void handle_map_change();

  // Takes over the fence of a member whose map has `tombstone_epoch`. A new process would otherwise lag for two sweeps.
  void adopt_purge_epoch(Epoch purge_epoch, Epoch tombstone_epoch);

  // Tombstones from before this epoch may be erased.
  [[nodiscard]] Epoch get_purge_epoch() const { return std::max(fence_.get_purge_epoch(), adopted_epoch_); }

  // Requires the membership's merge lock: a running merge could restore the record that a tombstone had replaced.
  Task<Status> purge_tombstones(Membership& membership);

 private:
  Task<> run_purges();

  NodeState node_;
  PurgeFence fence_;
  Epoch adopted_epoch_ = 0;
  Signal signal_;
  TaskScope tasks_;
};

}  // namespace tierq
