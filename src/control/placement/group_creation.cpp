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

// Chooses the members of one cell's groups: first a zone, then one of its racks, one of that rack's nodes, and one of
// the node's disks.
class MemberSelector {
 public:
  MemberSelector(const ClusterMap& map, const Topology& topology, const Topology::Cell& cell,
                 const std::vector<double>& targets, Random& random)
      : map_(map), topology_(topology), cell_(cell), random_(random), zones_(random), unused_disks_(map.nodes.size()) {
    for (const Topology::Zone& zone : cell.zones) {
      ZoneQueues& queues = zone_queues_.emplace_back(ZoneQueues{StrideQueue(random)});
      double zone_target = 0;
      for (const Topology::Rack& rack : zone.racks) {
        StrideQueue& nodes = queues.rack_nodes.emplace_back(random);
        double rack_target = 0;
        for (const NodeId node : rack) {
          const double target = targets[node] * topology.get_node_weight(node);
          nodes.add_entry(target);
          rack_target += target;
        }
        queues.racks.add_entry(rack_target);
        zone_target += rack_target;
      }
      if (has_zones()) zones_.add_entry(zone_target);
    }
  }

  std::array<DiskId, kGroupSize> select_members() {
    std::array<DiskId, kGroupSize> disks;
    std::vector<Choice> choices;
    for (DiskId& disk : disks) {
      Choice& choice = choices.emplace_back(Choice{.zone = has_zones() ? zones_.take_entry() : 0});
      const Topology::Zone& zone = cell_.zones[choice.zone];
      ZoneQueues& queues = zone_queues_[choice.zone];
      choice.rack = queues.racks.take_entry();
      choice.node = queues.rack_nodes[choice.rack].take_entry();
      disk = select_disk(zone.racks[choice.rack][choice.node]);
      const std::size_t zone_member_count = std::ranges::count(choices, choice.zone, &Choice::zone);
      const std::size_t rack_member_count = std::ranges::count_if(
          choices, [&](const Choice& other) { return other.zone == choice.zone && other.rack == choice.rack; });
      choice.exhausts_rack = rack_member_count == std::min(zone.max_members_per_rack, zone.racks[choice.rack].size());
      choice.exhausts_zone = zone_member_count == zone.count_possible_members();
      if (!choice.exhausts_rack) queues.racks.enqueue_entry(choice.rack);
      if (!choice.exhausts_zone && has_zones()) zones_.enqueue_entry(choice.zone);
    }
    for (const Choice& choice : choices) {
      zone_queues_[choice.zone].rack_nodes[choice.rack].enqueue_entry(choice.node);
      if (choice.exhausts_rack) zone_queues_[choice.zone].racks.enqueue_entry(choice.rack);
      if (choice.exhausts_zone && has_zones()) zones_.enqueue_entry(choice.zone);
    }
    random_.shuffle(disks);
    return disks;
  }

 private:
  struct ZoneQueues {
    StrideQueue racks;
    std::vector<StrideQueue> rack_nodes;
  };

  // Each index is into the level above.
  struct Choice {
    std::size_t zone = 0;
    std::size_t rack = 0;
    std::size_t node = 0;
    bool exhausts_zone = false;
    bool exhausts_rack = false;
  };

  [[nodiscard]] bool has_zones() const { return cell_.zones.size() > 1; }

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
  StrideQueue zones_;
  std::vector<ZoneQueues> zone_queues_;
  std::vector<std::vector<std::uint8_t>> unused_disks_;  // Per node, in the current round over its disks.
};

// Deals the nodes out by zone and rack, so that every cell spans as many of both as possible.
void assign_cells(MapEditor& editor, std::uint32_t scatter_width) {
  // Two spare nodes let a cell repair two failures by itself.
  constexpr std::size_t kMinCellSize = kGroupSize + 2;
  const Topology topology(editor.get_map());
  const std::vector<NodeId> nodes = topology.get_cells().front().list_nodes();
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
    for (const NodeId node : cell.list_nodes()) disk_count += count_working_disks(map.nodes[node]);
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
