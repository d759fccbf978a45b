#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <limits>
#include <string_view>
#include <vector>

#include "control/placement/cluster_map.h"

// A failure domain is a set of nodes that can fail together: those with one rack label, or with one zone label. A
// stripe is protected from its loss if it can be read from the shards outside it. See docs/developers/protocol.md,
// "Failure domains".
namespace tierq {

enum class DomainLevel : std::uint8_t { kRack, kZone };

// A domain with more members of a group would take the stripes of that group with it.
inline constexpr std::size_t kMaxDomainMemberCount = kGroupSize - kDataShardCount;

// Stands for a node that shares no domain with another.
inline constexpr NodeId kIndependentNode = std::numeric_limits<NodeId>::max();

// The nodes that hold the shards of one stripe, or the copies of a small object.
class DomainSpread {
 public:
  // Any `required_count` of the `shard_count` shards suffice for a read. `map` outlives the spread.
  explicit DomainSpread(const ClusterMap& map, std::size_t shard_count = kGroupSize,
                        std::size_t required_count = kDataShardCount)
      : map_(&map), shard_count_(shard_count), required_count_(required_count) {}

  // A shard may be on several nodes.
  void add_shard(std::size_t shard_index, NodeId node) { shards_.push_back({shard_index, node}); }

  // The shards that a read would lack after the loss of a domain, summed over the racks and the protected zones. While
  // the stripe has fewer than all shards but one, the rest of those count as stored on independent nodes.
  [[nodiscard]] std::size_t get_deficit() const;

  // The same after `add_shard`.
  [[nodiscard]] std::size_t get_deficit_with(std::size_t shard_index, NodeId node) const;

  // The labels of the domains without which the added shards are too few. They point into the map.
  [[nodiscard]] std::vector<std::string_view> list_unprotected_domains(DomainLevel level) const;

 private:
  struct Shard {
    std::size_t index = 0;
    NodeId node = 0;
  };

  // Passes the label of each domain that has a shard, and the number of distinct shards outside it.
  void visit_domains(DomainLevel level, bool skips_unprotected_zones,
                     absl::FunctionRef<void(std::string_view, std::size_t)> visit) const;

  const ClusterMap* map_;
  std::size_t shard_count_;
  std::size_t required_count_;
  absl::InlinedVector<Shard, 2 * kGroupSize> shards_;
};

// Of a stripe whose shards are on the disks `members` of a group.
std::size_t get_member_deficit(const ClusterMap& map, const std::array<DiskId, kGroupSize>& members);

// Whether nine of the nodes that satisfy `is_counted` can form a group that survives any domain of `level`.
bool can_protect_domains(const ClusterMap& map, DomainLevel level, absl::FunctionRef<bool(const NodeInfo&)> is_counted);

// Whether the members of `group` have no deficit, or the planner can end it. Only members' shards are repaired, so
// extra ones cannot protect any other group for long.
bool is_group_protectable(const ClusterMap& map, const Group& group);

// Whether `slot` is moving to a domain in which it lowers the deficit of the members.
bool is_spreading_move(const ClusterMap& map, const Group& group, std::size_t slot);

}  // namespace tierq
