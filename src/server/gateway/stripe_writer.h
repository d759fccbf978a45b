#pragma once

#include "server/gateway/pipeline.h"

namespace tierq {

// Writes the stripes of one new version and commits its record.
class StripeWriter final : public ObjectWriter {
 public:
  // `first_ticket` admits stripe 0. `previous` is the result of the version lookup, or a conditional write's base.
  StripeWriter(Pipeline& pipeline, Requester requester, Bytes key, Layout layout, Record previous,
               std::unique_ptr<Ticket> first_ticket);

  Task<Status> write_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) override;
  Task<Status> commit(Bytes metadata, TimePoint deadline) override;
  [[nodiscard]] Version get_version() const override { return record_.version; }
  Task<Result<std::unique_ptr<ObjectReader>>> reopen_if_superseded(TimePoint deadline) override;

  // Makes this the write of a head, and returns its record so far. Call before `write_stripe`.
  const Record& set_whole_layout(Layout layout) {
    record_.whole_layout = layout;
    return record_;
  }

 private:
  void start_idle_timer();
  Task<Status> store_stripe(std::uint32_t stripe, Bytes data, IoContext context);

  // Whether a disk that holds a shard has failed, restarted or been replaced since the shards were last counted.
  [[nodiscard]] bool may_have_lost_shards() const;

  // Writes the stripe again, from its remaining shards, if it has fewer than an acknowledgement needs.
  Task<Status> restore_stripe(std::uint32_t stripe, TimePoint deadline);
  Task<Status> restore_stripes(TimePoint deadline);
  Task<Status> restore_lost_shards(TimePoint deadline);

  Pipeline& pipeline_;
  Requester requester_;
  Bytes key_;
  Record previous_;
  Record record_;
  std::unique_ptr<Ticket> first_ticket_;
  std::unique_ptr<Ticket> commit_ticket_;  // A write of one stripe completes with its commit.
  std::vector<bool> started_;              // By stripe.
  TimePoint start_time_;
  Epoch counted_epoch_ = 0;  // The map epoch before the last count of the shards.
  std::uint32_t written_count_ = 0;
  WriteCombiner::Entry turn_;  // Used by a write of one stripe.
  Timer idle_timer_;
};

}  // namespace tierq
