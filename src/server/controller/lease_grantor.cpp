#include "server/controller/lease_grantor.h"

#include <algorithm>
#include <utility>

namespace tierq {
namespace {

// A round visits every node.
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

std::size_t LeaseGrantor::count_heard_slots(TimePoint now) {
  if (std::exchange(counted_epoch_, map_.epoch) != map_.epoch) {
    slot_counts_.assign(map_.nodes.size(), 0);
    for (const Group& group : map_.groups) {
      for (const DiskId disk : group.disks) ++slot_counts_[disk.node];
    }
  }
  std::size_t count = 0;
  for (std::size_t node = 0; node < slot_counts_.size(); ++node)
    count += entries_[node].arrival_time >= now - kMaxHeartbeatAge ? slot_counts_[node] : 0;
  return count;
}

// With a minority, this may be a second leader on a copy of etcd, whose nodes the first one can declare lost.
void LeaseGrantor::begin_write(TimePoint now) {
  if (now < next_round_time_) return;
  next_round_time_ = now + kMinRoundInterval;
  entries_.resize(map_.nodes.size());
  if (!map_.groups.empty() && 2 * count_heard_slots(now) <= map_.groups.size() * kGroupSize) {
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
