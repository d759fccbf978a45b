#pragma once

#include <vector>

#include "base/task.h"
#include "control/client/map_client.h"
#include "net/rpc/message_type.h"
#include "storage/store/record.h"

namespace tierq {

// Asks a member about conditional writes of objects, which have started in `group_epoch` or later.
struct CheckUnstoredWrites {
  static constexpr MessageType kType = MessageType::kCheckUnstoredWrites;

  struct Reply {
    bool is_unstored = false;  // The member has stored none of them, and its durable record outranks them all.
  };

  Bytes key;
  Epoch group_epoch = 0;
  std::vector<Rank> writes;
};

// Yields true only if no member has ever stored one of the conditional `writes` of `key`, or ever will. No read can
// then return it, even if it was decided. The proof needs all members, and a group that has not changed since.
Task<bool> prove_unstored(MapClient& maps, Bytes key, std::vector<Rank> writes, TimePoint deadline);

}  // namespace tierq
