#include "control/placement/disk_weights.h"

namespace tierq {

DiskValues list_speed_factors(const ClusterMap& map) {
  DiskValues factors;
  for (const NodeInfo& node : map.nodes) {
    std::vector<double>& node_factors = factors.emplace_back();
    for (std::size_t index = 0; index < node.disks.size(); ++index)
      node_factors.push_back(node.get_disk_weight(index).speed_factor);
  }
  return factors;
}

DiskValues compute_disk_weights(const ClusterMap& map) {
  DiskValues weights = list_speed_factors(map);
  std::vector<std::uint64_t> sizes;
  for (const NodeInfo& node : map.nodes) {
    for (const DiskWeight& weight : node.disk_weights) {
      if (weight.size_bytes > 0) sizes.push_back(weight.size_bytes);
    }
  }
  if (sizes.empty()) return weights;
  std::ranges::sort(sizes);
  for (std::size_t node = 0; node < weights.size(); ++node) {
    for (std::size_t index = 0; index < weights[node].size(); ++index) {
      const std::uint64_t size = map.nodes[node].get_disk_weight(index).size_bytes;
      weights[node][index] *=
          static_cast<double>(size > 0 ? size : sizes[sizes.size() / 2]) / static_cast<double>(sizes.back());
    }
  }
  return weights;
}

}  // namespace tierq
