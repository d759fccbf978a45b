#include "control/placement/topology.h"

#include <map>
#include <ranges>

#include "control/placement/failure_domains.h"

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

// Lowers `zone.max_members_per_rack` as far as the zone keeps its number of possible members.
void minimize_rack_limit(Topology::Zone& zone) {
  const std::size_t member_count = zone.count_possible_members();
  zone.max_members_per_rack = 1;
  while (zone.count_possible_members() < member_count) ++zone.max_members_per_rack;
}

// Fills the zones of `cell` with `racks`, and sets its limits.
void arrange_racks(const ClusterMap& map, std::vector<Topology::Rack> racks, Topology::Cell& cell) {
  std::map<std::string_view, Topology::Zone> zones;
  for (Topology::Rack& rack : racks) {
    std::string_view label;  // Some nodes of the rack may have none yet.
    for (const NodeId node : rack)
      label = std::max<std::string_view>(label, cell.has_zone_limit ? map.nodes[node].zone : std::string_view());
    zones[label].racks.push_back(std::move(rack));
    if (!label.empty()) zones[label].max_member_count = kMaxDomainMemberCount;
  }
  for (auto& [label, zone] : zones) cell.zones.push_back(std::move(zone));
  const auto count_possible_members = [&] {
    std::size_t count = 0;
    for (const Topology::Zone& zone : cell.zones) count += zone.count_possible_members();
    return count;
  };
  while (cell.max_members_per_rack < kGroupSize && count_possible_members() < kGroupSize) {
    ++cell.max_members_per_rack;
    for (Topology::Zone& zone : cell.zones) zone.max_members_per_rack = cell.max_members_per_rack;
  }
  // The zone labels of a rack's other nodes can leave too few members.
  const bool can_form_group = count_possible_members() >= kGroupSize;
  for (Topology::Zone& zone : cell.zones) {
    if (can_form_group) {
      minimize_rack_limit(zone);
    } else {
      zone.max_member_count = kGroupSize;
    }
  }
}

}  // namespace

std::size_t count_member_nodes(const ClusterMap& map) {
  return std::ranges::count_if(map.nodes, [](const NodeInfo& node) { return !node.address.empty(); });
}

std::size_t count_working_disks(const NodeInfo& node) {
  return std::ranges::count_if(node.disks, &DiskInfo::is_usable);
}

bool is_node_eligible(const NodeInfo& node) { return !node.out && !node.draining && count_working_disks(node) > 0; }

std::size_t Topology::Zone::count_possible_members() const {
  std::size_t count = 0;
  for (const Rack& rack : racks) count += std::min(rack.size(), max_members_per_rack);
  return std::min(count, max_member_count);
}

std::vector<NodeId> Topology::Cell::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const Zone& zone : zones) {
    for (const Rack& rack : zone.racks) nodes.insert(nodes.end(), rack.begin(), rack.end());
  }
  return nodes;
}

Topology::Topology(const ClusterMap& map) : map_(map), disk_weights_(compute_disk_weights(map)) {
  std::map<std::string_view, std::size_t> labels;
  std::map<std::string_view, std::size_t> zone_labels;
  std::map<std::pair<std::size_t, std::size_t>, Rack> racks;
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const NodeInfo& node = map.nodes[id];
    rack_indexes_.push_back(node.rack.empty() ? id : labels.try_emplace(node.rack, id).first->second);
    zone_indexes_.push_back(zone_labels.try_emplace(node.zone, id).first->second);
    double& node_weight = node_weights_.emplace_back();
    for (std::size_t index = 0; index < node.disks.size(); ++index)
      node_weight += node.disks[index].is_usable() ? disk_weights_[id][index] : 0;
    if (node.cell >= cells_.size()) cells_.resize(node.cell + 1);
    if (is_node_eligible(node)) racks[{node.cell, rack_indexes_.back()}].push_back(static_cast<NodeId>(id));
  }
  std::vector<std::vector<Rack>> cell_racks(cells_.size());
  for (auto& [key, rack] : racks) cell_racks[key.first].push_back(std::move(rack));
  for (std::size_t cell = 0; cell < cells_.size(); ++cell) {
    cells_[cell].has_zone_limit = can_protect_domains(
        map, DomainLevel::kZone, [&](const NodeInfo& node) { return node.cell == cell && is_node_eligible(node); });
    arrange_racks(map, std::move(cell_racks[cell]), cells_[cell]);
  }
  for (const NodeInfo& node : map.nodes) rack_limits_.push_back(cells_[node.cell].max_members_per_rack);
  for (const Cell& cell : cells_) {
    for (const Zone& zone : cell.zones) {
      for (const NodeId node : std::views::join(zone.racks)) rack_limits_[node] = zone.max_members_per_rack;
    }
  }
}

std::size_t Topology::count_excess_members(const Group& group, std::size_t slot, NodeId node) const {
  const Cell& cell = cells_[map_.nodes[node].cell];
  const auto count_excess = [&](const std::vector<std::size_t>& domain_indexes, std::size_t max_count) {
    std::size_t count = 1;
    for (std::size_t other = 0; other < kGroupSize; ++other) {
      if (other != slot && domain_indexes[group.disks[other].node] == domain_indexes[node]) ++count;
    }
    return count - std::min(count, max_count);
  };
  const std::size_t zone_excess =
      cell.has_zone_limit && !map_.nodes[node].zone.empty() ? count_excess(zone_indexes_, kMaxDomainMemberCount) : 0;
  return (zone_excess * kGroupSize) + count_excess(rack_indexes_, rack_limits_[node]);
}

void Topology::compute_disk_targets(const Cell& cell, double group_count, std::vector<double>& targets) const {
  const auto get_rack_limit = [&](const Zone& zone) {
    return group_count * static_cast<double>(zone.max_members_per_rack);
  };
  const auto get_zone_limit = [&](const Zone& zone) {
    return group_count * static_cast<double>(zone.max_member_count);
  };
  const auto get_rack_total = [&](const Rack& rack, double level) {
    double total = 0;
    for (const NodeId node : rack) total += std::min(group_count, level * node_weights_[node]);
    return total;
  };
  const auto get_zone_total = [&](const Zone& zone, double level) {
    double total = 0;
    for (const Rack& rack : zone.racks) total += std::min(get_rack_limit(zone), get_rack_total(rack, level));
    return total;
  };
  double max_level = group_count;  // At which every node has a slot of every group.
  for (const NodeId node : cell.list_nodes()) max_level = std::max(max_level, group_count / node_weights_[node]);
  const double cell_level = find_level(group_count * kGroupSize, max_level, [&](double level) {
    double total = 0;
    for (const Zone& zone : cell.zones) total += std::min(get_zone_limit(zone), get_zone_total(zone, level));
    return total;
  });
  for (const Zone& zone : cell.zones) {
    const double zone_level =
        cell.zones.size() == 1
            ? cell_level
            : find_level(get_zone_limit(zone), cell_level, [&](double level) { return get_zone_total(zone, level); });
    for (const Rack& rack : zone.racks) {
      const double rack_level =
          find_level(get_rack_limit(zone), zone_level, [&](double level) { return get_rack_total(rack, level); });
      for (const NodeId node : rack) targets[node] = std::min(rack_level, group_count / node_weights_[node]);
    }
  }
}

}  // namespace tierq
