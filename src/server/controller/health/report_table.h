#pragma once

#include <bitset>
#include <vector>

#include "control/client/node_report.h"
#include "control/placement/slot_planner.h"

namespace tierq {

using SlotSet = std::bitset<kGroupSize>;

// The latest report of each node's current process, interpreted against `map`.
class ReportTable final : public MemberReports {
 public:
  explicit ReportTable(const ClusterMap& map) : map_(map), node_change_epoch_(map.epoch) {}

  // Call with each epoch that changes a node.
  void record_node_change(Epoch epoch) { node_change_epoch_ = epoch; }

  // Ignores a report that arrives after a later one. Returns true if the report may change placement or collection.
  bool store_report(NodeId node, std::uint64_t process_id, std::uint64_t sequence, NodeReport report);

  // Returns null if the node's current process has not reported to this leader.
  [[nodiscard]] const NodeReport* find_report(NodeId node) const;

  // The highest `write_count` that the node's current process is known to have reported to any leader.
  [[nodiscard]] std::uint64_t get_write_count(NodeId node) const;

  // Records what an earlier leader knew of that count.
  void set_earlier_write_count(NodeId node, std::uint64_t write_count);

  [[nodiscard]] bool is_synced(GroupId group, std::size_t slot) const override;
  [[nodiscard]] bool has_caught_up(GroupId group, std::size_t slot) const override;
  [[nodiscard]] bool is_full(DiskId disk) const override;
  [[nodiscard]] std::optional<std::uint32_t> get_free_slot_count(NodeId node) const override;
  [[nodiscard]] bool is_complete(GroupId group, std::size_t slot) const override;
  [[nodiscard]] bool lacks_shards(GroupId group, std::size_t slot) const override;
  [[nodiscard]] bool lacks_only_lost_shards(GroupId group, std::size_t slot) const override;

  // By group, the slots whose disks are up and that are `is_complete`. It is much faster than asking for each.
  [[nodiscard]] std::vector<SlotSet> list_complete_slots() const { return list_slots(/*needs_shards=*/true); }

  // The same for `is_synced`.
  [[nodiscard]] std::vector<SlotSet> list_synced_slots() const { return list_slots(/*needs_shards=*/false); }

  // True if the holder of `slot` has found a shard missing that no migration source has had.
  [[nodiscard]] bool lacks_new_shards(GroupId group, std::size_t slot) const;

  // The most shards that a stripe lacks, among those whose shard the holder of `slot` lacks. No value if unknown.
  [[nodiscard]] std::optional<std::size_t> find_max_missing_count(GroupId group, std::size_t slot) const;

  // False only if `node` is known to have, as a substitute or a migration source, no shard that the holder of `slot`
  // lacks.
  [[nodiscard]] bool may_depend_on(GroupId group, std::size_t slot, NodeId node) const;

  // Whether the node's members have merged since any node last changed. Until then, one that missed a commit can
  // report that it is complete, although the substitute with its shard is gone.
  [[nodiscard]] bool has_merged(NodeId node) const;

  // Whether every node that is up has reported with the last change of any node. Until then, its voters may not have
  // named the slots that depended on a lost substitute.
  [[nodiscard]] bool have_nodes_seen_last_change() const;

  // 1 without a report.
  [[nodiscard]] double get_relative_speed(DiskId disk) const override;
  [[nodiscard]] double get_background_speed(DiskId disk) const override;

  // The mean part of their time that the live ones of `disks` gave to repair, between their last two reports. No value
  // if none of them has reported it.
  [[nodiscard]] std::optional<double> compute_repair_load(std::vector<DiskId> disks) const;

  // The disks of the groups that can be rebuilt. They depend on the map alone.
  [[nodiscard]] std::vector<DiskId> list_repair_disks() const;

  // Of all nodes, since this table was created.
  [[nodiscard]] std::uint64_t get_repaired_bytes() const { return repaired_bytes_; }
  [[nodiscard]] std::uint64_t get_rebalanced_bytes() const { return rebalanced_bytes_; }

  [[nodiscard]] const NodeReport* find_membership_report(GroupId group, std::size_t slot) const;

 private:
  [[nodiscard]] std::vector<SlotSet> list_slots(bool needs_shards) const;

  struct Entry {
    std::uint64_t process_id = 0;
    std::uint64_t sequence = 0;
    NodeReport report;
    std::vector<double> repair_loads;  // By disk. Empty if unknown.
  };

  struct EarlierCount {
    std::uint64_t process_id = 0;
    std::uint64_t write_count = 0;
  };

  [[nodiscard]] const DiskReport* find_disk_report(DiskId disk) const;

  // Null unless the report of the disk's node describes that disk and the current groups.
  [[nodiscard]] const NodeReport* find_current_report(DiskId disk) const;

  // Null unless the holder of `slot` is stalled, and has examined its keys since the nodes and the group last changed.
  [[nodiscard]] const StalledGroup* find_stall(GroupId group, std::size_t slot) const;

  const ClusterMap& map_;
  Epoch node_change_epoch_;  // No later epoch has changed a node.
  std::vector<Entry> entries_;
  std::vector<EarlierCount> earlier_counts_;  // By node id.
  std::uint64_t repaired_bytes_ = 0;
  std::uint64_t rebalanced_bytes_ = 0;
};

}  // namespace tierq
