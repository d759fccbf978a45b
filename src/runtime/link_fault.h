#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/types.h"

namespace tierq {

// Delay and packet loss between one process and all others, as TCP presents them: every frame arrives, in order, and
// a loss costs a retransmission. Bandwidth is not limited.
struct LinkFault {
  // TCP probes for a lost last segment after two round trips (RFC 8985), and its timers have a minimum.
  static constexpr int kRetransmissionRoundTripCount = 2;
  static constexpr Duration kMinRetransmissionDelay = 10ms;

  Duration round_trip{};
  double loss_probability = 0;  // Of each transmission of a frame. Less than 1.

  friend bool operator==(const LinkFault&, const LinkFault&) = default;

  // The extra time that one frame takes in one direction. Draws no random number without loss.
  [[nodiscard]] Duration draw_delay(Random& random) const {
    Duration delay = round_trip / 2;
    while (loss_probability > 0 && random.draw_bool(loss_probability)) {
      delay += std::max(kRetransmissionRoundTripCount * round_trip, kMinRetransmissionDelay);
    }
    return delay;
  }
};

}  // namespace tierq
