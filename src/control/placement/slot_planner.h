#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "base/random.h"
#include "control/placement/map_editor.h"
#include "control/placement/topology.h"

namespace tierq {

// A record is committed on seven of a group's nine members.
inline constexpr std::size_t kMaxAbsentMemberCount = 2;

// A write is acknowledged with its shards on this many nodes.
inline constexpr std::size_t kMinWriteNodeCount = kDataShardCount + kMaxAbsentMemberCount;

// What the nodes have reported beyond the map.
class MemberReports {
 public:
  virtual ~MemberReports() = default;

  // True if the holder of `slot` is known to vote in its current membership interval and process.
  [[nodiscard]] virtual bool is_synced(GroupId group, std::size_t slot) const = 0;

  // True if it is known to have caught up in its current membership interval, even if it has restarted since.
  [[nodiscard]] virtual bool has_caught_up(GroupId group, std::size_t slot) const { return is_synced(group, slot); }

  [[nodiscard]] virtual bool is_full(DiskId disk) const = 0;

  // True if the holder of `slot` is known to have all its records and shards.
  [[nodiscard]] virtual bool is_complete(GroupId group, std::size_t slot) const = 0;

  // True if the holder of `slot` has found a shard missing.
  [[nodiscard]] virtual bool lacks_shards(GroupId /*group*/, std::size_t /*slot*/) const { return false; }

  // True if the holder of `slot` lacks only shards that no live disk has, and that cannot be decoded.
  [[nodiscard]] virtual bool lacks_only_lost_shards(GroupId /*group*/, std::size_t /*slot*/) const { return false; }

  // How many further slots the node has space for. No value if it sets no bound.
  [[nodiscard]] virtual std::optional<std::uint32_t> get_free_slot_count(NodeId /*node*/) const { return std::nullopt; }

  // The measured speed over the nominal one.
  [[nodiscard]] virtual double get_relative_speed(DiskId disk) const = 0;

  // The part of that speed that the tenants' load leaves to repair.
  [[nodiscard]] virtual double get_background_speed(DiskId disk) const { return get_relative_speed(disk); }
};

// Whether a merge finds the records of `slot` while its holder is up.
bool has_source(const ClusterMap& map, const MemberReports& reports, GroupId id, std::size_t slot);

// The slots that are up and have a source.
std::size_t count_survivors(const ClusterMap& map, const MemberReports& reports, GroupId id);

// The live disks that have less than half the median speed, slowest first.
std::vector<DiskId> find_slow_disks(const ClusterMap& map, const MemberReports& reports);

// The disks' measured speeds, with a bound above which their differences are noise.
DiskValues list_comparable_speeds(const ClusterMap& map, const MemberReports& reports);

// Moves slots between disks, for one epoch. It keeps no state between epochs, so a new leader continues the work of its
// predecessor. The nodes of the map must not change while it exists.
class SlotPlanner {
 public:
  SlotPlanner(MapEditor& editor, const MemberReports& reports, std::uint32_t max_moves_per_disk, Random& random);

  // No move puts more than two of `nodes` into one group, except for a repair that has no other destination.
  void set_maintenance_nodes(std::set<NodeId> nodes) { maintenance_nodes_ = std::move(nodes); }

  // For `is_disk_declared_lost`.
  void set_declared_lost_nodes(std::set<NodeId> nodes) { declared_lost_nodes_ = std::move(nodes); }

  // No move gives a slot to one of `nodes`.
  void exclude_destinations(const std::set<NodeId>& nodes);

  // The same, except for a lost slot that no other node can take.
  void avoid_destinations(const std::set<NodeId>& nodes);

  // Repair: spreads the slots of nodes that are out, of failed disks and of `emptied_disks` over all other disks. A
  // slot stays where its group has too few synced or too many joining members, or no other node is available. A
  // draining node is the last choice.
  void replace_lost_members(const std::set<DiskId>& emptied_disks);

  // Gives a temporary member to each group that lacks a commit quorum because of lost members and `absent_nodes`, which
  // are down. The conditions are those of a repair.
  void appoint_temporary_members(const std::set<NodeId>& absent_nodes);

  // Returns the slots of temporary members to those that are up again, within `max_moves_per_disk`. If the earlier
  // member is lost or cannot take its slot, the temporary one becomes its replacement.
  void release_temporary_members();

  // Moves the slots of `nodes`, which are up but cut off from too many others to take part in a repair. A slot moves
  // only while the members on other nodes are synced, and within `max_moves_per_disk`.
  void replace_cut_off_members(const std::set<NodeId>& nodes);

  // Moves the slots that a slow disk is rebuilding to other disks, because the repair would wait for that disk. A slot
  // moves only while all nine members are synced, and at most twice in one repair.
  void replace_slow_targets();

  // Moves the slots that lack shards on a full disk, which cannot store them. A slot moves only while all nine members
  // are synced, and within `max_moves_per_disk`.
  void replace_full_members();

  // The moves below take one complete slot at a time from groups whose nine members are synced, and keep to
  // `max_moves_per_disk`.

  // Moves the slots of draining nodes, and unless `is_rebalance_paused`, those that exceed the limit of a domain.
  void move_misplaced_members(bool is_rebalance_paused = false);

  // Moves slots from disks above their target to disks below it, until no move would reduce the difference.
  void balance_disks();

  [[nodiscard]] std::size_t get_move_count() const { return move_count_; }

  // Estimates the moves that draining and balancing have yet to start.
  [[nodiscard]] std::size_t count_remaining_moves() const;

 private:
  struct DiskLoad {
    double excess = 0;     // Slots above the target, plus `tie_break`.
    double tie_break = 0;  // Tiny and random.
    double background_speed = 1;
    std::uint32_t source_count = 0;     // The disk's groups that have to rebuild a slot.
    std::uint32_t temporary_count = 0;  // Slots that rebuild nothing, so no limit on the moves counts them.
    std::uint32_t incoming_count = 0;
    std::uint32_t outgoing_count = 0;
    bool accepts_slots = false;
    bool accepts_lost_slots = false;  // If no other disk does. It may be draining.
    bool is_full = false;
    bool is_slow = false;
    bool is_busy = false;                 // Its background speed is less than half the median.
    std::vector<GroupId> movable_groups;  // Filled by `balance_disks`.
  };

  // The disk of a node that should get the node's next slot. Lower is better.
  using Candidate = std::tuple<bool, bool, double, std::int64_t, double, DiskId>;
  using DiskSet = std::set<std::pair<double, DiskId>>;  // Ordered by excess.

  DiskLoad& get_load(DiskId disk) { return loads_[disk.node][disk.index]; }
  void compute_loads();
  void update_candidates();
  void update_candidate(NodeId node);
  void move_slot(GroupId id, std::size_t slot, DiskId destination);

  // The slot of a temporary member counts for the absent one, or rebalancing would fill that disk before its return.
  void transfer_excess(DiskId source, DiskId destination) {
    --get_load(source).excess;
    ++get_load(destination).excess;
  }

  [[nodiscard]] bool is_epoch_full() const;
  [[nodiscard]] std::optional<std::size_t> select_temporary_slot(GroupId id,
                                                                 const std::set<NodeId>& absent_nodes) const;

  // Returns false if a slot that needs a temporary member has no destination.
  bool appoint_group_members(GroupId id, const std::set<NodeId>& absent_nodes);

  [[nodiscard]] bool can_return_member(GroupId id, std::size_t slot) const;

  [[nodiscard]] bool can_replace_member(GroupId id, std::size_t slot) const;
  [[nodiscard]] bool can_salvage_group(GroupId id) const;
  [[nodiscard]] std::vector<NodeId> list_required_sources(GroupId id) const;
  [[nodiscard]] bool are_members_synced(GroupId id, const std::set<NodeId>& ignored_nodes = {}) const;
  [[nodiscard]] bool is_movable(GroupId id, std::size_t slot) const;
  [[nodiscard]] bool is_drainable(GroupId id, std::size_t slot) const;
  [[nodiscard]] bool exceeds_maintenance_limit(const Group& group, std::size_t slot, NodeId destination) const;
  std::optional<std::size_t> find_misplaced_slot(const Group& group);
  std::optional<DiskId> select_destination(GroupId id, std::size_t slot);

  // Calls `place_slots` while the destinations are all disks with `accepts_lost_slots`.
  void use_last_resort_destinations(absl::FunctionRef<void()> place_slots);

  [[nodiscard]] bool has_space_for_slot(NodeId node) const;
  void balance_cell(DiskSet& sources, DiskSet& destinations);
  std::optional<DiskId> move_any_slot(DiskId source, const DiskSet& destinations);

  MapEditor& editor_;
  const ClusterMap& map_;
  const MemberReports& reports_;
  std::uint32_t max_moves_per_disk_;
  Random& random_;
  Topology topology_;
  std::set<NodeId> maintenance_nodes_;
  std::set<NodeId> declared_lost_nodes_;
  std::vector<std::vector<DiskLoad>> loads_;
  std::vector<std::optional<Candidate>> candidates_;
  std::size_t move_count_ = 0;
  std::size_t check_count_ = 0;
};

}  // namespace tierq
