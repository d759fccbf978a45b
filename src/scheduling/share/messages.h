#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/random.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"
#include "scheduling/share/limit_accounts.h"
#include "tierq/qos/limit_bucket.h"
#include "tierq/qos/sequencer_messages.h"

// The two protocols of docs/developers/scheduling.md: reports to the sequencers, which order and pace the tenants,
// and limit share claims, which bound it.
namespace tierq::share {

using qos::LimitClaim;
using qos::LimitShare;

// Drawn at random by each gateway process.
using GatewayId = std::uint64_t;

// A broker holds claims under an id like a gateway's, which is odd.
inline constexpr GatewayId kBrokerIdPrefix = GatewayId{0xFFFF} << 48U;
inline GatewayId make_broker_id(std::uint64_t random_bits) { return kBrokerIdPrefix | (random_bits << 1U); }
inline bool is_broker_id(GatewayId id) { return id >= kBrokerIdPrefix && id % 2 == 0; }

// The most gateway processes that a node tracks for one tenant or group, those that ended recently included.
inline constexpr std::size_t kMaxGatewayCount = 4096;

// A gateway may use its claims for this long after it sent a write that a majority acknowledged.
inline constexpr Duration kLeaseDuration = 1250ms;

// The interval of a gateway's renewals, and of a node's maintenance.
inline constexpr Duration kRenewalInterval = 250ms;

// The replies to one write must all arrive within this time.
inline constexpr Duration kRoundTimeout = 400ms;

// A broker asks for a longer lease while round trips are long, up to `get_max_lease`. Its rounds may take as long.
inline constexpr Duration kMaxLeaseDuration = 8s;

// An arbiter counts claims in full for this long after a write. The last term covers clock drift.
constexpr Duration get_hold_duration(Duration lease) { return lease + (lease / 25); }
inline constexpr Duration kHoldDuration = get_hold_duration(kLeaseDuration);

// After this, a claim affects no window. A read whose start it outlived ends earlier, because a round is shorter than
// a window.
inline constexpr Duration kClaimLifetime = kHoldDuration + kRoundTimeout + qos::kPromiseWindow;
static_assert(kMaxLeaseDuration < qos::kPromiseWindow);

// The shortest wait before a refused attempt is repeated.
inline constexpr Duration kRetryDelay = 10ms;

inline constexpr std::size_t kMajority = (kGroupSize / 2) + 1;

// The least time between two of a gateway's messages to one group. It bounds their rate whatever the number of tenants.
inline Duration get_urgent_interval(const ClusterMap& map) {
  return std::clamp<Duration>(map.disk_profile.io_time / 2, 2ms, 10ms);
}

inline constexpr std::size_t kGroupCountPerClaimGroup = 8192;

// Tenants are spread over a few placement groups, about one per 700 disks, so that a gateway's messages carry many
// tenants each. They are among the initial groups, so a split changes none.
inline std::vector<GroupId> select_claim_groups(const ClusterMap& map) {
  std::vector<GroupId> groups(std::clamp<std::size_t>(map.get_initial_group_count() / kGroupCountPerClaimGroup, 1, 16));
  for (std::size_t index = 0; index < groups.size(); ++index) {
    groups[index] = static_cast<GroupId>(index * (map.get_initial_group_count() / groups.size()));
  }
  return groups;
}

// Members that have lost their claims must wait for the longest lease, so a cluster with one claim group allows no
// longer one: it restarts within seconds. The result never changes.
inline Duration get_max_lease(const ClusterMap& map) {
  return select_claim_groups(map).size() > 1 ? kMaxLeaseDuration : kLeaseDuration;
}

// The index of the group that has a tenant's sequencer and its claims.
inline std::size_t get_shard_index(TenantId account, std::size_t group_count) {
  return mix_bits(get_limit_account_tenant(account)) % group_count;
}

// Answered by the node's sequencer for `group`. Without a report it only shows that the node answers.
struct ReportFlows {
  static constexpr MessageType kType = MessageType::kReportFlows;
  using Reply = qos::SequencerReply;

  GroupId group = 0;
  std::optional<qos::SequencerReport> report;
};

// An arbiter answers only if `epoch` equals its own epoch of the group.
struct ClaimHeader {
  GroupId group = 0;
  Epoch epoch = 0;
  GatewayId gateway = 0;
};

struct TenantClaim {
  TenantId tenant = 0;
  std::uint64_t sequence = 0;  // A gateway numbers the changes of its claims, from 1.
  LimitClaim claim;
};

// Every claim of one gateway that changed after `base_sequence`, up to `sequence`.
struct ClaimChanges {
  std::uint64_t base_sequence = 0;
  std::uint64_t sequence = 0;
  std::vector<TenantClaim> claims;
};

// The other gateways' claims on one tenant at one arbiter.
struct ClaimTotal {
  LimitShare limit_share = 0;  // Counts expired claims in full.
  std::uint64_t digest = 0;    // Of their gateways and sequences.

  friend bool operator==(const ClaimTotal&, const ClaimTotal&) = default;
};

struct GatewayClaims {
  GatewayId gateway = 0;
  std::uint64_t sequence = 0;
  Duration remaining_hold{};  // Negative once the lease has expired.
  std::vector<TenantClaim> claims;
};

using ClaimList = std::vector<GatewayClaims>;  // By ascending id.

// A limit that was raised less than a window ago.
struct LimitRaise {
  TenantId tenant = 0;
  double rate_units = 0;      // The integral of the limit over the window that ends now.
  Duration remaining_time{};  // Until the new limit covers a whole window.
};

// Stores changes, renews the lease on all of a gateway's claims, and then reads the other gateways' claims on
// `tenants`. The reply is sent once the changes are durable. Has no effect on an arbiter that lacks earlier changes.
struct WriteClaims {
  static constexpr MessageType kType = MessageType::kWriteClaims;
  struct Reply {
    std::uint64_t sequence = 0;        // The arbiter holds all changes up to this one.
    std::uint32_t gateway_count = 0;   // Of the gateways that hold a lease, the sender included, without brokers.
    std::uint64_t policy_version = 0;  // The highest of those gateways.
    bool has_expired_claims = false;
    std::vector<ClaimTotal> totals;  // In the order of `tenants`.
    ClaimList peers;                 // With `list_peers`: the others that have a claim on `tenants`.

    // For each of `active_tenants`, the gateways that list it. No value unless all of `gateway_count` have a list.
    std::optional<std::vector<std::uint32_t>> active_gateway_counts;

    std::uint64_t member_policy_version = 0;   // Of the member's own copy of the tenant table.
    std::vector<LimitRaise> raises;            // With `list_raises`.
    std::optional<Duration> member_time;       // The member's monotonic clock when the request arrived.
    bool is_late = false;                      // The request passed `member_deadline`. Only `member_time` is set.
    bool has_full_raise_history = false;       // As `RaiseTracker::has_full_history`.
    std::vector<LimitClaim> total_claims;      // The sums of all bounds behind `totals`. Empty from version 0.6.0.
    std::optional<Duration> history_duration;  // As `RateLimitArbiter::get_history_duration`.
    bool lacks_lease = false;                  // Of the membership. See `get_read_reply_count`.
    std::vector<TenantId> contended_tenants;   // With `list_contended`: the sender's that have another claim too.

    // With `active_gateway_counts`: the sum of those gateways' demands.
    std::vector<std::uint32_t> active_demand_totals;
  };

  ClaimHeader header;
  ClaimChanges changes;
  std::vector<TenantId> tenants;
  bool list_peers = false;
  std::uint64_t policy_version = 0;  // Of the sender's tenant table.

  // Those of `qos::SequencerClient::list_demands`. No value leaves the sender's previous list until it expires.
  std::optional<std::vector<TenantId>> active_tenants;

  bool list_raises = false;

  // The sender's estimate of the member's clock at the end of the round. A request that arrives later has no effect,
  // because it would renew the lease of a gateway that may have died since.
  std::optional<Duration> member_deadline;

  bool list_contended = false;
  Duration lease{};  // Only a broker may ask for more than `kLeaseDuration`.

  // For each of `active_tenants`. A missing one is `qos::kFullDemand`.
  std::vector<std::uint16_t> active_demands;
};

// A lease that stays valid across its renewals if they take `round_trip_time`.
inline Duration compute_lease(Duration round_trip_time, Duration max_lease) {
  return std::clamp((2 * kRenewalInterval) + (3 * std::min(round_trip_time, max_lease)), kLeaseDuration, max_lease);
}

// One tenant's tokens in one session of a gateway with a broker. The totals count from the start of the session, so a
// lost or repeated message changes nothing.
struct TokenFlow {
  TenantId tenant = 0;
  Cost spent_total{};  // On replies, sent or not. It exceeds the grants by what an expired session has left uncounted.
  Cost sent_total{};   // The part of `spent_total` whose replies have been sent.
  Cost returned_total{};  // Will never be spent.
  Duration sent_age{};    // Of the latest of those replies.

  // The totals of grants that the gateway asks for, in ascending order. A part of the first serves no request. The
  // broker queues a demand for the second, and grants up to the third only if it has plenty.
  Cost first_total{};
  Cost required_total{};
  Cost prefetch_total{};
  bool has_waiting_reply = false;  // If not, the demand is for requests that are still running.
  bool is_under_limit = false;     // By the sequencer. If not, the broker keeps no headroom.

  // Of the gateway's policy, or 0. A broker with an older tenant table lowers its own to these.
  double limit = 0;
  Duration burst{};
};

struct TokenGrant {
  Cost granted_total{};
  bool is_exhausted = false;  // The broker's claim has lately not fitted into the limit.
};

// Settles and acquires tokens, and renews the lease on all tokens of the session.
struct ExchangeTokens {
  static constexpr MessageType kType = MessageType::kExchangeTokens;
  struct Reply {
    std::uint64_t incarnation = 0;   // Of the broker's state of the session. 0 if it has lost the requested one.
    std::vector<TokenGrant> grants;  // In the order of `flows`.
    Duration lease{};                // From the arrival of the request. Zero if the broker has none itself.
    Duration wait{};                 // For how long the broker has held the request.
    bool is_unavailable = false;     // The broker cannot change its claims, or its tenant table is stale.
  };

  GroupId group = 0;
  std::uint64_t session = 0;         // Drawn at random. With 0, the empty reply only shows that the node answers.
  std::uint64_t incarnation = 0;     // From the session's first reply, or 0 before it.
  std::uint64_t sequence = 0;        // A later request has all that an unanswered one had.
  std::uint64_t policy_version = 0;  // Of the sender's tenant table.
  Duration max_wait{};               // The broker holds the request while it has a queued demand and no new grant.
  Duration round_trip_time{};        // The gateway's estimate. It sets the length of the lease.
  std::vector<TokenFlow> flows;      // Those with an unacknowledged change or an unmet demand.
};

// Sent by an arbiter that catches up. Returns one page of the gateways whose ids exceed `header.gateway`.
struct CopyClaims {
  static constexpr MessageType kType = MessageType::kCopyClaims;
  struct Reply {
    bool is_voting = false;                    // If not, the claims are from storage, which may have been rolled back.
    ClaimList gateways;                        // Empty after the last page.
    std::optional<Duration> history_duration;  // As `RateLimitArbiter::get_history_duration`.
    bool has_table = true;                     // False from a member that neither votes nor has stored claims.
  };

  ClaimHeader header;
};

}  // namespace tierq::share
