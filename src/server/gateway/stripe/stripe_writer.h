#pragma once

#include <optional>

#include "server/gateway/stripe/pipeline.h"
#include "storage/protocol/redundancy_check.h"

namespace tierq {

// Writes one new version of one stripe, which may be a head or a tail stripe, and commits its record.
class StripeWriter final : public ObjectWriter {
 public:
  // `ticket` admits the stripe. `record` has the new version. `previous` is the result of the version lookup, or a
  // conditional write's base.
  StripeWriter(Pipeline& pipeline, Requester requester, Bytes key, Layout layout, Record record, Record previous,
               std::unique_ptr<Ticket> ticket);

  // Frees the shards and tail stripes of a write that nothing can commit or read any more.
  ~StripeWriter() override;

  Task<Status> write_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) override;
  void truncate_object(std::uint64_t size) override { record_.whole_layout = Layout::for_size(size); }
  Task<Status> prepare_commit(std::vector<Bytes> part_keys, Duration stripe_timeout, TimePoint deadline) override;
  Task<Status> commit(Bytes metadata, TimePoint deadline) override;
  void set_precondition(CommitPrecondition precondition) override { precondition_ = std::move(precondition); }
  Task<Status> confirm_commit(Duration stripe_timeout, TimePoint deadline) override;
  [[nodiscard]] Version get_version() const override { return record_.version; }
  [[nodiscard]] Rank get_rank() const override { return record_.get_rank(); }
  [[nodiscard]] const Record& get_previous_record() const override { return latest_ ? *latest_ : previous_; }
  Task<Result<std::unique_ptr<ObjectReader>>> reopen_if_superseded(TimePoint deadline) override;

  // Makes this the write of a head, and returns its record so far. Call before `write_stripe`.
  const Record& set_whole_layout(Layout layout) {
    record_.whole_layout = layout;
    get_check();
    return record_;
  }

  // Call before the commit of a tail stripe of this head is sent.
  void record_tail_stripe_commit() { has_tail_stripes_ = true; }

  // Extends the check of this head to `tail_stripe`, which is committed. Call after `set_whole_layout`.
  void add_tail_stripe(const StripeWriter& tail_stripe);

 private:
  [[nodiscard]] bool is_whole_object() const { return !record_.whole_layout && !record_.position; }

  // Whether running out of time before the commit means that the disks served other work instead.
  [[nodiscard]] bool is_shed(const Ticket* ticket) const;

  void start_idle_timer();
  Task<Status> store_stripe(Bytes data, IoContext context);
  Task<> restore_head_periodically();

  [[nodiscard]] IoContext make_io_context(Ticket* ticket, TimePoint deadline) const {
    return {requester_.io_class, ticket, deadline, requester_.context.preload};
  }

  // Creates the check at its first use, which must precede every I/O that is reported to it.
  RedundancyCheck& get_check();

  Pipeline& pipeline_;
  Requester requester_;
  Bytes key_;
  Record previous_;
  std::unique_ptr<Record> latest_;  // A record that has replaced `previous_` during the write.
  Record record_;
  std::unique_ptr<Ticket> write_ticket_;
  std::unique_ptr<Ticket> commit_ticket_;  // Any write but that of a head completes with its commit.
  std::optional<RedundancyCheck> check_;
  CommitPrecondition precondition_;
  Epoch store_epoch_ = 0;  // Of the map before the shards were written.
  bool is_started_ = false;
  bool is_committable_ = false;
  bool has_shards_ = false;
  bool has_tail_stripes_ = false;
  bool is_exposed_ = false;    // A commit or a proposal may have been sent, or a reader has the record.
  WriteCombiner::Entry turn_;  // Not used by a head.
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace tierq
