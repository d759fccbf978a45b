#pragma once

#include <oneapi/tbb/spin_mutex.h>

#include <atomic>
#include <vector>

#include "runtime/sim/packet.h"
#include "runtime/sim/payload_pool.h"
#include "runtime/sim/prefetch.h"
#include "runtime/sim/wakeup_tree.h"

namespace tierq {

class SimProcess;

// The processes that one thread runs together. Only `post_packet` may be called while another thread runs the group.
class ProcessGroup {
 public:
  // With `keeps_time_order`, the events of different members run in time order, so that members may share state.
  // Without it, one member runs all its events of a window before the next member starts, which is faster.
  explicit ProcessGroup(bool keeps_time_order) : keeps_time_order_(keeps_time_order) {}

  // Returns the `member` argument of the other methods.
  std::uint32_t add_member(SimProcess& process);

  void set_wakeup(std::uint32_t member, TimePoint time) { wakeups_.set_time(member, time); }

  // From another group. `packet` must not arrive within a window that is running.
  void post_packet(std::uint32_t member, Packet&& packet);

  // From this group.
  void push_packet(std::uint32_t member, Packet&& packet);

  [[nodiscard]] TimePoint get_next_event_time() const {
    return std::min(wakeups_.get_first().time, mailbox_.first_arrival.load(std::memory_order_relaxed));
  }

  PayloadPool& get_payload_pool() { return payload_pool_; }

  // Runs the events before `end`.
  void run_window(TimePoint end);

 private:
  struct PostedPacket {
    std::uint32_t member;
    Packet packet;
  };

  struct alignas(kCacheLineSize) Mailbox {
    tbb::spin_mutex mutex;
    std::atomic<TimePoint> first_arrival = kNever;
    std::vector<PostedPacket> packets;
  };

  void drain_mailbox();
  void prefetch_due_members(TimePoint end);

  Mailbox mailbox_;
  bool keeps_time_order_;
  std::vector<SimProcess*> members_;
  WakeupTree wakeups_;
  std::vector<PostedPacket> drained_packets_;
  std::vector<SimProcess*> due_members_;
  PayloadPool payload_pool_;
};

}  // namespace tierq
