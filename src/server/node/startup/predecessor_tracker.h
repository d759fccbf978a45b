#pragma once

#include "control/client/map_client.h"
#include "runtime/storage.h"
#include "server/node/node_config.h"

namespace tierq {

// The last process that has served with `storage` and outlasted its predecessors' leases. Returns 0 if that process has
// held another lock than `lock_id`.
std::uint64_t load_ended_process_id(Storage& storage, std::uint64_t lock_id);

// Decides how long the earlier processes of a node may still serve reads under their membership leases, and tells
// `maps`. An address or a volume proves nothing, since one can be reassigned and the other copied. So they may do so
// until `kLeaseWaitTime` after this process has registered, unless the last of them has held the same lock on the
// storage, and had seen the end of its own predecessors. See spec/predecessor_lease.pml.
class PredecessorTracker {
 public:
  // Must add its listener to `maps` before the one that starts the node's services.
  PredecessorTracker(const NodeConfig& config, Storage& storage, MapClient& maps, std::uint64_t process_id);

 private:
  void handle_map_change();
  void store_lock_holder();

  const NodeConfig& config_;
  Storage& storage_;
  MapClient& maps_;
  std::uint64_t process_id_;
  std::uint64_t ended_process_id_;
  std::uint64_t predecessor_id_ = 0;
  bool was_registered_ = false;
  Timer expiry_timer_;
};

}  // namespace tierq
