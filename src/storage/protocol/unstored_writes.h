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
    bool is_stored = false;    // The member has or had one of them.
  };

  Bytes key;
  Epoch group_epoch = 0;
  std::vector<Rank> writes;
};

enum class WriteEvidence : std::uint8_t {
  // No member has ever stored one of the writes, or ever will. No read can return it, even if it was decided. The
  // proof needs all members, and a group that has not changed since.
  kUnstored,
  kStored,  // On at least one member, so no request has found or will find `kUnstored`.
  kUnknown,
};

// Asks the members about the conditional `writes` of `key`.
Task<WriteEvidence> find_write_evidence(MapClient& maps, Bytes key, std::vector<Rank> writes, TimePoint deadline);

}  // namespace tierq
