#pragma once

#include <optional>
#include <vector>

#include "control/client/lease_renewer.h"
#include "control/client/messages.h"

namespace tierq {

// Grants the membership leases of one term; see control/placement/salvage.h.
//
// A lease starts when its heartbeat was sent. It is granted only after a write to the consensus store that began after
// that heartbeat had arrived. So a deposed leader grants none, whatever its clock shows.
class LeaseGrantor {
 public:
  // `map` is the committed one, and outlives the grantor.
  explicit LeaseGrantor(const ClusterMap& map) : map_(map) {}

  // See `Heartbeat::Reply`.
  struct Lease {
    std::optional<Duration> start;

    // The node has not been given up since this epoch. With an earlier map, it might vote in a group that has gone on
    // without it.
    Epoch epoch = 0;
  };

  Lease record_heartbeat(const control::Heartbeat& heartbeat, TimePoint now);

  // The same for a gateway, whose reply waits for that write.
  void queue_renewal(const rpc::Responder<control::RenewLease>& responder) { queued_renewals_.push_back(responder); }

  // Call before a write that only the leader can make, and after it has succeeded.
  void begin_write(TimePoint now);
  void finish_write();

 private:
  // The durations are values of `Heartbeat::send_time`.
  struct Entry {
    std::uint64_t process_id = 0;
    TimePoint arrival_time = TimePoint::min();
    std::optional<Duration> requested_start;
    std::optional<Duration> pending_start;
    Lease lease;
  };

  std::size_t count_heard_slots(TimePoint now);

  const ClusterMap& map_;
  std::vector<std::size_t> slot_counts_;  // By node, in `counted_epoch_`.
  std::optional<Epoch> counted_epoch_;
  std::vector<Entry> entries_;  // By node.
  std::vector<rpc::Responder<control::RenewLease>> queued_renewals_;
  std::vector<rpc::Responder<control::RenewLease>> pending_renewals_;  // Of the write in progress.
  TimePoint next_round_time_ = TimePoint::min();
};

}  // namespace tierq
