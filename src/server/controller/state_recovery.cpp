#include "server/controller/state_recovery.h"

#include <fmt/format.h>

#include <ranges>
#include <set>
#include <tuple>

#include "control/client/feed_sinks.h"
#include "control/client/map_client.h"
#include "control/client/recovery_messages.h"
#include "control/client/replica_download.h"
#include "control/placement/group_quorum.h"
#include "control/placement/store_id.h"
#include "net/rpc/call.h"
#include "server/controller/state_merge.h"
#include "server/controller/tenant_planner.h"
#include "storage/protocol/abandoned_write.h"

namespace tierq {
namespace {

using control::FeedKind;
using Replicas = control::DescribeReplicas::Reply;

constexpr Duration kCallTimeout = 1s;

// A copy of one feed: that of a node, or that in a snapshot.
struct Candidate {
  FeedHistory history;
  NodeId node = 0;
  const StateSnapshot* snapshot = nullptr;
};

// The quotas of one copy of the tenant table.
struct QuotaCopy {
  FeedHistory history;
  FeedAttachment attachment;      // Empty for a snapshot, and for a node of version 0.5.0.
  std::set<TenantId> tenant_ids;  // Those that no preceding copy has.
};

// Storage without a copy of the map still shows how far the map had come.
FeedCursor get_cursor(const Replicas& replicas, FeedKind kind) {
  return kind == FeedKind::kMap ? replicas.store.map_cursor : replicas.store.tenant_cursor;
}

std::uint64_t get_reserved_version(const control::VersionReservation& reservation, FeedKind kind) {
  return kind == FeedKind::kMap ? reservation.map_epoch : reservation.tenant_version;
}

// Whether the node's storage got all its tenures in epochs that `history` lacks, as a disk does that was declared while
// the controllers had a restored state.
bool is_store_unknown(const Replicas& replicas, const FeedHistory& history) {
  const auto is_known = [&](const StoreState::Tenure& tenure) {
    return history.contains(
        {.version = tenure.join_epoch, .term_id = replicas.map.lineage.get_term_id(tenure.join_epoch)});
  };
  return !history.contains(replicas.store.map_cursor) && std::ranges::none_of(replicas.store.tenures, is_known);
}

// Returns the first term of `history` if it follows a recovery, and otherwise nullptr.
const Lineage::Term* find_recovery_term(const FeedHistory& history) {
  const std::vector<Lineage::Term>& terms = history.lineage.terms;
  return !terms.empty() && terms.front().first_version >= kVersionGap ? &terms.front() : nullptr;
}

// Whether the node has gone on without the recovery that starts at `first_version`: its version is one that the
// recovery has skipped, and its reservation is another's. A lower version may be that of an older copy of its volume. A
// node without a copy, or one of version 0.5.0, shows nothing.
bool has_missed_recovery(const Replicas& replicas, FeedKind kind, std::uint64_t first_version) {
  const FeedCursor cursor = get_cursor(replicas, kind);
  return replicas.reservation && cursor.term_id != 0 && cursor.version < first_version &&
         cursor.version + kVersionGap > first_version &&
         get_reserved_version(*replicas.reservation, kind) != first_version;
}

// Whether the node's copy and its reservation both precede the recovery that starts at `first_version`.
bool precedes_recovery(const Replicas& replicas, FeedKind kind, std::uint64_t first_version) {
  const FeedCursor cursor = get_cursor(replicas, kind);
  return replicas.reservation && cursor.term_id != 0 &&
         std::max(cursor.version, get_reserved_version(*replicas.reservation, kind)) < first_version;
}

bool has_reserved_term(const Replicas& replicas, const Lineage::Term& map_term) {
  return replicas.reservation && replicas.reservation->map_epoch == map_term.first_version;
}

class Recovery {
 public:
  Recovery(rpc::Client& client, RecoveryInput input) : client_(client), input_(std::move(input)) {}

  Task<Result<RecoveredState>> run_recovery() {
    co_await survey_nodes();
    if (nodes_.empty()) co_return absl::UnavailableError("no node with stored data has answered");
    if (Status status = collect_candidates(); !status.ok()) co_return status;
    Status status = co_await find_unreserved_recoveries();
    if (status.ok()) status = co_await recover_map();
    if (status.ok()) status = co_await recover_tenants();
    if (status.ok()) status = co_await reserve_versions();
    if (!status.ok()) co_return status;
    co_return make_state();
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
      if (cluster_id == 0 && outcome->result->store.is_declared_empty) emptied_nodes_.insert(node);
      if (cluster_id != 0) clusters[cluster_id][node] = std::move(*outcome->result);
    }
    for (auto& [cluster_id, nodes] : clusters) {
      if (nodes.size() <= nodes_.size()) continue;
      cluster_id_ = cluster_id;
      nodes_ = std::move(nodes);
    }
  }

  Status collect_candidates() {
    // The first of equal copies is selected, and that of a node of version 0.5.0 lacks the quotas.
    for (const bool has_quotas : {true, false}) {
      for (const auto& [node, replicas] : nodes_) {
        if (replicas.reservation.has_value() != has_quotas) continue;
        get_candidates(FeedKind::kMap).push_back({replicas.map, node});
        get_candidates(FeedKind::kTenants).push_back({replicas.tenants, node});
      }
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
        state_.replaced_cluster_id =
            map.cluster_id == cluster_id_ ? history.map_lineage.replaced_cluster_id : map.cluster_id;
      get_candidates(FeedKind::kMap).push_back({{map.cluster_id, map.epoch, history.map_lineage}, 0, &snapshot});
      get_candidates(FeedKind::kTenants)
          .push_back({{map.cluster_id, snapshot.tenants.version, history.tenant_lineage}, 0, &snapshot});
    }
    return absl::OkStatus();
  }

  std::vector<Candidate>& get_candidates(FeedKind kind) { return candidates_.at(static_cast<std::size_t>(kind)); }

  // A recovered history contains every lower version, which is true only if its reservation has stopped the earlier
  // state. That of a recovery on a copy of the cluster has not. The source with the newest map stands for each
  // recovery.
  Task<Status> find_unreserved_recoveries() {
    const std::vector<Candidate>& maps = get_candidates(FeedKind::kMap);
    std::multimap<std::uint64_t, std::size_t, std::greater<>> indexes_by_epoch;
    for (std::size_t index = 0; index < maps.size(); ++index) {
      if (maps[index].history.cluster_id == cluster_id_) indexes_by_epoch.emplace(maps[index].history.version, index);
    }
    std::map<std::uint64_t, std::size_t> indexes_by_term_id;
    for (const std::size_t index : std::views::values(indexes_by_epoch)) {
      for (const FeedKind kind : {FeedKind::kMap, FeedKind::kTenants}) {
        const FeedHistory& history = get_candidates(kind)[index].history;
        const Lineage::Term* term = find_recovery_term(history);
        if (term == nullptr || indexes_by_term_id.try_emplace(term->id, index).first->second != index) continue;
        const std::set<NodeId> nodes = list_outvoting_nodes(history, kind, term->first_version);
        if (nodes.size() < kGroupMajority) continue;
        MapSink sink;
        if (Status status = co_await load_candidate(maps[index], FeedKind::kMap, sink); !status.ok()) co_return status;
        const auto is_counted = [&](NodeId node) { return nodes.contains(node) && !is_store_replaced(sink.map, node); };
        if (count_groups_with_quorum(sink.map, kGroupMajority, is_counted) > 0) unreserved_term_ids_.insert(term->id);
      }
    }
    co_return absl::OkStatus();
  }

  // The nodes that have missed the recovery at `first_version`, if they outnumber those that have reserved or stored
  // it.
  [[nodiscard]] std::set<NodeId> list_outvoting_nodes(const FeedHistory& history, FeedKind kind,
                                                      std::uint64_t first_version) const {
    std::set<NodeId> nodes;
    std::set<NodeId> earlier_nodes;
    std::size_t supporter_count = 0;
    for (const auto& [node, replicas] : nodes_) {
      const FeedCursor cursor = get_cursor(replicas, kind);
      if (has_missed_recovery(replicas, kind, first_version)) {
        nodes.insert(node);
      } else if (precedes_recovery(replicas, kind, first_version)) {
        earlier_nodes.insert(node);
      } else if (cursor.term_id != 0 && history.contains(cursor)) {
        ++supporter_count;
      }
    }
    // An earlier node may have an older copy of its volume, or the recovery was on a copy of the cluster that was
    // ahead.
    if (supporter_count < kMinSupporterCount) nodes.merge(earlier_nodes);
    if (nodes.size() <= supporter_count + earlier_nodes.size()) nodes.clear();
    return nodes;
  }

  // A recovery needs no reservation of a store that an operator has declared lost.
  [[nodiscard]] bool is_store_replaced(const ClusterMap& map, NodeId node) const {
    const std::optional<std::uint64_t> store_id = nodes_.at(node).store.store_id;
    return store_id && node < map.nodes.size() && !map.nodes[node].disks.empty() &&
           is_successor_store_id(map.nodes[node].disks.front().store_id, *store_id);
  }

  [[nodiscard]] const Lineage::Term* find_unreserved_term(const FeedHistory& history) const {
    const Lineage::Term* term = find_recovery_term(history);
    return term != nullptr && unreserved_term_ids_.contains(term->id) ? term : nullptr;
  }

  // As `FeedHistory::contains`, but an unreserved recovery contains no earlier version.
  [[nodiscard]] bool contains_cursor(const FeedHistory& history, const FeedCursor& cursor) const {
    const Lineage::Term* term = find_unreserved_term(history);
    return history.contains(cursor) &&
           (term == nullptr || cursor.term_id == 0 || cursor.version >= term->first_version);
  }

  // True if `node` has answered with data, and `history` has everything that its copy of the feed has.
  [[nodiscard]] bool is_supported_by(const FeedHistory& history, FeedKind kind, NodeId node) const {
    const auto entry = nodes_.find(node);
    return entry != nodes_.end() && contains_cursor(history, get_cursor(entry->second, kind));
  }

  template <typename Predicate>
  [[nodiscard]] bool has_majorities(const Predicate& is_counted) const {
    return !map_.groups.empty() && count_groups_with_quorum(map_, kGroupMajority, is_counted) == map_.groups.size();
  }

  // Such a copy has every epoch in which a group has acted, or every change of tenants that was acknowledged.
  [[nodiscard]] bool has_majorities(const FeedHistory& history, FeedKind kind) const {
    return has_majorities([&](NodeId node) { return is_supported_by(history, kind, node); });
  }

  // A copy contains all that its ancestors contain, so the winner is the newest of its history. The groups are known
  // only once the map is selected.
  const Candidate* select_candidate(FeedKind kind) {
    const Candidate* best = nullptr;
    std::tuple<bool, std::ptrdiff_t, std::uint64_t> best_rank;
    std::set<std::pair<std::uint64_t, std::uint64_t>> ranked_versions;
    for (const Candidate& candidate : get_candidates(kind)) {
      const FeedHistory& history = candidate.history;
      if (history.cluster_id != cluster_id_) continue;
      if (kind == FeedKind::kMap && !covers_nodes_without_copy(candidate)) continue;
      if (!ranked_versions.emplace(history.version, history.get_cursor().term_id).second) continue;
      const std::tuple rank(
          has_majorities(history, kind),
          std::ranges::count_if(nodes_, [&](const auto& entry) { return is_supported_by(history, kind, entry.first); }),
          history.version);
      if (best == nullptr || rank > best_rank) std::tie(best, best_rank) = std::pair(&candidate, rank);
    }
    return best;
  }

  // Returns `selected`, and the newest copy of each other history that a node has.
  std::vector<Candidate> list_histories(const Candidate& selected, FeedKind kind) {
    std::vector<Candidate> candidates = get_candidates(kind);
    std::ranges::sort(candidates, std::greater(), [](const Candidate& copy) { return copy.history.version; });
    std::vector<Candidate> newest = {selected};
    for (const Candidate& candidate : candidates) {
      const auto is_descendant = [&](const Candidate& copy) {
        return contains_cursor(copy.history, candidate.history.get_cursor());
      };
      if (candidate.snapshot == nullptr && std::ranges::none_of(newest, is_descendant)) newest.push_back(candidate);
    }
    return newest;
  }

  // Such a node cannot offer its own map, so the others must not outvote it.
  [[nodiscard]] bool covers_nodes_without_copy(const Candidate& map) const {
    return std::ranges::all_of(nodes_, [&](const auto& entry) {
      return entry.second.store.map_cursor.term_id != 0 || map.history.contains(entry.second.store.map_cursor);
    });
  }

  // Only a node's copy sets `attachment`.
  Task<Status> load_candidate(Candidate candidate, FeedKind kind, FeedSink& sink,
                              FeedAttachment* attachment = nullptr) {
    if (candidate.snapshot != nullptr) {
      sink.apply_snapshot(kind == FeedKind::kMap ? candidate.snapshot->map : wire::encode(candidate.snapshot->tenants));
      co_return absl::OkStatus();
    }
    FeedReader reader(client_.get_runtime(), sink);
    const auto updates = co_await download_replica(client_.get_runtime(), get_peer(candidate.node), kind,
                                                   candidate.history.version, reader);
    if (attachment != nullptr) *attachment = reader.get_attachment();
    if (updates.ok()) co_return absl::OkStatus();
    co_return absl::UnavailableError(fmt::format("node {} stopped sending its copy of the state", candidate.node));
  }

  [[nodiscard]] Status check_missing_nodes() const {
    std::vector<std::size_t> missing_nodes;
    for (std::size_t id = 0; id < map_.nodes.size(); ++id) {
      const bool is_expected = !map_.nodes[id].address.empty() && !map_.nodes[id].out;
      if (is_expected && !answered_nodes_.contains(static_cast<NodeId>(id))) missing_nodes.push_back(id);
    }
    if (missing_nodes.empty() || input_.allow_missing_nodes) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("nodes {} have not answered: start them, or pass --allow-missing-nodes",
                                              fmt::join(missing_nodes, ", ")));
  }

  // Once all members have answered, waiting can improve nothing, unless empty storage is a failed mount.
  [[nodiscard]] Status check_complete(std::string_view subject) const {
    const auto has_answered = [&](NodeId node) { return answered_nodes_.contains(node); };
    if (count_groups_with_quorum(map_, kGroupSize, has_answered) == map_.groups.size() &&
        has_majorities([&](NodeId node) { return nodes_.contains(node) || emptied_nodes_.contains(node); })) {
      return absl::OkStatus();
    }
    return absl::UnavailableError(fmt::format(
        "of the {} nodes that have answered with their data, those that agree on the {} are not a "
        "majority of every group: start the others with their volumes, or with --empty-disk if those are lost for good",
        nodes_.size(), subject));
  }

  Task<Status> recover_map() {
    const Candidate* source = select_candidate(FeedKind::kMap);
    if (source == nullptr) {
      co_return absl::FailedPreconditionError(
          "nodes that have not served since their upgrade from version 0.3.0 hold no copy of the map, and have data "
          "that no available map describes: restore a newer snapshot of etcd");
    }
    MapSink sink;
    if (Status status = co_await load_candidate(*source, FeedKind::kMap, sink); !status.ok()) co_return status;
    map_ = std::move(sink.map);
    map_history_ = source->history;
    const std::vector<NodeInfo> selected_nodes = map_.nodes;
    const std::vector<Candidate> copies = list_histories(*source, FeedKind::kMap);
    Status status = check_missing_nodes();
    if (status.ok() && !has_majorities(source->history, FeedKind::kMap)) status = co_await merge_groups(copies);
    if (status.ok()) status = co_await merge_drains(copies, selected_nodes);
    co_return status;
  }

  // `copies` is the result of `list_histories`.
  Task<Status> merge_groups(std::vector<Candidate> copies) {
    if (Status status = check_complete("map"); !status.ok()) co_return status;
    for (auto copy = copies.begin() + 1; copy != copies.end(); ++copy) {
      MapSink other;
      if (Status status = co_await load_candidate(*copy, FeedKind::kMap, other); !status.ok()) co_return status;
      std::set<NodeId> map_nodes;
      std::set<NodeId> other_nodes;
      for (const NodeId node : std::views::keys(nodes_)) {
        const auto is_supported = [&](const Candidate& map) {
          return is_supported_by(map.history, FeedKind::kMap, node);
        };
        const bool is_merged = std::any_of(copies.begin(), copy, is_supported);
        if (is_merged != is_supported(*copy)) (is_merged ? map_nodes : other_nodes).insert(node);
      }
      merge_maps(map_, map_nodes, other.map, other_nodes);
    }
    co_return check_missing_nodes();
  }

  // A leader whose nodes hold no majority acknowledges the drain of a node that is down, so any of `copies` may have
  // one. If an operator has changed a node in the selected history too, its entry in `selected_nodes` wins.
  Task<Status> merge_drains(std::vector<Candidate> copies, std::vector<NodeInfo> selected_nodes) {
    for (auto copy = copies.begin() + 1; copy != copies.end(); ++copy) {
      if (const std::set<NodeId> nodes = list_changed_nodes(copy->history, map_history_); !nodes.empty()) {
        MapSink other;
        if (Status status = co_await load_candidate(*copy, FeedKind::kMap, other); !status.ok()) co_return status;
        copy_drains(map_, other.map.nodes, nodes);
      }
      copy_drains(map_, selected_nodes, list_changed_nodes(map_history_, copy->history));
    }
    co_return absl::OkStatus();
  }

  Task<Status> recover_tenants() {
    const Candidate* selected = select_candidate(FeedKind::kTenants);
    const Candidate source = selected != nullptr ? *selected : Candidate{.history = {.cluster_id = cluster_id_}};
    tenant_history_ = source.history;
    is_table_confirmed_ = has_majorities([&](NodeId node) {
      return is_supported_by(source.history, FeedKind::kTenants, node) &&
             nodes_.at(node).store.tenant_cursor.version > 0;
    });
    std::vector<Candidate> copies = {source};
    bool is_table_lost = false;
    if (!has_majorities(source.history, FeedKind::kTenants)) {
      if (Status status = check_complete("tenant table"); !status.ok()) co_return status;
      copies = list_histories(source, FeedKind::kTenants);
      is_table_lost = std::ranges::any_of(std::views::keys(nodes_), [&](NodeId node) {
        return std::ranges::none_of(
            copies, [&](const Candidate& copy) { return is_supported_by(copy.history, FeedKind::kTenants, node); });
      });
    }
    if (is_table_lost && !input_.replace_keys) {
      co_return absl::FailedPreconditionError(
          "the nodes cannot decrypt their tenant table, and neither etcd nor the backup has one as new, so keys may "
          "have been revoked since: give the nodes the earlier cluster secret as alternate_secret_file, pass a newer "
          "--backup, or pass --replace-keys to give all tenants new keys");
    }
    std::vector<TenantTable> tables;
    for (const Candidate& copy : copies) {
      TenantSink sink;
      QuotaCopy& quotas = quota_copies_.emplace_back(QuotaCopy{.history = copy.history});
      if (Status status = co_await load_candidate(copy, FeedKind::kTenants, sink, &quotas.attachment); !status.ok())
        co_return status;
      for (const TenantId id : std::views::keys(sink.table.get_tenants())) {
        if (std::ranges::none_of(tables, [&](const TenantTable& table) { return table.find_by_id(id) != nullptr; }))
          quotas.tenant_ids.insert(id);
      }
      tables.push_back(std::move(sink.table));
    }
    MergedTenants merged = merge_tenant_tables(tables);
    for (Tenant& tenant : merged.snapshot.changed) {
      if (!is_table_lost && !merged.disputed_key_ids.contains(tenant.id)) continue;
      generate_keys(tenant, client_.get_runtime());
      state_.rekeyed_tenants.push_back(tenant.name);
    }
    table_.apply_delta(merged.snapshot);
    co_return absl::OkStatus();
  }

  std::uint64_t get_next_version(FeedKind kind) {
    std::uint64_t version = 0;
    for (const Candidate& candidate : get_candidates(kind)) version = std::max(version, candidate.history.version);
    for (const auto& [node, replicas] : nodes_) version = std::max(version, get_cursor(replicas, kind).version);
    version += kVersionGap;
    for (const auto& [node, replicas] : nodes_) {
      const control::VersionReservation reservation = replicas.reservation.value_or(control::VersionReservation());
      const std::uint64_t reserved = get_reserved_version(reservation, kind);
      version = std::max(version, reserved + (reservation.id == input_.reservation_id ? 0 : kVersionGap));
    }
    return version;
  }

  // Every later recovery asks a majority of every group, or all nodes, and so finds the reservation.
  Task<Status> reserve_versions() {
    const control::ReserveVersions request{
        {input_.reservation_id, get_next_version(FeedKind::kMap), get_next_version(FeedKind::kTenants)}};
    rpc::CallSet<control::ReserveVersions> calls(client_);
    std::set<NodeId> pending_nodes;
    for (const auto& [node, replicas] : nodes_) {
      if (!replicas.reservation) continue;
      pending_nodes.insert(node);
      calls.start_call(node, get_peer(node), request);
    }
    const TimePoint deadline = get_deadline();
    while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
      if (outcome->result.ok()) pending_nodes.erase(static_cast<NodeId>(outcome->tag));
    }
    const auto has_stored = [&](NodeId node) { return nodes_.contains(node) && !pending_nodes.contains(node); };
    if (pending_nodes.empty() || has_majorities(has_stored)) co_return absl::OkStatus();
    co_return absl::UnavailableError(
        fmt::format("nodes {} have not stored the reservation of epoch {}, and the others are not a majority of every "
                    "group: check their volumes, and that all controllers have the same etcd",
                    fmt::join(pending_nodes, ", "), request.reservation.map_epoch));
  }

  [[nodiscard]] bool is_ancestor(const StateSnapshot& snapshot, const FeedHistory& descendant) const {
    const FeedHistory history{cluster_id_, snapshot.tenants.version, snapshot.get_history().tenant_lineage};
    return descendant.contains(history.get_cursor());
  }

  // The snapshot that supplies what the nodes have no copy of. A change of a setting advances the tenant table, and
  // the epoch only breaks ties, because restored controllers advance their own.
  [[nodiscard]] const StateSnapshot& select_settings_source() const {
    return *std::ranges::max_element(input_.snapshots, {}, [&](const StateSnapshot& snapshot) {
      const ClusterMap map = decode_map(snapshot.map).value_or(ClusterMap());
      return std::tuple(map.cluster_id == cluster_id_, is_ancestor(snapshot, tenant_history_), snapshot.tenants.version,
                        map.epoch);
    });
  }

  // An id of an abandoned history may have another owner now, and a text describes only the rate that it came with.
  void erase_outdated_terms(StateSnapshot& snapshot) const {
    if (!snapshot.settings) return;
    TenantTable earlier_table;
    earlier_table.apply_delta(snapshot.tenants);
    for (auto& [id, terms] : snapshot.settings->terms) {
      const Tenant* earlier = earlier_table.find_by_id(id);
      const Tenant* current = table_.find_by_id(id);
      if (earlier == nullptr || current == nullptr || earlier->name != current->name) {
        terms = {};
        continue;
      }
      if (earlier->policy.reservation != current->policy.reservation) terms.reservation_text.clear();
      if (earlier->policy.limit != current->policy.limit) terms.limit_text.clear();
    }
  }

  // A tenant gets the quota of the copy that supplied the tenant, unless `snapshot` is of that history and as new.
  void restore_quotas(StateSnapshot& snapshot) const {
    if (!snapshot.settings) snapshot.settings.emplace();
    std::map<TenantId, TenantTerms> terms;
    for (const TenantTermsEntry& entry : snapshot.settings->terms) terms[entry.tenant] = entry.terms;
    const bool is_same_cluster = decode_map(snapshot.map).value_or(ClusterMap()).cluster_id == cluster_id_;
    for (const QuotaCopy& copy : quota_copies_) {
      const std::optional<QuotaList> quotas = wire::decode<QuotaList>(copy.attachment.data);
      const bool is_snapshot_current =
          is_same_cluster && is_ancestor(snapshot, copy.history) && snapshot.tenants.version >= copy.attachment.version;
      if (!quotas || is_snapshot_current) continue;
      for (const TenantId id : copy.tenant_ids) terms[id].quota_bytes.reset();
      for (const auto& [id, byte_count] : *quotas) {
        if (copy.tenant_ids.contains(id)) terms[id].quota_bytes = byte_count;
      }
    }
    snapshot.settings->terms.clear();
    for (auto& [id, tenant_terms] : terms) {
      if (tenant_terms != TenantTerms{} && table_.find_by_id(id) != nullptr)
        snapshot.settings->terms.push_back({id, std::move(tenant_terms)});
    }
  }

  // Only a table that the nodes have confirmed shows that an id without a tenant was removed. The removals of a
  // snapshot show nothing, since it may be of another history. Objects of any other id get a new owner.
  void assign_unowned_ids() {
    TenantDelta& tenants = state_.snapshot.tenants;
    RemovedTenants& removed_tenants = state_.snapshot.removed_tenants.emplace();
    TenantId max_stored_id = 0;
    for (const auto& [node, replicas] : nodes_) max_stored_id = std::max(max_stored_id, replicas.store.max_tenant_id);
    tenants.last_id = std::max(tenants.last_id, max_stored_id);
    for (TenantId id = 1; id <= tenants.last_id; ++id) {
      if (is_table_confirmed_ && table_.is_removed(id)) {
        removed_tenants.push_back({id, map_.epoch});
      } else if (id <= max_stored_id && table_.find_by_id(id) == nullptr && tenants.changed.size() < kMaxTenantCount) {
        Tenant& tenant = tenants.changed.emplace_back(Tenant{.id = id, .name = fmt::format("recovered-{}", id)});
        while (table_.find_by_name(tenant.name) != nullptr) tenant.name += '_';
        generate_keys(tenant, client_.get_runtime());
        state_.unknown_tenants.push_back(tenant.name);
      }
    }
    for (const StateSnapshot& snapshot : input_.snapshots)
      tenants.last_id = std::max(tenants.last_id, snapshot.tenants.last_id);
  }

  // The controllers admit storage whose map is as new as its node's `boot_epoch`. Epochs of two histories are not
  // comparable, and the recovered state no longer shows which history a store has.
  void admit_unknown_stores() {
    for (const auto& [id, replicas] : nodes_) {
      if (id >= map_.nodes.size() || !is_store_unknown(replicas, map_history_)) continue;
      NodeInfo& node = map_.nodes[id];
      const auto epoch = static_cast<Epoch>(replicas.store.map_cursor.version);
      // A restored state that lacked the node has accepted any directory as new, also that of a failed mount.
      const std::optional<std::uint64_t> store_id = replicas.store.store_id;
      const bool is_undeclared = store_id && !node.disks.empty() && !has_store_id(node, *store_id) &&
                                 !is_successor_store_id(*store_id, node.disks.front().store_id);
      node.boot_epoch = is_undeclared ? std::max(node.boot_epoch, epoch + 1) : std::min(node.boot_epoch, epoch);
    }
  }

  // Storage of an unreserved recovery has a high epoch, but lacks the writes of the selected history. A higher
  // reservation may have replaced that recovery's, and then only a later start of the node shows an older copy.
  void mark_unreserved_stores() {
    if (unreserved_term_ids_.empty() || !has_majorities(map_history_, FeedKind::kMap)) return;
    std::uint64_t max_reserved_epoch = 0;
    for (const auto& [id, replicas] : nodes_) {
      if (replicas.reservation) max_reserved_epoch = std::max(max_reserved_epoch, replicas.reservation->map_epoch);
    }
    for (const auto& [id, replicas] : nodes_) {
      const Lineage::Term* term = find_unreserved_term(replicas.map);
      if (term == nullptr || id >= map_.nodes.size() || is_supported_by(map_history_, FeedKind::kMap, id)) continue;
      Epoch& boot_epoch = map_.nodes[id].boot_epoch;
      if (max_reserved_epoch <= term->first_version || boot_epoch > term->first_version - kVersionGap)
        boot_epoch = std::max(boot_epoch, static_cast<Epoch>(replicas.map.version + 1));
    }
  }

  // Whether `store` has a recovery that a majority of every group has gone on without, or beside which it has reserved
  // the selected one. A later recovery on the same nodes starts at least `kVersionGap` higher.
  [[nodiscard]] bool has_foreign_recovery(const Replicas& store) const {
    const Lineage::Term* term = find_recovery_term(store.map);
    if (term == nullptr || !has_reserved_term(store, *term)) return false;
    const Lineage::Term* selected_term = find_recovery_term(map_history_);
    const bool is_concurrent = selected_term != nullptr && selected_term->id != term->id &&
                               selected_term->first_version < term->first_version + kVersionGap;
    return has_majorities([&](NodeId node) {
      if (!is_supported_by(map_history_, FeedKind::kMap, node)) return false;
      const Replicas& replicas = nodes_.at(node);
      return (is_concurrent && has_reserved_term(replicas, *selected_term)) ||
             (unreserved_term_ids_.contains(term->id) &&
              has_missed_recovery(replicas, FeedKind::kMap, term->first_version));
    });
  }

  // Such a store has the records of a copy of the cluster. It lists its node's last process if the node has not started
  // since the copy was made. Without that id it is an older copy, of which a group tolerates `kMaxFaultCount`.
  void mark_foreign_stores() {
    std::vector<NodeId> ids;
    for (const auto& [id, replicas] : nodes_) {
      if (id < map_.nodes.size() && has_foreign_recovery(replicas)) ids.push_back(id);
    }
    if (ids.size() > kMaxFaultCount) return;
    for (const NodeId id : ids) map_.nodes[id].process_id = 0;
  }

  RecoveredState make_state() {
    admit_unknown_stores();
    mark_unreserved_stores();
    mark_foreign_stores();
    state_.epoch = map_.epoch = static_cast<Epoch>(get_next_version(FeedKind::kMap));
    state_.snapshot = select_settings_source();
    erase_outdated_terms(state_.snapshot);
    restore_quotas(state_.snapshot);
    // They may have returned since the snapshot.
    if (auto& maintenance = state_.snapshot.maintenance) maintenance->extract_given_up_nodes();
    // The repetition of a request whose change the recovered table lacks must not succeed without it.
    if (!is_ancestor(state_.snapshot, tenant_history_)) state_.snapshot.request_ids.clear();
    state_.snapshot.map = encode_map(map_);
    state_.snapshot.tenants = table_.make_snapshot();
    state_.snapshot.tenants.version = get_next_version(FeedKind::kTenants);
    assign_unowned_ids();
    return std::move(state_);
  }

  rpc::Client& client_;
  RecoveryInput input_;
  std::set<NodeId> answered_nodes_;
  std::set<NodeId> emptied_nodes_;  // An operator has declared their earlier storage lost.
  std::uint64_t cluster_id_ = 0;
  std::map<NodeId, Replicas> nodes_;                  // Those with storage of `cluster_id_`.
  std::array<std::vector<Candidate>, 2> candidates_;  // By `FeedKind`. An index has the same source in both.
  std::set<std::uint64_t> unreserved_term_ids_;       // Of the recoveries that a majority of some group has missed.

  ClusterMap map_;
  FeedHistory map_history_;  // Of the selected copy.
  TenantTable table_;
  std::vector<QuotaCopy> quota_copies_;
  FeedHistory tenant_history_;       // Of the selected copy.
  bool is_table_confirmed_ = false;  // A majority of every group has stored that copy or an ancestor.
  RecoveredState state_;
};

}  // namespace

Task<Result<RecoveredState>> recover_state(rpc::Client& client, RecoveryInput input) {
  Recovery recovery(client, std::move(input));
  co_return co_await recovery.run_recovery();
}

}  // namespace tierq
