#include "runtime/sim/process_group.h"

#include <ranges>

#include "runtime/sim/sim_process.h"

namespace tierq {
namespace {

// Of one member. Its inbox is a heap, so these include its earliest packets.
constexpr std::ptrdiff_t kMaxPrefetchedPacketCount = 31;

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
  for (const auto& [member, packet] : drained_packets_) prefetch_bytes(members_[member], sizeof(SimProcess));
  for (auto& [member, packet] : drained_packets_) push_packet(member, std::move(packet));
  drained_packets_.clear();
}

// In a large cluster a member's memory has left the cache since its last event. Each loop follows one more pointer for
// all the packets of the window, so that their cache misses overlap.
void ProcessGroup::prefetch_due_members(TimePoint end) {
  due_members_.clear();
  for (std::uint32_t member = 0; member < members_.size(); ++member) {
    if (wakeups_.get_time(member) < end)
      prefetch_bytes(due_members_.emplace_back(members_[member]), sizeof(SimProcess));
  }
  const auto visit_due_packets = [&](auto visitor) {
    for (const SimProcess* process : due_members_) {
      for (const Packet& packet : process->inbox_.get_packets() | std::views::take(kMaxPrefetchedPacketCount)) {
        if (packet.arrival < end) visitor(process->interface_, packet);
      }
    }
  };
  visit_due_packets([](const NetworkInterface& interface, const Packet& packet) {
    prefetch_bytes(packet.payload.data(), packet.payload.size());
    interface.prefetch_endpoint(packet.target);
  });
  visit_due_packets(
      [](const NetworkInterface& interface, const Packet& packet) { interface.prefetch_handler(packet.target); });
}

void ProcessGroup::run_window(TimePoint end) {
  if (mailbox_.first_arrival.load(std::memory_order_relaxed) < end) drain_mailbox();
  if (!keeps_time_order_ && wakeups_.get_first().time < end) prefetch_due_members(end);
  for (WakeupTree::Wakeup first = wakeups_.get_first(); first.time < end; first = wakeups_.get_first()) {
    members_[first.index]->run_passes(keeps_time_order_ ? first.time + 1ns : end);
  }
}

}  // namespace tierq
