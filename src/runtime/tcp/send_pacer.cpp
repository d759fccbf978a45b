#include "runtime/tcp/send_pacer.h"

#include <algorithm>

namespace tierq {

TimePoint SendPacer::schedule_send(Duration round_trip_time, TimePoint now) {
  round_trip_time = std::min(round_trip_time, kMaxRoundTripTime);
  if (release_time_ <= now && drain_time_ >= now + round_trip_time) release_time_ = drain_time_;
  return std::clamp(release_time_, now, now + (kMaxDelayFactor * round_trip_time));
}

void SendPacer::record_send(Duration round_trip_time, TimePoint now) {
  round_trip_time = std::min(round_trip_time, kMaxRoundTripTime);
  const TimePoint end_time = std::max(drain_time_, now) + (round_trip_time / kWindow);
  drain_time_ = std::max(drain_time_, std::min(end_time, now + (kMaxDelayFactor * round_trip_time)));
}

}  // namespace tierq
