#include "runtime/sim/link_queue.h"

#include <algorithm>
#include <utility>

namespace tierq {

void LinkQueue::push_packet(Packet&& packet, TimePoint now) {
  const bool is_idle = segments_.empty();
  const auto [entry, is_new] = flows_.try_emplace(packet.target);
  if (is_new) turns_.push_back(packet.target);
  entry->second.packets.push_back(std::move(packet));
  fill_queue();
  if (is_idle) start_transmission(now);
}

Packet LinkQueue::pop_segment() {
  Packet packet = std::move(segments_.front().packet);
  segments_.pop_front();
  fill_queue();
  if (!segments_.empty()) start_transmission(departure_);
  return packet;
}

bool LinkQueue::has_packets(EndpointId target) const {
  return flows_.contains(target) ||
         std::ranges::any_of(segments_, [target](const Segment& segment) { return segment.packet.target == target; });
}

void LinkQueue::discard_packets(EndpointId target) {
  flows_.erase(target);
  std::erase(turns_, target);
}

void LinkQueue::fill_queue() {
  while (!turns_.empty() && segments_.size() < capacity_.queue_length) {
    const EndpointId target = turns_.front();
    turns_.pop_front();
    Flow& flow = flows_.at(target);
    Packet& packet = flow.packets.front();
    const std::size_t remaining_size = packet.payload.size() - flow.queued_size;
    if (remaining_size > LinkCapacity::kSegmentSize) {
      flow.queued_size += LinkCapacity::kSegmentSize;
      segments_.push_back({{.arrival = packet.arrival,
                            .sender = packet.sender,
                            .receiver = packet.receiver,
                            .target = target,
                            .kind = Packet::Kind::kPartialFrame,
                            .partial_size = static_cast<std::uint32_t>(flow.queued_size)},
                           LinkCapacity::kSegmentSize});
    } else {
      segments_.push_back({std::move(packet), remaining_size});
      flow.packets.pop_front();
      flow.queued_size = 0;
    }
    if (flow.packets.empty()) {
      flows_.erase(target);
    } else {
      turns_.push_back(target);
    }
  }
}

void LinkQueue::start_transmission(TimePoint now) {
  const auto bit_count = static_cast<double>(8 * (segments_.front().size + capacity_.segment_overhead));
  // A nanosecond at least, so that the departures are ordered.
  departure_ = now + std::max<Duration>(1ns, std::chrono::duration_cast<Duration>(
                                                 std::chrono::duration<double>(bit_count / capacity_.bits_per_second)));
}

}  // namespace tierq
