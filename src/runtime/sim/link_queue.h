#pragma once

#include <deque>
#include <limits>
#include <map>

#include "runtime/sim/packet.h"

namespace tierq {

// Of each direction of a host's link.
struct LinkCapacity {
  static constexpr std::size_t kSegmentSize = 1460;

  double bits_per_second = std::numeric_limits<double>::infinity();
  std::size_t queue_length = 1000;    // In segments. At least 1.
  std::size_t segment_overhead = 66;  // In bytes. A large value bounds the packet rate instead of the bit rate.
};

// One direction of a link, as TCP connections share it. A packet crosses it in segments, through one FIFO queue. While
// that is full, the connections keep their segments, and take turns at each free position.
class LinkQueue {
 public:
  void set_capacity(const LinkCapacity& capacity) { capacity_ = capacity; }

  // `now` does not decrease, and no departure is due before it.
  void push_packet(Packet&& packet, TimePoint now);

  [[nodiscard]] TimePoint get_next_departure() const { return segments_.empty() ? kNever : departure_; }

  // Returns the packet if the segment is its last, and otherwise one of kind `kPartialFrame`. Requires a segment.
  Packet pop_segment();

  [[nodiscard]] bool has_packets(EndpointId target) const;

  // Drops the packets to `target` that have not entered the queue completely.
  void discard_packets(EndpointId target);

 private:
  struct Flow {
    std::deque<Packet> packets;   // Not empty.
    std::size_t queued_size = 0;  // Of the first packet.
  };

  struct Segment {
    Packet packet;
    std::size_t size = 0;
  };

  void fill_queue();
  void start_transmission(TimePoint now);

  LinkCapacity capacity_;
  std::map<EndpointId, Flow> flows_;
  std::deque<EndpointId> turns_;  // The keys of `flows_`.
  std::deque<Segment> segments_;
  TimePoint departure_;  // Of the first segment.
};

}  // namespace tierq
