#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "scheduling/share/messages.h"

namespace tierq::share {

// The tenants that each gateway has lately listed as active. The lists expire before the gateways' leases do.
class ActivityTable {
 public:
  // Replaces the list of `gateway`, and returns `WriteClaims::Reply::active_gateway_counts`. `gateway_count` is the
  // number of leases.
  std::optional<std::vector<std::uint32_t>> exchange_list(GatewayId gateway, const std::vector<TenantId>& tenants,
                                                          std::uint32_t gateway_count, TimePoint now);

  void expire_lists(TimePoint now);

 private:
  struct List {
    TimePoint expiry;
    std::vector<TenantId> tenants;
  };

  void subtract_list(const List& list);

  std::map<GatewayId, List> lists_;
  TimePoint next_expiry_ = TimePoint::min();                     // No list expires earlier.
  absl::flat_hash_map<TenantId, std::uint32_t> gateway_counts_;  // Over `lists_`. Never iterated.
};

}  // namespace tierq::share
