#pragma once

#include <functional>

#include "base/task.h"
#include "server/node/startup/control_replicas.h"

namespace tierq {

// Whether an operator has ever adopted `storage`. While it is unused, it then counts as declared empty.
bool is_volume_adopted(Storage& storage);

// The node's part of `tierq node adopt`. It turns a volume of another history into unused storage that has shards. A
// shard's name has the random id of its write, so only a record of the cluster's own history can lead to it.
class VolumeAdoption {
 public:
  VolumeAdoption(Runtime& runtime, Storage& storage, const NodeMetadata& metadata,
                 std::function<void()> request_restart)
      : runtime_(runtime), storage_(storage), metadata_(metadata), request_restart_(std::move(request_restart)) {}

  void register_handlers(rpc::Server& server, ControlReplicas& replicas);

  // Returns true if an adoption has left keys to erase. The node must then not register; it restarts once they are
  // gone.
  bool resume_erasure();

 private:
  Task<> discard_identity(rpc::Responder<control::DiscardRecords> responder);
  Task<> erase_keys();
  Task<Status> write_batch(WriteBatch batch);

  Runtime& runtime_;
  Storage& storage_;
  const NodeMetadata& metadata_;
  std::function<void()> request_restart_;
  TaskScope tasks_;
};

}  // namespace tierq
