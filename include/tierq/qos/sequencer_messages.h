#pragma once

#include <optional>
#include <vector>

#include "tierq/qos/class_scheduler.h"
#include "tierq/qos/fair_queue.h"
#include "tierq/qos/load_meter.h"

// What a client and a sequencer exchange. A flow is one tenant's requests at one client. Every field is a current value
// or a total since the session began, and a flow is repeated until it is acknowledged, so messages may be lost,
// repeated or reordered.
namespace tierq::qos {

using ClientId = std::uint64_t;

// A flow that only waits is reported this often, so that it stays active and learns its share.
inline constexpr Duration kRefreshInterval = std::chrono::seconds(1);

// Prices of admitted requests, less refunds.
struct Service {
  Cost total{};
  Cost reserved{};  // The part of `total` that was admitted under the reservation.
};

// Modulo 2^32.
struct GrantCounts {
  std::uint32_t total = 0;
  std::uint32_t reserved = 0;
};

struct FlowPolicy {
  TenantRates rates;
  std::uint64_t version = 0;  // Orders the clients' copies of `rates`.
  float share = 0;            // The client's fallback share of the tenant.

  // When the tenant's entitlement covers its next request, as far as the client knows. A new sequencer starts there.
  Duration release_delay{};
  bool has_history = false;  // The flow has had grants in an earlier session.
  std::vector<ClassRates> classes;
};

// One traffic class's part of a `FlowReport`.
struct ClassReport {
  std::uint16_t waiting_count = 0;
  Cost mean_waiting_price{};
  GrantCounts received;
  Cost service{};
};

// One traffic class's part of a `FlowGrant`.
struct ClassGrant {
  GrantCounts granted;
  bool has_priority = false;  // Of the latest grant.
  bool is_at_limit = false;
};

// How much longer a flow's requests can wait for their releases and still finish.
struct WaitingSlack {
  Duration next{};  // The least among the requests that the next few grants release.
  Duration last{};  // Of the newest request.
};

struct FlowReport {
  TenantId tenant = 0;
  std::uint16_t waiting_count = 0;
  Cost mean_waiting_price{};
  Cost largest_price{};
  GrantCounts received;
  Service service;
  std::optional<FlowPolicy> policy;  // Until the sequencer has acknowledged it.
  Cost in_flight{};

  // Replaces the granted share while no sequencer hears all clients. Zero for an idle flow.
  std::optional<float> active_share;
  Cost first_waiting_price{};                     // Zero if unknown.
  std::optional<Duration> first_waiting_timeout;  // Until that request's client gives up, if within a window.
  std::vector<ClassReport> classes;   // By `ClassIndex`. Empty if all its requests are of the default class.
  std::optional<WaitingSlack> slack;  // Only if its next request is about to expire.
};

struct FlowGrant {
  TenantId tenant = 0;
  GrantCounts granted;  // Each grant releases one request.
  Service service;      // As last reported. The tokens below are net of it.
  float share = 0;      // Of the tenant's rates, which the client uses while the sequencer is silent.

  bool is_backlogged = false;  // Requests of the tenant still wait, at any client.

  // The flow's part of the tenant's tokens in nanoseconds, or negative if the client has to ask before it admits.
  float overdraft_tokens = 0;
  float limit_tokens = 0;  // Zero if the tenant's waiting work claims all tokens, and negative only if there are none.

  float ideal_backlog = 0;  // Of the tenant before these grants, in nanoseconds.

  // When the granted requests are due, if a window would end short without them.
  std::optional<Duration> deadline;

  std::vector<ClassGrant> classes;  // As in `FlowReport`.
  std::uint32_t waiting_count = 0;  // Of the tenant, over all clients.
};

// The tenants that wait for the virtual time of one or more sequencers.
struct Backlog {
  double weight = 0;
  VirtualTime virtual_time = 0;       // The earliest of the sequencers.
  VirtualTime next_virtual_time = 0;  // The earliest that a tenant waits for.

  void merge(const Backlog& other) {
    if (!(other.weight > 0)) return;
    if (weight == 0 || get_distance(other.virtual_time, virtual_time) < 0) virtual_time = other.virtual_time;
    if (weight == 0 || get_distance(other.next_virtual_time, next_virtual_time) < 0) {
      next_virtual_time = other.next_virtual_time;
    }
    weight += other.weight;
  }
};

// What every client knows of the cluster.
struct ClusterLoad {
  std::uint32_t disk_count = 1;
  std::uint32_t client_count = 1;  // Of the live clients, whether or not a sequencer hears them.
  std::uint32_t sequencer_count = 1;
  TierAmounts reservations{};  // In disks.
  double filled_fraction = 1;  // The part of `disk_count` that holds data.

  // `relative_speed` is that of the disks. `reconstruction_load` is in disks.
  [[nodiscard]] Shedding plan_rates(double relative_speed, double reconstruction_load) const {
    const double capacity = subtract_reconstruction(relative_speed * disk_count, reconstruction_load);
    return plan_shedding(reservations, lacks_filled_disks(reservations, capacity, filled_fraction)
                                           ? capacity * filled_fraction
                                           : capacity);
  }
};

struct SequencerReport {
  ClientId client = 0;
  std::uint64_t session_start = 0;  // The sequence of the session's first report.
  std::uint64_t sequence = 0;
  std::uint64_t acknowledged_sequence = 0;  // Of the latest reply that the client has received in this session, or 0.
  Duration timeout{};                       // After this, the client counts as unheard unless it has reported again.

  ClusterLoad cluster;
  Cost in_flight{};  // Of all tenants, those of other sequencers included.
  ReceiptTotals receipts;
  Backlog other_sequencers;
  std::vector<FlowReport> flows;
  std::uint32_t resuming_count = 0;  // This sequencer's part of the released requests that wait again.
};

struct SequencerReply {
  std::uint64_t sequence = 0;
  bool is_session_known = true;  // If not, the other fields are empty, and the client starts a new session.

  // Tenants wait for the window, so only those under their reservations may be admitted without a grant.
  bool is_congested = false;

  Cost window{};          // The client's part.
  Duration poll_delay{};  // No request that is waiting now gets a grant earlier.

  Backlog backlog;
  std::optional<double> virtual_rate;  // Virtual time per nanosecond, if the window has lately been full.
  std::vector<FlowGrant> flows;
  bool lacks_clients = false;  // The sequencer grants only the shares of the clients that it hears.

  // The client's waiting requests less the clients' mean. Added to equal parts of a bound, it leaves each client an
  // equal part of the free space.
  std::int32_t excess_waiting_count = 0;

  float reconstruction_load = 0;  // As `LoadMeter::get_reconstruction_load`, of all clients.
};

// A client's demand for a tenant is the part of the reservation that it could use, in units of 1 / `kFullDemand`.
inline constexpr std::uint16_t kFullDemand = 0xffff;

struct TenantDemand {
  TenantId tenant = 0;
  std::uint16_t demand = kFullDemand;

  // Sums over the clients that list the tenant, this one included.
  std::uint32_t client_count = 0;
  std::uint32_t total_demand = 0;
};

}  // namespace tierq::qos
