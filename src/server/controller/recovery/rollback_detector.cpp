#include "server/controller/recovery/rollback_detector.h"

#include <fmt/format.h>

#include <ranges>

#include "control/placement/group_quorum.h"
#include "control/placement/salvage.h"
#include "server/controller/recovery/volume_history.h"

namespace tierq {
namespace {

// Every process repeats its request, so a suspicion that is dropped comes again.
constexpr std::size_t kMaxSuspicionCount = 64;

// The log stores this text, and a later leader compares it.
constexpr std::string_view kOlderCopiesEvidence = "an operator has accepted older copies of the nodes' volumes";

std::string describe_gap(std::string_view unit, const FeedCursor& cursor, const FeedHistory& history) {
  return cursor.version > history.version
             ? fmt::format("has seen {} {}, but the state ends at {}", unit, cursor.version, history.version)
             : fmt::format("has seen another {} {}", unit, cursor.version);
}

bool is_registered(const ClusterMap& map, const control::Heartbeat& heartbeat) {
  const NodeId id = heartbeat.identity.id;
  return id < map.nodes.size() && map.nodes[id].process_id == heartbeat.process_id;
}

}  // namespace

void RollbackDetector::start_term(const MapManager& maps) {
  maps_ = &maps;
  suspicions_.clear();
  confirming_nodes_.clear();
  refused_volumes_.clear();
  refused_slot_count_ = 0;
  stored_versions_.clear();
  node_addresses_.clear();
  process_ids_.clear();
  older_copies_.clear_entries();
}

Status RollbackDetector::admit_reader(const Reader& reader, bool is_leader, FeedCursor& cursor) {
  if (Status status = state_.check_no_rollback(); is_leader && !status.ok()) return status;
  const bool is_map = reader.kind == control::FeedKind::kMap;
  const FeedHistory& history = (is_map ? state_.get_map_feed() : state_.get_tenant_feed()).get_history();
  // Only a node shows that another cluster has data. The feed refuses any other reader of it.
  if (history.is_foreign(cursor)) return absl::OkStatus();
  const bool is_unrelated = history.has_other_incarnation(cursor) || history.starts_after(cursor);
  if (!is_unrelated) {
    if (!is_leader) return absl::OkStatus();
    // A node's heartbeat tells more than its poll.
    if (reader.is_gateway && !history.contains(cursor))
      add_suspicion({"a gateway", is_map ? cursor : FeedCursor(), is_map ? FeedCursor() : cursor});
    return check_current();
  }
  // While few nodes support this state, it may be the foreign one, and must neither stop nor capture the reader.
  const bool is_supported =
      is_leader && confirming_nodes_.size() >= kGroupMajority && confirming_nodes_.size() > refused_volumes_.size();
  const bool is_prepared = reader.expected_incarnation_id != cursor.incarnation_id &&
                           reader.expected_incarnation_id == history.lineage.get_incarnation_id();
  if (is_prepared || (is_supported && reader.is_gateway && history.starts_after(cursor))) {
    cursor = {cursor.cluster_id, 0, cursor.snapshot_version, cursor.snapshot_offset};
    return absl::OkStatus();
  }
  return {is_supported ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
          fmt::format("the process has version {} of incarnation {:016x}, which the controllers' state of incarnation "
                      "{:016x} does not continue{}",
                      cursor.version, get_displayed_incarnation_id(cursor),
                      get_displayed_incarnation_id(history.get_cursor()),
                      reader.is_gateway ? ": restart the gateway" : "")};
}

Status RollbackDetector::check_node(const control::Heartbeat& heartbeat) {
  const NodeId id = heartbeat.identity.id;
  const StoreState& store = heartbeat.identity.store;
  const ClusterMap& map = state_.get_map();
  node_addresses_[id] = heartbeat.identity.address;
  process_ids_[id] = heartbeat.process_id;
  const StoredTenants stored =
      heartbeat.report.stored_tenants.value_or(StoredTenants{state_.get_tenant_feed().get_history().get_cursor()});
  Claim claim{fmt::format("node {}", id), heartbeat.map_cursor, stored.cursor, stored.max_tenant_id};
  if (heartbeat.report.prepared_incarnation_id != 0) {
    claim.prepared = {heartbeat.report.prepared_incarnation_id, heartbeat.report.prepared_version};
  } else {
    claim.reserved_epoch = heartbeat.report.prepared_version;
  }
  // A volume without a readable map has a cursor too, but its process starts from any map.
  if (store.map_cursor.term_id == 0 && !is_registered(map, heartbeat) && !find_evidence(claim))
    claim.map_cursor = store.map_cursor;
  const bool is_contained = !find_evidence(claim);
  if (is_contained) older_copies_.record_heartbeat(heartbeat, maps_->get_reports());
  if (Status status = state_.check_no_rollback(); !status.ok()) return status;
  const auto has_ended = [&](const auto& entry) {
    return (is_contained && entry.first == id) || entry.second.heartbeat_time < runtime_.now() - kRefusalRetention;
  };
  if (std::erase_if(refused_volumes_, has_ended) > 0) count_refused_slots();
  if (!is_contained) {
    confirming_nodes_.erase(id);
    if (has_other_history(heartbeat)) {
      if (const auto refused = refused_volumes_.find(id); refused != refused_volumes_.end()) {
        refused->second = describe_refusal(heartbeat);
        return absl::FailedPreconditionError(refused->second.reason);
      }
      claim.refusal.emplace(id, describe_refusal(heartbeat));
    }
    add_suspicion(std::move(claim));
    return absl::UnavailableError("the node has seen a version that this controller lacks");
  }
  // Unused storage has seen nothing, so it confirms only once its node is registered.
  if (is_registered(map, heartbeat) || store.map_cursor.cluster_id == map.cluster_id) confirming_nodes_.insert(id);
  if (is_registered(map, heartbeat)) {
    stored_versions_.resize(map.nodes.size());
    stored_versions_[id] = stored.cursor.version;
  }
  return absl::OkStatus();
}

// Requires a heartbeat with a version that the state lacks.
bool RollbackDetector::has_other_history(const control::Heartbeat& heartbeat) const {
  const ClusterMap& map = state_.get_map();
  const FeedHistory& history = state_.get_map_feed().get_history();
  const StoreState& store = heartbeat.identity.store;
  if (map.groups.empty()) return false;
  if (history.has_other_incarnation(heartbeat.map_cursor) || history.starts_after(heartbeat.map_cursor)) return true;
  // Only a process that has never registered describes the history of its volume.
  return find_served_epoch() != 0 ||
         (!store.map_lineage.terms.empty() && has_gone_on_without(map, history, heartbeat.identity.id, store));
}

RollbackDetector::RefusedVolume RollbackDetector::describe_refusal(const control::Heartbeat& heartbeat) const {
  const NodeId id = heartbeat.identity.id;
  const FeedCursor& cursor = heartbeat.map_cursor;
  const FeedHistory& history = state_.get_map_feed().get_history();
  const StoreState& store = heartbeat.identity.store;
  const bool is_ancestor = history.starts_after(cursor) && history.descends_from(cursor) &&
                           state_.get_tenant_feed().get_history().descends_from(store.tenant_cursor) &&
                           history.lineage.has_incarnation(heartbeat.report.prepared_incarnation_id);
  std::string reason;
  if (is_ancestor) {
    reason =
        fmt::format("node {} has missed a recovery, and joins once a majority of every group has confirmed it", id);
  } else if (history.lineage.has_incarnation(cursor.incarnation_id.value_or(0))) {
    reason = fmt::format(
        "node {0} is refused, because its volume has an epoch {1} that is not of the controllers' history. "
        "Mount its current volume, or run `tierq node adopt {0}` to use the shards of this one",
        id, cursor.version);
  } else {
    reason = fmt::format(
        "node {} is refused, because its volume is of incarnation {:016x}, which is foreign to the "
        "controllers' incarnation {:016x}. Mount its own volume, or replace its disk",
        id, get_displayed_incarnation_id(cursor), get_displayed_incarnation_id(history.get_cursor()));
  }
  const bool is_replaced = has_other_store(state_.get_map(), id, store) ||
                           (id < state_.get_map().nodes.size() && state_.get_map().nodes[id].is_declared_lost);
  return {cursor, store.tenant_cursor, is_ancestor, is_replaced, std::move(reason), runtime_.now()};
}

// A volume that an operator has declared lost casts no doubt on the state.
bool RollbackDetector::is_dissenting(NodeId node) const {
  const auto entry = refused_volumes_.find(node);
  return entry != refused_volumes_.end() && !entry->second.is_replaced;
}

void RollbackDetector::count_refused_slots() {
  refused_slot_count_ = count_slots(state_.get_map(), [&](NodeId node) { return is_dissenting(node); });
}

std::string RollbackDetector::describe_refused_volumes() const {
  return fmt::format("nodes {} have another history", fmt::join(std::views::keys(refused_volumes_), ", "));
}

Status RollbackDetector::check_current() const {
  if (Status status = state_.check_no_rollback(); !status.ok()) return status;
  if (2 * refused_slot_count_ <= state_.get_map().groups.size() * kGroupSize) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "the controllers' state in etcd is outdated, or that of a copy of the cluster: {}. Give the controllers "
      "the etcd of those nodes, or run `tierq recover`",
      describe_refused_volumes()));
}

std::optional<std::string> RollbackDetector::find_recovery_reason() const {
  if (!older_copies_.list_restored_nodes().empty()) return std::string(kOlderCopiesEvidence);
  const auto is_counted = [&](NodeId node) { return is_dissenting(node); };
  const bool are_others_outnumbered =
      refused_volumes_.size() >= kMinSurvivorCount && confirming_nodes_.size() < kMinSurvivorCount;
  if (!are_others_outnumbered && count_groups_with_quorum(state_.get_map(), kGroupMajority, is_counted) == 0)
    return std::nullopt;
  return describe_refused_volumes();
}

bool RollbackDetector::is_late_member(NodeId node) const {
  const auto entry = refused_volumes_.find(node);
  return entry != refused_volumes_.end() && entry->second.is_ancestor && state_.check_no_rollback().ok() &&
         (check_confirmed().ok() || (entry->second.is_replaced && is_confirmed_with_lost_nodes()));
}

// A group with too few survivors of `recover --lost` has no majority without the nodes that were given up. They cannot
// confirm the state alone, since the original's nodes are ancestors of a recovered copy too.
bool RollbackDetector::is_confirmed_with_lost_nodes() const {
  const ClusterMap& map = state_.get_map();
  const auto is_confirming = [&](NodeId node) { return confirming_nodes_.contains(node); };
  const auto agrees = [&](NodeId node) {
    const auto entry = refused_volumes_.find(node);
    return is_confirming(node) ||
           (entry != refused_volumes_.end() && entry->second.is_ancestor && map.nodes[node].is_declared_lost);
  };
  return count_groups_with_quorum(map, kMinSurvivorCount, is_confirming) > 0 &&
         count_groups_with_quorum(map, kGroupMajority, agrees) == map.groups.size();
}

Status RollbackDetector::check_adoptable(NodeId node) const {
  const auto entry = refused_volumes_.find(node);
  if (entry == refused_volumes_.end()) {
    return absl::UnavailableError(
        fmt::format("node {} does not wait for an adoption: it is not running, or its volume is accepted", node));
  }
  const RefusedVolume& volume = entry->second;
  if (!state_.get_map_feed().get_history().lineage.has_incarnation(volume.map_cursor.incarnation_id.value_or(0)))
    return absl::FailedPreconditionError(volume.reason);
  const ClusterMap& map = maps_->get_map();
  const auto needs_records = [&](GroupId id) {
    const Group& group = map.groups[id];
    const auto has_records = [&](NodeId member) {
      const std::size_t slot = group.find_slot(member).value_or(0);
      return confirming_nodes_.contains(member) && map.is_disk_up(group.disks[slot]) &&
             maps_->get_reports().has_caught_up(id, slot);
    };
    return group.find_slot(node) && count_members(group, has_records) < kMinSurvivorCount;
  };
  if (std::ranges::none_of(std::views::iota(GroupId{0}, static_cast<GroupId>(map.groups.size())), needs_records))
    return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "an adoption erases the records of node {}, and fewer than {} members of one of its groups are up with "
      "their records: start the other nodes",
      node, kMinSurvivorCount));
}

// After any other evidence, no command has named the copies, so the operator may not know of them.
std::set<NodeId> RollbackDetector::list_accepted_copies() const {
  return state_.get_rollback_evidence() == kOlderCopiesEvidence ? older_copies_.list_restored_nodes()
                                                                : std::set<NodeId>();
}

std::vector<Epoch> RollbackDetector::list_stored_epochs() const {
  const ClusterMap& map = maps_->get_map();
  std::vector<Epoch> stored_epochs(map.nodes.size());
  for (std::size_t node = 0; node < stored_epochs.size(); ++node) {
    if (const NodeReport* report = maps_->get_reports().find_report(static_cast<NodeId>(node)))
      stored_epochs[node] = std::max(report->stored_map_epoch.value_or(0), map.creation_epoch);
  }
  return stored_epochs;
}

Epoch RollbackDetector::find_served_epoch() const {
  const ClusterMap& map = maps_->get_map();
  const std::vector<Epoch> stored_epochs = list_stored_epochs();
  const std::vector<SlotSet> synced_slots = maps_->get_reports().list_synced_slots();
  Epoch served_epoch = map.groups.empty() ? 0 : map.epoch;
  for (GroupId id = 0; id < map.groups.size() && served_epoch != 0; ++id) {
    std::array<Epoch, kGroupSize> epochs{};
    std::size_t current_count = 0;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      if (synced_slots[id][slot]) epochs[slot] = stored_epochs[map.groups[id].disks[slot].node];
      current_count += epochs[slot] >= served_epoch ? 1 : 0;
    }
    if (current_count >= kGroupMajority) continue;
    std::ranges::sort(epochs);
    served_epoch = std::min(served_epoch, epochs[kGroupSize - kGroupMajority]);
  }
  return served_epoch;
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
                  "{} groups: start the other nodes, or name those that are lost for good in `tierq recover --lost`",
                  confirming_nodes_.size(), map.groups.size() - group_count, map.groups.size()));
}

std::size_t RollbackDetector::count_storing_groups(std::uint64_t version, std::size_t quorum) const {
  return count_groups_with_quorum(state_.get_map(), quorum, [&](NodeId node) {
    return node < stored_versions_.size() && stored_versions_[node] >= version;
  });
}

void RollbackDetector::add_suspicion(Claim claim) {
  if (suspicions_.size() < kMaxSuspicionCount) suspicions_.push_back(std::move(claim));
  signal_.notify();
}

std::optional<std::string> RollbackDetector::judge_claims(const std::vector<Claim>& claims) {
  std::optional<std::string> first_evidence;
  const std::size_t refused_count = refused_volumes_.size();
  for (const Claim& claim : claims) {
    const std::optional<std::string> evidence = find_evidence(claim);
    if (evidence && claim.refusal) refused_volumes_.insert(*claim.refusal);
    if (evidence && !claim.refusal && !first_evidence) first_evidence = claim.process_name + " " + *evidence;
  }
  if (refused_volumes_.size() != refused_count) count_refused_slots();
  return first_evidence;
}

std::optional<std::string> RollbackDetector::find_evidence(const Claim& claim) const {
  const FeedHistory& map = state_.get_map_feed().get_history();
  const FeedHistory& tenants = state_.get_tenant_feed().get_history();
  // A process of another cluster must not stop this one, unless this one has only just been created in its stead.
  if (map.is_foreign(claim.map_cursor) || tenants.is_foreign(claim.tenant_cursor)) {
    if (!state_.get_map().groups.empty()) return std::nullopt;
    return "belongs to a cluster that the state does not have";
  }
  if (claim.map_cursor.precedes(claim.prepared) && !map.continues(claim.map_cursor, claim.prepared))
    return fmt::format("has prepared incarnation {:016x} for a recovery", claim.prepared.id);
  if (claim.reserved_epoch > map.version)
    return fmt::format("has reserved map epoch {} for a recovery", claim.reserved_epoch);
  if (!map.continues(claim.map_cursor, claim.prepared)) return describe_gap("map epoch", claim.map_cursor, map);
  if (!tenants.continues(claim.tenant_cursor, claim.prepared))
    return describe_gap("tenant table version", claim.tenant_cursor, tenants);
  if (claim.max_tenant_id > state_.get_tenants().get_last_id()) {
    return fmt::format("has objects of tenant id {}, which the state has not assigned", claim.max_tenant_id);
  }
  return std::nullopt;
}

}  // namespace tierq
