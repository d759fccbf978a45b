#include "runtime/sim/process_group.h"

#include "runtime/sim/sim_process.h"

namespace tierq {
namespace {

void prefetch_bytes(const void* data, std::size_t size) {
  constexpr std::size_t kMaxPrefetchSize = 4 * kCacheLineSize;
  for (std::size_t offset = 0; offset < std::min(size, kMaxPrefetchSize); offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(data) + offset);
  }
}

}  // namespace

std::uint32_t ProcessGroup::add_member(SimProcess& process) {
  members_.push_back(&process);
  return wakeups_.add_member();
}

void ProcessGroup::post_packet(std::uint32_t member, Packet&& packet) {
  const tbb::spin_mutex::scoped_lock lock(mailbox_.mutex);
  if (packet.arrival < mailbox_.first_arrival.load(std::memory_order_relaxed)) {
    mailbox_.first_arrival.store(packet.arrival, std::memory_order_relaxed);
  }
  mailbox_.packets.push_back({member, std::move(packet)});
}

void ProcessGroup::push_packet(std::uint32_t member, Packet&& packet) {
  members_[member]->receive_packet(std::move(packet));
}

void ProcessGroup::drain_mailbox() {
  {
    const tbb::spin_mutex::scoped_lock lock(mailbox_.mutex);
    mailbox_.first_arrival.store(kNever, std::memory_order_relaxed);
    mailbox_.packets.swap(drained_packets_);
  }
  // In a large cluster a receiver's memory has left the cache since its last packet. Each loop follows one more pointer
  // for all the packets, so that their cache misses overlap.
  for (const auto& [member, packet] : drained_packets_) {
    prefetch_bytes(members_[member], sizeof(SimProcess));
    prefetch_bytes(packet.payload.data(), packet.payload.size());
  }
  for (const auto& [member, packet] : drained_packets_) members_[member]->interface_.prefetch_endpoint(packet.target);
  for (const auto& [member, packet] : drained_packets_) members_[member]->interface_.prefetch_handler(packet.target);
  for (auto& [member, packet] : drained_packets_) push_packet(member, std::move(packet));
  drained_packets_.clear();
}

void ProcessGroup::run_window(TimePoint end) {
  if (mailbox_.first_arrival.load(std::memory_order_relaxed) < end) drain_mailbox();
  for (WakeupTree::Wakeup first = wakeups_.get_first(); first.time < end; first = wakeups_.get_first()) {
    members_[first.index]->run_passes(keeps_time_order_ ? first.time + 1ns : end);
  }
}

}  // namespace tierq
