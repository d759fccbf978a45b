#include "control/placement/topology.h"

#include <map>

namespace tierq {
namespace {

// Returns the lowest level in [0, `maximum`] at which the non-decreasing `get_total` reaches `total`.
template <typename Function>
double find_level(double total, double maximum, Function get_total) {
  double minimum = 0;
  for (int iteration = 0; iteration < 48; ++iteration) {
    const double middle = (minimum + maximum) / 2;
    (get_total(middle) < total ? minimum : maximum) = middle;
  }
  return maximum;
}

std::size_t count_possible_members(const Topology::Cell& cell) {
  std::size_t count = 0;
  for (const Topology::Rack& rack : cell.racks) count += std::min(rack.size(), cell.max_members_per_rack);
  return count;
}

}  // namespace

std::size_t count_member_nodes(const ClusterMap& map) {
  return std::ranges::count_if(map.nodes, [](const NodeInfo& node) { return !node.address.empty(); });
}

std::size_t count_working_disks(const NodeInfo& node) {
  return std::ranges::count_if(node.disks, &DiskInfo::is_usable);
}

bool is_node_eligible(const NodeInfo& node) { return !node.out && !node.draining && count_working_disks(node) > 0; }

Topology::Topology(const ClusterMap& map) : map_(map), disk_weights_(compute_disk_weights(map)) {
  std::map<std::string_view, std::size_t> labels;
  std::map<std::pair<std::size_t, std::size_t>, Rack> racks;
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const NodeInfo& node = map.nodes[id];
    rack_indexes_.push_back(node.rack.empty() ? id : labels.try_emplace(node.rack, id).first->second);
    double& node_weight = node_weights_.emplace_back();
    for (std::size_t index = 0; index < node.disks.size(); ++index)
      node_weight += node.disks[index].is_usable() ? disk_weights_[id][index] : 0;
    if (node.cell >= cells_.size()) cells_.resize(node.cell + 1);
    if (is_node_eligible(node)) racks[{node.cell, rack_indexes_.back()}].push_back(static_cast<NodeId>(id));
  }
  for (auto& [key, rack] : racks) cells_[key.first].racks.push_back(std::move(rack));
  for (Cell& cell : cells_) {
    while (cell.max_members_per_rack < kGroupSize && count_possible_members(cell) < kGroupSize) {
      ++cell.max_members_per_rack;
    }
  }
}

std::size_t Topology::count_excess_members(const Group& group, std::size_t slot, NodeId node) const {
  std::size_t count = 1;
  for (std::size_t other = 0; other < kGroupSize; ++other) {
    if (other != slot && rack_indexes_[group.disks[other].node] == rack_indexes_[node]) ++count;
  }
  return count - std::min(count, cells_[map_.nodes[node].cell].max_members_per_rack);
}

void Topology::compute_disk_targets(const Cell& cell, double group_count, std::vector<double>& targets) const {
  const double rack_limit = group_count * static_cast<double>(cell.max_members_per_rack);
  const auto get_rack_total = [&](const Rack& rack, double level) {
    double total = 0;
    for (const NodeId node : rack) total += std::min(group_count, level * node_weights_[node]);
    return total;
  };
  double max_level = group_count;  // At which every node has a slot of every group.
  for (const Rack& rack : cell.racks) {
    for (const NodeId node : rack) max_level = std::max(max_level, group_count / node_weights_[node]);
  }
  const double cell_level = find_level(group_count * kGroupSize, max_level, [&](double level) {
    double total = 0;
    for (const Rack& rack : cell.racks) total += std::min(rack_limit, get_rack_total(rack, level));
    return total;
  });
  for (const Rack& rack : cell.racks) {
    const double rack_level =
        find_level(rack_limit, cell_level, [&](double level) { return get_rack_total(rack, level); });
    for (const NodeId node : rack) targets[node] = std::min(rack_level, group_count / node_weights_[node]);
  }
}

}  // namespace tierq
