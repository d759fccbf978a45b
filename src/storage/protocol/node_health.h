#pragma once

#include <algorithm>

#include "control/client/map_client.h"
#include "runtime/signal.h"

// When a client of the nodes routes around one, and how it retries.
namespace tierq {

inline constexpr Duration kSuspectTimeout = 40ms;

// A node that is silent this long is avoided, well before a controller marks it down. It is pinged after half of this
// time, so the timeout grows with slow disks, where nearly every I/O would otherwise cost a ping.
inline Duration get_suspect_timeout(const MapClient& maps) {
  return std::max(kSuspectTimeout, 4 * maps.get_map().disk_profile.io_time);
}

// How often a waiting request checks whether its nodes are still responsive.
inline Duration get_health_check_interval(const MapClient& maps) { return get_suspect_timeout(maps) / 4; }

// Where frames take long, they also wait long for those of other connections.
inline bool check_node_responsive(MapClient& maps, NodeId node, Duration min_timeout = {}) {
  rpc::Peer& peer = maps.get_node_peer(node);
  return peer.check_responsive(std::max(
      {maps.get_retry_budget().extend_timeout(get_suspect_timeout(maps)), 2 * peer.get_transfer_time(), min_timeout}));
}

// Whether lookups avoid `node`, and its delay is as long as a silent node's.
inline bool is_node_late(MapClient& maps, NodeId node) {
  const NodeDelayTable& delays = maps.get_node_delays();
  return delays.is_avoided(node) && delays.get_delay(node) >= get_suspect_timeout(maps);
}

// When to begin checking the node of an I/O that should take `duration`. On slow disks, most I/Os would otherwise cost
// a ping.
inline Duration get_first_check_delay(const MapClient& maps, Duration duration) {
  constexpr int kMaxIoCount = 8;
  return std::max(get_health_check_interval(maps),
                  std::min(duration * 3 / 2, kMaxIoCount * maps.get_map().disk_profile.io_time));
}

// A late node whose socket is full gets no more than it must, since its queue would grow without a bound.
inline bool check_node_usable(MapClient& maps, NodeId node) {
  return maps.get_map().nodes[node].up && check_node_responsive(maps, node) &&
         (!is_node_late(maps, node) || maps.get_node_peer(node).get_send_backlog() == 0);
}

inline bool check_disk_usable(MapClient& maps, DiskId disk) {
  return maps.get_map().is_disk_up(disk) && check_node_usable(maps, disk.node);
}

// Whether `node` is up, and is unusable only for lateness or a short silence. A write that needs it to protect a
// failure domain waits. The wait ends after a second without a reply to a ping, so it needs no controller.
inline bool check_node_delayed(MapClient& maps, NodeId node) {
  return maps.get_map().nodes[node].up && !check_node_usable(maps, node) && check_node_responsive(maps, node, 2s);
}

// Exponential delays between the attempts of one operation. An operation that finds too few nodes outlasts a pause of
// 5 s and then gives up, so that its client gets a clear error instead of a timeout.
class Backoff {
 public:
  Backoff(Runtime& runtime, TimePoint deadline) : runtime_(runtime), deadline_(deadline) {}

  // Yields false if no further attempt should be made.
  Task<bool> wait_for_retry() {
    const TimePoint now = runtime_.now();
    first_failure_time_ = std::min(first_failure_time_, now);
    deadline_ = std::min(deadline_, now + kMaxRetryDuration);
    const TimePoint retry_time = now + runtime_.get_random().draw_duration(delay_ / 2, delay_);
    if (retry_time >= deadline_) co_return false;
    // Operations pile up during a long outage. Retries at a fixed interval would take all of the process's CPU time.
    delay_ = std::min(delay_ * 2, std::max(kShortOutageDelay, (now - first_failure_time_) / 4));
    co_await sleep_until(runtime_, retry_time);
    co_return true;
  }

 private:
  static constexpr Duration kMaxRetryDuration = 8s;
  static constexpr Duration kShortOutageDelay = 50ms;

  Runtime& runtime_;
  TimePoint deadline_;
  TimePoint first_failure_time_ = kNever;
  Duration delay_ = 1ms;
};

}  // namespace tierq
