#pragma once

#include <algorithm>
#include <cstddef>

namespace tierq {

// Votes that make a version the result of a read. Any two such sets of members intersect.
inline constexpr std::size_t kReadQuorum = 5;

// Votes that acknowledge a write. A read quorum of them survives the loss of two nodes.
inline constexpr std::size_t kCommitQuorum = 7;

// The replies that show a group epoch to be current, if `unleased_count` of them lack a membership lease. A commit
// quorum needs no lease, because it includes one of any three members from which the group can have been salvaged.
inline std::size_t get_read_reply_count(std::size_t unleased_count) {
  return std::min(kReadQuorum + unleased_count, kCommitQuorum);
}

}  // namespace tierq
