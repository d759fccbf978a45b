#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/client/admin_client.h"
#include "control/client/feed.h"
#include "control/client/store_state.h"
#include "net/rpc/message_type.h"

// The requests of a backup, and of the recovery of the controllers' state.
namespace tierq::control {

enum class FeedKind : std::uint8_t { kMap, kTenants, kMaxValue = kTenants };

// Served by nodes that have stopped serving, or have not started yet.
struct DescribeReplicas {
  static constexpr MessageType kType = MessageType::kDescribeReplicas;
  struct Reply {
    FeedHistory map;
    FeedHistory tenants;
    StoreState store;
    std::vector<PreparedIncarnation> prepared;  // Oldest first.
    bool has_other_lock = false;                // The volume has last served before a reboot, or in another directory.
  };
};

// Served like `DescribeReplicas`. Succeeds once `incarnation` is durable, and the node then accepts no other. Fails if
// the node has prepared a later one, or if its copies are no longer those at the cursors.
struct PrepareIncarnation {
  static constexpr MessageType kType = MessageType::kPrepareIncarnation;
  using Reply = EmptyReply;

  PreparedIncarnation incarnation;
  FeedCursor map_cursor;
  FeedCursor tenant_cursor;
};

// Served like `DescribeReplicas`. The node keeps only its shards, and registers like a disk that was declared empty.
// Fails unless its stored map is that at `map_cursor`.
struct DiscardRecords {
  static constexpr MessageType kType = MessageType::kDiscardRecords;
  using Reply = EmptyReply;

  FeedCursor map_cursor;
};

// Makes the leader send `DiscardRecords` to a node that waits for its adoption.
struct AdoptNode {
  static constexpr MessageType kType = MessageType::kAdoptNode;
  using Reply = EmptyReply;

  NodeId node = 0;
};

// Served by nodes. Until a node is registered, its copies may be of another history, so only a recovery gets them.
struct ReadReplica {
  static constexpr MessageType kType = MessageType::kReadReplica;
  using Reply = FeedUpdate;

  FeedKind kind = FeedKind::kMap;
  FeedCursor cursor;
  std::optional<std::uint64_t> attachment_version;  // See `FeedSource::read_update`.
  bool is_recovery = false;
};

// Served by nodes. Fails unless the node serves, because the copies of any other may be of an outdated volume.
struct GetServedVersions {
  static constexpr MessageType kType = MessageType::kGetServedVersions;
  struct Reply {
    FeedCursor map_cursor;
    FeedCursor tenant_cursor;
  };
};

// Served by nodes, registered or not, which store it in this form.
struct StoreWriteCount {
  static constexpr MessageType kType = MessageType::kStoreWriteCount;
  using Reply = EmptyReply;

  NodeId node = 0;
  std::uint64_t process_id = 0;
  std::uint64_t write_count = 0;  // See `NodeReport::write_count`.
};

// Served by nodes, registered or not. The reply has a `write_count` of 0 if none is stored for `node`.
struct GetWriteCount {
  static constexpr MessageType kType = MessageType::kGetWriteCount;
  using Reply = StoreWriteCount;

  NodeId node = 0;
};

// A backup may exceed a frame.
inline constexpr std::size_t kBackupChunkSize = kMiB;
inline constexpr std::size_t kMaxBackupSize = 256 * kMiB;

// Offset 0 takes a new backup. The reply after the last chunk is empty.
struct ReadBackup {
  static constexpr MessageType kType = MessageType::kReadBackup;
  struct Reply {
    std::uint64_t backup_id = 0;
    Bytes data;
  };

  std::uint64_t offset = 0;
};

// Uploads the backup for the next `RecoverState`, in order.
struct WriteBackup {
  static constexpr MessageType kType = MessageType::kWriteBackup;
  using Reply = EmptyReply;

  std::uint64_t offset = 0;
  Bytes data;
};

struct RecoverState {
  static constexpr MessageType kType = MessageType::kRecoverState;
  using Reply = RecoveryResult;

  std::uint64_t request_id = 0;
  std::uint64_t backup_size = 0;  // 0 without a backup.
  bool allow_missing_nodes = false;
  std::optional<std::uint32_t> backup_checksum;  // CRC-32C. The leader may hold the upload of another request.
  bool replace_keys = false;
  RecoveryScope scope;
};

}  // namespace tierq::control
