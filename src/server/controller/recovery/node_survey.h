#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <vector>

#include "control/client/recovery_messages.h"

namespace tierq {

// Sorts the nodes that have answered a recovery into its members, whose volumes are of one history, and the others.
// Only members are prepared for the new incarnation.
class NodeSurvey {
 public:
  using Replies = std::map<NodeId, control::DescribeReplicas::Reply>;

  explicit NodeSurvey(RecoveryScope scope) : scope_(std::move(scope)) {}

  // Selects the nodes of the operator's incarnation, or else of the one that has most. A node counts for its own and
  // for each that it has prepared since. Call once, first.
  Status select_members(Replies replies);

  void exclude_members(absl::FunctionRef<bool(NodeId, const StoreState&)> is_excluded);

  [[nodiscard]] std::uint64_t get_cluster_id() const { return cluster_id_; }
  [[nodiscard]] const Replies& get_members() const { return members_; }
  [[nodiscard]] std::vector<NodeId> list_excluded_nodes() const;

  // The incarnations that members have had or prepared.
  [[nodiscard]] std::vector<std::uint64_t> list_incarnation_ids() const;
  [[nodiscard]] bool has_incarnation(std::uint64_t id) const;

  // Of all that a node has stored, or has prepared for another incarnation than `ignored_id`.
  [[nodiscard]] std::uint64_t find_max_version(std::uint64_t ignored_id) const;

  // Whether `history` is of the selected incarnation, and covers the members that cannot offer a map of their own.
  [[nodiscard]] bool is_eligible_map(const FeedHistory& history) const;

  // The members whose copy of the feed has nothing that `history` lacks.
  [[nodiscard]] std::set<NodeId> list_supporters(const FeedHistory& history, control::FeedKind kind) const;

  // Fails if a node of `map` has not answered, and is neither out nor lost.
  [[nodiscard]] Status check_missing_nodes(const ClusterMap& map) const;

  // Fails if a node is excluded, and the operator has not selected an incarnation.
  [[nodiscard]] Status check_exclusions() const;

  // Fails if a group has no majority in `supporters`, and a further volume might supply one.
  [[nodiscard]] Status check_quorums(const ClusterMap& map, const std::set<NodeId>& supporters,
                                     std::string_view subject) const;

 private:
  RecoveryScope scope_;
  std::uint64_t cluster_id_ = 0;
  std::uint64_t incarnation_id_ = 0;
  Replies members_;
  Replies excluded_;
  std::set<NodeId> lost_nodes_;      // Named by the operator, or started with a disk that is declared empty.
  std::set<NodeId> answered_nodes_;  // Includes the lost ones.
};

}  // namespace tierq
