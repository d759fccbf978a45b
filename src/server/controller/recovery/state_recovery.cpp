#include "server/controller/recovery/state_recovery.h"

#include <fmt/format.h>

#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "control/client/feed_sinks.h"
#include "control/client/map_client.h"
#include "control/client/recovery_messages.h"
#include "control/client/replica_download.h"
#include "control/placement/group_quorum.h"
#include "control/placement/group_split.h"
#include "control/placement/salvage.h"
#include "control/placement/store_id.h"
#include "net/rpc/call.h"
#include "server/controller/membership/membership.h"
#include "server/controller/recovery/node_survey.h"
#include "server/controller/recovery/restored_volumes.h"
#include "server/controller/recovery/volume_history.h"
#include "server/controller/tenants/tenant_planner.h"

namespace tierq {
namespace {

using control::FeedKind;

constexpr Duration kCallTimeout = 1s;

// Lets running gateways, whose versions never decrease, change over. One that is further ahead of the nodes must
// restart.
constexpr std::uint64_t kVersionGap = 1'000'000;

// A copy of one feed: that of a node, or that in a snapshot.
struct Candidate {
  FeedHistory history;
  NodeId node = 0;
  const StateSnapshot* snapshot = nullptr;
};

enum class Sources : std::uint8_t { kNodes, kAllButBackup, kAll };

FeedHistory get_history(const StateSnapshot& snapshot, FeedKind kind) {
  const ClusterMap map = decode_map(snapshot.map).value_or(ClusterMap());
  return kind == FeedKind::kMap
             ? FeedHistory{map.cluster_id, map.epoch, snapshot.get_history().map_lineage}
             : FeedHistory{map.cluster_id, snapshot.tenants.version, snapshot.get_history().tenant_lineage};
}

// A group acts under a map only after a majority has stored it, so it has acted under at most one of the two maps.
// Takes the groups of `other` that have more members in `other_nodes` than they have in `map_nodes` according to `map`.
// Each set has the nodes that stored an epoch which only that map contains.
void merge_maps(ClusterMap& map, const std::set<NodeId>& map_nodes, ClusterMap other,
                const std::set<NodeId>& other_nodes) {
  if (other.creation_epoch != map.creation_epoch || other.get_initial_group_count() != map.get_initial_group_count())
    return;
  while (other.split.count < map.split.count) split_groups(other, map.split.epoch);
  while (map.split.count < other.split.count) split_groups(map, other.split.epoch);
  const auto take_node = [&](DiskId disk) {
    map.nodes.resize(std::max(map.nodes.size(), other.nodes.size()));
    if (other_nodes.contains(disk.node) || !map.has_disk(disk)) map.nodes[disk.node] = other.nodes[disk.node];
  };
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const Group& group = other.groups[id];
    if (count_members(group, [&](NodeId node) { return other_nodes.contains(node); }) <=
        count_members(map.groups[id], [&](NodeId node) { return map_nodes.contains(node); })) {
      continue;
    }
    map.groups[id] = group;
    std::ranges::for_each(group.disks, take_node);
    std::ranges::for_each(group.backfills, take_node, &Backfill::source);
  }
  map.min_write_epoch = std::max(map.min_write_epoch, other.min_write_epoch);
  map.tombstone_epoch = std::max(map.tombstone_epoch, other.tombstone_epoch);
  map.format_version = std::max(map.format_version, other.format_version);
}

class Recovery {
 public:
  Recovery(rpc::Client& client, RecoveryInput input) : client_(client), input_(std::move(input)) {}

  Task<Result<RecoveredState>> run_recovery() {
    Status status = co_await survey_nodes();
    if (status.ok()) status = select_snapshots();
    if (status.ok()) status = co_await recover_map();
    if (status.ok()) status = co_await recover_tenants();
    if (status.ok()) apply_later_revocations();
    if (status.ok()) status = check_volumes_unambiguous();
    if (status.ok()) status = co_await prepare_members();
    if (!status.ok()) co_return status;
    co_return make_state();
  }

 private:
  rpc::Peer& get_peer(NodeId node) { return client_.get_peer(input_.node_addresses.at(node), get_server_name(node)); }
  [[nodiscard]] TimePoint get_deadline() const { return client_.get_runtime().now() + kCallTimeout; }

  [[nodiscard]] bool is_backup(const StateSnapshot& snapshot) const { return &snapshot != &input_.snapshots.front(); }

  [[nodiscard]] std::uint64_t find_max_tenant_version() const {
    std::uint64_t version = 0;
    for (const auto& [node, replicas] : survey_.get_members())
      version = std::max(version, replicas.store.tenant_cursor.version);
    return version;
  }

  Task<Status> survey_nodes() {
    rpc::CallSet<control::DescribeReplicas> calls(client_);
    for (const auto& [node, address] : input_.node_addresses) calls.start_call(node, get_peer(node), {});
    NodeSurvey::Replies replies;
    const TimePoint deadline = get_deadline();
    while (auto outcome = co_await calls.wait_for_outcome(deadline)) {
      if (outcome->result.ok()) replies[static_cast<NodeId>(outcome->tag)] = std::move(*outcome->result);
    }
    co_return survey_.select_members(std::move(replies));
  }

  // Whether `snapshot` is of a recovery that has found all epochs of a majority of the members. Those were then
  // restored to before that recovery, or it was that of a copy and they have not run since. Volumes that are declared
  // restored may have run since, so only their tenant tables count.
  [[nodiscard]] bool is_descendant(const StateSnapshot& snapshot) const {
    const bool is_declared = input_.scope.are_volumes_restored.value_or(false);
    const FeedHistory history = get_history(snapshot, is_declared ? FeedKind::kTenants : FeedKind::kMap);
    const auto members = std::views::values(survey_.get_members());
    const std::size_t ancestor_count = std::ranges::count_if(members, [&](const auto& replicas) {
      const FeedCursor& cursor = is_declared ? replicas.store.tenant_cursor : replicas.store.map_cursor;
      return cursor.version != 0 && history.descends_from(cursor);
    });
    return 2 * ancestor_count > members.size();
  }

  // Drops the state in etcd unless it is of the members' incarnation, of an earlier one, or a descendant. Refuses such
  // a backup, and takes one for a descendant only if the operator has declared the volumes restored.
  Status select_snapshots() {
    for (const StateSnapshot& snapshot : input_.snapshots) {
      const FeedCursor cursor = get_history(snapshot, FeedKind::kMap).get_cursor();
      if (cursor.cluster_id != survey_.get_cluster_id()) {
        if (!is_backup(snapshot) && decode_map(snapshot.map).value_or(ClusterMap()).groups.empty()) continue;
        return absl::FailedPreconditionError(fmt::format("{} is of cluster {:016x}, but the nodes are of {:016x}",
                                                         is_backup(snapshot) ? "the backup" : "the state in etcd",
                                                         cursor.cluster_id, survey_.get_cluster_id()));
      }
      if (survey_.has_incarnation(cursor.incarnation_id.value_or(0))) {
        snapshots_.push_back(&snapshot);
      } else if (input_.scope.are_volumes_restored.value_or(!is_backup(snapshot)) && is_descendant(snapshot)) {
        descendants_.push_back(&snapshot);
      } else if (is_backup(snapshot)) {
        backup_error_ = absl::FailedPreconditionError(
            fmt::format("the backup is of incarnation {:016x}, which is foreign to the nodes: {}",
                        get_displayed_incarnation_id(cursor),
                        is_descendant(snapshot) ? "pass --volumes restored if the volumes are snapshots from before "
                                                  "that recovery, and otherwise another --backup, or none"
                                                : "pass another --backup, or none"));
      }
    }
    return absl::OkStatus();
  }

  // The members' copies come first, because only they have the quotas.
  [[nodiscard]] std::vector<Candidate> list_candidates(FeedKind kind) const {
    std::vector<Candidate> candidates;
    for (const auto& [node, replicas] : survey_.get_members())
      candidates.push_back({kind == FeedKind::kMap ? replicas.map : replicas.tenants, node});
    for (const StateSnapshot* snapshot : snapshots_) {
      // A state whose map has diverged from the members' may be that of a copy, and so may its later tenant changes.
      const FeedHistory map = get_history(*snapshot, FeedKind::kMap);
      const FeedCursor selected = map_history_.get_cursor();
      const bool has_diverged =
          !map_history_.contains(map.get_cursor()) && !map.contains(selected) && !map.starts_after(selected);
      if (kind == FeedKind::kMap || snapshot->tenants.version <= find_max_tenant_version() || !has_diverged) {
        candidates.push_back({get_history(*snapshot, kind), 0, snapshot});
      }
    }
    std::erase_if(candidates, [&](const Candidate& candidate) {
      return candidate.history.version == 0 || (kind == FeedKind::kMap && !survey_.is_eligible_map(candidate.history));
    });
    return candidates;
  }

  // A copy contains all that its ancestors contain, so the winner is the newest of its history. The groups are known
  // only once the map is selected.
  [[nodiscard]] std::optional<Candidate> select_candidate(FeedKind kind, Sources sources = Sources::kAll) const {
    std::optional<Candidate> best;
    std::tuple<bool, std::size_t, std::uint64_t> best_rank;
    std::set<std::pair<std::uint64_t, std::uint64_t>> ranked_versions;
    for (const Candidate& candidate : list_candidates(kind)) {
      const FeedHistory& history = candidate.history;
      if (candidate.snapshot != nullptr && sources != Sources::kAll &&
          (sources == Sources::kNodes || is_backup(*candidate.snapshot)))
        continue;
      if (!ranked_versions.emplace(history.version, history.get_cursor().term_id).second) continue;
      const std::set<NodeId> supporters = survey_.list_supporters(history, kind);
      const std::tuple rank(has_majorities(supporters), supporters.size(), history.version);
      if (!best || rank > best_rank) std::tie(best, best_rank) = std::pair(candidate, rank);
    }
    return best;
  }

  // Returns the newest copy of each history that a member has, and that `selected` does not contain.
  [[nodiscard]] std::vector<Candidate> list_other_histories(const FeedHistory& selected, FeedKind kind) const {
    std::vector<Candidate> candidates = list_candidates(kind);
    std::ranges::sort(candidates, std::greater(), [](const Candidate& copy) { return copy.history.version; });
    std::set<NodeId> covered_nodes = survey_.list_supporters(selected, kind);
    std::vector<Candidate> newest;
    for (const Candidate& candidate : candidates) {
      if (candidate.snapshot != nullptr || covered_nodes.contains(candidate.node)) continue;
      covered_nodes.merge(survey_.list_supporters(candidate.history, kind));
      newest.push_back(candidate);
    }
    return newest;
  }

  // The copy that such nodes support has every epoch in which a group has acted, or every acknowledged tenant change.
  [[nodiscard]] bool has_majorities(const std::set<NodeId>& nodes) const {
    return !map_.groups.empty() && count_groups_with_quorum(map_, kGroupMajority, [&](NodeId node) {
                                     return nodes.contains(node);
                                   }) == map_.groups.size();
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
                                                   candidate.history.version, reader, /*is_recovery=*/true);
    if (attachment != nullptr) *attachment = reader.get_attachment();
    if (updates.ok()) co_return absl::OkStatus();
    co_return absl::UnavailableError(fmt::format("node {} stopped sending its copy of the state", candidate.node));
  }

  // A map that a majority of every group supports describes their volumes. A later one in the backup then shows only
  // that those were restored, and would have the controllers refuse them all as older copies. The same holds for a
  // later one in etcd, once that has shown the restore.
  Task<Status> select_map() {
    const Sources first_sources = input_.restored_nodes.empty() ? Sources::kAllButBackup : Sources::kNodes;
    for (const Sources sources : {first_sources, Sources::kAll}) {
      map_ = {};
      const std::optional<Candidate> source = select_candidate(FeedKind::kMap, sources);
      if (!source) continue;
      MapSink sink;
      if (Status status = co_await load_candidate(*source, FeedKind::kMap, sink); !status.ok()) co_return status;
      map_ = std::move(sink.map);
      map_history_ = source->history;
      const bool has_other_sources = input_.snapshots.size() > 1 || sources == Sources::kNodes;
      if (!has_other_sources || has_majorities(survey_.list_supporters(map_history_, FeedKind::kMap))) break;
    }
    if (map_history_.version != 0) co_return absl::OkStatus();
    co_return absl::FailedPreconditionError(
        "nodes that have not served since their upgrade from version 0.3.0 hold no copy of the map, and have data "
        "that no available map describes: restore a newer snapshot of etcd");
  }

  Task<Status> recover_map() {
    if (Status status = co_await select_map(); !status.ok()) co_return status;
    const std::set<NodeId> supporters = survey_.list_supporters(map_history_, FeedKind::kMap);
    const bool is_confirmed = has_majorities(supporters);
    // Without majorities, the other nodes may have served their groups under their own map.
    survey_.exclude_members([&](NodeId node, const StoreState& store) {
      return !supporters.contains(node) && (is_confirmed || has_gone_on_without(map_, map_history_, node, store));
    });
    Status status = input_.allow_missing_nodes ? absl::OkStatus() : survey_.check_missing_nodes(map_);
    status.Update(survey_.check_exclusions());
    status.Update(survey_.check_quorums(map_, supporters, "map"));
    status.Update(backup_error_);
    if (status.ok() && !is_confirmed) status = co_await merge_groups(supporters);
    co_return status;
  }

  // Two cells can serve under diverged maps, so each group keeps the one under which it may have acted.
  Task<Status> merge_groups(std::set<NodeId> merged_nodes) {
    for (const Candidate& copy : list_other_histories(map_history_, FeedKind::kMap)) {
      MapSink other;
      if (Status status = co_await load_candidate(copy, FeedKind::kMap, other); !status.ok()) co_return status;
      std::set<NodeId> map_nodes = merged_nodes;
      std::set<NodeId> other_nodes;
      for (const NodeId node : survey_.list_supporters(copy.history, FeedKind::kMap)) {
        if (map_nodes.erase(node) == 0) other_nodes.insert(node);
      }
      merge_maps(map_, map_nodes, std::move(other.map), other_nodes);
      merged_nodes.merge(other_nodes);
    }
    co_return input_.allow_missing_nodes ? absl::OkStatus() : survey_.check_missing_nodes(map_);
  }

  Task<Status> recover_tenants() {
    TenantSink sink;
    if (const std::optional<Candidate> source = select_candidate(FeedKind::kTenants)) {
      if (Status status = co_await load_candidate(*source, FeedKind::kTenants, sink, &quotas_); !status.ok())
        co_return status;
      tenant_history_ = source->history;
    }
    table_ = std::move(sink.table);
    std::set<NodeId> supporters = survey_.list_supporters(tenant_history_, FeedKind::kTenants);
    if (has_majorities(supporters))
      survey_.exclude_members([&](NodeId node, const StoreState& /*store*/) { return !supporters.contains(node); });
    Status status = survey_.check_exclusions();
    status.Update(survey_.check_quorums(map_, supporters, "tenant table"));
    if (!status.ok()) co_return status;

    // Any `kMinSurvivorCount` members of a group include one that has stored each acknowledged change.
    if (supporters.size() < survey_.get_members().size() ||
        count_groups_with_quorum(map_, kMinSurvivorCount, [&](NodeId node) { return supporters.contains(node); }) ==
            0) {
      co_return co_await replace_keys();
    }
    std::erase_if(supporters,
                  [&](NodeId node) { return survey_.get_members().at(node).store.tenant_cursor.version == 0; });
    is_table_confirmed_ = has_majorities(supporters);
    co_return is_table_confirmed_ ? co_await keep_members_tenants(find_majority_version(supporters)) : absl::OkStatus();
  }

  // The lowest version of the table beyond which a majority of every group has stored nothing. `nodes` are such a
  // majority.
  [[nodiscard]] std::uint64_t find_majority_version(const std::set<NodeId>& nodes) const {
    std::map<std::uint64_t, std::set<NodeId>> nodes_by_version;
    for (const NodeId node : nodes)
      nodes_by_version[survey_.get_members().at(node).store.tenant_cursor.version].insert(node);
    std::set<NodeId> earlier_nodes;
    for (auto& [version, holders] : nodes_by_version) {
      earlier_nodes.merge(holders);
      if (has_majorities(earlier_nodes)) return version;
    }
    return tenant_history_.version;
  }

  // The selected table has the latest keys. But its removals after `version` were either never acknowledged, or are
  // undone by a restore of the volumes.
  Task<Status> keep_members_tenants(std::uint64_t version) {
    if (tenant_history_.version <= version) co_return absl::OkStatus();
    const std::vector<Candidate> copies = list_candidates(FeedKind::kTenants);
    const auto copy = std::ranges::find_if(copies, [&](const Candidate& candidate) {
      return candidate.snapshot == nullptr && candidate.history.version == version;
    });
    is_table_confirmed_ = copy != copies.end();
    if (!is_table_confirmed_) co_return absl::OkStatus();
    TenantSink members;
    if (Status status = co_await load_candidate(*copy, FeedKind::kTenants, members, &kept_quotas_); !status.ok())
      co_return status;
    TenantDelta tenants = table_.make_snapshot();
    for (Tenant tenant : std::views::values(members.table.get_tenants())) {
      if (!table_.is_removed(tenant.id)) continue;
      if (table_.find_by_name(tenant.name) != nullptr) tenant.name = make_unused_name(tenant.id);
      // Any change beside the removal may have revoked a key.
      if (tenant_history_.version > version + 1) replace_tenant_keys(tenant);
      kept_ids_.insert(tenant.id);
      state_.kept_tenants.push_back(tenant.name);
      tenants.changed.push_back(std::move(tenant));
    }
    std::erase_if(tenants.removed, [&](TenantId id) { return kept_ids_.contains(id); });
    table_ = {};
    table_.apply_delta(tenants);
    co_return absl::OkStatus();
  }

  [[nodiscard]] std::string make_unused_name(TenantId id) const {
    std::string name = fmt::format("recovered-{}", id);
    while (table_.find_by_name(name) != nullptr) name += '_';
    return name;
  }

  void replace_primary_key(Tenant& tenant) {
    generate_keys(tenant, client_.get_runtime());
    if (std::ranges::count(state_.rekeyed_tenants, tenant.name) == 0) state_.rekeyed_tenants.push_back(tenant.name);
  }

  void replace_tenant_keys(Tenant& tenant) {
    replace_primary_key(tenant);
    tenant.added_keys.clear();
  }

  // A descendant may be the cluster's own later state, so a key that it lacks may have been revoked. It may also be
  // that of a copy, so none of its own keys becomes valid.
  void apply_later_revocations() {
    // `list_candidates` omits the table of a backup whose map has diverged, as it does once restored volumes have run.
    for (const StateSnapshot* snapshot : snapshots_) {
      if (input_.scope.are_volumes_restored.value_or(false) && snapshot->tenants.version > tenant_history_.version &&
          is_descendant(*snapshot))
        descendants_.push_back(snapshot);
    }
    for (const StateSnapshot* snapshot : descendants_) {
      TenantTable later_table;
      later_table.apply_delta(snapshot->tenants);
      TenantDelta tenants = table_.make_snapshot();
      for (Tenant& tenant : tenants.changed) {
        const Tenant* later = later_table.find_by_id(tenant.id);
        std::erase_if(tenant.added_keys, [&](const AddedKey& key) {
          return later == nullptr || later->get_key(key.access_key).secret_key != key.secret_key;
        });
        if (later == nullptr || later->secret_key != tenant.secret_key) replace_primary_key(tenant);
      }
      table_ = {};
      table_.apply_delta(tenants);
    }
  }

  // Makes a table that may lack acknowledged changes safe to use: no key stays valid, and a tenant whose id has another
  // owner in a member's table loses that id.
  Task<Status> replace_keys() {
    if (!input_.replace_keys) {
      co_return absl::FailedPreconditionError(
          "no tenant table is known to have every change, so keys may have been revoked since. The nodes cannot "
          "decrypt "
          "theirs, their tables have diverged, or too few remain: give the nodes the earlier cluster secret as "
          "alternate_secret_file, pass a newer --backup, or pass --replace-keys to give all tenants new keys");
    }
    TenantDelta tenants = table_.make_snapshot();
    tenants.removed.clear();
    for (const Candidate& copy : list_other_histories(tenant_history_, FeedKind::kTenants)) {
      TenantSink other;
      if (Status status = co_await load_candidate(copy, FeedKind::kTenants, other); !status.ok()) co_return status;
      std::erase_if(tenants.changed, [&](const Tenant& tenant) {
        const Tenant* owner = other.table.find_by_id(tenant.id);
        return tenant.id <= other.table.get_last_id() && (owner == nullptr || owner->name != tenant.name);
      });
      tenants.last_id = std::max(tenants.last_id, other.table.get_last_id());
    }
    for (Tenant& tenant : tenants.changed) replace_tenant_keys(tenant);
    table_ = {};
    table_.apply_delta(tenants);
    co_return absl::OkStatus();
  }

  // A later recovery asks a majority of every group, or all members that are not lost, and so finds a prepared node.
  Task<Status> prepare_members() {
    std::uint64_t version = survey_.find_max_version(input_.incarnation_id);
    for (const StateSnapshot& snapshot : input_.snapshots)
      version = std::max({version, get_history(snapshot, FeedKind::kMap).version, snapshot.tenants.version});
    incarnation_ = {input_.incarnation_id, version + kVersionGap};
    if (!std::in_range<Epoch>(incarnation_.first_version + kVersionGap))
      co_return absl::FailedPreconditionError(fmt::format("no epochs remain after {}", version));
    for (const NodeId node : input_.scope.lost_nodes) {
      if (Status status = check_node_exists(map_, node); !status.ok()) co_return status;
    }

    rpc::CallSet<control::PrepareIncarnation> calls(client_);
    std::set<NodeId> pending_nodes;
    std::set<NodeId> prepared_nodes;
    for (const auto& [node, replicas] : survey_.get_members()) {
      pending_nodes.insert(node);
      calls.start_call(node, get_peer(node), {incarnation_, replicas.store.map_cursor, replicas.store.tenant_cursor});
    }
    const TimePoint deadline = get_deadline();
    while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
      if (outcome->result.ok()) prepared_nodes.insert(pending_nodes.extract(static_cast<NodeId>(outcome->tag)));
    }
    if (pending_nodes.empty() || (input_.allow_missing_nodes && has_majorities(prepared_nodes)))
      co_return absl::OkStatus();
    co_return absl::UnavailableError(
        fmt::format("nodes {} have not stored the new incarnation: check their volumes, and that all controllers have "
                    "the same etcd",
                    fmt::join(pending_nodes, ", ")));
  }

  // The lineage does not reach back to a snapshot of an earlier incarnation.
  [[nodiscard]] bool is_ancestor(const StateSnapshot& snapshot) const {
    const FeedCursor cursor = get_history(snapshot, FeedKind::kTenants).get_cursor();
    return tenant_history_.contains(cursor) || tenant_history_.starts_after(cursor);
  }

  // The snapshot that supplies what the nodes have no copy of. A change of a setting advances the tenant table, and
  // the epoch only breaks ties, because restored controllers advance their own.
  [[nodiscard]] StateSnapshot select_settings_source() const {
    const auto best = std::ranges::max_element(snapshots_, {}, [&](const StateSnapshot* snapshot) {
      return std::tuple(is_ancestor(*snapshot), snapshot->tenants.version,
                        get_history(*snapshot, FeedKind::kMap).version);
    });
    if (best != snapshots_.end()) return **best;
    return !descendants_.empty() && input_.scope.are_volumes_restored.value_or(false) ? *descendants_.back()
                                                                                      : StateSnapshot();
  }

  // An id of an abandoned history may have another owner now, and a text describes only the rate that it came with. The
  // quotas are those of the nodes, unless `snapshot` is of their history and as new.
  void restore_terms(StateSnapshot& snapshot) const {
    if (!snapshot.settings) snapshot.settings.emplace();
    TenantTable earlier_table;
    earlier_table.apply_delta(snapshot.tenants);
    std::map<TenantId, TenantTerms> restored;
    for (auto& [id, terms] : std::exchange(snapshot.settings->terms, {})) {
      const Tenant* earlier = earlier_table.find_by_id(id);
      const Tenant* current = table_.find_by_id(id);
      if (earlier == nullptr || current == nullptr || earlier->name != current->name) continue;
      if (earlier->policy.reservation != current->policy.reservation) terms.reservation_text.clear();
      if (earlier->policy.limit != current->policy.limit) terms.limit_text.clear();
      restored[id] = std::move(terms);
    }
    const std::optional<QuotaList> quotas = wire::decode<QuotaList>(quotas_.data);
    if (quotas && (!is_ancestor(snapshot) || snapshot.tenants.version < quotas_.version)) {
      for (TenantTerms& terms : std::views::values(restored)) terms.quota_bytes.reset();
      for (const auto& [id, byte_count] : *quotas) restored[id].quota_bytes = byte_count;
    }
    for (const auto& [id, byte_count] : wire::decode<QuotaList>(kept_quotas_.data).value_or(QuotaList())) {
      if (kept_ids_.contains(id)) restored[id].quota_bytes = byte_count;
    }
    for (auto& [id, terms] : restored) {
      if (terms != TenantTerms{} && table_.find_by_id(id) != nullptr)
        snapshot.settings->terms.push_back({id, std::move(terms)});
    }
  }

  // Only a table that the nodes have confirmed shows that an id without a tenant was removed. The removals of a
  // snapshot show nothing, since it may be of another history. Objects of any other id get a new owner.
  void assign_unowned_ids() {
    TenantDelta& tenants = state_.snapshot.tenants;
    RemovedTenants& removed_tenants = state_.snapshot.removed_tenants.emplace();
    TenantId max_stored_id = 0;
    for (const auto& [node, replicas] : survey_.get_members())
      max_stored_id = std::max(max_stored_id, replicas.store.max_tenant_id);
    tenants.last_id = std::max(tenants.last_id, max_stored_id);
    for (TenantId id = 1; id <= tenants.last_id; ++id) {
      if (is_table_confirmed_ && table_.is_removed(id)) {
        removed_tenants.push_back({id, map_.epoch});
      } else if (id <= max_stored_id && table_.find_by_id(id) == nullptr && tenants.changed.size() < kMaxTenantCount) {
        Tenant& tenant = tenants.changed.emplace_back(Tenant{.id = id, .name = make_unused_name(id)});
        generate_keys(tenant, client_.get_runtime());
        state_.unknown_tenants.push_back(tenant.name);
      }
    }
    for (const StateSnapshot* snapshot : snapshots_)
      tenants.last_id = std::max(tenants.last_id, snapshot->tenants.last_id);
  }

  void declare_lost_nodes() {
    for (const NodeId node : input_.scope.lost_nodes) {
      map_.nodes[node].up = false;
      map_.nodes[node].draining = true;
      map_.nodes[node].is_declared_lost = map_.has_format4();
    }
  }

  // Snapshots may be from before a finalization that a later state of their history has.
  [[nodiscard]] auto find_latest_format_version() const {
    std::vector<const StateSnapshot*> later_states = descendants_;
    std::ranges::copy_if(snapshots_, std::back_inserter(later_states), [&](const StateSnapshot* snapshot) {
      return input_.scope.are_volumes_restored.value_or(false) ||
             get_history(*snapshot, FeedKind::kMap).contains(map_history_.get_cursor());
    });
    auto version = map_.format_version;
    for (const StateSnapshot* snapshot : later_states)
      version = std::max(version, decode_map(snapshot->map).value_or(ClusterMap()).format_version);
    return version;
  }

  [[nodiscard]] RestoredVolumes classify_volumes(bool counts_locks) const {
    const StateHistory backup =
        !snapshots_.empty() && is_backup(*snapshots_.back()) ? snapshots_.back()->get_history() : StateHistory();
    RestoredVolumes volumes(survey_.get_members(), backup, input_.restored_nodes);
    const bool is_state_current =
        get_history(input_.snapshots.front(), FeedKind::kMap).contains(map_history_.get_cursor());
    for (const auto& [node, replicas] : survey_.get_members()) {
      // A restore of all volumes may show only in their locks, unless etcd still has their write counts.
      const bool is_suspect =
          input_.scope.are_volumes_restored.value_or(counts_locks && replicas.has_other_lock && !is_state_current);
      if (is_suspect || !descendants_.empty()) volumes.add_suspect_node(node);
    }
    return volumes;
  }

  [[nodiscard]] bool has_restored_groups(const RestoredVolumes& volumes) const {
    return std::ranges::any_of(map_.groups,
                               [&](const Group& group) { return volumes.may_have_earlier_records(group); });
  }

  // A reboot changes a volume's lock as a restore does, and disabling the configurations is irreversible. Nothing is
  // disabled before the finalization.
  [[nodiscard]] Status check_volumes_unambiguous() const {
    const bool has_later_backup = std::ranges::any_of(snapshots_, [&](const StateSnapshot* snapshot) {
      return is_backup(*snapshot) && snapshot->tenants.version > find_max_tenant_version();
    });
    if (has_later_backup || has_restored_groups(classify_volumes(/*counts_locks=*/false)) ||
        !has_restored_groups(classify_volumes(/*counts_locks=*/true)) ||
        find_latest_format_version() < kCurrentFormatVersion)
      return absl::OkStatus();
    return absl::FailedPreconditionError(
        "the nodes have rebooted or their volumes have moved, so the volumes may be snapshots. Nothing was changed. "
        "If you have restored no volume, pass --volumes current, which keeps the buckets' lifecycle rules, ACLs and "
        "CORS rules. Otherwise pass --volumes restored, which disables those until the tenants store them again");
  }

  // The map then names, for each restored volume, a process that has the volume's tag and that never ran. So the volume
  // is no older copy, and no write count applies to it.
  void accept_restored_volumes() {
    const RestoredVolumes volumes = classify_volumes(/*counts_locks=*/true);
    for (const NodeId node : volumes.list_accepted_nodes()) {
      if (node < map_.nodes.size() && !map_.nodes[node].address.empty())
        map_.nodes[node].process_id = input_.process_ids.at(node) & kProcessTagMask;
    }
    if (has_restored_groups(volumes)) map_.format_version = find_latest_format_version();
    for (Group& group : map_.groups) {
      if (!map_.is_upgrade_finalized() || !volumes.may_have_earlier_records(group)) continue;
      // As after an abandonment, this disables a lifecycle rule or an ACL that may have been revoked.
      state_.has_restored_groups = true;
      group.abandonment_epoch = map_.epoch;
      group.abandoned_tombstone_epoch = map_.tombstone_epoch;
    }
  }

  [[nodiscard]] Lineage make_lineage(const FeedHistory& selected) const {
    Lineage lineage{.terms = {{incarnation_.first_version, incarnation_.id}}};
    if (!map_.has_format4()) return lineage;
    lineage.incarnation_id = incarnation_.id;
    lineage.earlier_incarnation_ids = survey_.list_incarnation_ids();
    Lineage earlier{.terms = selected.lineage.earlier_terms};
    std::ranges::copy(selected.lineage.terms, std::back_inserter(earlier.terms));
    earlier.add_version(selected.version + 1, /*term_id=*/0);  // The last term may have gone on elsewhere.
    earlier.trim_terms(selected.version);
    lineage.earlier_terms = std::move(earlier.terms);
    return lineage;
  }

  RecoveredState make_state() {
    map_.epoch = static_cast<Epoch>(incarnation_.first_version);
    state_.excluded_nodes = survey_.list_excluded_nodes();
    state_.snapshot = select_settings_source();
    restore_terms(state_.snapshot);
    declare_lost_nodes();
    accept_restored_volumes();
    // The repetition of a request whose change the recovered table lacks must not succeed without it.
    if (!is_ancestor(state_.snapshot) || !kept_ids_.empty()) state_.snapshot.request_ids.clear();
    // Processes that the recovery has not heard may have seen the split.
    if (map_.split.is_pending) split_groups(map_, map_.epoch);
    state_.snapshot.map = encode_map(map_);
    state_.snapshot.tenants = table_.make_snapshot();
    state_.snapshot.tenants.version = incarnation_.first_version;
    assign_unowned_ids();
    state_.snapshot.history = {make_lineage(map_history_), make_lineage(tenant_history_)};
    return std::move(state_);
  }

  rpc::Client& client_;
  RecoveryInput input_;
  NodeSurvey survey_{input_.scope};
  std::vector<const StateSnapshot*> snapshots_;    // Those of `input_` that are not foreign.
  std::vector<const StateSnapshot*> descendants_;  // Later states that supply no table; see `is_descendant`.
  Status backup_error_;                            // Is final only once enough nodes have answered.

  ClusterMap map_;
  FeedHistory map_history_;  // Of the selected copy.
  TenantTable table_;
  FeedAttachment quotas_;       // Of the selected copy, if it is a node's.
  FeedAttachment kept_quotas_;  // Of the copy that has `kept_ids_`.
  std::set<TenantId> kept_ids_;
  FeedHistory tenant_history_;       // Of the selected copy.
  bool is_table_confirmed_ = false;  // A majority of every group has stored that copy or an ancestor.
  PreparedIncarnation incarnation_;
  RecoveredState state_;
};

}  // namespace

Task<Result<RecoveredState>> recover_state(rpc::Client& client, RecoveryInput input) {
  Recovery recovery(client, std::move(input));
  co_return co_await recovery.run_recovery();
}

}  // namespace tierq
