#pragma once

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"

namespace tierq {

// What some records describe. The costs are the nominal disk time of one I/O on one shard of each of their stripes.
struct RecordSample {
  std::uint64_t record_count = 0;
  std::uint64_t shard_bytes = 0;  // Of all copies and parity shards.
  Cost stripe_cost{};
  Cost small_object_cost{};
  std::optional<Bytes> next_key;  // Set if the group has further records.
};

namespace control {

// The leader sums up one page of a member's records. A controller that does not lead answers with kUnavailable.
struct SampleRecords {
  static constexpr MessageType kType = MessageType::kSampleRecords;
  using Reply = RecordSample;

  GroupId group = 0;
  Bytes begin;
};

}  // namespace control
}  // namespace tierq
