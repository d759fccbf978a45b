#include "storage/protocol/abandoned_write.h"

#include <algorithm>

#include "storage/store/key_location.h"
#include "storage/store/piece.h"

namespace tierq {

bool may_be_abandoned(const ClusterMap& map, std::string_view key, const Record& record, std::size_t holder_count,
                      Version highest_version) {
  // A piece replaces nothing.
  if (holder_count > kMaxFaultCount || is_piece_key(key)) return false;
  // A conditional write that started later ranks below `record`, which its writer could not see.
  if (highest_version > record.version) return true;
  if (!record.exists) return false;

  // Neither repair nor collection has known of the record, so its shards or parts may be gone.
  const Group& group = map.groups[KeyLocation(key, map.groups.size()).get_group()];
  return record.version.epoch < std::max(map.min_write_epoch, std::ranges::max(group.join_epochs));
}

}  // namespace tierq
