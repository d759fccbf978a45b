#include "control/placement/failure_domains.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <map>

#include "control/placement/topology.h"

namespace tierq {
namespace {

// The labels that define domains. A node with an empty label is in no domain of that level.
constexpr std::array kDomainLevels = {&NodeInfo::rack};

}  // namespace

void DomainSpread::visit_domains(absl::FunctionRef<void(std::string_view, std::size_t)> visit) const {
  for (const auto level : kDomainLevels) {
    absl::InlinedVector<std::string_view, 2 * kGroupSize> labels;
    for (const Shard& shard : shards_)
      labels.push_back(shard.node < map_->nodes.size() ? map_->nodes[shard.node].*level : std::string_view());
    for (const std::string_view& label : labels) {
      if (label.empty() || std::ranges::find(labels, label) != &label) continue;
      std::bitset<kGroupSize> outside;
      for (std::size_t position = 0; position < labels.size(); ++position) {
        if (labels[position] != label) outside.set(shards_[position].index);
      }
      visit(label, outside.count());
    }
  }
}

std::size_t DomainSpread::get_deficit() const {
  std::bitset<kGroupSize> stored;
  for (const Shard& shard : shards_) stored.set(shard.index);
  const std::size_t unplaced_count = shard_count_ - std::min(shard_count_, stored.count() + 1);
  std::size_t deficit = 0;
  visit_domains([&](std::string_view /*label*/, std::size_t outside_count) {
    deficit += required_count_ - std::min(required_count_, outside_count + unplaced_count);
  });
  return deficit;
}

std::size_t DomainSpread::get_deficit_with(std::size_t shard_index, NodeId node) const {
  DomainSpread extended = *this;
  extended.add_shard(shard_index, node);
  return extended.get_deficit();
}

std::vector<std::string_view> DomainSpread::list_unprotected_domains() const {
  std::vector<std::string_view> labels;
  visit_domains([&](std::string_view label, std::size_t outside_count) {
    if (outside_count < required_count_) labels.push_back(label);
  });
  return labels;
}

std::size_t get_member_deficit(const ClusterMap& map, const std::array<DiskId, kGroupSize>& members) {
  DomainSpread spread(map);
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) spread.add_shard(slot, members[slot].node);
  return spread.get_deficit();
}

bool can_protect_domains(const ClusterMap& map, absl::FunctionRef<bool(const NodeInfo&)> is_counted) {
  return std::ranges::all_of(kDomainLevels, [&](const auto level) {
    std::map<std::string_view, std::size_t> node_counts;
    std::size_t member_count = 0;
    for (const NodeInfo& node : map.nodes) {
      if (is_counted(node) && ((node.*level).empty() || ++node_counts[node.*level] <= kGroupSize - kDataShardCount))
        ++member_count;
    }
    return member_count >= kGroupSize;
  });
}

bool is_group_protectable(const ClusterMap& map, const Group& group) {
  const std::uint16_t cell = map.nodes[group.disks.front().node].cell;
  return get_member_deficit(map, group.disks) == 0 ||
         can_protect_domains(map, [&](const NodeInfo& node) { return node.cell == cell && is_node_eligible(node); });
}

bool is_spreading_move(const ClusterMap& map, const Group& group, std::size_t slot) {
  return std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
    std::array<DiskId, kGroupSize> earlier_members = group.disks;
    earlier_members[slot] = backfill.source;
    return backfill.slot == slot && get_member_deficit(map, earlier_members) > get_member_deficit(map, group.disks);
  });
}

}  // namespace tierq
