#include "control/placement/filled_fraction.h"

#include <algorithm>
#include <vector>

namespace tierq {
namespace {

// Reads prefer the less loaded disks, which evens out a smaller difference.
constexpr double kMinFullRatio = 0.75;

struct DiskLoad {
  std::size_t slot_count = 0;  // Whose data the disk holds.
  double speed = 1;

  [[nodiscard]] double get_load() const { return static_cast<double>(slot_count) / speed; }
};

// Returns the live disks in ascending order of load.
std::vector<DiskLoad> list_disk_loads(const ClusterMap& map, const DiskValues& speeds) {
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
  std::vector<DiskLoad> loads;
  for (std::size_t node = 0; node < node_counts.size(); ++node) {
    for (std::size_t index = 0; index < node_counts[node].size(); ++index) {
      if (map.is_disk_up({static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}) && speeds[node][index] > 0)
        loads.push_back({node_counts[node][index], speeds[node][index]});
    }
  }
  std::ranges::sort(loads, {}, &DiskLoad::get_load);
  return loads;
}

// The reference is the first disk after those that hold `slot_fraction` of the slots.
double compute_usable_fraction(const std::vector<DiskLoad>& loads, double slot_fraction) {
  double remaining_count = 0;
  for (const DiskLoad& disk : loads) remaining_count += static_cast<double>(disk.slot_count);
  if (remaining_count == 0) return 1;
  remaining_count *= slot_fraction;
  double full_load = 0;
  for (auto disk = loads.begin(); disk != loads.end() && remaining_count >= 0; ++disk) {
    remaining_count -= static_cast<double>(disk->slot_count);
    full_load = disk->get_load();
  }
  double usable_speed = 0;
  double total_speed = 0;
  for (const DiskLoad& disk : loads) {
    const double ratio = disk.get_load() / full_load;
    usable_speed += disk.speed * (ratio < kMinFullRatio ? ratio : 1);
    total_speed += disk.speed;
  }
  return usable_speed / total_speed;
}

}  // namespace

double compute_filled_fraction(const ClusterMap& map) {
  return compute_usable_fraction(list_disk_loads(map, list_speed_factors(map)), 0.5);
}

double compute_deliverable_fraction(const ClusterMap& map, const DiskValues& speeds) {
  return compute_usable_fraction(list_disk_loads(map, speeds), 1 - (1.0 / kGroupSize));
}

}  // namespace tierq
