#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "tierq/qos/request.h"

namespace tierq::qos {

// The state of one client's spare level.
struct LoadReport {
  VirtualTime virtual_time = 0;   // The latest start tag that the client admitted.
  bool is_aligned = false;        // A recent `SpareAllocation` has put `virtual_time` on the shared scale.
  VirtualTime next_distance = 0;  // From `virtual_time` to the first waiting tag.
  VirtualTime max_lag = 0;        // The most by which the shared virtual time may lag `virtual_time`.
  float waiting_weight = 0;       // Of the tenants that wait for the window.
  float active_weight = 0;        // Also of those that only have operations in flight.
  Cost backlog{};                 // Of the tenants that wait for the window.
  Cost in_flight{};
  Cost reserved_in_flight{};
  Cost recent_service{};  // Admitted in about the last `kAllocationTime`.
  Cost recent_reserved_service{};
  Cost total_window{};  // This client's estimate of the window for all clients together.
};

// The reply to a `LoadReport`. The peers are all clients but the one that reported.
struct SpareAllocation {
  VirtualTime virtual_time = 0;  // The weighted mean of the next tags that are below the target.
  VirtualTime target = 0;
  Cost peer_deficit{};
  Cost peer_in_flight{};   // The spare work of the peers at which tenants wait.
  Cost other_in_flight{};  // All other work of the peers.
  float peer_weight = 0;   // The sum of `LoadReport::active_weight`.
  float total_waiting_weight = 0;
  Cost total_backlog{};
  Cost total_service{};
  Cost total_reserved_service{};
  Cost total_window{};
  std::uint32_t client_count = 0;
};

// The clients reach the target in this time, at their recent rate of service.
inline constexpr Duration kAllocationTime = std::chrono::milliseconds(400);

// How often a client reports while tenants wait. The coordinator gets at most 5,000 reports per second.
constexpr Duration get_load_interval(std::uint32_t client_count) {
  return std::chrono::microseconds(200) * std::clamp(client_count, 125U, 4096U);
}

// Divides one window of spare work among the clients, so that their virtual times advance together and weights hold
// across them. It sets a target in virtual time. A client's deficit is the service that takes its waiting tenants to
// the target, and its part of the window is its part of all deficits.
//
// The state is soft: a new coordinator continues from the clients' next reports. Any input is accepted.
class SpareCoordinator {
 public:
  // Takes O(n log n) time for n clients.
  SpareAllocation process_report(std::uint64_t client, const LoadReport& report, TimePoint now);

 private:
  struct Client {
    LoadReport report;
    VirtualTime next_tag = 0;
    TimePoint report_time;
  };

  // A client with waiting tenants.
  struct Contender {
    double distance = 0;  // From `virtual_time_` to its next tag.
    double weight = 0;
    std::uint64_t client = 0;
  };

  void record_report(std::uint64_t client, LoadReport report, TimePoint now);
  void set_target(std::uint64_t client, Cost service, SpareAllocation& allocation);

  std::map<std::uint64_t, Client> clients_;
  std::vector<Contender> contenders_;
  VirtualTime virtual_time_ = 0;
};

}  // namespace tierq::qos
