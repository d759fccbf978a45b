#include "control/placement/group_split.h"

#include <map>

#include "control/placement/topology.h"

namespace tierq {
namespace {

// Of `groups_per_disk`. The mean is twice this after a split, and never falls to half in between.
constexpr double kMinSlotFraction = 0.6;

constexpr std::size_t kMaxGroupCount = std::size_t{1} << 22U;

}  // namespace

bool needs_split(const ClusterMap& map, std::uint32_t groups_per_disk) {
  std::size_t disk_count = 0;
  for (const NodeInfo& node : map.nodes) disk_count += is_node_eligible(node) ? count_working_disks(node) : 0;
  const auto slot_count = static_cast<double>(map.groups.size() * kGroupSize);
  return map.has_format4() && !map.groups.empty() && 2 * map.groups.size() <= kMaxGroupCount &&
         slot_count < kMinSlotFraction * groups_per_disk * static_cast<double>(disk_count);
}

bool has_room_for_split(const ClusterMap& map, std::uint32_t groups_per_disk) {
  std::map<DiskId, std::uint32_t> slot_counts;
  for (const Group& group : map.groups) {
    for (const DiskId disk : group.disks) {
      if (++slot_counts[disk] > groups_per_disk) return false;
    }
  }
  return true;
}

void split_groups(ClusterMap& map, Epoch epoch) {
  const std::size_t count = map.groups.size();
  map.groups.resize(2 * count);
  std::copy_n(map.groups.begin(), count, map.groups.begin() + static_cast<std::ptrdiff_t>(count));
  map.split = {.count = static_cast<std::uint8_t>(map.split.count + 1), .epoch = epoch};
}

}  // namespace tierq
