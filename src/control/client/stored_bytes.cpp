#include "control/client/stored_bytes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "control/client/controller_link.h"
#include "control/client/map_client.h"
#include "control/client/monitoring_messages.h"
#include "control/placement/group_quorum.h"
#include "control/placement/topology.h"

namespace tierq {
namespace {

constexpr Duration kControllerTimeout = 500ms;
constexpr std::uint32_t kPreferredControllerTag = 1;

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

std::int64_t find_byte_count(const absl::flat_hash_map<TenantId, std::int64_t>& byte_counts, TenantId tenant) {
  const auto entry = byte_counts.find(tenant);
  return entry == byte_counts.end() ? 0 : entry->second;
}

std::vector<control::TenantBytes> select_tenants(const absl::flat_hash_map<TenantId, std::int64_t>& byte_counts,
                                                 const std::vector<TenantId>& tenants) {
  std::vector<control::TenantBytes> entries;
  for (const TenantId tenant : tenants) {
    if (const std::int64_t byte_count = find_byte_count(byte_counts, tenant)) entries.push_back({tenant, byte_count});
  }
  return entries;
}

}  // namespace

std::int64_t StoredBytes::get_byte_count(TenantId tenant) const { return find_byte_count(byte_counts, tenant); }

std::int64_t StoredBytes::get_missing_byte_count(TenantId tenant) const {
  return find_byte_count(missing_byte_counts, tenant);
}

bool StoredBytes::is_recent(TimePoint now, Duration interval) const {
  return now < time + (2 * (interval + (2 * kMeasurementTimeout)));
}

bool StoredBytes::can_infer_missing_bytes(const StoredBytes& previous, TimePoint now, Duration interval) const {
  const auto get_missing_groups = [](const auto& entry) -> const auto& { return entry.second.missing_groups; };
  return previous.is_recent(now, interval) ||
         std::ranges::equal(cells, previous.cells, {}, get_missing_groups, get_missing_groups);
}

void StoredBytes::infer_missing_bytes(const StoredBytes& previous) {
  if (is_complete) return;
  missing_byte_counts = previous.missing_byte_counts;
  for (const auto& [id, cell] : cells) {
    const auto entry = previous.cells.find(id);
    if (entry == previous.cells.end() || entry->second.missing_groups == cell.missing_groups) continue;
    for (const auto& [tenant, byte_count] : entry->second.byte_counts) missing_byte_counts[tenant] += byte_count;
    for (const auto& [tenant, byte_count] : cell.byte_counts) missing_byte_counts[tenant] -= byte_count;
  }
  absl::erase_if(missing_byte_counts, [](const auto& entry) { return entry.second <= 0; });
}

control::GetStoredBytes::Reply StoredBytes::make_reply(const std::vector<TenantId>& tenants) const {
  control::GetStoredBytes::Reply reply{.missing_bytes = select_tenants(missing_byte_counts, tenants)};
  for (const auto& [id, cell] : cells)
    reply.cells.push_back({id, select_tenants(cell.byte_counts, tenants), cell.missing_groups});
  return reply;
}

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
  if (counted_group_count == 0) co_return absl::UnavailableError("no voting member of any group has answered");

  rpc::CallSet<control::SumTenantBytes> calls(client);
  for (auto& [key, node_groups] : groups_by_node) {
    const auto [node, cell] = key;
    calls.start_call(cell, *peers[node], {std::move(node_groups), tenants});
  }
  stored.is_complete = counted_group_count == groups.size();
  stored.has_most_groups = 2 * counted_group_count > groups.size();
  stored.has_majorities = 2 * majority_count > groups.size();
  const TimePoint deadline = runtime.now() + kMeasurementTimeout;
  while (calls.get_pending_count() > 0) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome || !outcome->result.ok()) co_return absl::UnavailableError("a node has not sent its tenants' bytes");
    StoredBytes::Cell& cell = stored.cells[static_cast<std::uint16_t>(outcome->tag)];
    stored.entry_count += outcome->result->tenants.size();
    for (const auto& [tenant, byte_count] : outcome->result->tenants) {
      stored.byte_counts[tenant] += byte_count;
      cell.byte_counts[tenant] += byte_count;
    }
  }
  stored.time = std::min(runtime.now(), start_time + (2 * kMeasurementTimeout));
  co_return stored;
}

StoredBytesQuery::StoredBytesQuery(MapClient& maps, const std::vector<TenantId>& tenants)
    : calls_(maps.get_client()), deadline_(maps.get_client().get_runtime().now() + kControllerTimeout) {
  const ControllerLink& link = maps.get_controller_link();
  const control::GetStoredBytes request{maps.get_map().cluster_id, tenants};
  for (const std::string& address : link.get_addresses()) {
    rpc::Peer& peer = maps.get_client().get_peer(address);
    calls_.start_call(&peer == link.get_peer() ? kPreferredControllerTag : 0, peer, request);
  }
}

Task<std::optional<StoredBytes>> StoredBytesQuery::wait_for_result() {
  std::optional<control::GetStoredBytes::Reply> reply;
  while (auto outcome = co_await calls_.wait_for_outcome(deadline_)) {
    if (!outcome->result.ok()) continue;
    reply = std::move(*outcome->result);
    if (outcome->tag == kPreferredControllerTag) break;
  }
  if (!reply) co_return std::nullopt;
  StoredBytes stored;
  for (control::CellBytes& entry : reply->cells) {
    StoredBytes::Cell& cell = stored.cells[entry.cell];
    cell.missing_groups = std::move(entry.missing_groups);
    for (const auto& [tenant, byte_count] : entry.tenants) cell.byte_counts[tenant] = byte_count;
  }
  for (const auto& [tenant, byte_count] : reply->missing_bytes) stored.missing_byte_counts[tenant] = byte_count;
  co_return stored;
}

Duration get_measurement_interval(const ClusterMap& map, std::size_t entry_count) {
  return std::max(control::get_storage_report_interval(count_member_nodes(map), entry_count),
                  control::get_report_interval(map.groups.size() * kGroupSize));
}

}  // namespace tierq
