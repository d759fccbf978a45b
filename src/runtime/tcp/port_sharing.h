#pragma once

#include <cstdint>

namespace tierq {

// The kernel spreads the connections to a shared port over its listeners. The first listener still fails if the port is
// in use, so two processes never share one by mistake.
enum class PortSharing : std::uint8_t { kNone, kFirst, kLater };

}  // namespace tierq
