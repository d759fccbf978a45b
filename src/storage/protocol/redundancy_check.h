#pragma once

#include <vector>

#include "storage/protocol/stripe_restorer.h"

namespace tierq {

// The check that every write of data passes before its commit and before its acknowledgement: each of its stripes has
// all shards but one on distinct nodes, and each committed record that it consists of is on a commit quorum.
//
// A stripe is counted only if a `LossDetector` suspects its group, or if no count of it was reported. No state is kept
// per stripe.
class RedundancyCheck {
 public:
  // Until it is committed, `record` gains the locations of its restored shards. The references outlive the check.
  RedundancyCheck(StripeRestorer& restorer, const Bytes& key, Record& record);

  // These report what the caller has stored since the check was created. `epoch` is that of the map before it began.
  void add_stored_shards(Epoch epoch, const ShardLocations& durable);
  void add_stored_tail_stripe(std::string_view tail_stripe_key, Epoch epoch, const ShardLocations& locations);

  // The next `restore_redundancy` counts every stripe.
  void discard_counts() { suspect_groups_.insert(kAllGroups); }

  // From now on, restored shards of `record` are committed too.
  void set_committed() { is_committed_ = true; }

  // Extends the check to the committed objects `keys` of the same tenant, whose id they omit. Fails with kNotFound if
  // one does not exist, unless the write is superseded.
  Task<Status> add_parts(std::vector<Bytes> keys, Duration lookup_timeout, TimePoint deadline);

  // Succeeds once the check holds, or the write is superseded. Never fails as busy. `context.ticket` is used for the
  // shards of `record` alone. Calls must not overlap.
  Task<Status> restore_redundancy(IoContext context, std::optional<Duration> stripe_timeout = {});

 private:
  struct Part {
    Bytes key;
    Version version;
    std::uint32_t stripe_count = 0;  // Its head and its tail stripes.
  };

  // Object 0 is the write itself, and object i is `parts_[i - 1]`.
  struct Cursor {
    std::size_t object_index = 0;
    std::uint32_t stripe = 0;
  };

  struct Stripe {
    Bytes key;
    Version version;
    GroupId group = 0;
    Cursor position;
  };

  [[nodiscard]] GroupId find_group(std::string_view key) const;
  Task<Status> read_part(Part& part, TimePoint deadline);

  // Advances `cursor` past the next stripe that has to be counted. Returns no value after the last.
  std::optional<Stripe> take_next_stripe(Cursor& cursor) const;
  Task<Status> restore_stripes(Cursor& cursor, IoContext context, std::optional<Duration> stripe_timeout);
  Task<Status> restore_stripe(const Stripe& stripe, IoContext context);
  Task<bool> check_superseded(TimePoint deadline);

  StripeRestorer& restorer_;
  MapClient& maps_;
  Runtime& runtime_;
  const Bytes& key_;
  Record& record_;
  std::vector<Part> parts_;
  LossDetector losses_;
  std::size_t group_count_;  // Of the map at the last check.
  GroupSet suspect_groups_;  // Their stripes have to be counted.
  bool is_committed_ = false;
  bool is_superseded_ = false;
};

}  // namespace tierq
