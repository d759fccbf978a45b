#include "control/placement/filled_fraction.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace tierq {
namespace {

// Reads prefer the less loaded disks, which evens out a smaller difference.
constexpr double kMinFullRatio = 0.75;

// Returns the number of slots whose data each live disk holds, in ascending order.
std::vector<std::size_t> count_held_slots(const ClusterMap& map) {
  std::vector<std::vector<std::size_t>> node_counts(map.nodes.size());
  for (std::size_t node = 0; node < map.nodes.size(); ++node) node_counts[node].resize(map.nodes[node].disks.size());
  for (const Group& group : map.groups) {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (!group.has_backfill(slot)) ++node_counts[group.disks[slot].node][group.disks[slot].index];
    }
    for (const Backfill& backfill : group.backfills) {
      if (backfill.is_source_complete && map.has_disk(backfill.source))
        ++node_counts[backfill.source.node][backfill.source.index];
    }
  }
  std::vector<std::size_t> counts;
  for (std::size_t node = 0; node < node_counts.size(); ++node) {
    for (std::size_t index = 0; index < node_counts[node].size(); ++index) {
      if (map.is_disk_up({static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}))
        counts.push_back(node_counts[node][index]);
    }
  }
  std::ranges::sort(counts);
  return counts;
}

}  // namespace

double compute_filled_fraction(const ClusterMap& map) {
  const std::vector<std::size_t> counts = count_held_slots(map);
  std::vector<std::size_t> sums(counts.size());
  std::partial_sum(counts.begin(), counts.end(), sums.begin());
  if (sums.empty() || sums.back() == 0) return 1;
  // The reference is the disk of the median slot, which is a full one even if most disks are empty.
  const auto full_count = static_cast<double>(counts[std::ranges::upper_bound(sums, sums.back() / 2) - sums.begin()]);
  double filled_count = 0;
  for (const std::size_t count : counts) {
    const double ratio = static_cast<double>(count) / full_count;
    filled_count += ratio < kMinFullRatio ? ratio : 1;
  }
  return filled_count / static_cast<double>(counts.size());
}

}  // namespace tierq
