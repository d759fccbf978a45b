#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <limits>
#include <string_view>
#include <utility>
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

  // Leaves those domains out of the deficit that have too many members of `group`, unless the planner can spread them.
  // Only members' shards are repaired, so extra ones could not protect such a domain for long. The status names it.
  void exempt_unprotectable_domains(const Group& group);

  // A shard may be on several nodes.
  void add_shard(std::size_t shard_index, NodeId node) { add_moving_shard(shard_index, node, node); }

  // The shard is on one of the two nodes, so it is lost with the domain of either.
  void add_moving_shard(std::size_t shard_index, NodeId source, NodeId destination) {
    shards_.push_back({shard_index, {source, destination}});
  }

  // The shards that a read would lack after the loss of a domain, summed over the domains. While the stripe has fewer
  // than all shards but one, the rest of those count as stored on independent nodes.
  [[nodiscard]] std::size_t get_deficit() const;

  // The same after `add_shard`.
  [[nodiscard]] std::size_t get_deficit_with(std::size_t shard_index, NodeId node) const;

  // Whether any one domain adds more to the deficit than it does to that of `other`.
  [[nodiscard]] bool has_higher_domain_deficit(const DomainSpread& other) const;

  [[nodiscard]] bool is_readable() const { return count_distinct_shards() >= required_count_; }

  // The labels of the domains that have one of the added shards, and without which these are too few. They point into
  // the map.
  [[nodiscard]] std::vector<std::string_view> list_unprotected_domains(DomainLevel level) const;

 private:
  struct Shard {
    std::size_t index = 0;
    std::array<NodeId, 2> nodes{};  // Equal unless the shard is moving.
  };

  // The domains of `level` that have a shard.
  [[nodiscard]] absl::InlinedVector<std::string_view, 2 * kGroupSize> list_labels(DomainLevel level) const;

  [[nodiscard]] std::size_t count_distinct_shards() const;
  [[nodiscard]] std::size_t count_outside_shards(DomainLevel level, std::string_view label) const;
  [[nodiscard]] std::size_t get_domain_deficit(DomainLevel level, std::string_view label) const;

  const ClusterMap* map_;
  std::size_t shard_count_;
  std::size_t required_count_;
  absl::InlinedVector<Shard, 2 * kGroupSize> shards_;
  absl::InlinedVector<std::pair<DomainLevel, NodeId>, 4> exempt_domains_;  // Each by one of its nodes.
};

// Empty if `node` is in no domain of `level`.
std::string_view get_domain_label(const NodeInfo& node, DomainLevel level);

// Of a stripe whose shards are on the disks `members` of a group, over the racks and the protected zones.
std::size_t get_member_deficit(const ClusterMap& map, const std::array<DiskId, kGroupSize>& members);

// Whether nine of the nodes that satisfy `is_counted` can form a group that survives any domain of `level`.
bool can_protect_domains(const ClusterMap& map, DomainLevel level, absl::FunctionRef<bool(const NodeInfo&)> is_counted);

// Whether `slot` is moving to a domain in which it lowers the deficit of the members.
bool is_spreading_move(const ClusterMap& map, const Group& group, std::size_t slot);

}  // namespace tierq
