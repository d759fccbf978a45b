#pragma once

#include <deque>

#include "control/client/disk_messages.h"
#include "net/rpc/server.h"
#include "server/node/node_state.h"

namespace tierq {

// The node's part of `tierq disk`: adds, detaches and replaces volumes while the other disks serve. One batch of the
// index commits each change, so after a crash it has either applied or can be repeated.
class VolumeChanger {
 public:
  struct Handlers {
    std::function<void()> on_disk_changed;  // A disk has been added, has failed or works again.
    std::function<void()> request_restart;
  };

  VolumeChanger(NodeState node, NodeMetadata& metadata, rpc::Server& server, Handlers handlers);

 private:
  Task<> serve_change(control::ChangeVolume request, rpc::Responder<control::ChangeVolume> responder);
  Task<Status> change_volume(control::ChangeVolume request);
  Task<Status> add_disks();
  Task<Status> detach_disk(std::uint8_t disk_index);
  Task<Status> attach_disk(std::uint8_t disk_index, DiskLocation location);

  // Adds the disk, or replaces its volume. The disk is detached or is the next.
  Task<Status> install_volume(std::uint8_t disk_index, DiskLocation location);

  // Runs `job`, which returns a `Status`, on the volume at `location`. If that fails, the volume is closed again.
  template <typename Job>
  Task<Status> open_volume(std::uint8_t disk_index, DiskLocation location, Job job);

  Task<Status> commit_volume(std::uint8_t disk_index, DiskLocation location, WriteBatch batch);
  Task<Status> write_batch(WriteBatch batch);
  Result<std::vector<DiskLocation>> load_locations();
  std::vector<VolumeStatus> list_volumes();

  NodeState node_;
  NodeMetadata& metadata_;
  Handlers handlers_;
  bool is_changing_ = false;
  std::deque<std::pair<std::uint64_t, Status>> results_;  // Of the last changes, with their request ids.
  Timer restart_timer_;
  TaskScope tasks_;
};

}  // namespace tierq
