#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/layout.h"
#include "base/plain_codec.h"
#include "base/types.h"

namespace tierq {

// Numbers the versions of the cluster map, from 1.
using Epoch = std::uint32_t;

// Index into `ClusterMap::nodes`.
using NodeId = std::uint16_t;

// Index into `ClusterMap::groups`.
using GroupId = std::uint32_t;

// A cluster keeps the storage format of the release that created or last finalized it, until `tierq upgrade finalize`.
// Format 5 is that of a node's storage in a cluster of format 4.
inline constexpr std::uint32_t kPreviousFormatVersion = 3;     // Version 0.6.0.
inline constexpr std::uint32_t kAddedFieldsFormatVersion = 4;  // Version 0.7.0.
inline constexpr std::uint32_t kCurrentFormatVersion = 6;

inline constexpr std::size_t kMaxDiskCount = 255;  // Of one node.

struct DiskId {
  NodeId node = 0;
  std::uint8_t index = 0;

  friend auto operator<=>(const DiskId&, const DiskId&) = default;
};

// The nominal speed of a disk. It defines prices, and the simulated disks' default service time.
struct DiskProfile {
  Duration io_time = 500us;
  std::uint64_t bytes_per_second = 200'000'000;

  [[nodiscard]] Cost get_io_cost(std::uint64_t byte_count) const {
    return io_time + from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
  }

  // One I/O unit: a random 4 KiB read.
  [[nodiscard]] Cost get_unit_cost() const { return get_io_cost(4 * kKiB); }
};

struct DiskInfo {
  std::uint64_t store_id = 0;  // Drawn when the disk is formatted, so a new value means an empty disk.
  bool failed = false;

  wire::Format4Marker format4_marker;

  // A new value means that the disk has lost its shards, but has kept its `store_id` and its records.
  std::uint32_t replacement_tag = 0;

  bool draining = false;  // An operator asked for its slots to go to other disks.

  [[nodiscard]] bool is_usable() const { return !failed && !draining; }

  friend bool operator==(const DiskInfo&, const DiskInfo&) = default;
};

// A disk's share of the slots is in proportion to the product of these.
struct DiskWeight {
  std::uint64_t size_bytes = 0;  // The space for shards, or 0 if it is unknown.
  float speed_factor = 1;        // Below 1 for a disk that is lastingly slower than the others.

  friend bool operator==(const DiskWeight&, const DiskWeight&) = default;
};

struct NodeInfo {
  std::string address;  // Empty if no node has registered with this id.
  std::string rack;
  bool up = false;
  Epoch boot_epoch = 0;  // The epoch that registered the node's current process.
  std::vector<DiskInfo> disks;
  std::uint64_t process_id = 0;  // Drawn by the node's current process.
  bool out = false;              // Down for `out_timeout`, so its slots go to other nodes.
  bool draining = false;         // An operator asked for its slots to go to other nodes.
  std::uint16_t cell = 0;        // With a `scatter_width`, a group's members are chosen from one cell.

  wire::Format4Marker format4_marker;

  // An operator has said that the node will not return from its current outage. Implies `draining`.
  bool is_declared_lost = false;

  std::string zone;                      // The failure domain above `rack`. May be empty.
  std::vector<DiskWeight> disk_weights;  // By disk index. Missing entries have the default value.

  // The nodes of its cell can form groups that survive the loss of any zone, so writes and placement count `zone`.
  bool is_zone_protected = false;

  // The last process whose storage went out or was replaced, and the write count that it had reported. A copy of that
  // process's storage with a lower count is a snapshot. Both are 0 if unknown.
  std::uint64_t lost_process_id = 0;
  std::uint64_t lost_write_count = 0;

  [[nodiscard]] DiskWeight get_disk_weight(std::size_t index) const {
    return index < disk_weights.size() ? disk_weights[index] : DiskWeight{};
  }

  [[nodiscard]] bool is_removed() const { return address.empty() && boot_epoch != 0; }

  friend bool operator==(const NodeInfo&, const NodeInfo&) = default;
};

// Marks a slot whose member may still lack shards. A slot has one entry for each migration source since it was last
// complete; `source` may be dead.
struct Backfill {
  std::uint8_t slot = 0;
  DiskId source;
  // `source` was up and had every shard when it was replaced, and neither it nor the member has been emptied since.
  bool is_source_complete = false;

  wire::Format4Marker format4_marker;

  // `source` was replaced only for its vote, and gets the slot back when it returns. Until then the member is
  // temporary.
  bool is_absent_member = false;

  // The operator has given up the records that the group's survivors lack. Any such entry stands for the whole group.
  bool is_abandoned = false;

  // When `source` last took the slot, or 0 if it lost the slot before the upgrade was finalized.
  Epoch source_join_epoch = 0;

  friend bool operator==(const Backfill&, const Backfill&) = default;
};

// A placement group: nine disks on distinct nodes. Each holds the version records of the group's keys, and the shards
// that belong to its slot.
struct Group {
  std::array<DiskId, kGroupSize> disks{};
  std::array<Epoch, kGroupSize> join_epochs{};  // When each disk, with its current store_id, took its slot.
  std::vector<Backfill> backfills;

  wire::Format4Marker format4_marker;

  // Of the last `tierq group abandon` in a finalized cluster. A record from before it may be an earlier state of its
  // key.
  Epoch abandonment_epoch = 0;
  Epoch abandoned_tombstone_epoch = 0;  // The map's `tombstone_epoch` then, which a lost group keeps from advancing.

  // Returns no value if `node` is not a member.
  [[nodiscard]] std::optional<std::size_t> find_slot(NodeId node) const {
    const auto* const member = std::ranges::find(disks, node, &DiskId::node);
    return member == disks.end() ? std::nullopt : std::optional<std::size_t>(member - disks.begin());
  }

  [[nodiscard]] bool has_backfill(std::size_t slot) const {
    return std::ranges::any_of(backfills, [&](const Backfill& backfill) { return backfill.slot == slot; });
  }

  // Whether the member of `slot` stands in for one that is down. It votes and takes new shards, but rebuilds none.
  [[nodiscard]] bool is_temporary(std::size_t slot) const {
    return std::ranges::any_of(
        backfills, [&](const Backfill& backfill) { return backfill.slot == slot && backfill.is_absent_member; });
  }

  friend bool operator==(const Group&, const Group&) = default;
};

// A split doubles the number `n` of groups: half of the keys of group `g` go to group `g + n`, on the same disks.
struct SplitState {
  std::uint8_t count = 0;   // Of the splits so far.
  Epoch epoch = 0;          // Of the last split.
  bool is_pending = false;  // The nodes prepare for the next split.

  friend bool operator==(const SplitState&, const SplitState&) = default;
};

struct ClusterMap {
  std::uint64_t cluster_id = 0;  // Drawn when the first controller starts. Never 0 in a map with an epoch.
  Epoch epoch = 0;
  Epoch creation_epoch = 0;  // The epoch that created the groups, or 0 before that.

  // Nodes refuse the first commit of a write that started in an earlier epoch, so its shards can be collected.
  Epoch min_write_epoch = 0;

  // Every node has merged all its groups' records after writes from before this epoch were refused. Tombstones from
  // earlier epochs can be collected. Never above `min_write_epoch`.
  Epoch tombstone_epoch = 0;

  DiskProfile disk_profile;
  std::vector<NodeInfo> nodes;
  std::vector<Group> groups;

  std::uint32_t format_version = kPreviousFormatVersion;

  SplitState split;

  // The number of groups before any split.
  [[nodiscard]] std::size_t get_initial_group_count() const { return groups.size() >> split.count; }

  // Until then, no process stores or requires anything that version 0.6.0 cannot read or answer.
  [[nodiscard]] bool has_format4() const { return format_version >= kAddedFieldsFormatVersion; }

  // Until then, no process stores or requires anything that version 0.7.0 cannot read or answer.
  [[nodiscard]] bool is_upgrade_finalized() const { return format_version >= kCurrentFormatVersion; }

  // The last epoch in which a member of the group was replaced or restarted, or the group was split or abandoned. A
  // node votes only on requests that carry the same group epoch as its own map.
  [[nodiscard]] Epoch get_group_epoch(GroupId group_id) const {
    const Group& group = groups[group_id];
    Epoch result = std::max(split.epoch, group.abandonment_epoch);
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      result = std::max({result, group.join_epochs[slot], nodes[group.disks[slot].node].boot_epoch});
    }
    return result;
  }

  [[nodiscard]] bool has_disk(DiskId disk) const {
    return disk.node < nodes.size() && disk.index < nodes[disk.node].disks.size();
  }

  [[nodiscard]] bool is_disk_up(DiskId disk) const {
    return has_disk(disk) && nodes[disk.node].up && !nodes[disk.node].disks[disk.index].failed;
  }

  // Whether the holder of `slot` may lack shards that no complete, live migration source has.
  [[nodiscard]] bool is_rebuilding(const Group& group, std::size_t slot) const {
    return group.has_backfill(slot) && std::ranges::none_of(group.backfills, [&](const Backfill& backfill) {
             return backfill.slot == slot && backfill.is_source_complete && is_disk_up(backfill.source);
           });
  }

  // Whether an operator has asked for the slots of `disk`, which must exist, to go to other disks.
  [[nodiscard]] bool is_disk_draining(DiskId disk) const {
    return nodes[disk.node].draining || nodes[disk.node].disks[disk.index].draining;
  }

  // Whether the slots of `disk`, which must exist, go to other disks because it is not expected to return.
  [[nodiscard]] bool is_disk_lost(DiskId disk) const {
    return nodes[disk.node].out || nodes[disk.node].disks[disk.index].failed;
  }
};

}  // namespace tierq
