#pragma once

#include <bit>
#include <csignal>
#include <cstdint>

#include "runtime/link_fault.h"

// Faults that a process of a test cluster applies to itself, so that injecting them needs no privileges. They are sent
// with sigqueue. Real-time signals are queued, so changes apply in order.
namespace tierq {

enum class Partition : std::uint8_t {
  kNone,
  kOneWay,  // Outgoing frames are dropped.
  kTwoWay,  // Outgoing and incoming frames are dropped.
};

// The signal's value is a `Partition`.
inline int get_partition_signal() { return SIGRTMIN + 1; }

// The signal's value, 64 bits wide, is the offset of the wall clock in nanoseconds.
inline int get_clock_offset_signal() { return SIGRTMIN + 2; }

// The signal's value is the result of `encode_link_fault`.
inline int get_link_fault_signal() { return SIGRTMIN + 3; }

struct PackedLinkFault {
  float round_trip_seconds;
  float loss_probability;
};

inline std::int64_t encode_link_fault(const LinkFault& fault) {
  return std::bit_cast<std::int64_t>(
      PackedLinkFault{static_cast<float>(to_seconds(fault.round_trip)), static_cast<float>(fault.loss_probability)});
}

inline LinkFault decode_link_fault(std::int64_t value) {
  const auto packed = std::bit_cast<PackedLinkFault>(value);
  return {.round_trip = from_seconds(packed.round_trip_seconds), .loss_probability = packed.loss_probability};
}

}  // namespace tierq
