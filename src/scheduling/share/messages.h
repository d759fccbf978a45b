#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/random.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"
#include "tierq/qos/limit_bucket.h"
#include "tierq/qos/sequencer_messages.h"
#include "tierq/qos/spare_coordinator.h"
#include "tierq/qos/spare_ledger.h"
#include "tierq/qos/token_pool.h"

// The two protocols of docs/shares.md: token pools, which pace a tenant, and quota claims, which bound it.
namespace tierq::share {

using qos::Quota;
using qos::QuotaClaim;

// Drawn at random by each gateway process.
using GatewayId = std::uint64_t;

// The most gateway processes that a node tracks for one tenant or group, those that ended recently included.
inline constexpr std::size_t kMaxGatewayCount = 4096;

// No rate (in nanoseconds per second) or cost in a message exceeds this, so sums over gateways cannot overflow.
inline constexpr std::int64_t kMaxAmount = std::int64_t{1} << 50U;

// A gateway reports a tenant this often while it has requests, unless they run on credit.
inline constexpr Duration kReportInterval = 500ms;

// The time constant of a gateway's estimate of its arrival rate.
inline constexpr double kDemandSeconds = 1;

// A gateway may use its claims for this long after it sent a write that a majority acknowledged.
inline constexpr Duration kLeaseDuration = 1250ms;

// The replies to one write must all arrive within this time.
inline constexpr Duration kRoundTimeout = 400ms;

// An arbiter counts claims in full for this long after a write. The last term covers clock drift.
inline constexpr Duration kHoldDuration = kLeaseDuration + 50ms;

// After this, a claim affects no window, even for a read that started `kRoundTimeout` ago.
inline constexpr Duration kClaimLifetime = kHoldDuration + kRoundTimeout + qos::kLimitWindow;

// The shortest wait before a refused attempt is repeated.
inline constexpr Duration kRetryDelay = 10ms;

inline constexpr std::size_t kMajority = (kGroupSize / 2) + 1;

// The least time between two of a gateway's messages to one group. It bounds their rate whatever the number of tenants.
inline Duration get_urgent_interval(const ClusterMap& map) {
  return std::clamp<Duration>(map.disk_profile.io_time / 2, 2ms, 10ms);
}

// Tenants are spread over a few placement groups, so that a gateway's messages carry many tenants each. Quota claims
// cost more messages per group than token pools do. The number of placement groups never changes.
inline std::vector<GroupId> select_groups(const ClusterMap& map, std::size_t divisor, std::size_t max_count) {
  std::vector<GroupId> groups(std::clamp<std::size_t>(map.groups.size() / divisor, 1, max_count));
  for (std::size_t index = 0; index < groups.size(); ++index) {
    groups[index] = static_cast<GroupId>(index * (map.groups.size() / groups.size()));
  }
  return groups;
}
inline std::vector<GroupId> select_pool_groups(const ClusterMap& map) { return select_groups(map, 4096, 32); }
inline std::vector<GroupId> select_quota_groups(const ClusterMap& map) { return select_groups(map, 8192, 16); }

// The index of the group that has a tenant's sequencer and its claims.
inline std::size_t get_shard_index(TenantId tenant, std::size_t group_count) { return mix_bits(tenant) % group_count; }

// Answered by the node's sequencer for `group`. Without a report it only shows that the node answers.
struct ReportFlows {
  static constexpr MessageType kType = MessageType::kReportFlows;
  using Reply = qos::SequencerReply;

  GroupId group = 0;
  std::optional<qos::SequencerReport> report;
};

// The indexes of a tenant's two pools.
inline constexpr std::size_t kReservationPool = 0;
inline constexpr std::size_t kSparePool = 1;  // The part of the limit above the reservation.
inline constexpr std::size_t kPoolCount = 2;

struct TokenRequest {
  qos::PoolConfig config;

  // All tokens that the gateway has taken since it started, less those returned. The owner settles the difference from
  // its own count, so a lost or repeated message neither creates nor destroys tokens.
  std::uint64_t received_nanoseconds = 0;  // Modulo 2^64.

  // What is left of the latest `TokenGrant::debt`, for a new owner.
  Duration debt{};

  Cost required{};
  Cost desired{};
  Cost late_amount{};  // The spent part of `received_nanoseconds` that an unanswered request has already carried.
};

struct TenantDemand {
  TenantId tenant = 0;
  bool is_new_owner = false;  // The gateway's latest grant came from another node.
  qos::Rate demand;
  Cost largest_cost{};
  std::array<std::optional<TokenRequest>, kPoolCount> requests;
  qos::Rate arrival_rate;  // `demand` without the backlog.
  qos::Rate reservation;   // Without any margin.
  bool has_limit = false;
  std::optional<qos::SpareReport> spare;
};

// What the other gateways last reported for a tenant.
struct PeerSummary {
  std::uint32_t gateway_count = 0;
  qos::Rate demand;
  Cost largest_cost{};
  qos::Rate arrival_rate;
  qos::Rate token_rate;  // Of both pools and all gateways, this one included.
};

// A gateway's part of the demand, in (0, 1]. The constant term keeps an idle gateway's part positive.
inline double get_demand_fraction(qos::Rate demand, const PeerSummary& peers) {
  const auto own = static_cast<double>(demand.nanoseconds_per_second);
  return (own + 1) / (own + static_cast<double>(peers.demand.nanoseconds_per_second) + peers.gateway_count + 1);
}

struct TenantGrant {
  PeerSummary peers;
  std::array<qos::TokenGrant, kPoolCount> grants;
  std::optional<qos::SpareReply> spare;
};

struct ReportDemand {
  static constexpr MessageType kType = MessageType::kReportDemand;
  struct Reply {
    std::vector<TenantGrant> tenants;  // In the order of the request.
  };

  GatewayId gateway = 0;
  std::uint64_t sequence = 0;
  Duration jitter{};  // See `qos::LedgerConfig`.
  std::vector<TenantDemand> tenants;
};

// Served by the owner of the first pool group.
struct ReportLoad {
  static constexpr MessageType kType = MessageType::kReportLoad;
  using Reply = qos::SpareAllocation;

  GatewayId gateway = 0;
  qos::LoadReport load;
};

// An arbiter answers only if `epoch` equals its own epoch of the group.
struct QuotaHeader {
  GroupId group = 0;
  Epoch epoch = 0;
  GatewayId gateway = 0;
};

struct TenantClaim {
  TenantId tenant = 0;
  std::uint64_t sequence = 0;  // A gateway numbers the changes of its claims, from 1.
  QuotaClaim claim;
};

// Every claim of one gateway that changed after `base_sequence`, up to `sequence`.
struct ClaimChanges {
  std::uint64_t base_sequence = 0;
  std::uint64_t sequence = 0;
  std::vector<TenantClaim> claims;
};

// The other gateways' claims on one tenant at one arbiter.
struct ClaimTotal {
  Quota quota = 0;           // Counts expired claims in full.
  std::uint64_t digest = 0;  // Of their gateways and sequences.

  friend bool operator==(const ClaimTotal&, const ClaimTotal&) = default;
};

struct GatewayClaims {
  GatewayId gateway = 0;
  std::uint64_t sequence = 0;
  Duration remaining_hold{};  // Negative once the lease has expired.
  std::vector<TenantClaim> claims;
};

using ClaimList = std::vector<GatewayClaims>;  // By ascending id.

// Stores changes, renews the lease on all of a gateway's claims, and then reads the other gateways' claims on
// `tenants`. The reply is sent once the changes are durable. Has no effect on an arbiter that lacks earlier changes.
struct WriteClaims {
  static constexpr MessageType kType = MessageType::kWriteClaims;
  struct Reply {
    std::uint64_t sequence = 0;        // The arbiter holds all changes up to this one.
    std::uint32_t gateway_count = 0;   // Of the gateways whose claims count in full, the sender included.
    std::uint64_t policy_version = 0;  // The highest of those gateways.
    bool has_expired_claims = false;
    std::vector<ClaimTotal> totals;  // In the order of `tenants`.
    ClaimList peers;                 // With `list_peers`: every other gateway.
  };

  QuotaHeader header;
  ClaimChanges changes;
  std::vector<TenantId> tenants;
  bool list_peers = false;
  std::uint64_t policy_version = 0;  // Of the sender's tenant table.
};

// Sent by an arbiter that catches up. Returns one page of the gateways whose ids exceed `header.gateway`.
struct CopyClaims {
  static constexpr MessageType kType = MessageType::kCopyClaims;
  struct Reply {
    bool is_voting = false;  // If not, the claims are from storage, which may have been rolled back.
    ClaimList gateways;      // Empty after the last page.
  };

  QuotaHeader header;
};

}  // namespace tierq::share
