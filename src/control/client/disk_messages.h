#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

// The requests of `tierq disk`. See docs/operators/disks.md, "Disks".
namespace tierq {

enum class DiskAction : std::uint8_t {
  kDrain,    // Moves the disk's slots to other disks.
  kUndrain,  // Lets the disk hold slots again.
  kAdd,      // Opens the further disks that the node's configuration now lists. Ignores the disk's index.
  kDetach,   // Closes the volume of a failed or drained disk, and keeps later starts from opening it.
  kAttach,   // Opens the disk's own volume again.
  kReplace,  // Gives a failed or drained disk an empty volume.
  kMaxValue = kReplace,
};

// What only its node knows of a disk.
struct VolumeStatus {
  std::string path;
  bool is_detached = false;
  std::optional<std::uint64_t> free_bytes;  // No value for a failed disk.
};

struct DiskStatus {
  DiskId id;
  DiskInfo info;
  bool is_node_up = false;
  bool is_full = false;
  bool is_slow = false;
  double relative_speed = 1;

  // The slots that the disk holds or is a migration source of. For a draining disk without any, the slots whose shards
  // it may hold as a substitute.
  std::uint32_t slot_count = 0;

  std::optional<VolumeStatus> volume;  // No value if the node has not answered.
};

namespace control {

// Served by the leading controller.
struct ListDisks {
  static constexpr MessageType kType = MessageType::kListDisks;
  struct Reply {
    std::vector<DiskStatus> disks;
  };

  std::optional<NodeId> node;  // No value for all nodes.
};

// Served by the leading controller.
struct ChangeDisk {
  static constexpr MessageType kType = MessageType::kChangeDisk;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
  DiskId disk;
  DiskAction action = DiskAction::kDrain;
};

// Served by nodes.
struct ListVolumes {
  static constexpr MessageType kType = MessageType::kListVolumes;
  struct Reply {
    std::vector<VolumeStatus> volumes;  // By disk index.
  };
};

// Served by nodes. Fails with kUnavailable while a change is in progress; a repetition then gets its result.
struct ChangeVolume {
  static constexpr MessageType kType = MessageType::kChangeVolume;
  using Reply = EmptyReply;

  ChangeDisk change;
  bool is_drained = false;  // The disk is draining, and its `DiskStatus::slot_count` is 0.
};

}  // namespace control
}  // namespace tierq
