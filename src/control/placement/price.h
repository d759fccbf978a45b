#pragma once

#include "base/layout.h"
#include "control/placement/cluster_map.h"
#include "control/placement/tenant.h"

// The published price function. A price is nominal disk time; `to_io_units` converts it.
namespace tierq {

inline Cost get_read_price(const DiskProfile& profile, const Layout& layout, std::uint32_t stripe) {
  return profile.get_io_cost(layout.get_modeled_shard_size(stripe)) *
         static_cast<int>(layout.get_required_shard_count());
}

// A part of a stripe costs only the data shards that hold it.
inline Cost get_slice_price(const DiskProfile& profile, const Layout& layout, std::uint32_t stripe, ByteRange slice) {
  return profile.get_io_cost(layout.get_modeled_shard_size(stripe)) *
         static_cast<int>(layout.find_shards(stripe, slice).count);
}

inline Cost get_write_price(const DiskProfile& profile, const Layout& layout, std::uint32_t stripe) {
  return profile.get_io_cost(layout.get_modeled_shard_size(stripe)) * static_cast<int>(layout.get_shard_count());
}

// The price of an operation on version records alone: a delete, a head or a read of a missing key.
inline Cost get_metadata_price(const DiskProfile& profile) { return profile.get_unit_cost(); }

// The price of writing one full stripe. Only a listing can cost more, and no burst allowance is smaller.
inline Cost get_max_stripe_price(const DiskProfile& profile) {
  return get_write_price(profile, Layout::for_size(kStripeSize), 0);
}

// The price of one page of a listing, which asks every node. A page that costs more than a tenant's burst allowance
// raises that allowance to its own price.
inline Cost get_list_price(const DiskProfile& profile, std::size_t node_count) {
  constexpr std::int64_t kNodesPerUnit = 12;
  const Cost price = get_metadata_price(profile) * static_cast<std::int64_t>(node_count) / kNodesPerUnit;
  return std::max(price, get_metadata_price(profile));
}

inline Cost get_list_price(const ClusterMap& map) {
  return get_list_price(map.disk_profile,
                        std::ranges::count_if(map.nodes, [](const NodeInfo& node) { return !node.address.empty(); }));
}

inline double to_io_units(const DiskProfile& profile, Cost cost) {
  return to_seconds(cost) / to_seconds(profile.get_unit_cost());
}

// The burst allowance of `policy` in I/O units, or zero if it has no limit.
inline double get_burst_units(const TenantPolicy& policy, const DiskProfile& profile) {
  if (!policy.limit) return 0;
  return std::max(*policy.limit * to_seconds(policy.burst), to_io_units(profile, get_max_stripe_price(profile)));
}

}  // namespace tierq
