#include "server/controller/membership/stop_check.h"

#include <fmt/format.h>

#include <bitset>
#include <map>
#include <set>

#include "control/client/map_client.h"
#include "control/placement/shard_targets.h"
#include "net/rpc/call.h"
#include "server/controller/health/uncertain_slots.h"
#include "server/controller/membership/membership.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {
namespace {

// With the wait for new reports, it fits into one attempt of an administrative request.
constexpr Duration kFlushTimeout = 700ms;

// Whether writes would lack space even if all nodes ran. An operator must still be able to restart a node then.
bool check_cluster_full(const ClusterMap& map, const ReportTable& reports) {
  const auto down_count = std::ranges::count_if(
      map.nodes, [](const NodeInfo& node) { return !node.up && !node.out && !node.address.empty(); });
  return count_target_nodes(map, [&](DiskId disk) { return !reports.is_full(disk); }) +
             static_cast<std::size_t>(down_count) <
         kMinWriteNodeCount;
}

class StopCheck {
 public:
  StopCheck(const ClusterMap& map, const ReportTable& reports, const NodeProber& prober,
            const MaintenanceTable& maintenance)
      : map_(map),
        reports_(reports),
        uncertain_slots_(collect_uncertain_slots(map, reports)),
        is_stopped_(map.nodes.size()),
        is_member_(map.nodes.size()),
        is_cluster_full_(check_cluster_full(map, reports)) {
    for (const Group& group : map.groups) {
      for (const DiskId disk : group.disks) is_member_[disk.node] = true;
    }
    for (const MaintenanceTable::Entry& entry : maintenance.entries) {
      if (entry.node < is_stopped_.size()) is_stopped_[entry.node] = true;
    }
    for (std::size_t node = 0; node < map.nodes.size(); ++node) {
      if (prober.is_suspected(static_cast<NodeId>(node))) is_stopped_[node] = true;
    }
  }

  StopVerdict judge_nodes(const std::set<NodeId>& nodes) {
    StopVerdict verdict{.stoppable_nodes = select_stoppable_nodes(nodes)};
    for (const NodeId node : nodes) is_stopped_[node] = true;
    for (GroupId id = 0; id < map_.groups.size(); ++id) {
      if (!depends_on(id, nodes)) continue;
      ++verdict.affected_group_count;
      std::string obstacle = find_obstacle(id, nodes);
      if (!obstacle.empty() && verdict.blocked_group_count++ == 0) verdict.obstacle = std::move(obstacle);
    }
    if (verdict.blocked_group_count > 1)
      verdict.obstacle += fmt::format(" ({} groups are blocked in all)", verdict.blocked_group_count);
    if (verdict.obstacle.empty() && lacks_writable_nodes()) {
      verdict.obstacle = fmt::format(
          "fewer than {} nodes would be left that are usable and have space for a write's shards", kMinWriteNodeCount);
    }
    return verdict;
  }

 private:
  [[nodiscard]] bool is_running(DiskId disk) const { return map_.is_disk_up(disk) && !is_stopped_[disk.node]; }

  // Whether the gateways would report that they cannot reach `node`. Those of 0.7.0 have no `SpareNodeProber`.
  [[nodiscard]] bool is_monitored(NodeId node) const {
    return is_member_[node] || (map_.is_upgrade_finalized() && !map_.nodes[node].draining);
  }

  [[nodiscard]] bool lacks_writable_nodes() const {
    const auto is_available = [this](DiskId disk) {
      return !is_stopped_[disk.node] && is_monitored(disk.node) && (is_cluster_full_ || !reports_.is_full(disk));
    };
    return !map_.groups.empty() && count_target_nodes(map_, is_available) < kMinWriteNodeCount;
  }

  // Leaves `is_stopped_` set for the selected nodes.
  std::vector<NodeId> select_stoppable_nodes(const std::set<NodeId>& nodes) {
    std::vector<std::vector<const Group*>> node_groups(map_.nodes.size());
    for (const Group& group : map_.groups) {
      for (const DiskId disk : group.disks) {
        if (nodes.contains(disk.node)) node_groups[disk.node].push_back(&group);
      }
    }
    const auto is_blocked = [&](const Group* group) {
      return std::ranges::count_if(group->disks, [&](DiskId disk) { return !is_running(disk); }) >
             static_cast<std::ptrdiff_t>(kMaxAbsentMemberCount);
    };
    std::vector<NodeId> selection;
    for (const NodeId node : nodes) {
      const bool was_stopped = is_stopped_[node];
      is_stopped_[node] = true;
      if (std::ranges::none_of(node_groups[node], is_blocked) && !lacks_writable_nodes()) {
        selection.push_back(node);
      } else {
        is_stopped_[node] = was_stopped;
      }
    }
    return selection;
  }

  [[nodiscard]] bool is_uncertain(GroupId id, std::size_t slot) const {
    const auto entry = uncertain_slots_.find(id);
    return entry != uncertain_slots_.end() && entry->second[slot];
  }

  // As a member, a migration source or a substitute.
  [[nodiscard]] bool depends_on(GroupId id, const std::set<NodeId>& nodes) const {
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const DiskId disk = map_.groups[id].disks[slot];
      if (nodes.contains(disk.node) || is_uncertain(id, slot)) return true;
      if (map_.is_disk_up(disk) && reports_.is_complete(id, slot)) continue;
      if (std::ranges::any_of(nodes, [&](NodeId node) { return reports_.may_depend_on(id, slot, node); })) return true;
    }
    return false;
  }

  // Shards on substitutes do not count, because the controllers do not know which stripes they belong to.
  [[nodiscard]] bool has_shards(GroupId id, std::size_t slot) const {
    const Group& group = map_.groups[id];
    if (!is_running(group.disks[slot]) || is_uncertain(id, slot)) return false;
    if (reports_.is_complete(id, slot) || reports_.lacks_only_lost_shards(id, slot)) return true;
    return !reports_.lacks_new_shards(id, slot) && !reports_.is_full(group.disks[slot]) &&
           std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
             return backfill.slot == slot && backfill.is_source_complete && is_running(backfill.source);
           });
  }

  // Seven members must vote. Seven must also have their shards, since a stripe can lack one that no member has
  // reported.
  [[nodiscard]] std::string find_obstacle(GroupId id, const std::set<NodeId>& nodes) const {
    std::set<NodeId> non_voters;
    std::set<NodeId> incomplete_members;
    std::size_t running_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const DiskId disk = map_.groups[id].disks[slot];
      running_count += is_running(disk) ? 1 : 0;
      if (!is_running(disk) || !reports_.is_synced(id, slot)) non_voters.insert(disk.node);
      if (!has_shards(id, slot)) incomplete_members.insert(disk.node);
    }
    const bool lacks_votes = non_voters.size() > kMaxAbsentMemberCount;
    if (!lacks_votes && incomplete_members.size() <= kMaxAbsentMemberCount) return {};
    std::set<NodeId>& others = lacks_votes ? non_voters : incomplete_members;
    const std::size_t absent_count = others.size();
    std::erase_if(others, [&](NodeId node) { return nodes.contains(node); });
    const bool is_transient = running_count + kMaxAbsentMemberCount >= kGroupSize;
    const std::string cause = others.empty() ? ""
                                             : fmt::format(": {} {} {} down, in maintenance, unreachable or {}",
                                                           others.size() > 1 ? "nodes" : "node",
                                                           fmt::join(others, ", "), others.size() > 1 ? "are" : "is",
                                                           is_transient ? "catching up" : "on a failed disk");
    return fmt::format("group {} would lack the {} of {} members, and can spare {}{}", id,
                       lacks_votes ? "votes" : "shards", absent_count, kMaxAbsentMemberCount, cause);
  }

  const ClusterMap& map_;
  const ReportTable& reports_;
  std::map<GroupId, std::bitset<kGroupSize>> uncertain_slots_;
  std::vector<bool> is_stopped_;  // By node. Also set if other processes cannot reach it.
  std::vector<bool> is_member_;   // By node: of any group.
  bool is_cluster_full_;
};

}  // namespace

// Seven voters have each mark, so a node that does not answer is no obstacle.
Task<> flush_voter_marks(rpc::Client& client, const ClusterMap& map) {
  rpc::CallSet<RequireMerge> calls(client);
  for (std::size_t index = 0; index < map.nodes.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (map.nodes[node].up)
      calls.start_call(node, client.get_peer(map.nodes[node].address, get_server_name(node)),
                       {.member = node, .flushes_marks = true});
  }
  const TimePoint deadline = client.get_runtime().now() + kFlushTimeout;
  while (calls.get_pending_count() > 0) {
    if (!co_await calls.wait_for_outcome(deadline)) break;
  }
}

Result<StopVerdict> check_stop(const ClusterMap& map, const ReportTable& reports, const NodeProber& prober,
                               const MaintenanceTable& maintenance, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (Status status = check_node_exists(map, node); !status.ok()) return status;
  }
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].up && reports.find_report(static_cast<NodeId>(node)) == nullptr)
      return absl::UnavailableError(fmt::format("the leader is waiting for a report of node {}", node));
  }
  return StopCheck(map, reports, prober, maintenance).judge_nodes({nodes.begin(), nodes.end()});
}

}  // namespace tierq
