#pragma once

#include <limits>

#include "storage/protocol/messages.h"

// The requests with which the members of a group merge their records; see docs/developers/protocol.md.
namespace tierq {

// From the last map under which a member has voted in a group. They show how old a rolled-back volume is. The defaults
// stand for a volume that is current, or whose age is unknown.
struct VotedEpochs {
  Epoch min_write_epoch = std::numeric_limits<Epoch>::max();
  Epoch outdated_epoch = std::numeric_limits<Epoch>::max();  // See `get_outdated_epoch`.

  friend bool operator==(const VotedEpochs&, const VotedEpochs&) = default;
};

struct ChangeLogInfo {
  NodeId node = 0;
  std::uint64_t entry_count = 0;
};

struct MergeReply {
  MemberState state = MemberState::kJoining;  // Without `accepts_joining`, a joining member fills in nothing else.
  Epoch settled_epoch = 0;
  bool has_equal_digest = false;
  RecordPage page;
  std::vector<Bytes> changed_keys;
  std::vector<Bytes> unlisted_keys;  // Sorted. The tombstones of a copied page that the member knows to be confirmed.

  // The member purges the tombstones from before `purge_epoch`, and its map has `tombstone_epoch`.
  Epoch purge_epoch = 0;
  Epoch tombstone_epoch = 0;

  std::int64_t shard_bytes = 0;  // Of all slots together, by the member's records.

  VotedEpochs voted_epochs;

  bool tracks_substitutes = false;  // The member sends `RequireMerge`. Earlier releases do not.

  // The member is fetching records that it has missed, so its digest is about to change.
  bool is_catching_up = false;

  // Set with `changed_keys` by a member that answers `ListChanges` and `FetchRecords`.
  std::optional<ChangeLogInfo> change_log;
  bool has_leased_predecessor = false;  // See `MapClient`. A joining member fills it in too.

  // Of a joining member, without `accepts_joining`: it has given a last vote, so it may hold an acknowledged record.
  bool has_voted = false;
};

// Asks for one page of records. If the page has `digest`, the reply leaves it out. Without `digest`, it is a copy.
struct ScanRecords {
  static constexpr MessageType kType = MessageType::kScanRecords;
  using Reply = MergeReply;

  GroupId group = 0;
  Epoch group_epoch = 0;
  Bytes begin;
  std::uint32_t page_size = 0;
  std::optional<RecordDigest> digest;
  std::optional<RecordDigest> location_digest;  // Must match too, if set.
  bool accepts_joining = false;
};

// Compares all records of a group but those of `keys`. If they have `digest`, the reply has the records of `keys`.
// Otherwise it names up to `hint_count` keys that changed last.
struct CompareRecords {
  static constexpr MessageType kType = MessageType::kCompareRecords;
  using Reply = MergeReply;

  GroupId group = 0;
  Epoch group_epoch = 0;
  std::vector<Bytes> keys;  // Sorted and distinct.
  RecordDigest digest = 0;
  std::uint32_t hint_count = 0;
  std::optional<RecordDigest> location_digest;  // Must match too, if set.
  bool accepts_joining = false;
};

struct ChangeList {
  std::vector<Bytes> keys;                   // Sorted and distinct.
  RecordPage page;                           // The member's records of `keys`.
  std::optional<std::uint64_t> next_cursor;  // Set if the log has older keys.
};

// Asks for one chunk of a member's log of changed keys. Without `cursor`, for the newest.
struct ListChanges {
  static constexpr MessageType kType = MessageType::kListChanges;
  using Reply = ChangeList;

  GroupId group = 0;
  Epoch group_epoch = 0;
  std::optional<std::uint64_t> cursor;
};

// Asks for the page with the records of `keys`. If the page has `digest`, the reply leaves it out.
struct FetchRecords {
  static constexpr MessageType kType = MessageType::kFetchRecords;
  using Reply = MergeReply;

  GroupId group = 0;
  Epoch group_epoch = 0;
  std::vector<Bytes> keys;  // Sorted and distinct.
  RecordDigest digest = 0;
  std::optional<RecordDigest> location_digest;  // Must match too, if set.
  bool accepts_joining = false;
};

// Names the groups in which the sender has voted for a record whose shard `member` may lack. That node merges those
// whose digests differ from its own, and replies once the leader has a report that it made afterwards.
struct RequireMerge {
  static constexpr MessageType kType = MessageType::kRequireMerge;
  using Reply = EmptyReply;

  struct Entry {
    GroupId group = 0;
    std::optional<RecordDigests> digests;  // No value differs from any.
  };
  NodeId member = 0;  // Any other receiver forwards the request to it.
  std::vector<Entry> entries;

  // From the leader, without entries: the receiver sends its own requests for all marked slots, and replies once they
  // have ended, or after a timeout.
  bool flushes_marks = false;
};

}  // namespace tierq
