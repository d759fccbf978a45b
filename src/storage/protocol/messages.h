#pragma once

#include <algorithm>
#include <vector>

#include "base/shared_view.h"
#include "control/placement/quorums.h"
#include "net/rpc/message_type.h"
#include "scheduling/resources/cpu_delay.h"
#include "storage/device/io_tags.h"
#include "storage/store/list_range.h"
#include "storage/store/record_store.h"
#include "storage/store/shard.h"

// The requests that nodes serve; see docs/developers/protocol.md. A request with a `group_epoch` fails with
// kFailedPrecondition if the node's map has another, and with kUnavailable if the node cannot vote.
namespace tierq {

// The version of a write that starts in `epoch` and must rank above `previous`.
inline Version make_next_version(Version previous, Epoch epoch, std::uint64_t write_id) {
  return {.epoch = std::max(previous.epoch, epoch), .counter = previous.counter + 1, .write_id = write_id};
}

struct ShardStatus {
  bool present = false;
  Duration wait{};  // The disk's estimate for the class named in the request.
  bool is_prefetched = false;
  bool has_wait = true;     // False if the disk serves reads so fast that `wait` does not matter.
  bool is_suspect = false;  // Not `present`, but the disk has the shard and may be able to read it again.
  bool is_pinned = false;   // A reader or writer has recently asked for the version, whether or not the shard is here.
  bool is_unrecoverable = false;  // `is_suspect`, and its rechecks have failed for so long that no drain waits for it.
};

// Random, and chosen by the gateway for one lookup.
using PrefetchId = std::uint64_t;
inline constexpr PrefetchId kNoPrefetch = 0;

// Lets a member start to read its shard of the first stripe. The member fills in `tags.modeled_size`.
struct Prefetch {
  PrefetchId id = kNoPrefetch;
  IoTags tags;
};

// Tells a member about the shard I/O that follows a lookup.
struct IoNotice {
  Duration lead_time{};       // Until that I/O reaches the disks. Zero if none follows.
  Cost write_cost{};          // Of the member's shard, or zero for a read.
  bool has_priority = false;  // The I/O is expected to go ahead of the disk's queue.
};

struct ReadRecord {
  static constexpr MessageType kType = MessageType::kReadRecord;

  struct Reply {
    Record record;
    ShardStatus shard;  // The member's own shards of `record`.

    // With `verify` or `fence`: no first commit of a write from before this epoch is in progress or will be accepted.
    Epoch settled_epoch = 0;

    CpuDelay cpu_delay;

    std::optional<Version> claim;  // The highest of the key, including that of the request.
    bool is_unconfirmed = false;   // A commit quorum may lack `record`.
    Epoch map_epoch = 0;
    bool awaits_commit = false;  // The member has just refused a commit with `later_version`.

    std::optional<Version> fence;          // The highest of the key, including that of the request.
    std::optional<Version> known_version;  // Of the commit with which `record` has passed a fence.

    // The sender is the joining member of a moving slot. It has set the fence, but `record` is no vote for a read.
    bool is_joining = false;

    bool refuses_new_keys = false;  // The member has too little free space for the record of another object.

    bool lacks_lease = false;           // The group may have gone on without the member. See `get_read_reply_count`.
    std::optional<Duration> node_time;  // For `MapClient::record_node_time`.
    std::optional<Duration> wall_time;  // For `NodeWallClock`.
  };

  Bytes key;
  Epoch group_epoch = 0;
  IoClass io_class = IoClass::kSilver;
  bool verify = false;  // `shard.present` is checked against storage instead of being a hint.
  IoNotice notice;
  std::optional<Prefetch> prefetch;
  bool is_spare = false;        // The lookup begins a request that no reservation covers, so the node may defer it.
  Duration gateway_lateness{};  // Of its event loop.

  // The version of the plain write that follows, which the member reports to later writers. If its counter is 0, the
  // member claims the next version with that write id, and with at least that epoch and its own.
  std::optional<Version> claim;

  // The ballot of a conditional write. From now on the member refuses the plain writes below it, and the reply includes
  // those that it has accepted.
  std::optional<Version> fence;

  bool accepts_joining = false;  // With `fence`. See `Reply::is_joining`.
};

// The shards that a committed record has made garbage.
struct ReplacedShards {
  Version version;
  std::uint32_t stripe_count = 1;
  ShardLocations locations;
  bool needs_search = false;  // For all shards below the committed record on those disks.
};

// Fails with kOutOfRange if the member has too little free space.
struct CommitRecord {
  static constexpr MessageType kType = MessageType::kCommitRecord;

  struct Reply {
    // Set instead of a vote: the ballot or version of a conditional write that started later, and ranks below `record`.
    std::optional<Version> later_version;

    // `later_version` is the highest fence that the member has evicted, and may be another key's ballot. It is valid as
    // `known_version` only once the promise of `key` is as high, since later ballots could otherwise be below it.
    bool is_evicted_ballot = false;

    std::optional<Duration> node_time;  // Of a vote, once the record is durable.

    // A DeleteBucket may have listed the key's range here before this vote, while a lease on that bucket seems valid.
    bool revokes_leases = false;
  };

  Bytes key;
  Epoch group_epoch = 0;
  Record record;
  bool is_write_back = false;       // `record` was read from a member in this group epoch.
  bool needs_confirmation = false;  // Reads require a commit quorum until the record is confirmed.

  // The highest `Reply::later_version` so far. It proves that the writer still ran after that write, whereas the kernel
  // may deliver a crashed gateway's request much later. A first commit is checked if it `needs_confirmation`. A
  // write-back is checked if this is set, as it must be unless `record` has too many holders to be abandoned.
  std::optional<Version> known_version;

  // The sender lacks only this vote of a commit quorum, which the joining member of a moving slot may then give.
  bool is_last_vote = false;

  // An import has found that the key was lost and not deleted, as when a current object needs `record`.
  bool is_referenced = false;

  // The write-back is of a record from an old volume. It may be outdated, and is checked like a first commit.
  bool is_import = false;

  // Set only by the writer of `record`, when it confirms it or deletes a tail stripe. The node releases those on its
  // disks even if it does not vote, and takes a confirmed tombstone as a `Deletion`.
  std::optional<ReplacedShards> replaced_shards;
};

enum class MemberState : std::uint8_t {
  kJoining,    // It has never caught up in this membership interval.
  kRestarted,  // It caught up before its last restart, so its disk may have been rolled back.
  kSynced,
  kMaxValue = kSynced,
};

// Lists the indexed records of `range` in all groups in which the node votes. After an existing object, it skips the
// rest of that object's common prefix.
struct ListRecords {
  static constexpr MessageType kType = MessageType::kListRecords;

  struct Reply {
    RecordPage page;
    std::vector<GroupId> abstaining_groups;  // Sorted. The node is a member, but does not vote.
    std::vector<Bytes> unconfirmed_keys;     // Sorted. Of the records in `page` that a commit quorum may lack.

    // As in `ReadRecord::Reply`.
    bool lacks_lease = false;
    std::optional<Duration> node_time;

    Duration queue_wait{};  // For the node's CPU, behind other listings.
  };

  Epoch map_epoch = 0;
  ListRange range;
  std::uint32_t max_count = 0;  // Of the keys that the node visits.
  bool is_quorum_only = false;  // Only the first `kReadQuorum` members that are up report a group's records.
};

// The shards with one index in consecutive stripes of one version.
struct KnownShard {
  Version version;
  std::uint8_t shard_index = 0;
  std::uint32_t first_stripe = 0;
  std::uint32_t stripe_count = 1;
};

// A quorum holds `version` of `key`, so older shards of that key on `disk_index` are garbage.
struct Release {
  Bytes key;
  Version version;
  std::uint8_t disk_index = 0;

  // If set, the node erases these shards, and does not search for those below `version`.
  std::optional<KnownShard> shard;
};

// `version` of `key` has replaced `shards`, of which `location` is one.
inline Release make_release(const Bytes& key, Version version, const ReplacedShards& shards, ShardLocation location) {
  Release release{key, version, location.disk.index};
  if (!shards.needs_search) release.shard = {shards.version, location.shard_index, 0, shards.stripe_count};
  return release;
}

// A read quorum holds the tombstone `version` of `key`, so listings no longer need it.
struct Deletion {
  Bytes key;
  Version version;
};

// A commit quorum holds `version` of `key`, or a newer record.
struct Confirmation {
  Bytes key;
  Version version;
};

// What a gateway's recent writes mean for one node beyond their commits. A lost notice only postpones its work until
// the next sweep.
struct WriteNotice {
  static constexpr MessageType kType = MessageType::kWriteNotice;
  using Reply = EmptyReply;

  std::vector<Release> releases;
  std::vector<GroupId> stale_groups;        // The node may have missed a commit in these.
  std::vector<Deletion> deletions;          // If these are lost, the next listing of the keys sends them again.
  std::vector<Confirmation> confirmations;  // If these are lost, the node looks the keys up.
};

// Also postpones the collection of the shard's version.
struct LocateShard {
  static constexpr MessageType kType = MessageType::kLocateShard;
  using Reply = ShardStatus;

  ShardId id;
  std::uint8_t disk_index = 0;
  IoClass io_class = IoClass::kSilver;
  std::uint64_t modeled_size = 0;  // The wait of a background I/O grows with its size.
};

// Tells a writer whether the node may have lost what it has stored. A node serves only with a map that has its restart.
struct ProbeDisks {
  static constexpr MessageType kType = MessageType::kProbeDisks;

  struct Reply {
    Epoch map_epoch = 0;
    std::vector<std::uint8_t> failed_disks;
  };
};

struct ReadShard {
  static constexpr MessageType kType = MessageType::kReadShard;

  template <typename Data>
  struct BasicReply {
    static constexpr bool kHasDataChecksum = true;

    Data data;
    qos::Receipt receipt;
    ShardChecksums checksums;
  };
  using Reply = BasicReply<Bytes>;
  using ReplyView = BasicReply<SharedView>;

  ShardId id;
  std::uint8_t disk_index = 0;
  IoTags tags;
  bool verify = false;  // The node checks the data too, and marks a corrupt shard. Set after a reader saw a mismatch.
  PrefetchId prefetch_id = kNoPrefetch;
};

// Answered once the shard is durable. Fails with kUnavailable if `data` does not match `checksums`.
struct WriteShard {
  static constexpr MessageType kType = MessageType::kWriteShard;
  static constexpr bool kHasDataChecksum = true;
  using Reply = qos::Receipt;

  ShardId id;
  std::uint8_t disk_index = 0;
  IoTags tags;
  SharedView data;  // At the node, valid only until the handler returns.
  ShardChecksums checksums;
};

}  // namespace tierq
