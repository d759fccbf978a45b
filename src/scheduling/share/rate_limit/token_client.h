#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "scheduling/share/rate_limit/broker_link.h"
#include "scheduling/share/rate_limit/broker_placement.h"

namespace tierq::share {

// A gateway's tokens. It selects each tenant's broker, fails over to the next one, and sizes the prefetch.
class TokenClient {
 public:
  // `maps` holds a map with groups, and outlives this object. `on_grant` runs when a waiting reply has its tokens.
  TokenClient(GatewayId gateway, MapClient& maps, std::function<void(TenantId)> on_grant);

  // Returns the tenant's unspent tokens, because they were counted against the previous limit.
  void set_tenant(TenantId tenant, BrokerPlacement brokers);

  // A removed tenant's replies are no longer reported.
  void remove_tenant(TenantId tenant);

  void set_policy_version(std::uint64_t version) { policy_version_ = version; }
  void set_gateway_count(std::uint32_t count) { gateway_count_ = count; }

  // Ignores `demand.prefetch_price`. Under the limit, that follows from the recent spending.
  void set_demand(TenantId tenant, TokenDemand demand);

  // The tokens count at the broker until `record_sent`.
  [[nodiscard]] bool try_spend(TenantId tenant, Cost price);
  void record_sent(TenantId tenant, Cost price);

  [[nodiscard]] bool is_exhausted(TenantId tenant) const;

  // Whether replies of the tenant's claim group wait, and no broker has given a lease for `kRoundTimeout`. More work
  // would then only lengthen the delays that are the likely cause.
  [[nodiscard]] bool is_stalled(TenantId tenant) const;

  // At the recent rate.
  [[nodiscard]] Cost estimate_spending(TenantId tenant, Duration duration) const;

 private:
  struct Entry {
    BrokerPlacement brokers;
    BrokerLink* link = nullptr;  // Has the demand.
    double spending_rate = 0;    // A moving average at `spend_time`, in nanoseconds of price per second.
    TimePoint spend_time = TimePoint::min();
    std::uint64_t turn = 0;  // See `BrokerPlacement::rotates`.
    TimePoint turn_start = TimePoint::min();

    [[nodiscard]] double get_spending_rate(TimePoint now) const;
  };

  struct ClaimGroup {
    GroupId id = 0;
    std::array<std::unique_ptr<BrokerLink>, kGroupSize> links;  // By slot, from their first use on.
    TimePoint refusal_start;                                    // Of the calls of `try_spend` that have found no lease.
    TimePoint refusal_time = TimePoint::min();                  // Of the latest call.
  };

  ClaimGroup& get_group(TenantId tenant) { return groups_[get_shard_index(tenant, groups_.size())]; }
  BrokerLink& select_link(TenantId tenant, Entry& entry, TimePoint now);

  GatewayId gateway_;
  MapClient& maps_;
  Runtime& runtime_;
  Cost stripe_price_;
  std::uint64_t policy_version_ = 0;
  std::uint32_t gateway_count_ = 0;
  BrokerLink::Hooks hooks_;
  std::vector<ClaimGroup> groups_;
  absl::flat_hash_map<TenantId, Entry> entries_;
};

}  // namespace tierq::share
