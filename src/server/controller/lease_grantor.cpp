#include "server/controller/lease_grantor.h"

#include <algorithm>
#include <utility>

#include "control/placement/group_quorum.h"

namespace tierq {
namespace {

// A round visits every slot.
constexpr Duration kMinRoundInterval = 150ms;

constexpr Duration kMaxHeartbeatAge = 1s;

}  // namespace

LeaseGrantor::Lease LeaseGrantor::record_heartbeat(const control::Heartbeat& heartbeat, TimePoint now) {
  const NodeId id = heartbeat.identity.id;
  if (id >= map_.nodes.size() || map_.nodes[id].process_id != heartbeat.process_id) return {};
  entries_.resize(map_.nodes.size());
  Entry& entry = entries_[id];
  if (entry.process_id != heartbeat.process_id) entry = {.process_id = heartbeat.process_id};
  entry.arrival_time = now;
  entry.requested_start = std::max(entry.requested_start, heartbeat.send_time);
  return entry.lease;
}

// With a minority, this may be a second leader on a copy of etcd, whose nodes the first one can declare lost.
void LeaseGrantor::begin_write(TimePoint now) {
  if (now < next_round_time_) return;
  next_round_time_ = now + kMinRoundInterval;
  entries_.resize(map_.nodes.size());
  const auto is_heard = [&](NodeId node) { return entries_[node].arrival_time >= now - kMaxHeartbeatAge; };
  if (!map_.groups.empty() && 2 * count_slots(map_, is_heard) <= map_.groups.size() * kGroupSize) {
    for (const auto& responder : std::exchange(queued_renewals_, {}))
      responder.send_error(absl::UnavailableError("the leader hears no majority of the slots"));
    return;
  }
  pending_renewals_ = std::exchange(queued_renewals_, {});
  for (Entry& entry : entries_) entry.pending_start = entry.requested_start;
}

void LeaseGrantor::finish_write() {
  for (const auto& responder : std::exchange(pending_renewals_, {})) responder.send_reply({map_.epoch});
  entries_.resize(map_.nodes.size());
  for (std::size_t id = 0; id < entries_.size(); ++id) {
    const std::optional<Duration> start = std::exchange(entries_[id].pending_start, std::nullopt);
    Lease& lease = entries_[id].lease;
    if (!map_.nodes[id].up) {
      lease = {};
    } else if (start) {
      lease = {start, lease.start ? lease.epoch : map_.epoch};
    }
  }
}

}  // namespace tierq
