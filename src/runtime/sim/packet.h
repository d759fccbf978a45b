#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/types.h"

namespace tierq {

// Processes are numbered in the order of their creation.
using ProcessIndex = std::uint32_t;
inline constexpr ProcessIndex kSupervisorIndex = 0;

// Names one end of a connection, uniquely within a run. The two ends differ in the lowest bit.
using EndpointId = std::uint64_t;
constexpr EndpointId get_peer_endpoint(EndpointId id) { return id ^ 1U; }
constexpr bool is_server_endpoint(EndpointId id) { return id % 2 == 0; }

struct Packet {
  enum class Kind : std::uint8_t { kOpen, kFrame, kPartialFrame, kClose };

  [[nodiscard]] std::string_view get_payload() const { return {payload.data(), payload.size()}; }

  TimePoint arrival;
  ProcessIndex sender = 0;
  ProcessIndex receiver = 0;
  std::uint64_t sequence = 0;  // Among the sender's packets.
  EndpointId target = 0;
  Kind kind = Kind::kFrame;
  std::uint32_t partial_size = 0;  // For kPartialFrame, the bytes of the next frame that have arrived.
  std::vector<char> payload;       // For kOpen, the listener's address.
};

// The packets addressed to one process. Their order does not depend on the order of insertion.
class PacketQueue {
 public:
  [[nodiscard]] TimePoint get_next_arrival() const { return heap_.empty() ? kNever : heap_.front().arrival; }

  // In no particular order.
  [[nodiscard]] const std::vector<Packet>& get_packets() const { return heap_; }

  void push_packet(Packet&& packet) {
    heap_.push_back(std::move(packet));
    std::ranges::push_heap(heap_, IsLater{});
  }

  // Requires a non-empty queue.
  Packet pop_packet() {
    std::ranges::pop_heap(heap_, IsLater{});
    Packet packet = std::move(heap_.back());
    heap_.pop_back();
    return packet;
  }

 private:
  struct IsLater {
    bool operator()(const Packet& left, const Packet& right) const {
      if (left.arrival != right.arrival) return left.arrival > right.arrival;
      return std::tie(left.sender, left.sequence) > std::tie(right.sender, right.sequence);
    }
  };

  std::vector<Packet> heap_;
};

}  // namespace tierq
