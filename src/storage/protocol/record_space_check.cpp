#include "storage/protocol/record_space_check.h"

#include "storage/protocol/commit_round.h"
#include "storage/store/key_location.h"

namespace tierq {

bool RecordSpaceCheck::may_lack_space(const Bytes& key, const Lookup& lookup) {
  if (refusing_nodes_.empty() && lookup.members_without_space.none()) return false;
  const KeyLocation location(key, maps_.get_map().groups.size());
  std::size_t refusing_count = 0;
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    const NodeId node = location.get_member(maps_.get_map(), index).node;
    if (lookup.shards[index]) refusing_nodes_.erase(node);
    if (lookup.members_without_space[index]) refusing_nodes_.insert(node);
    refusing_count += refusing_nodes_.count(node);
  }
  return lookup.record.version == Version{} && refusing_count > kGroupSize - kCommitQuorum;
}

Task<Status> RecordSpaceCheck::check_space(const Bytes& key, TimePoint deadline) {
  const Result<Lookup> lookup =
      co_await look_up_record(maps_, key, {.goal = LookupGoal::kAllMembers, .deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  co_return may_lack_space(key, *lookup) ? make_record_space_status() : absl::OkStatus();
}

}  // namespace tierq
