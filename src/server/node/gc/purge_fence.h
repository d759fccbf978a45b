#pragma once

#include "control/placement/cluster_map.h"

namespace tierq {

// Decides which tombstones a member may erase.
//
// A tombstone must outlive every record that ranks below it. That includes a conditional write from a later epoch, if
// it read its base before the tombstone had reached all members. So a value of `tombstone_epoch` takes effect only once
// `tombstone_epoch` has passed a map that published it.
class PurgeFence {
 public:
  void observe_map(const ClusterMap& map) {
    if (map.tombstone_epoch > publication_epoch_) purge_epoch_ = pending_epoch_;
    if (pending_epoch_ == purge_epoch_ && map.tombstone_epoch > purge_epoch_) {
      pending_epoch_ = map.tombstone_epoch;
      publication_epoch_ = map.epoch;
    }
  }

  // Tombstones from before this epoch may be erased.
  [[nodiscard]] Epoch get_purge_epoch() const { return purge_epoch_; }

 private:
  Epoch purge_epoch_ = 0;
  Epoch pending_epoch_ = 0;
  Epoch publication_epoch_ = 0;  // Of a map whose `tombstone_epoch` was `pending_epoch_`.
};

}  // namespace tierq
