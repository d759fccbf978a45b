#include "control/placement/failure_domains.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <map>

#include "control/placement/topology.h"

namespace tierq {
namespace {

constexpr std::array kDomainLevels = {DomainLevel::kRack, DomainLevel::kZone};

std::string_view find_label(const ClusterMap& map, NodeId node, DomainLevel level) {
  return node < map.nodes.size() ? get_domain_label(map.nodes[node], level) : std::string_view();
}

// Passes one member of each domain that has more than `kMaxDomainMemberCount`, and the number above that.
void visit_excess_members(const ClusterMap& map, const std::array<DiskId, kGroupSize>& members,
                          absl::FunctionRef<void(DomainLevel, NodeId, std::size_t)> visit) {
  for (const DomainLevel level : kDomainLevels) {
    std::array<std::string_view, kGroupSize> labels;
    std::ranges::transform(members, labels.begin(), [&](DiskId disk) { return find_label(map, disk.node, level); });
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (labels[slot].empty() || std::ranges::find(labels, labels[slot]) != &labels[slot]) continue;
      const auto count = static_cast<std::size_t>(std::ranges::count(labels, labels[slot]));
      if (count > kMaxDomainMemberCount) visit(level, members[slot].node, count - kMaxDomainMemberCount);
    }
  }
}

bool is_level_enforced(const NodeInfo& node, DomainLevel level) {
  return level == DomainLevel::kRack || node.is_zone_protected;
}

}  // namespace

std::string_view get_domain_label(const NodeInfo& node, DomainLevel level) {
  return level == DomainLevel::kRack ? node.rack : node.zone;
}

// A draining node counts until its slot has moved, because its shards protect the group until then.
void DomainSpread::exempt_unprotectable_domains(const Group& group) {
  const std::vector<NodeInfo>& nodes = map_->nodes;
  const auto is_counted = [&](const NodeInfo& node) {
    const auto is_source = [&](const Backfill& backfill) { return &nodes[backfill.source.node] == &node; };
    return node.cell == nodes[group.disks.front().node].cell &&
           (is_node_eligible(node) || (node.up && std::ranges::any_of(group.backfills, is_source)));
  };
  visit_excess_members(*map_, group.disks, [&](DomainLevel level, NodeId node, std::size_t /*excess_count*/) {
    if (!is_level_enforced(nodes[node], level) || !can_protect_domains(*map_, level, is_counted))
      exempt_domains_.emplace_back(level, node);
  });
}

absl::InlinedVector<std::string_view, 2 * kGroupSize> DomainSpread::list_labels(DomainLevel level) const {
  absl::InlinedVector<std::string_view, 2 * kGroupSize> labels;
  for (const Shard& shard : shards_) {
    for (const NodeId node : shard.nodes) {
      const std::string_view label = find_label(*map_, node, level);
      if (!label.empty() && std::ranges::count(labels, label) == 0) labels.push_back(label);
      if (shard.nodes[0] == shard.nodes[1]) break;
    }
  }
  return labels;
}

std::size_t DomainSpread::count_distinct_shards() const {
  std::bitset<kGroupSize> stored;
  for (const Shard& shard : shards_) stored.set(shard.index);
  return stored.count();
}

std::size_t DomainSpread::count_outside_shards(DomainLevel level, std::string_view label) const {
  std::bitset<kGroupSize> outside;
  for (const auto& [index, nodes] : shards_) {
    if (find_label(*map_, nodes[0], level) != label &&
        (nodes[0] == nodes[1] || find_label(*map_, nodes[1], level) != label))
      outside.set(index);
  }
  return outside.count();
}

std::size_t DomainSpread::get_domain_deficit(DomainLevel level, std::string_view label) const {
  for (const auto& [exempt_level, node] : exempt_domains_) {
    if (exempt_level == level && find_label(*map_, node, level) == label) return 0;
  }
  const std::size_t unplaced_count = shard_count_ - std::min(shard_count_, count_distinct_shards() + 1);
  return required_count_ - std::min(required_count_, count_outside_shards(level, label) + unplaced_count);
}

std::size_t DomainSpread::get_deficit() const {
  std::size_t deficit = 0;
  for (const DomainLevel level : kDomainLevels) {
    for (const std::string_view label : list_labels(level)) deficit += get_domain_deficit(level, label);
  }
  return deficit;
}

bool DomainSpread::has_higher_domain_deficit(const DomainSpread& other) const {
  return std::ranges::any_of(kDomainLevels, [&](DomainLevel level) {
    return std::ranges::any_of(list_labels(level), [&](std::string_view label) {
      return get_domain_deficit(level, label) > other.get_domain_deficit(level, label);
    });
  });
}

std::size_t DomainSpread::get_deficit_with(std::size_t shard_index, NodeId node) const {
  DomainSpread extended = *this;
  extended.add_shard(shard_index, node);
  return extended.get_deficit();
}

std::vector<std::string_view> DomainSpread::list_unprotected_domains(DomainLevel level) const {
  std::vector<std::string_view> labels;
  for (const std::string_view label : list_labels(level)) {
    if (count_outside_shards(level, label) < required_count_) labels.push_back(label);
  }
  return labels;
}

std::size_t get_member_deficit(const ClusterMap& map, const std::array<DiskId, kGroupSize>& members) {
  std::size_t deficit = 0;
  visit_excess_members(map, members, [&](DomainLevel level, NodeId node, std::size_t excess_count) {
    if (is_level_enforced(map.nodes[node], level)) deficit += excess_count;
  });
  return deficit;
}

bool can_protect_domains(const ClusterMap& map, DomainLevel level,
                         absl::FunctionRef<bool(const NodeInfo&)> is_counted) {
  std::map<std::string_view, std::size_t> node_counts;
  std::size_t member_count = 0;
  for (auto node = map.nodes.begin(); node != map.nodes.end() && member_count < kGroupSize; ++node) {
    const std::string_view label = get_domain_label(*node, level);
    if (is_counted(*node) && (label.empty() || ++node_counts[label] <= kMaxDomainMemberCount)) ++member_count;
  }
  return member_count == kGroupSize;
}

bool is_spreading_move(const ClusterMap& map, const Group& group, std::size_t slot) {
  return std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
    std::array<DiskId, kGroupSize> earlier_members = group.disks;
    earlier_members[slot] = backfill.source;
    return backfill.slot == slot && get_member_deficit(map, earlier_members) > get_member_deficit(map, group.disks);
  });
}

}  // namespace tierq
