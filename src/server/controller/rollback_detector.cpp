#include "server/controller/rollback_detector.h"

#include <fmt/format.h>

#include "control/placement/group_quorum.h"
#include "server/controller/state_recovery.h"
#include "server/controller/store_admission.h"

namespace tierq {
namespace {

// Every process repeats its request, so a suspicion that is dropped comes again.
constexpr std::size_t kMaxSuspicionCount = 64;

std::string describe_gap(std::string_view unit, const FeedCursor& cursor, const FeedHistory& history) {
  return cursor.version > history.version
             ? fmt::format("has seen {} {}, but the state ends at {}", unit, cursor.version, history.version)
             : fmt::format("has seen another {} {}", unit, cursor.version);
}

// The first version of the recovery that `lineage` starts with, or 0 if there is none or it may have been trimmed.
std::uint64_t get_recovery_version(const Lineage& lineage) {
  if (lineage.terms.empty() || lineage.terms.size() >= Lineage::kMinRetainedTermCount) return 0;
  return lineage.terms.front().first_version >= kVersionGap ? lineage.terms.front().first_version : 0;
}

// Whether `cursor` is above every version that the recovery at `first_version` has found, and below that recovery.
bool is_skipped(const FeedCursor& cursor, std::uint64_t first_version) {
  return cursor.term_id != 0 && cursor.version < first_version && cursor.version + kVersionGap > first_version;
}

}  // namespace

void RollbackDetector::start_term() {
  suspicions_.clear();
  confirming_nodes_.clear();
  missed_epochs_.clear();
  stored_versions_.clear();
  node_addresses_.clear();
}

void RollbackDetector::check_reader(control::FeedKind kind, const FeedCursor& cursor) {
  // Only a node shows that another cluster has data. The feed refuses any other reader of it.
  if (state_.get_map_feed().get_history().is_foreign(cursor)) return;
  Claim claim{.process_name = "a process"};
  (kind == control::FeedKind::kMap ? claim.map_cursor : claim.tenant_cursor) = cursor;
  check_claim(std::move(claim));
}

Status RollbackDetector::check_node(const control::Heartbeat& heartbeat) {
  const auto& [id, address, rack, store] = heartbeat.identity;
  node_addresses_[id] = address;
  const std::string name = fmt::format("node {}", id);
  const StoredTenants stored =
      heartbeat.report.stored_tenants.value_or(StoredTenants{state_.get_tenant_feed().get_history().get_cursor()});
  const bool is_contained = check_claim({name, store.map_cursor, store.tenant_cursor, store.max_tenant_id,
                                         heartbeat.report.reserved_epoch}) &&
                            check_claim({name, heartbeat.map_cursor, stored.cursor, stored.max_tenant_id});
  if (Status status = state_.check_no_rollback(); !status.ok()) return status;
  if (!is_contained) return absl::UnavailableError("the node has seen a version that this controller lacks");
  if (Status status = check_missed_recovery(heartbeat); !status.ok()) return status;
  // Unused storage has seen nothing, so it confirms only once its node is registered.
  const ClusterMap& map = state_.get_map();
  const bool is_registered = id < map.nodes.size() && map.nodes[id].process_id == heartbeat.process_id;
  if (is_registered || store.map_cursor.cluster_id == map.cluster_id) confirming_nodes_.insert(id);
  if (is_registered) {
    stored_versions_.resize(map.nodes.size());
    stored_versions_[id] = stored.cursor.version;
  }
  return absl::OkStatus();
}

// A real recovery has asked a majority of every group, and starts `kVersionGap` above their versions. So those nodes
// never wait, and the others are no majority, unless their storage was declared lost.
Status RollbackDetector::check_missed_recovery(const control::Heartbeat& heartbeat) {
  const NodeId id = heartbeat.identity.id;
  missed_epochs_.erase(id);
  if (confirming_nodes_.size() >= kMinSupporterCount) return absl::OkStatus();
  const ClusterMap& map = state_.get_map();
  const std::uint64_t epoch = get_recovery_version(state_.get_map_feed().get_history().lineage);
  const std::uint64_t tenant_version = get_recovery_version(state_.get_tenant_feed().get_history().lineage);
  const StoreState& store = heartbeat.identity.store;
  const bool has_gone_on = store.map_cursor.cluster_id == map.cluster_id && store.map_cursor.version < epoch &&
                           (is_skipped(store.map_cursor, epoch) || is_skipped(store.tenant_cursor, tenant_version));
  if (!has_gone_on || heartbeat.report.reserved_epoch == epoch || id >= map.nodes.size() ||
      map.nodes[id].process_id == heartbeat.process_id || !is_same_store(map.nodes[id], heartbeat)) {
    return absl::OkStatus();
  }
  missed_epochs_[id] = epoch;
  const auto has_missed = [&](NodeId node) {
    const auto entry = missed_epochs_.find(node);
    return entry != missed_epochs_.end() && entry->second == epoch;
  };
  if (count_groups_with_quorum(map, kGroupMajority, has_missed) > 0)
    check_claim({.process_name = fmt::format("node {}", id), .missed_epoch = epoch});
  return absl::FailedPreconditionError(
      fmt::format("node {} has missed the recovery at epoch {}, and waits until {} nodes have confirmed that state", id,
                  epoch, kMinSupporterCount));
}

Status RollbackDetector::check_confirmed() const {
  const ClusterMap& map = state_.get_map();
  if (map.groups.empty()) {
    return absl::UnavailableError(
        "the controllers' state has no groups, so it is new or was lost: start the nodes, and check that all "
        "controllers have the same etcd and key_prefix");
  }
  const std::size_t group_count =
      count_groups_with_quorum(map, kGroupMajority, [&](NodeId node) { return confirming_nodes_.contains(node); });
  if (group_count == map.groups.size()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{} nodes have confirmed that the controllers' state is current, which is no majority of {} of the "
                  "{} groups: start the other nodes, or drain those that are lost for good",
                  confirming_nodes_.size(), map.groups.size() - group_count, map.groups.size()));
}

std::size_t RollbackDetector::count_storing_groups(std::uint64_t version, std::size_t quorum) const {
  return count_groups_with_quorum(state_.get_map(), quorum, [&](NodeId node) {
    return node < stored_versions_.size() && stored_versions_[node] >= version;
  });
}

bool RollbackDetector::check_claim(Claim claim) {
  if (!state_.check_no_rollback().ok() || !find_evidence(claim)) return true;
  if (suspicions_.size() < kMaxSuspicionCount) suspicions_.push_back(std::move(claim));
  signal_.notify();
  return false;
}

std::optional<std::string> RollbackDetector::find_evidence(const std::vector<Claim>& claims) const {
  for (const Claim& claim : claims) {
    if (const auto evidence = find_evidence(claim)) return claim.process_name + " " + *evidence;
  }
  return std::nullopt;
}

std::optional<std::string> RollbackDetector::find_evidence(const Claim& claim) const {
  const FeedHistory& map = state_.get_map_feed().get_history();
  const FeedHistory& tenants = state_.get_tenant_feed().get_history();
  // A process of another cluster must not stop this one, unless this one has only just been created in its stead.
  if (map.is_foreign(claim.map_cursor) || tenants.is_foreign(claim.tenant_cursor)) {
    if (!state_.get_map().groups.empty()) return std::nullopt;
    return "belongs to a cluster that the state does not have";
  }
  if (!map.contains(claim.map_cursor)) return describe_gap("map epoch", claim.map_cursor, map);
  if (!tenants.contains(claim.tenant_cursor)) return describe_gap("tenant table version", claim.tenant_cursor, tenants);
  if (claim.max_tenant_id > state_.get_tenants().get_last_id()) {
    return fmt::format("has objects of tenant id {}, which the state has not assigned", claim.max_tenant_id);
  }
  // That recovery may have been committed. Its state counts as a descendant of every lower epoch, so it would replace
  // whatever this state wrote from now on.
  if (claim.reserved_epoch > map.version) {
    return fmt::format("has reserved map epoch {} for a recovery, but the state ends at {}", claim.reserved_epoch,
                       map.version);
  }
  if (claim.missed_epoch != 0 && claim.missed_epoch == get_recovery_version(map.lineage)) {
    return fmt::format("and a majority of one of its groups have gone on without the recovery at epoch {}",
                       claim.missed_epoch);
  }
  return std::nullopt;
}

}  // namespace tierq
