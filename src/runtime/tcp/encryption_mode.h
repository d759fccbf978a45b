#pragma once

#include <cstdint>

namespace tierq {

// Which connections a process wants encrypted. A connection is encrypted if either end wants it.
enum class EncryptionMode : std::uint8_t {
  kRemote,  // Those that leave the machine.

  // Also protects against users who can capture loopback traffic. Not the default, because they can usually read the
  // secret too, and it costs CPU time (journal/231-encryption-by-default.md).
  kAlways,

  kOff,
};

}  // namespace tierq
