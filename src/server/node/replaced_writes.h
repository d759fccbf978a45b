#pragma once

#include <deque>

#include "net/rpc/server.h"
#include "server/node/node_state.h"
#include "storage/protocol/unstored_writes.h"

namespace tierq {

// Remembers the conditional writes of objects that this process has stored and then replaced, and so answers
// `CheckUnstoredWrites`.
class ReplacedWrites {
 public:
  ReplacedWrites(NodeState node, rpc::Server& server);

  // Call for every change of a record.
  void record_change(const Record& previous, const Record& record);

 private:
  Result<CheckUnstoredWrites::Reply> check_writes(const CheckUnstoredWrites& request);

  NodeState node_;
  std::deque<Version> versions_;
  Epoch first_complete_epoch_ = 0;  // `versions_` has dropped no write from this epoch or a later one.
};

}  // namespace tierq
