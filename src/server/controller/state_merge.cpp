#include "server/controller/state_merge.h"

#include <algorithm>
#include <string_view>

#include "control/placement/group_quorum.h"

namespace tierq {

void merge_maps(ClusterMap& map, const std::set<NodeId>& map_nodes, const ClusterMap& other,
                const std::set<NodeId>& other_nodes) {
  if (other.creation_epoch != map.creation_epoch || other.groups.size() != map.groups.size()) return;
  const auto take_node = [&](DiskId disk) {
    map.nodes.resize(std::max(map.nodes.size(), other.nodes.size()));
    if (other_nodes.contains(disk.node) || !map.has_disk(disk)) map.nodes[disk.node] = other.nodes[disk.node];
  };
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const Group& group = other.groups[id];
    if (count_members(group, [&](NodeId node) { return other_nodes.contains(node); }) <=
        count_members(map.groups[id], [&](NodeId node) { return map_nodes.contains(node); })) {
      continue;
    }
    map.groups[id] = group;
    std::ranges::for_each(group.disks, take_node);
    std::ranges::for_each(group.backfills, take_node, &Backfill::source);
  }
  map.min_write_epoch = std::max(map.min_write_epoch, other.min_write_epoch);
  map.tombstone_epoch = std::max(map.tombstone_epoch, other.tombstone_epoch);
}

std::uint64_t draw_node_change_id(Random& random, NodeId node) {
  return ((random.draw_bits() | 1U) << 17U) | (std::uint64_t{node} << 1U);
}

std::set<NodeId> list_changed_nodes(const FeedHistory& history, const FeedHistory& base) {
  std::set<NodeId> nodes;
  for (const Lineage::Term& term : history.lineage.terms) {
    if (term.id != 0 && term.id % 2 == 0 && !base.contains({.version = term.first_version, .term_id = term.id}))
      nodes.insert(static_cast<NodeId>(term.id >> 1U));
  }
  return nodes;
}

void copy_drains(ClusterMap& map, const std::vector<NodeInfo>& source, const std::set<NodeId>& nodes) {
  for (const NodeId id : nodes) {
    if (id < std::min(map.nodes.size(), source.size()) && !map.nodes[id].address.empty())
      map.nodes[id].draining = source[id].draining || source[id].is_removed();
  }
}

MergedTenants merge_tenant_tables(const std::vector<TenantTable>& tables) {
  MergedTenants merged;
  std::set<std::string_view> names;
  for (const TenantTable& table : tables) {
    for (const auto& [id, tenant] : table.get_tenants()) {
      bool has_one_owner = true;
      bool has_same_keys = true;
      for (const TenantTable& other : tables) {
        if (id > other.get_last_id()) continue;
        const Tenant* counterpart = other.find_by_id(id);
        has_one_owner = has_one_owner && counterpart != nullptr && counterpart->name == tenant.name;
        has_same_keys = has_same_keys && has_one_owner && counterpart->secret_key == tenant.secret_key;
      }
      if (id <= merged.snapshot.last_id || !has_one_owner || !names.insert(tenant.name).second) continue;
      merged.snapshot.changed.push_back(tenant);
      if (!has_same_keys) merged.disputed_key_ids.insert(id);
    }
    merged.snapshot.last_id = std::max(merged.snapshot.last_id, table.get_last_id());
  }
  return merged;
}

}  // namespace tierq
