#pragma once

#include <functional>

#include "net/rpc/server.h"
#include "server/node/node_state.h"
#include "server/node/startup/voted_epoch_table.h"
#include "storage/protocol/import_messages.h"

namespace tierq {

// A member's side of the import of an old volume.
class ImportService {
 public:
  // `on_import` runs at the end of each import.
  ImportService(NodeState node, VotedEpochTable& voted_epochs, rpc::Server& server, std::function<void()> on_import);

 private:
  void restore_records(const RestoreRecords& request, const rpc::Responder<RestoreRecords>& responder);

  NodeState node_;
  VotedEpochTable& voted_epochs_;
};

}  // namespace tierq
