#pragma once

#include <cstdint>

namespace tierq {

// A write includes its sync.
enum class IoKind : std::uint8_t { kRead, kWrite };

}  // namespace tierq
