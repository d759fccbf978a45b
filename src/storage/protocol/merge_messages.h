#pragma once

#include <limits>

#include "storage/protocol/messages.h"

// The requests with which the members of a group merge their records; see docs/protocol.md.
namespace tierq {

// From the last map under which a member has voted in a group. They show how old a rolled-back volume is. The defaults
// stand for a volume that is current, or whose age is unknown.
struct VotedEpochs {
  Epoch min_write_epoch = std::numeric_limits<Epoch>::max();
  Epoch outdated_epoch = std::numeric_limits<Epoch>::max();  // See `get_outdated_epoch`.

  friend bool operator==(const VotedEpochs&, const VotedEpochs&) = default;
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

// Says that a node which may have the receiver's shards of `groups` has changed in `epoch`. The reply follows once the
// leader has a report that accounts for this request.
struct RequireMerge {
  static constexpr MessageType kType = MessageType::kRequireMerge;
  using Reply = EmptyReply;

  Epoch epoch = 0;
  std::vector<GroupId> groups;
};

}  // namespace tierq
