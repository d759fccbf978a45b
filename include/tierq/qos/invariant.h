#pragma once

#include <cstdio>
#include <cstdlib>
#include <tuple>

namespace tierq::qos {

// Aborts the process if `condition` is false, in every build type. For invariants, never for input.
inline void check_invariant(bool condition, const char* message) {
  if (condition) [[likely]] {
    return;
  }
  std::ignore = std::fputs(message, stderr);
  std::abort();
}

}  // namespace tierq::qos
