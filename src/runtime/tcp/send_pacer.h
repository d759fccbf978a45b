#pragma once

#include "base/types.h"

namespace tierq {

// Bounds a process's packet rate, over all its connections, at `kWindow` small sends per round-trip time. Beyond that,
// sends are deferred and leave together, each with more frames. So the packet rate does not grow with the number of
// peers, and neither a light load nor a fast network is delayed. See journal/160-send-pacing.md.
class SendPacer {
 public:
  static constexpr int kWindow = 16;

  // A send is deferred for at most this many round-trip times of its own connection.
  static constexpr int kMaxDelayFactor = 4;

  // A longer round-trip time counts as this one, so that a deferred ping does not make a live node seem silent.
  static constexpr Duration kMaxRoundTripTime = 2ms;

  // Returns when a connection with `round_trip_time` may send, which is `now` or later.
  [[nodiscard]] TimePoint schedule_send(Duration round_trip_time, TimePoint now);

  // Call for every send, whether it was scheduled or not.
  void record_send(Duration round_trip_time, TimePoint now);

 private:
  TimePoint drain_time_;    // When the recorded sends would end at the bounded rate.
  TimePoint release_time_;  // Of the deferred sends.
};

}  // namespace tierq
