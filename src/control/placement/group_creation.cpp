#include "control/placement/group_creation.h"

#include <queue>

#include "control/placement/slot_planner.h"
#include "control/placement/source_spreading.h"
#include "control/placement/topology.h"

namespace tierq {
namespace {

// Stride scheduling with a random phase in every stride: each entry is chosen in proportion to its target, and the
// order of the choices is random.
class StrideQueue {
 public:
  explicit StrideQueue(Random& random) : random_(random) {}

  void add_entry(double target) {
    entries_.push_back({.target = target});
    enqueue_entry(entries_.size() - 1);
  }

  // The entry cannot be chosen again until it is enqueued.
  std::size_t take_entry() {
    const std::size_t index = queue_.top().second;
    queue_.pop();
    ++entries_[index].count;
    return index;
  }

  void enqueue_entry(std::size_t index) {
    queue_.emplace((entries_[index].count + random_.draw_fraction()) / entries_[index].target, index);
  }

 private:
  struct Entry {
    double target = 0;
    double count = 0;
  };
  using Key = std::pair<double, std::size_t>;

  Random& random_;
  std::vector<Entry> entries_;
  std::priority_queue<Key, std::vector<Key>, std::greater<>> queue_;
};

// Chooses the members of one cell's groups: first a rack, then one of its nodes, then one of the node's disks.
class MemberSelector {
 public:
  MemberSelector(const ClusterMap& map, const Topology& topology, const Topology::Cell& cell,
                 const std::vector<double>& targets, Random& random)
      : map_(map), topology_(topology), cell_(cell), random_(random), racks_(random), unused_disks_(map.nodes.size()) {
    for (const Topology::Rack& rack : cell.racks) {
      StrideQueue& nodes = rack_nodes_.emplace_back(random);
      double rack_target = 0;
      for (const NodeId node : rack) {
        const double target = targets[node] * topology.get_node_weight(node);
        nodes.add_entry(target);
        rack_target += target;
      }
      racks_.add_entry(rack_target);
    }
  }

  std::array<DiskId, kGroupSize> select_members() {
    std::array<DiskId, kGroupSize> disks;
    std::array<std::size_t, kGroupSize> racks{};
    std::array<std::size_t, kGroupSize> nodes{};
    std::array<bool, kGroupSize> exhausts_rack{};
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const std::size_t rack = racks[slot] = racks_.take_entry();
      nodes[slot] = rack_nodes_[rack].take_entry();
      disks[slot] = select_disk(cell_.racks[rack][nodes[slot]]);
      const std::size_t member_count = std::count(racks.begin(), racks.begin() + slot + 1, rack);
      exhausts_rack[slot] = member_count == std::min(cell_.max_members_per_rack, cell_.racks[rack].size());
      if (!exhausts_rack[slot]) racks_.enqueue_entry(rack);
    }
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      rack_nodes_[racks[slot]].enqueue_entry(nodes[slot]);
      if (exhausts_rack[slot]) racks_.enqueue_entry(racks[slot]);
    }
    random_.shuffle(disks);
    return disks;
  }

 private:
  DiskId select_disk(NodeId node) {
    std::vector<std::uint8_t>& unused = unused_disks_[node];
    if (unused.empty()) {
      const std::vector<DiskInfo>& disks = map_.nodes[node].disks;
      for (std::size_t index = 0; index < disks.size(); ++index) {
        if (disks[index].is_usable()) unused.push_back(static_cast<std::uint8_t>(index));
      }
      // A disk takes part in each round with a probability in proportion to its weight.
      const auto get_weight = [&](std::uint8_t index) { return topology_.get_disk_weight({node, index}); };
      const double max_weight = get_weight(std::ranges::max(unused, {}, get_weight));
      std::erase_if(unused, [&](std::uint8_t index) {
        return get_weight(index) < max_weight && !random_.draw_bool(get_weight(index) / max_weight);
      });
      random_.shuffle(unused);
    }
    const DiskId disk{node, unused.back()};
    unused.pop_back();
    return disk;
  }

  const ClusterMap& map_;
  const Topology& topology_;
  const Topology::Cell& cell_;
  Random& random_;
  StrideQueue racks_;
  std::vector<StrideQueue> rack_nodes_;
  std::vector<std::vector<std::uint8_t>> unused_disks_;  // Per node, in the current round over its disks.
};

// Deals the nodes out in rack order, so that every cell spans as many racks as possible.
void assign_cells(MapEditor& editor, std::uint32_t scatter_width) {
  // Two spare nodes let a cell repair two failures by itself.
  constexpr std::size_t kMinCellSize = kGroupSize + 2;
  const Topology topology(editor.get_map());
  std::vector<NodeId> nodes;
  for (const Topology::Rack& rack : topology.get_cells().front().racks)
    nodes.insert(nodes.end(), rack.begin(), rack.end());
  const std::size_t cell_count = std::min<std::size_t>(divide_rounding_up(nodes.size(), scatter_width + 1ULL),
                                                       std::max<std::size_t>(1, nodes.size() / kMinCellSize));
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    editor.edit_node(nodes[index]).cell = static_cast<std::uint16_t>(index % cell_count);
  }
}

// Before the first epoch with groups, a move costs nothing and waits for nobody.
class InitialReports final : public MemberReports {
  [[nodiscard]] bool is_synced(GroupId /*group*/, std::size_t /*slot*/) const override { return true; }
  [[nodiscard]] bool is_full(DiskId /*disk*/) const override { return false; }
  [[nodiscard]] bool is_complete(GroupId /*group*/, std::size_t /*slot*/) const override { return true; }
  [[nodiscard]] double get_relative_speed(DiskId /*disk*/) const override { return 1; }
};

// Removes the rounding errors of the selection, which rebalancing would otherwise remove by copying data.
void balance_new_groups(MapEditor& editor, Random& random) {
  constexpr int kMaxRoundCount = 16;
  const InitialReports reports;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    SlotPlanner planner(editor, reports, std::numeric_limits<std::uint32_t>::max(), random);
    planner.balance_disks();
    if (planner.get_move_count() == 0) return;
    for (GroupId id = 0; id < editor.get_map().groups.size(); ++id) {
      if (!editor.get_map().groups[id].backfills.empty()) editor.edit_group(id).backfills.clear();
    }
  }
}

}  // namespace

void create_groups(MapEditor& editor, std::uint32_t groups_per_disk, std::uint32_t scatter_width, Random& random) {
  if (scatter_width > 0) assign_cells(editor, scatter_width);
  const ClusterMap& map = editor.get_map();
  editor.edit_header().creation_epoch = editor.get_next_epoch();
  const Topology topology(map);
  std::vector<double> targets(map.nodes.size());
  for (const Topology::Cell& cell : topology.get_cells()) {
    std::size_t disk_count = 0;
    for (const Topology::Rack& rack : cell.racks) {
      for (const NodeId node : rack) disk_count += count_working_disks(map.nodes[node]);
    }
    const std::size_t group_count = divide_rounding_up(disk_count * groups_per_disk, kGroupSize);
    topology.compute_disk_targets(cell, static_cast<double>(group_count), targets);
    MemberSelector selector(map, topology, cell, targets, random);
    for (std::size_t index = 0; index < group_count; ++index) {
      Group& group = editor.edit_group(static_cast<GroupId>(map.groups.size()));
      group.disks = selector.select_members();
      group.join_epochs.fill(map.creation_epoch);
    }
  }
  balance_new_groups(editor, random);
  spread_repair_sources(editor.edit_header());  // Every group is already part of this epoch's delta.
}

std::uint16_t select_cell(const ClusterMap& map) {
  const std::size_t cell_count = std::ranges::max(map.nodes, {}, &NodeInfo::cell).cell + 1;
  if (cell_count == 1) return 0;
  std::vector<double> slot_counts(cell_count);
  for (const Group& group : map.groups) {
    for (const DiskId disk : group.disks) ++slot_counts[map.nodes[disk.node].cell];
  }
  // The new node counts as one disk. Rebalancing moves no slot between cells, so a cell without slots stays unused.
  std::vector<double> disk_counts(cell_count, 1);
  const Topology topology(map);
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    if (is_node_eligible(map.nodes[id]))
      disk_counts[map.nodes[id].cell] += topology.get_node_weight(static_cast<NodeId>(id));
  }
  std::size_t best = 0;
  for (std::size_t cell = 1; cell < cell_count; ++cell) {
    if (slot_counts[cell] / disk_counts[cell] > slot_counts[best] / disk_counts[best]) best = cell;
  }
  return static_cast<std::uint16_t>(best);
}

}  // namespace tierq
