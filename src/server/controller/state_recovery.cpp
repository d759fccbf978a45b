#include "server/controller/state_recovery.h"

#include <fmt/format.h>

#include <set>
#include <tuple>

#include "control/client/feed_sinks.h"
#include "control/client/map_client.h"
#include "control/client/recovery_messages.h"
#include "net/rpc/call.h"
#include "server/controller/tenant_planner.h"

namespace tierq {
namespace {

using control::FeedKind;
using Replicas = control::DescribeReplicas::Reply;

constexpr Duration kCallTimeout = 1s;

// A process that takes no part in the recovery may have seen later versions than those that do, but not this many.
constexpr std::uint32_t kVersionGap = 1'000'000;

// A copy of one feed: that of a node, or that in a snapshot.
struct Candidate {
  FeedHistory history;
  NodeId node = 0;
  const StateSnapshot* snapshot = nullptr;
};

// Storage without a copy of the map still shows how far the map had come.
FeedCursor get_cursor(const Replicas& replicas, FeedKind kind) {
  return kind == FeedKind::kMap ? replicas.store.map_cursor : replicas.store.tenant_cursor;
}

class Recovery {
 public:
  Recovery(rpc::Client& client, RecoveryInput input) : client_(client), input_(std::move(input)) {}

  Task<Result<RecoveredState>> run_recovery() {
    co_await survey_nodes();
    if (nodes_.empty()) co_return absl::UnavailableError("no node with stored data has answered");
    if (Status status = collect_candidates(); !status.ok()) co_return status;
    MapSink map;
    TenantSink tenants;
    const Candidate* map_source = select_candidate(FeedKind::kMap);
    const Candidate* tenant_source = select_candidate(FeedKind::kTenants);
    if (map_source == nullptr || tenant_source == nullptr) {
      co_return absl::FailedPreconditionError(
          "nodes that have not served since their upgrade from version 0.3.0 hold no copy of the map, and have data "
          "that no available map describes: restore a newer snapshot of etcd");
    }
    Status status = co_await load_candidate(*map_source, FeedKind::kMap, map);
    if (status.ok()) status = check_quorums(map.map, map_source->history);
    if (status.ok()) status = co_await load_candidate(*tenant_source, FeedKind::kTenants, tenants);
    if (!status.ok()) co_return status;
    co_return make_state(std::move(map.map), tenants.table);
  }

 private:
  rpc::Peer& get_peer(NodeId node) { return client_.get_peer(input_.node_addresses.at(node), get_server_name(node)); }
  [[nodiscard]] TimePoint get_deadline() const { return client_.get_runtime().now() + kCallTimeout; }

  // Keeps the nodes of the cluster that most of them belong to.
  Task<> survey_nodes() {
    rpc::CallSet<control::DescribeReplicas> calls(client_);
    for (const auto& [node, address] : input_.node_addresses) calls.start_call(node, get_peer(node), {});
    std::map<std::uint64_t, std::map<NodeId, Replicas>> clusters;
    const TimePoint deadline = get_deadline();
    while (auto outcome = co_await calls.wait_for_outcome(deadline)) {
      if (!outcome->result.ok()) continue;
      const auto node = static_cast<NodeId>(outcome->tag);
      const std::uint64_t cluster_id = outcome->result->store.map_cursor.cluster_id;
      answered_nodes_.insert(node);
      if (cluster_id != 0) clusters[cluster_id][node] = std::move(*outcome->result);
    }
    for (auto& [cluster_id, nodes] : clusters) {
      if (nodes.size() <= nodes_.size()) continue;
      cluster_id_ = cluster_id;
      nodes_ = std::move(nodes);
    }
  }

  Status collect_candidates() {
    for (const auto& [node, replicas] : nodes_) {
      get_candidates(FeedKind::kMap).push_back({replicas.map, node});
      get_candidates(FeedKind::kTenants).push_back({replicas.tenants, node});
    }
    for (const StateSnapshot& snapshot : input_.snapshots) {
      const ClusterMap map = decode_map(snapshot.map).value_or(ClusterMap());
      const StateHistory history = snapshot.get_history();
      const bool is_backup = &snapshot != &input_.snapshots.front();
      if (map.cluster_id != cluster_id_ && (is_backup || !map.groups.empty())) {
        return absl::FailedPreconditionError(fmt::format("{} is of cluster {:016x}, but the nodes are of {:016x}",
                                                         is_backup ? "the backup" : "the state in etcd", map.cluster_id,
                                                         cluster_id_));
      }
      if (!is_backup)
        replaced_cluster_id_ = map.cluster_id == cluster_id_ ? history.map_lineage.replaced_cluster_id : map.cluster_id;
      if (base_ == nullptr || base_map_cluster_id_ != cluster_id_ || map.epoch > base_epoch_) {
        std::tie(base_, base_map_cluster_id_, base_epoch_) = std::tuple(&snapshot, map.cluster_id, map.epoch);
      }
      get_candidates(FeedKind::kMap).push_back({{map.cluster_id, map.epoch, history.map_lineage}, 0, &snapshot});
      get_candidates(FeedKind::kTenants)
          .push_back({{map.cluster_id, snapshot.tenants.version, history.tenant_lineage}, 0, &snapshot});
    }
    return absl::OkStatus();
  }

  std::vector<Candidate>& get_candidates(FeedKind kind) { return candidates_.at(static_cast<std::size_t>(kind)); }

  // A copy contains all that its ancestors contain, so the winner is the newest of its history. The history that the
  // controllers began after the rollback has only the few nodes that did not notice it.
  const Candidate* select_candidate(FeedKind kind) {
    const Candidate* best = nullptr;
    std::pair<std::ptrdiff_t, std::uint64_t> best_rank;
    for (const Candidate& candidate : get_candidates(kind)) {
      if (candidate.history.cluster_id != cluster_id_) continue;
      if (kind == FeedKind::kMap && !covers_nodes_without_copy(candidate)) continue;
      const std::pair rank(
          std::ranges::count_if(
              nodes_, [&](const auto& entry) { return candidate.history.contains(get_cursor(entry.second, kind)); }),
          candidate.history.version);
      if (best == nullptr || rank > best_rank) std::tie(best, best_rank) = std::pair(&candidate, rank);
    }
    return best;
  }

  // Such a node cannot offer its own map, so the others must not outvote it.
  [[nodiscard]] bool covers_nodes_without_copy(const Candidate& map) const {
    return std::ranges::all_of(nodes_, [&](const auto& entry) {
      return entry.second.store.map_cursor.term_id != 0 || map.history.contains(entry.second.store.map_cursor);
    });
  }

  Task<Status> load_candidate(Candidate candidate, FeedKind kind, FeedSink& sink) {
    if (candidate.snapshot != nullptr) {
      sink.apply_snapshot(kind == FeedKind::kMap ? candidate.snapshot->map : wire::encode(candidate.snapshot->tenants));
      co_return absl::OkStatus();
    }
    FeedReader reader(client_.get_runtime(), sink);
    while (reader.get_cursor().version < candidate.history.version) {
      const Result<FeedUpdate> update =
          co_await rpc::call(get_peer(candidate.node), control::ReadReplica{kind, reader.get_cursor()}, get_deadline());
      if (!update.ok() || !reader.apply_update(*update)) {
        co_return absl::UnavailableError(fmt::format("node {} stopped sending its copy of the state", candidate.node));
      }
    }
    co_return absl::OkStatus();
  }

  // A majority of a group has saved every epoch in which the group has acted, so a map that contains the maps of
  // another majority contains that epoch. Once all members have answered, waiting can improve nothing.
  [[nodiscard]] Status check_quorums(const ClusterMap& map, const FeedHistory& history) const {
    std::vector<std::size_t> missing_nodes;
    for (std::size_t id = 0; id < map.nodes.size(); ++id) {
      const bool is_expected = !map.nodes[id].address.empty() && !map.nodes[id].out;
      if (is_expected && !answered_nodes_.contains(static_cast<NodeId>(id))) missing_nodes.push_back(id);
    }
    if (!missing_nodes.empty() && !input_.allow_missing_nodes) {
      return absl::UnavailableError(fmt::format("nodes {} have not answered: start them, or pass --allow-missing-nodes",
                                                fmt::join(missing_nodes, ", ")));
    }
    const bool is_complete = std::ranges::all_of(map.groups, [&](const Group& group) {
      return std::ranges::all_of(group.disks, [&](DiskId disk) { return answered_nodes_.contains(disk.node); });
    });
    const auto is_counted = [&](DiskId disk) {
      const auto node = nodes_.find(disk.node);
      return node != nodes_.end() && (is_complete || history.contains(node->second.store.map_cursor));
    };
    const auto has_majority = [&](const Group& group) {
      return 2 * std::ranges::count_if(group.disks, is_counted) > std::ssize(group.disks);
    };
    if (!map.groups.empty() && std::ranges::all_of(map.groups, has_majority)) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("of the {} nodes that have answered with their data, those that agree on the map are not a "
                    "majority of every group",
                    nodes_.size()));
  }

  std::uint64_t get_next_version(FeedKind kind) {
    std::uint64_t version = 0;
    for (const Candidate& candidate : get_candidates(kind)) version = std::max(version, candidate.history.version);
    return version + kVersionGap;
  }

  RecoveredState make_state(ClusterMap map, const TenantTable& table) {
    map.epoch = static_cast<Epoch>(get_next_version(FeedKind::kMap));
    RecoveredState state{.snapshot = *base_, .epoch = map.epoch, .replaced_cluster_id = replaced_cluster_id_};
    state.snapshot.map = encode_map(map);
    TenantDelta& tenants = state.snapshot.tenants = table.make_snapshot();
    tenants.version = get_next_version(FeedKind::kTenants);
    for (const auto& [node, replicas] : nodes_) {
      while (tenants.last_id < replicas.store.max_tenant_id && tenants.changed.size() < kMaxTenantCount) {
        Tenant& tenant = tenants.changed.emplace_back(Tenant{.id = ++tenants.last_id});
        for (tenant.name = fmt::format("recovered-{}", tenant.id); table.find_by_name(tenant.name) != nullptr;)
          tenant.name += '_';
        generate_keys(tenant, client_.get_runtime());
        state.unknown_tenants.push_back(tenant.name);
      }
    }
    for (const auto& [node, replicas] : nodes_)
      tenants.last_id = std::max(tenants.last_id, replicas.store.max_tenant_id);
    for (const StateSnapshot& snapshot : input_.snapshots)
      tenants.last_id = std::max(tenants.last_id, snapshot.tenants.last_id);
    return state;
  }

  rpc::Client& client_;
  RecoveryInput input_;
  std::set<NodeId> answered_nodes_;
  std::uint64_t cluster_id_ = 0;
  std::uint64_t replaced_cluster_id_ = 0;
  std::map<NodeId, Replicas> nodes_;  // Those with storage of `cluster_id_`.
  std::array<std::vector<Candidate>, 2> candidates_;

  // The newest snapshot of the cluster, or else the controllers' own. It supplies what the nodes have no copy of.
  const StateSnapshot* base_ = nullptr;
  std::uint64_t base_map_cluster_id_ = 0;
  Epoch base_epoch_ = 0;
};

}  // namespace

Task<Result<RecoveredState>> recover_state(rpc::Client& client, RecoveryInput input) {
  Recovery recovery(client, std::move(input));
  co_return co_await recovery.run_recovery();
}

}  // namespace tierq
