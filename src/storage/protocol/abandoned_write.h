#pragma once

#include <string_view>

#include "storage/store/record.h"

namespace tierq {

// Nodes that may be lost, or restored from an old copy without anyone knowing.
inline constexpr std::size_t kMaxFaultCount = 2;

// Whether a member refuses `record` if its version is below `ReadRecord::fence`.
bool is_subject_to_fences(const ClusterMap& map, std::string_view key, const Record& record);

// The number of members of `group` that have restarted or joined after `epoch`, and so may lack a record of that epoch.
std::size_t count_changed_members(const ClusterMap& map, GroupId group, Epoch epoch);

// The objects of `group` from before this epoch are outdated.
Epoch get_outdated_epoch(const ClusterMap& map, GroupId group);

// Whether `record` may have lost its shards or its position, so that it is abandoned unless enough members hold it.
bool is_outdated(const ClusterMap& map, std::string_view key, const Record& record);

// Whether `record`, which `holder_count` of the members that answered hold, is the remains of an interrupted commit
// that would harm an acknowledged write if it spread. `highest_version` is the highest among all their records of
// `key`, and their fences if `record` is subject to them.
//
// That is no proof that it was never acknowledged. A caller may ignore it only if the other answers form a quorum by
// themselves.
bool may_be_abandoned(const ClusterMap& map, std::string_view key, const Record& record, std::size_t holder_count,
                      Version highest_version);

}  // namespace tierq
