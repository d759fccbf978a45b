#include "control/client/stored_bytes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "control/client/map_client.h"
#include "control/client/monitoring_messages.h"
#include "control/client/quota_messages.h"
#include "control/placement/group_quorum.h"
#include "control/placement/topology.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

struct MemberBytes {
  std::int64_t byte_count = 0;
  std::uint64_t checksum = 0;
  std::uint32_t node = 0;
};

using GroupMembers = absl::InlinedVector<MemberBytes, kGroupMajority>;

// Yields the first `kGroupMajority` answers for each group. `peers` is indexed by node, and null for an unused id.
// A node that is down in `map` may have missed the loss of a slot, so it counts only in the groups that `map` gives it.
Task<std::vector<GroupMembers>> survey_groups(rpc::Client& client, const std::vector<rpc::Peer*>& peers,
                                              const ClusterMap& map) {
  const std::size_t group_count = map.groups.size();
  std::vector<bool> is_up(map.nodes.size());
  for (std::size_t node = 0; node < is_up.size(); ++node) is_up[node] = map.nodes[node].up;
  absl::flat_hash_set<std::pair<std::size_t, std::size_t>> down_members;  // Groups and nodes.
  for (std::size_t group = 0; group < group_count; ++group) {
    for (const DiskId& disk : map.groups[group].disks) {
      if (!is_up[disk.node]) down_members.emplace(group, disk.node);
    }
  }
  rpc::CallSet<control::ListGroupBytes> calls(client);
  for (std::uint32_t node = 0; node < peers.size(); ++node) {
    if (peers[node] != nullptr) calls.start_call(node, *peers[node], {});
  }
  std::vector<GroupMembers> groups(group_count);
  const TimePoint deadline = client.get_runtime().now() + kMeasurementTimeout;
  for (std::size_t missing_count = group_count * kGroupMajority; missing_count > 0;) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome) break;
    if (!outcome->result.ok()) continue;
    for (const auto& [group, byte_count, checksum] : outcome->result->groups) {
      if (group >= group_count || groups[group].size() == kGroupMajority) continue;
      if (!is_up[outcome->tag] && !down_members.contains({group, outcome->tag})) continue;
      groups[group].push_back({byte_count, checksum, outcome->tag});
      --missing_count;
    }
  }
  co_return groups;
}

// At most two members miss a write, so the median of five has it.
std::uint32_t select_median_node(GroupMembers& members) {
  std::ranges::sort(members, {}, [](const MemberBytes& member) {
    return std::tuple(member.byte_count, member.checksum, member.node);
  });
  return members[members.size() / 2].node;
}

}  // namespace

Task<Result<StoredBytes>> measure_stored_bytes(rpc::Client& client, const ClusterMap& map,
                                               std::optional<std::vector<TenantId>> tenants) {
  Runtime& runtime = client.get_runtime();
  const TimePoint start_time = runtime.now();
  std::vector<rpc::Peer*> peers(map.nodes.size());
  for (std::size_t node = 0; node < peers.size(); ++node) {
    // `up` is outdated without a leader, and wrong if the leader is cut off from the node.
    if (!map.nodes[node].address.empty())
      peers[node] = &client.get_peer(map.nodes[node].address, get_server_name(static_cast<NodeId>(node)));
  }
  std::vector<std::uint16_t> group_cells;
  group_cells.reserve(map.groups.size());
  for (const Group& group : map.groups) group_cells.push_back(map.nodes[group.disks.front().node].cell);
  std::vector<GroupMembers> groups = co_await survey_groups(client, peers, map);

  StoredBytes stored;
  std::map<std::pair<std::uint32_t, std::uint16_t>, std::vector<GroupId>> groups_by_node;  // And by cell.
  std::size_t majority_count = 0;
  std::size_t counted_group_count = 0;
  for (GroupId group = 0; group < groups.size(); ++group) {
    StoredBytes::Cell& cell = stored.cells[group_cells[group]];
    if (groups[group].empty()) {
      cell.missing_groups.push_back(group);
      continue;
    }
    groups_by_node[{select_median_node(groups[group]), group_cells[group]}].push_back(group);
    if (groups[group].size() == kGroupMajority) ++majority_count;
    ++counted_group_count;
  }
  if (2 * counted_group_count <= groups.size()) {
    co_return absl::UnavailableError(
        fmt::format("members of only {} of the {} groups have answered", counted_group_count, groups.size()));
  }

  rpc::CallSet<control::SumTenantBytes> calls(client);
  for (auto& [key, node_groups] : groups_by_node) {
    const auto [node, cell] = key;
    calls.start_call(cell, *peers[node], {std::move(node_groups), tenants});
  }
  stored.is_complete = counted_group_count == groups.size();
  stored.has_majorities = 2 * majority_count > groups.size();
  const TimePoint deadline = runtime.now() + kMeasurementTimeout;
  while (calls.get_pending_count() > 0) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome || !outcome->result.ok()) co_return absl::UnavailableError("a node has not sent its tenants' bytes");
    StoredBytes::Cell& cell = stored.cells[static_cast<std::uint16_t>(outcome->tag)];
    for (const auto& [tenant, byte_count] : outcome->result->tenants) {
      stored.byte_counts[tenant] += byte_count;
      cell.byte_counts[tenant] += byte_count;
    }
  }
  stored.time = std::min(runtime.now(), start_time + (2 * kMeasurementTimeout));
  co_return stored;
}

Duration get_measurement_interval(const ClusterMap& map, std::size_t entry_count) {
  return std::max(control::get_storage_report_interval(count_member_nodes(map), entry_count),
                  control::get_report_interval(map.groups.size() * kGroupSize));
}

}  // namespace tierq
