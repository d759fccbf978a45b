#include "control/placement/failure_domains.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <map>

#include "control/placement/topology.h"

namespace tierq {
namespace {

constexpr std::array kDomainLevels = {DomainLevel::kRack, DomainLevel::kZone};

// A node with an empty label is in no domain of that level.
std::string_view get_label(const NodeInfo& node, DomainLevel level) {
  return level == DomainLevel::kRack ? node.rack : node.zone;
}

}  // namespace

void DomainSpread::visit_domains(DomainLevel level, bool skips_unprotected_zones,
                                 absl::FunctionRef<void(std::string_view, std::size_t)> visit) const {
  const auto get_node_label = [&](const Shard& shard) {
    return shard.node < map_->nodes.size() ? get_label(map_->nodes[shard.node], level) : std::string_view();
  };
  absl::InlinedVector<std::string_view, 2 * kGroupSize> visited_labels;
  for (const Shard& shard : shards_) {
    const std::string_view label = get_node_label(shard);
    if (label.empty() || std::ranges::count(visited_labels, label) > 0 ||
        (skips_unprotected_zones && level == DomainLevel::kZone && !map_->nodes[shard.node].is_zone_protected))
      continue;
    visited_labels.push_back(label);
    std::bitset<kGroupSize> outside;
    for (const Shard& other : shards_) {
      if (get_node_label(other) != label) outside.set(other.index);
    }
    visit(label, outside.count());
  }
}

std::size_t DomainSpread::get_deficit() const {
  std::bitset<kGroupSize> stored;
  for (const Shard& shard : shards_) stored.set(shard.index);
  const std::size_t unplaced_count = shard_count_ - std::min(shard_count_, stored.count() + 1);
  std::size_t deficit = 0;
  for (const DomainLevel level : kDomainLevels) {
    visit_domains(level, /*skips_unprotected_zones=*/true, [&](std::string_view /*label*/, std::size_t outside_count) {
      deficit += required_count_ - std::min(required_count_, outside_count + unplaced_count);
    });
  }
  return deficit;
}

std::size_t DomainSpread::get_deficit_with(std::size_t shard_index, NodeId node) const {
  DomainSpread extended = *this;
  extended.add_shard(shard_index, node);
  return extended.get_deficit();
}

std::vector<std::string_view> DomainSpread::list_unprotected_domains(DomainLevel level) const {
  std::vector<std::string_view> labels;
  visit_domains(level, /*skips_unprotected_zones=*/false, [&](std::string_view label, std::size_t outside_count) {
    if (outside_count < required_count_) labels.push_back(label);
  });
  return labels;
}

std::size_t get_member_deficit(const ClusterMap& map, const std::array<DiskId, kGroupSize>& members) {
  DomainSpread spread(map);
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) spread.add_shard(slot, members[slot].node);
  return spread.get_deficit();
}

bool can_protect_domains(const ClusterMap& map, DomainLevel level,
                         absl::FunctionRef<bool(const NodeInfo&)> is_counted) {
  std::map<std::string_view, std::size_t> node_counts;
  std::size_t member_count = 0;
  for (auto node = map.nodes.begin(); node != map.nodes.end() && member_count < kGroupSize; ++node) {
    const std::string_view label = get_label(*node, level);
    if (is_counted(*node) && (label.empty() || ++node_counts[label] <= kMaxDomainMemberCount)) ++member_count;
  }
  return member_count == kGroupSize;
}

bool is_group_protectable(const ClusterMap& map, const Group& group) {
  const std::uint16_t cell = map.nodes[group.disks.front().node].cell;
  const auto is_counted = [&](const NodeInfo& node) { return node.cell == cell && is_node_eligible(node); };
  const auto is_zone_protected = [&](DiskId disk) { return map.nodes[disk.node].is_zone_protected; };
  return get_member_deficit(map, group.disks) == 0 || (can_protect_domains(map, DomainLevel::kRack, is_counted) &&
                                                       (std::ranges::none_of(group.disks, is_zone_protected) ||
                                                        can_protect_domains(map, DomainLevel::kZone, is_counted)));
}

bool is_spreading_move(const ClusterMap& map, const Group& group, std::size_t slot) {
  return std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
    std::array<DiskId, kGroupSize> earlier_members = group.disks;
    earlier_members[slot] = backfill.source;
    return backfill.slot == slot && get_member_deficit(map, earlier_members) > get_member_deficit(map, group.disks);
  });
}

}  // namespace tierq
