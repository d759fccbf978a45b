#include "server/node/startup/voted_epoch_table.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "server/node/service/record_space.h"
#include "storage/protocol/abandoned_write.h"

namespace tierq {
namespace {

Bytes make_entry_key(GroupId group) {
  return make_storage_key(KeySpace::kNodeMetadata, std::string_view("voted"), group);
}

}  // namespace

VotedEpochs load_voted_epochs(Storage& storage, const GroupLayout& layout, GroupId group) {
  for (const GroupId id : layout.list_state_ids(group)) {
    const Result<std::optional<Bytes>> value = storage.get(make_entry_key(id));
    if (!value.ok()) break;
    if (value->has_value()) return wire::decode<VotedEpochs>(value->value_or("")).value_or(VotedEpochs());
  }
  return {};
}

// The storage may not show the latest entries yet.
void VotedEpochTable::handle_split() {
  const std::size_t parent_count = std::exchange(group_count_, node_.maps.get_map().groups.size());
  common_epoch_.reset();
  for (const auto& [parent, epochs] : std::exchange(entries_, {})) {
    for (std::size_t group = parent; group < group_count_; group += parent_count)
      entries_[static_cast<GroupId>(group)] = epochs;
  }
}

VotedEpochs VotedEpochTable::get_epochs(GroupId group, MemberState state) {
  return state == MemberState::kRestarted ? get_entry(group) : VotedEpochs();
}

void VotedEpochTable::set_epochs(GroupId group, VotedEpochs epochs) {
  WriteBatch batch;
  stage_epochs(batch, group, epochs);
  if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
}

void VotedEpochTable::handle_map_change(const MapChanges& changes) {
  WriteBatch batch;
  const auto stage_group = [&](GroupId group) {
    const Membership* membership = node_.memberships.find_membership(group);
    if (membership != nullptr && membership->is_synced()) stage_epochs(batch, group, get_current_epochs(group));
  };
  const Epoch epoch = node_.maps.get_map().min_write_epoch;
  if (std::exchange(common_epoch_, epoch) != epoch || changes.is_replaced || !changes.nodes.empty()) {
    std::ranges::for_each(std::views::keys(node_.memberships.get_memberships()), stage_group);
  } else {
    std::ranges::for_each(changes.groups, stage_group);
  }
  if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
}

VotedEpochs VotedEpochTable::get_current_epochs(GroupId group) const {
  const ClusterMap& map = node_.maps.get_map();
  return {.min_write_epoch = map.min_write_epoch, .outdated_epoch = get_outdated_epoch(map, group)};
}

VotedEpochs& VotedEpochTable::get_entry(GroupId group) {
  const auto [entry, is_new] = entries_.try_emplace(group);
  if (is_new) entry->second = load_voted_epochs(node_.storage, node_.records.get_layout(), group);
  return entry->second;
}

void VotedEpochTable::stage_epochs(WriteBatch& batch, GroupId group, VotedEpochs epochs) {
  VotedEpochs& entry = get_entry(group);
  if (entry != epochs && node_.maps.get_map().has_format4()) {
    const std::vector<GroupId> ids = node_.records.get_layout().list_state_ids(group);
    if (RecordSpace(node_).accepts_metadata()) {
      entry = epochs;
      batch.put(make_entry_key(ids.front()), wire::encode(epochs));
    } else if (std::exchange(entry, {}) != VotedEpochs()) {
      for (const GroupId id : ids) batch.erase(make_entry_key(id));
    }
  }
  if (entry != get_current_epochs(group)) common_epoch_.reset();
}

}  // namespace tierq
