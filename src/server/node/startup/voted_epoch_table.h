#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/node/node_state.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {

// Returns the defaults if `storage` has no readable entry for `group`.
VotedEpochs load_voted_epochs(Storage& storage, const GroupLayout& layout, GroupId group);

// Stores the `VotedEpochs` of the node's groups. Writes become durable in order, so an entry precedes every merge that
// could advance `tombstone_epoch` past it.
class VotedEpochTable {
 public:
  explicit VotedEpochTable(NodeState node) : node_(node) {}

  // The epochs with which a source in `state` answers a merge.
  VotedEpochs get_epochs(GroupId group, MemberState state);
  void set_epochs(GroupId group, VotedEpochs epochs);

  // Call when the node begins to vote in `group`.
  void record_vote(GroupId group) { set_epochs(group, get_current_epochs(group)); }

  // Call once the record store has the new layout.
  void handle_split();

  // Call after the membership table was updated.
  void handle_map_change(const MapChanges& changes);

 private:
  [[nodiscard]] VotedEpochs get_current_epochs(GroupId group) const;
  VotedEpochs& get_entry(GroupId group);
  void stage_epochs(WriteBatch& batch, GroupId group, VotedEpochs epochs);

  NodeState node_;
  std::size_t group_count_ = node_.maps.get_map().groups.size();  // Of the map that names the groups of `entries_`.
  absl::flat_hash_map<GroupId, VotedEpochs> entries_;

  // Set while the entries of all voting members have the epochs of the last map, to its `min_write_epoch`.
  std::optional<Epoch> common_epoch_;
};

}  // namespace tierq
