#include "bench/run/cold_sample.h"

#include "bench/load/key_names.h"
#include "bench/run/fault_state.h"
#include "runtime/storage_keys.h"
#include "storage/store/key_location.h"

namespace tierq::bench {

ColdSample choose_cold_sample(const scenario::Scenario& scenario, const ClusterMap& map, TenantId tenant,
                              std::uint32_t object_count) {
  const std::vector<NodeId> nodes = list_killed_nodes(scenario);
  std::vector<bool> is_selected;
  is_selected.reserve(map.groups.size());
  for (const Group& group : map.groups) {
    is_selected.push_back(
        std::ranges::any_of(group.disks, [&](DiskId disk) { return std::ranges::binary_search(nodes, disk.node); }));
  }
  if (std::ranges::count(is_selected, true) == 0) is_selected.flip();

  ColdSample sample;
  std::uint32_t number = 0;
  for (; sample.key_numbers.size() < object_count; ++number) {
    const Bytes key = make_tenant_key(tenant, native::kKeyPrefix + load::make_key_name(number));
    if (is_selected[KeyLocation(key, map.groups.size()).get_group()]) sample.key_numbers.push_back(number);
  }

  // The selected groups hold what they would if all `number` keys had been written.
  const double stored_bytes = static_cast<double>(number) * kStripeSize * kGroupSize / kDataShardCount;
  sample.fraction = stored_bytes / (static_cast<double>(scenario.cold_bytes_per_node) * scenario.node_count);
  return sample;
}

}  // namespace tierq::bench
