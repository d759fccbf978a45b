#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <utility>
#include <vector>

#include "scheduling/share/messages.h"

namespace tierq::share {

// The tenants that each gateway has lately listed as active. The lists expire before the gateways' leases do.
class ActivityTable {
 public:
  // Replaces the sender's list if `request` has one, and adds the sums to `reply`, whose `gateway_count` is set.
  void exchange_list(const WriteClaims& request, WriteClaims::Reply& reply, TimePoint now);

  void expire_lists(TimePoint now);

 private:
  struct List {
    TimePoint expiry;
    std::vector<std::pair<TenantId, std::uint16_t>> demands;
  };

  struct Sums {
    std::uint32_t gateway_count = 0;
    std::uint32_t demand = 0;
  };

  void subtract_list(const List& list);

  std::map<GatewayId, List> lists_;
  TimePoint next_expiry_ = TimePoint::min();  // No list expires earlier.
  absl::flat_hash_map<TenantId, Sums> sums_;  // Over `lists_`. Never iterated.
};

}  // namespace tierq::share
