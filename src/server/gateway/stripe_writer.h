#pragma once

#include "server/gateway/pipeline.h"

namespace tierq {

// Writes one new version of one stripe, which may be a head or a piece, and commits its record.
class StripeWriter final : public ObjectWriter {
 public:
  // `ticket` admits the stripe. `record` has the new version. `previous` is the result of the version lookup, or a
  // conditional write's base.
  StripeWriter(Pipeline& pipeline, Requester requester, Bytes key, Layout layout, Record record, Record previous,
               std::unique_ptr<Ticket> ticket);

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
  Task<Status> store_stripe(Bytes data, IoContext context);

  // Whether a disk that holds a shard has failed, restarted or been replaced since the shards were last counted.
  [[nodiscard]] bool may_have_lost_shards() const;

  // Writes the stripe again, from its remaining shards, if it has fewer than an acknowledgement needs.
  Task<Status> restore_stripe(TimePoint deadline);
  Task<Status> restore_stripe_with_retries(TimePoint deadline);
  Task<Status> restore_lost_shards(TimePoint deadline);

  Pipeline& pipeline_;
  Requester requester_;
  Bytes key_;
  Record previous_;
  Record record_;
  std::unique_ptr<Ticket> write_ticket_;
  std::unique_ptr<Ticket> commit_ticket_;  // Any write but that of a head completes with its commit.
  TimePoint start_time_;
  Epoch counted_epoch_ = 0;  // The map epoch before the last count of the shards.
  bool is_started_ = false;
  bool is_committable_ = false;
  WriteCombiner::Entry turn_;  // Not used by a head.
  Timer idle_timer_;
};

}  // namespace tierq
