#include "server/controller/recovery/node_survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "control/placement/group_quorum.h"
#include "control/placement/salvage.h"
#include "server/controller/recovery/volume_history.h"

namespace tierq {
namespace {

using Replicas = control::DescribeReplicas::Reply;

bool has_prepared(const Replicas& replicas, const FeedCursor& cursor, std::uint64_t incarnation_id) {
  return std::ranges::any_of(replicas.prepared, [&](const PreparedIncarnation& prepared) {
    return prepared.id == incarnation_id && cursor.precedes(prepared);
  });
}

// A volume whose map is damaged has version 0, and counts for any incarnation.
bool belongs_to(const Replicas& replicas, std::uint64_t incarnation_id) {
  const FeedCursor& cursor = replicas.store.map_cursor;
  return cursor.version == 0 || cursor.incarnation_id.value_or(0) == incarnation_id ||
         has_prepared(replicas, cursor, incarnation_id);
}

std::uint64_t find_most_frequent_id(const std::map<std::uint64_t, std::size_t>& counts) {
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

}  // namespace

Status NodeSurvey::select_members(Replies replies) {
  answered_nodes_ = lost_nodes_ = {scope_.lost_nodes.begin(), scope_.lost_nodes.end()};
  std::erase_if(replies, [&](const auto& entry) { return lost_nodes_.contains(entry.first); });
  std::map<std::uint64_t, std::size_t> counts;
  for (const auto& [node, replicas] : replies) {
    const std::uint64_t cluster_id = replicas.store.map_cursor.cluster_id;
    answered_nodes_.insert(node);
    if (cluster_id == 0 && replicas.store.is_declared_empty) lost_nodes_.insert(node);
    if (cluster_id != 0) ++counts[cluster_id];
  }
  if (counts.empty()) return absl::UnavailableError("no node of this release with stored data has answered");
  cluster_id_ = find_most_frequent_id(std::exchange(counts, {}));
  members_ = std::move(replies);
  std::erase_if(members_, [&](const auto& entry) { return entry.second.store.map_cursor.cluster_id != cluster_id_; });

  for (const auto& [node, replicas] : members_) {
    const FeedCursor& cursor = replicas.store.map_cursor;
    if (!scope_.incarnation_id || scope_.incarnation_id == get_displayed_incarnation_id(cursor))
      counts.try_emplace(cursor.incarnation_id.value_or(0));
  }
  if (counts.empty()) {
    return absl::UnavailableError(
        fmt::format("no node of --incarnation {:016x} has answered", scope_.incarnation_id.value_or(0)));
  }
  for (auto& entry : counts) {
    entry.second = std::ranges::count_if(std::views::values(members_),
                                         [&](const Replicas& replicas) { return belongs_to(replicas, entry.first); });
  }
  incarnation_id_ = find_most_frequent_id(counts);
  exclude_members(
      [&](NodeId node, const StoreState& /*store*/) { return !belongs_to(members_.at(node), incarnation_id_); });
  return absl::OkStatus();
}

void NodeSurvey::exclude_members(absl::FunctionRef<bool(NodeId, const StoreState&)> is_excluded) {
  for (auto next = members_.begin(); next != members_.end();) {
    if (const auto entry = next++; is_excluded(entry->first, entry->second.store))
      excluded_.insert(members_.extract(entry));
  }
}

std::vector<NodeId> NodeSurvey::list_excluded_nodes() const {
  const auto nodes = std::views::keys(excluded_);
  return {nodes.begin(), nodes.end()};
}

std::vector<std::uint64_t> NodeSurvey::list_incarnation_ids() const {
  std::set<std::uint64_t> ids = {0};
  for (const auto& [node, replicas] : members_) {
    const Lineage& lineage = replicas.map.lineage;
    ids.insert(lineage.get_incarnation_id());
    ids.insert(lineage.earlier_incarnation_ids.begin(), lineage.earlier_incarnation_ids.end());
    for (const PreparedIncarnation& prepared : replicas.prepared) ids.insert(prepared.id);
  }
  return {ids.begin(), ids.end()};
}

bool NodeSurvey::has_incarnation(std::uint64_t id) const {
  return std::ranges::count(list_incarnation_ids(), id) > 0 ||
         std::ranges::any_of(members_, [&](const auto& entry) { return entry.second.map.lineage.has_incarnation(id); });
}

std::uint64_t NodeSurvey::find_max_version(std::uint64_t ignored_id) const {
  std::uint64_t version = 0;
  for (const Replies* replies : {&members_, &excluded_}) {
    for (const auto& [node, replicas] : *replies) {
      version = std::max({version, replicas.store.map_cursor.version, replicas.store.tenant_cursor.version});
      for (const PreparedIncarnation& prepared : replicas.prepared) {
        if (prepared.id != ignored_id) version = std::max(version, prepared.first_version);
      }
    }
  }
  return version;
}

bool NodeSurvey::is_eligible_map(const FeedHistory& history) const {
  return history.lineage.get_incarnation_id() == incarnation_id_ &&
         std::ranges::all_of(std::views::values(members_), [&](const Replicas& replicas) {
           const FeedCursor& cursor = replicas.store.map_cursor;
           return cursor.term_id != 0 || history.contains(cursor) || has_prepared(replicas, cursor, incarnation_id_);
         });
}

std::set<NodeId> NodeSurvey::list_supporters(const FeedHistory& history, control::FeedKind kind) const {
  std::set<NodeId> nodes;
  for (const auto& [node, replicas] : members_) {
    const FeedCursor& cursor =
        kind == control::FeedKind::kMap ? replicas.store.map_cursor : replicas.store.tenant_cursor;
    if (history.contains(cursor) || has_prepared(replicas, cursor, history.lineage.get_incarnation_id()))
      nodes.insert(node);
  }
  return nodes;
}

Status NodeSurvey::check_missing_nodes(const ClusterMap& map) const {
  std::vector<std::size_t> missing_nodes;
  for (std::size_t id = 0; id < map.nodes.size(); ++id) {
    const bool is_expected = !map.nodes[id].address.empty() && !map.nodes[id].out;
    if (is_expected && !answered_nodes_.contains(static_cast<NodeId>(id))) missing_nodes.push_back(id);
  }
  if (missing_nodes.empty()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("nodes {} have not answered: start them with this release, or pass --allow-missing-nodes",
                  fmt::join(missing_nodes, ", ")));
}

// Most volumes may be of a copy, or restored to before a recovery, so no count shows which history is the operator's.
Status NodeSurvey::check_exclusions() const {
  if (excluded_.empty() || scope_.incarnation_id) return absl::OkStatus();
  std::map<std::uint64_t, std::vector<NodeId>> nodes_by_id;
  for (const auto& [node, replicas] : excluded_)
    nodes_by_id[get_displayed_incarnation_id(replicas.store.map_cursor)].push_back(node);
  const std::uint64_t selected_id =
      get_displayed_incarnation_id({.cluster_id = cluster_id_, .incarnation_id = incarnation_id_});
  std::string others;
  for (const auto& [id, nodes] : nodes_by_id) {
    others += fmt::format("; nodes {} have {}incarnation {:016x}", fmt::join(nodes, ", "),
                          id == selected_id ? "diverged from the others of " : "", id);
  }
  return absl::FailedPreconditionError(fmt::format(
      "the volumes are of several histories: nodes {} have incarnation {:016x}{}. Mount the right volumes, or pass "
      "--incarnation with the id to keep, which leaves out the other and the diverged volumes",
      fmt::join(std::views::keys(members_), ", "), selected_id, others));
}

Status NodeSurvey::check_quorums(const ClusterMap& map, const std::set<NodeId>& supporters,
                                 std::string_view subject) const {
  const auto has_quorum = [&](const Group& group) {
    const auto count_nodes = [&](const auto& nodes) {
      return count_members(group, [&](NodeId node) { return nodes.contains(node); });
    };
    if (count_nodes(supporters) >= kGroupMajority) return true;
    // Once all have answered, waiting can improve nothing, unless empty storage is a failed mount.
    const std::size_t member_count = count_nodes(members_);
    const std::size_t excluded_count = member_count >= kMinSurvivorCount ? count_nodes(excluded_) : 0;
    return count_nodes(answered_nodes_) == kGroupSize &&
           (member_count >= kGroupMajority || member_count + excluded_count + count_nodes(lost_nodes_) == kGroupSize);
  };
  if (!map.groups.empty() && std::ranges::all_of(map.groups, has_quorum)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "of the {} nodes that have answered with their data, those that agree on the {} are not a majority of every "
      "group: start the others with their volumes. If those are lost for good, start the nodes with --empty-disk, or "
      "name them in --lost",
      members_.size(), subject));
}

}  // namespace tierq
