#include "storage/protocol/abandoned_write.h"

#include <algorithm>

#include "storage/protocol/consensus_key.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq {

std::size_t count_changed_members(const ClusterMap& map, GroupId group, Epoch epoch) {
  const Group& members = map.groups[group];
  std::size_t count = 0;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot)
    count += std::max(map.nodes[members.disks[slot].node].boot_epoch, members.join_epochs[slot]) > epoch ? 1 : 0;
  return count;
}

Epoch get_outdated_epoch(const ClusterMap& map, GroupId group) {
  return std::max(map.min_write_epoch, std::ranges::max(map.groups[group].join_epochs));
}

bool is_outdated(const ClusterMap& map, std::string_view key, const Record& record) {
  if (is_tail_stripe_key(key)) return false;
  // Another conditional write may have taken the position of an expired one. An older tombstone is being erased.
  const Epoch epoch = record.version.epoch;
  if (!record.exists) return record.position && epoch < map.min_write_epoch && epoch >= map.tombstone_epoch;

  // Neither repair nor collection has known of the record, so its shards or parts may be gone.
  return epoch < get_outdated_epoch(map, KeyLocation(key, map.groups.size()).get_group());
}

// A ballot has decided a conditional write, and a later one replaces it only if it is outdated, or if a rollback of
// three members has erased that decision.
bool is_subject_to_fences(const ClusterMap& map, std::string_view key, const Record& record) {
  if (!record.position) return !is_tail_stripe_key(key) && !is_consensus_record(key, record);
  const GroupId group = KeyLocation(key, map.groups.size()).get_group();
  return is_outdated(map, key, record) || count_changed_members(map, group, record.version.epoch) > kMaxFaultCount;
}

bool may_be_abandoned(const ClusterMap& map, std::string_view key, const Record& record, std::size_t holder_count,
                      Version highest_version) {
  // A tail stripe replaces nothing.
  if (record.is_confirmed || holder_count > kMaxFaultCount || is_tail_stripe_key(key)) return false;
  // A conditional write that started later ranks below `record`, which its writer could not see.
  return highest_version > record.version || is_outdated(map, key, record);
}

}  // namespace tierq
