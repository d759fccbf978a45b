#pragma once

#include <cstddef>
#include <cstdint>

#include "control/placement/price.h"
#include "scheduling/share/messages.h"

// Which members of a claim group a gateway asks for a tenant's tokens. Any choice keeps the limit, because each broker
// has its own claim. Few brokers get large batches and rarely change their claims.
namespace tierq::share {

// With at most this many gateways, each holds its own claims, since there are then no more of them than of brokers.
inline constexpr std::uint32_t kMaxClaimingGatewayCount = kGroupSize;

// A lost broker's claim starts to decay after this time.
inline constexpr Duration kFailoverTime = kHoldDuration + qos::kProfileStep;

struct BrokerPlacement {
  // The brokers that serve the tenant at once. One is enough if the limit has room for the reservation beside that
  // broker's lost claim. Otherwise all members do, so that a loss blocks only a small part of the limit.
  std::uint32_t broker_count = 1;

  // Whether each gateway takes those brokers in turn, which spreads the claim even if one gateway has all the load.
  // The limit share on its way between them is unused, so that needs a burst allowance.
  bool rotates = false;
};

inline BrokerPlacement plan_brokers(const TenantPolicy& policy, const DiskProfile& profile) {
  const double limit = policy.limit.value_or(0);
  const double reservation = policy.reservation * (1 + qos::kReservationMargin);
  const double burst_units = get_burst_units(policy, profile);
  if (limit * to_seconds(qos::kPromiseWindow - kFailoverTime) >= reservation * to_seconds(qos::kPromiseWindow) &&
      (limit * to_seconds(kFailoverTime + qos::kProfileStep)) + burst_units >=
          2 * reservation * to_seconds(kFailoverTime)) {
    return {};
  }
  return {.broker_count = kGroupSize, .rotates = burst_units >= limit * to_seconds(qos::kProfileStep)};
}

// The slot of the first broker that `gateway` asks in its `turn`. The following slots are its successors.
inline std::size_t select_broker_slot(TenantId tenant, BrokerPlacement placement, GatewayId gateway,
                                      std::uint32_t gateway_count, std::uint64_t turn) {
  if (placement.broker_count > 1) return ((mix_bits(gateway) % kGroupSize) + turn) % kGroupSize;
  // One node can answer this many gateways. The counts divide each other, so a step moves few tenants.
  constexpr std::uint32_t kGatewayCountPerNode = 64;
  std::uint32_t node_count = 1;
  while (node_count < kGroupSize && gateway_count > node_count * kGatewayCountPerNode) node_count *= 3;
  // The first `kMajority` members answer the writes of claims, and the last one runs the sequencer.
  return (kMajority + (mix_bits(mix_bits(tenant)) % node_count)) % kGroupSize;
}

}  // namespace tierq::share
