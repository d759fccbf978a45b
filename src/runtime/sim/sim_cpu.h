#pragma once

#include <absl/container/flat_hash_set.h>

#include "runtime/sim/packet.h"

namespace tierq {

// What the work of one process costs on one whole core.
struct CpuCosts {
  Duration per_pass{};    // A wake-up of the event loop.
  Duration per_packet{};  // A system call: each connection that a pass reads, and each that it writes.
  Duration per_frame{};   // Received or sent.
  Duration per_call{};    // The logic around a frame that is sent to a server, with the handling of its reply.
  Duration per_reply{};   // The logic that leads to a frame that is sent to a client.
  Duration per_mib{};     // Received or sent.
};

// The CPU of one simulated process. A pass takes the frames that have arrived, and handles them once their cost has
// elapsed. The cost of what it sends delays the next pass. So a process that falls behind runs longer passes with more
// frames per packet, as a real one does.
class SimCpu {
 public:
  // `core_fraction` is the part of a core that the process has.
  SimCpu(const CpuCosts& costs, double core_fraction) : costs_(costs), core_fraction_(core_fraction) {}

  void charge_time(Duration cost) { unpaid_cost_ += cost; }
  void charge_pass() { charge_time(costs_.per_pass); }

  void charge_frame(EndpointId endpoint, std::size_t size) {
    if (endpoints_.insert(endpoint).second) charge_time(costs_.per_packet);
    charge_time(costs_.per_frame + (costs_.per_mib * static_cast<std::int64_t>(size) / std::int64_t{kMiB}));
  }

  void charge_sent_frame(EndpointId target, std::size_t size) {
    charge_frame(target, size);
    charge_time(is_server_endpoint(target) ? costs_.per_call : costs_.per_reply);
  }

  [[nodiscard]] Duration get_unpaid_duration() const {
    return std::chrono::duration_cast<Duration>(unpaid_cost_ / core_fraction_);
  }

  // Returns how long the work that was charged since the previous call takes.
  Duration take_duration() {
    endpoints_.clear();
    const Duration duration = get_unpaid_duration();
    total_cost_ += std::exchange(unpaid_cost_, {});
    return duration;
  }

  // In the time of a whole core.
  [[nodiscard]] Duration get_total_cost() const { return total_cost_; }

 private:
  CpuCosts costs_;
  double core_fraction_;
  Duration unpaid_cost_{};
  Duration total_cost_{};
  absl::flat_hash_set<EndpointId> endpoints_;
};

}  // namespace tierq
