#include "server/controller/health/headroom.h"

#include <map>
#include <numeric>
#include <utility>

namespace tierq {
namespace {

// A write needs seven of its group's nine members.
constexpr std::size_t kMaxLostMemberCount = 2;

std::optional<RackOutlook> assess_racks(const ClusterMap& map, const std::vector<double>& node_capacities) {
  struct Rack {
    double capacity = 0;
    std::uint32_t blocked_group_count = 0;
    const Group* group = nullptr;  // The last one with a member here.
    std::size_t member_count = 0;  // Of `group`.
  };
  std::map<std::string_view, Rack> racks;
  std::vector<Rack*> node_racks(map.nodes.size());
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].rack.empty()) continue;
    node_racks[node] = &racks[map.nodes[node].rack];
    node_racks[node]->capacity += node_capacities[node];
  }
  if (racks.empty()) return std::nullopt;
  for (const Group& group : map.groups) {
    for (const DiskId member : group.disks) {
      Rack* rack = node_racks[member.node];
      if (rack == nullptr) continue;
      if (std::exchange(rack->group, &group) != &group) rack->member_count = 0;
      if (rack->member_count++ == kMaxLostMemberCount) ++rack->blocked_group_count;
    }
  }
  const auto largest = std::ranges::max_element(racks, {}, [](const auto& rack) { return rack.second.capacity; });
  const auto worst =
      std::ranges::max_element(racks, {}, [](const auto& rack) { return rack.second.blocked_group_count; });
  return RackOutlook{
      .largest_rack = std::string(largest->first),
      .remaining_capacity = std::reduce(node_capacities.begin(), node_capacities.end()) - largest->second.capacity,
      .worst_rack = std::string(worst->first),
      .blocked_group_count = worst->second.blocked_group_count};
}

}  // namespace

FailureOutlook compute_failure_outlook(const ClusterMap& map, std::vector<double> node_capacities) {
  FailureOutlook outlook{.rack = assess_racks(map, node_capacities)};
  std::ranges::sort(node_capacities);
  node_capacities.resize(node_capacities.size() - std::min<std::size_t>(node_capacities.size(), 2));
  outlook.capacity_without_two_nodes = std::reduce(node_capacities.begin(), node_capacities.end());
  return outlook;
}

}  // namespace tierq
