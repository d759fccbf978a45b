#pragma once

#include "control/client/map_client.h"
#include "runtime/signal.h"

namespace tierq {
namespace control {

// The leader replies after an access to the consensus store that began after the request had arrived.
struct RenewLease {
  static constexpr MessageType kType = MessageType::kRenewLease;
  struct Reply {
    Epoch epoch = 0;  // Of the committed map. The lease is valid only with that map or a later one.
  };
};

}  // namespace control

// Keeps a gateway's membership lease. While that lasts, no node that is up in the gateway's map is given up. So the
// nodes' own leases cause no stale read if their clocks have been stopped. See spec/membership_lease.pml.
class LeaseRenewer {
 public:
  // `maps` must not run after the renewer is destroyed. The renewer relies on it to find the leader.
  explicit LeaseRenewer(MapClient& maps);

 private:
  Task<> run_renewals();
  Task<bool> renew_lease(rpc::Peer& leader);

  MapClient& maps_;
  Runtime& runtime_;
  Signal leader_signal_;
  Signal map_signal_;
  TaskScope scope_;
};

}  // namespace tierq
