#pragma once

#include "storage/protocol/merge_messages.h"

// The requests that only `tierq node import` sends to the nodes.
namespace tierq {

// Gives a joining member a page of the records of its slot's earlier volume. After the last page, it answers merges
// like that volume after a restart. Fails with kAlreadyExists if the member is not joining.
struct RestoreRecords {
  static constexpr MessageType kType = MessageType::kRestoreRecords;
  using Reply = EmptyReply;

  MembershipInterval membership_interval;  // The member's.
  RecordPage page;
  VotedEpochs voted_epochs;
  std::uint8_t split_count = 0;  // Of the map by which the pages select the keys of the group.
};

// Shards have been added, so the node examines its postponed keys again.
struct RetryRepair {
  static constexpr MessageType kType = MessageType::kRetryRepair;
  using Reply = EmptyReply;
};

}  // namespace tierq
