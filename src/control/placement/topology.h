#pragma once

#include <vector>

#include "control/placement/disk_weights.h"

namespace tierq {

// True if the node should hold slots. It may be down for the moment.
bool is_node_eligible(const NodeInfo& node);

// The number of the node's disks that have not failed and are not draining.
std::size_t count_working_disks(const NodeInfo& node);

// The ids in `map.nodes` that are in use, which need not be contiguous.
std::size_t count_member_nodes(const ClusterMap& map);

// The eligible nodes of a map, arranged by cell, zone and rack. A node without a rack label is a rack of its own.
class Topology {
 public:
  using Rack = std::vector<NodeId>;

  // The racks without a zone label form one zone without a limit, and so do all racks of a cell that has too few zones.
  struct Zone {
    // The members that the zone can give a group.
    [[nodiscard]] std::size_t count_possible_members() const;

    std::vector<Rack> racks;
    std::size_t max_member_count = kGroupSize;

    // The lowest limit under which the zone gives a group as many members as under the limit of its cell.
    std::size_t max_members_per_rack = 1;
  };

  struct Cell {
    [[nodiscard]] std::vector<NodeId> list_nodes() const;  // By zone and rack.

    std::vector<Zone> zones;
    bool has_zone_limit = false;
    std::size_t max_members_per_rack = 1;  // The lowest limit under which the cell can form a group.
  };

  // `map` outlives the topology, and its nodes stay unchanged.
  explicit Topology(const ClusterMap& map);

  [[nodiscard]] const std::vector<Cell>& get_cells() const { return cells_; }

  // By how many members the rack of `node` would exceed its limit if `node` held `slot` of `group`. An excess of its
  // zone outweighs any of these.
  [[nodiscard]] std::size_t count_excess_members(const Group& group, std::size_t slot, NodeId node) const;

  [[nodiscard]] bool is_domain_exhausted(const Group& group, std::size_t slot, NodeId node) const {
    return count_excess_members(group, slot, node) > 0;
  }

  // Divides the slots of `group_count` groups among the nodes of `cell`, and stores each node's slots per unit of
  // weight in `targets`. That is the same for all, except where a node would need two slots of a group or a domain more
  // than its limit.
  void compute_disk_targets(const Cell& cell, double group_count, std::vector<double>& targets) const;

  [[nodiscard]] double get_disk_weight(DiskId disk) const { return disk_weights_[disk.node][disk.index]; }

  // The sum over the node's working disks.
  [[nodiscard]] double get_node_weight(NodeId node) const { return node_weights_[node]; }

 private:
  const ClusterMap& map_;
  std::vector<Cell> cells_;
  std::vector<std::size_t> rack_indexes_;  // By node. Equal for two nodes exactly if they have the same label.
  std::vector<std::size_t> zone_indexes_;  // The same.
  std::vector<std::size_t> rack_limits_;   // By node: that of its zone, or of its cell if the node is not eligible.
  DiskValues disk_weights_;
  std::vector<double> node_weights_;
};

}  // namespace tierq
