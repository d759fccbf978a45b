#include "server/gateway/stripe/stripe_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "server/gateway/stripe/stripe_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Repair knows only committed versions, so the writer of a head restores it while the tail stripes arrive.
constexpr Duration kHeadRestorationInterval = 5s;

// A writer that waits for its caller for this many I/O times stops blocking others: before its stripe it leaves
// the admission window, and before its commit it gives up its turn at the key.
constexpr int kMaxIdleIoCount = 4;

Status make_uncommittable_status() {
  return absl::InvalidArgumentError("the write is already committed, or not all its stripes are written");
}

}  // namespace

StripeWriter::StripeWriter(Pipeline& pipeline, Requester requester, Bytes key, Layout layout, Record record,
                           Record previous, std::unique_ptr<Ticket> ticket)
    : pipeline_(pipeline),
      requester_(requester),
      key_(std::move(key)),
      previous_(std::move(previous)),
      record_(std::move(record)),
      write_ticket_(std::move(ticket)),
      turn_(pipeline.write_combiner, key_, record_.version),
      idle_timer_(pipeline.runtime.get_timers(), [this] {
        write_ticket_ ? write_ticket_->suspend_request() : turn_.finish_write(/*is_committed=*/false);
      }) {
  record_.exists = true;
  record_.layout = layout;
  if (write_ticket_) start_idle_timer();
}

// Another gateway may commit a protocol's own value, such as a manifest, from its shards.
StripeWriter::~StripeWriter() {
  if (is_exposed_ || requester_.context.is_quota_exempt) return;
  if (has_shards_) pipeline_.record_writer.discard_record(key_, record_);
  if (has_tail_stripes_) pipeline_.record_writer.discard_tail_stripes(key_, record_.version);
}

void StripeWriter::start_idle_timer() {
  idle_timer_.start_at(pipeline_.runtime.now() + (kMaxIdleIoCount * pipeline_.get_profile().get_unit_cost()));
}

// Another gateway may commit an exempt value from its shards.
bool StripeWriter::is_shed(const Ticket* ticket) const {
  return is_whole_object() && !requester_.context.is_quota_exempt && ticket != nullptr && ticket->is_shed();
}

Task<Status> StripeWriter::write_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) {
  const Layout& layout = record_.layout;
  if (stripe != 0 || is_started_ || data.size() != layout.size) {
    co_return absl::InvalidArgumentError(
        fmt::format("stripe {} of {} bytes is repeated or does not fit the layout", stripe, data.size()));
  }
  if (Status status = pipeline_.storage_quotas.check_quota(requester_.context); !status.ok()) co_return status;
  is_started_ = true;
  idle_timer_.cancel();
  std::unique_ptr<Ticket> ticket = std::move(write_ticket_);
  if (ticket) {
    if (Status status = co_await ticket->resume_request(deadline); !status.ok()) co_return status;
  }

  IoContext context = make_io_context(ticket.get(), deadline);
  context.retries_refused_writes = record_.whole_layout || is_tail_stripe_key(key_);
  Status status;
  if (is_whole_object() && ticket) {
    ticket->record_blocked();
    status = co_await turn_.wait_for_turn(ticket->is_reserved(), deadline);
  }
  if (status.ok() && !turn_.is_superseded()) status = co_await store_stripe(std::move(data), context);
  if (!status.ok()) co_return absl::IsDeadlineExceeded(status) && is_shed(ticket.get()) ? make_shed_status() : status;
  is_committable_ = true;
  if (record_.whole_layout) {
    tasks_.spawn(restore_head_periodically());
    co_return co_await complete_ticket(std::move(ticket), deadline);
  }
  commit_ticket_ = std::move(ticket);
  start_idle_timer();
  co_return absl::OkStatus();
}

RedundancyCheck& StripeWriter::get_check() {
  return check_ ? *check_ : check_.emplace(pipeline_.stripe_restorer, key_, record_);
}

Task<Status> StripeWriter::store_stripe(Bytes data, IoContext context) {
  RedundancyCheck& check = get_check();
  has_shards_ = true;
  store_epoch_ = pipeline_.maps.get_map().epoch;
  const auto stored = co_await pipeline_.shard_writer.write_shards({key_, record_, 0}, std::move(data), context);
  if (!stored.ok()) co_return stored.status();
  record_.add_locations(stored->locations);
  check.add_stored_shards(store_epoch_, stored->durable);
  co_return absl::OkStatus();
}

// A failure needs no handling: the check before the commit counts the head again after any loss.
Task<> StripeWriter::restore_head_periodically() {
  while (true) {
    co_await sleep_for(pipeline_.runtime, kHeadRestorationInterval);
    const IoContext context = make_io_context(nullptr, pipeline_.runtime.now() + kHeadRestorationInterval);
    (co_await pipeline_.stripe_restorer.restore_shards(key_, record_, context)).IgnoreError();
  }
}

void StripeWriter::add_tail_stripe(const StripeWriter& tail_stripe) {
  get_check().add_stored_tail_stripe(tail_stripe.key_, tail_stripe.store_epoch_, tail_stripe.record_.locations);
}

Task<Status> StripeWriter::prepare_commit(std::vector<Bytes> part_keys, Duration stripe_timeout, TimePoint deadline) {
  if (!is_committable_) co_return make_uncommittable_status();
  // The deadline of `commit` suffices for one stripe.
  if (turn_.is_superseded() || (part_keys.empty() && !record_.whole_layout)) co_return absl::OkStatus();
  // The tenant's other requests must not wait for this one's admission during a long count.
  Status status =
      co_await complete_ticket(std::move(commit_ticket_), std::min(deadline, pipeline_.runtime.now() + stripe_timeout));
  if (!status.ok()) co_return status;
  status = co_await get_check().add_parts(std::move(part_keys), stripe_timeout, deadline);
  if (!status.ok()) co_return status;
  co_return co_await get_check().restore_redundancy(make_io_context(nullptr, deadline), stripe_timeout);
}

Task<Result<std::unique_ptr<ObjectReader>>> StripeWriter::reopen_if_superseded(TimePoint deadline) {
  const Result<Lookup> latest =
      co_await look_up_record(pipeline_.maps, key_, {.goal = LookupGoal::kLatest, .deadline = deadline});
  if (!latest.ok()) co_return latest.status();
  if (latest->record.get_rank() > previous_.get_rank()) latest_ = std::make_unique<Record>(latest->record);
  // A member that has not answered may hold the interrupted commit of a write that started later.
  const bool may_be_outranked =
      latest->highest_version > record_.version && std::ranges::any_of(latest->shards, std::logical_not());
  if (latest->highest_rank < record_.get_rank() && !may_be_outranked) co_return nullptr;
  is_exposed_ = true;
  co_return std::make_unique<StripeReader>(pipeline_, ShardSelection::kLeastLoaded, requester_, key_,
                                           Lookup{.record = record_}, nullptr);
}

Task<Status> StripeWriter::commit(Bytes metadata, TimePoint deadline) {
  if (metadata.size() > kMaxMetadataSize) {
    co_return absl::InvalidArgumentError(
        fmt::format("the metadata has {} bytes, but at most {} are allowed", metadata.size(), kMaxMetadataSize));
  }
  if (!std::exchange(is_committable_, false)) co_return make_uncommittable_status();
  idle_timer_.cancel();
  tasks_.cancel_all();
  if (turn_.is_superseded()) {
    if (commit_ticket_) commit_ticket_->record_superseded();
    co_return co_await complete_ticket(std::move(commit_ticket_), deadline, requester_.context.reply_hold);
  }
  record_.metadata = std::move(metadata);
  // An exposed write can no longer be refused as busy. Without a ticket, the disks serve its I/O as reserved work.
  const ShardRestorer restore_shards = [this, deadline] {
    return get_check().restore_redundancy(make_io_context(is_exposed_ ? nullptr : commit_ticket_.get(), deadline));
  };
  // The check of its head covers a tail stripe. Any other write passes it before a conditional one is even proposed.
  const bool is_tail_stripe = is_tail_stripe_key(key_);
  if (!is_tail_stripe) {
    if (Status status = co_await restore_shards(); !status.ok()) {
      // A restoration that full disk queues refuse until it gives up is `kUnavailable`.
      const bool has_expired = absl::IsDeadlineExceeded(status) || absl::IsUnavailable(status);
      co_return (has_expired && is_shed(commit_ticket_.get())) ? make_shed_status() : status;
    }
  }
  if (Status status = check_client_connected(requester_.context.cancellation); !status.ok()) co_return status;
  if (Status status = pipeline_.storage_quotas.check_quota(requester_.context); !status.ok()) co_return status;
  // A commit that expires has an unknown outcome, but until it begins the write can be refused.
  const TimePoint commit_time = pipeline_.runtime.now();
  if (deadline - commit_time < pipeline_.get_commit_time(deadline - requester_.start_time) &&
      is_shed(commit_ticket_.get()))
    co_return make_shed_status();
  is_exposed_ = true;
  if (commit_ticket_) commit_ticket_->record_blocked();
  const Status status =
      co_await pipeline_.commit_record(key_, record_, previous_, deadline, is_tail_stripe ? nullptr : &restore_shards,
                                       requester_.context.cancellation, precondition_ ? &precondition_ : nullptr);
  turn_.finish_write(status.ok());
  if (!status.ok()) co_return status;
  pipeline_.commit_latency.add_sample(pipeline_.runtime.now() - commit_time, pipeline_.runtime.now());
  // A tenant's limit may delay the completion.
  const Status completion =
      co_await complete_ticket(std::move(commit_ticket_), deadline, requester_.context.reply_hold);
  if (!completion.ok() || is_tail_stripe) co_return completion;
  get_check().set_committed();
  co_return co_await restore_shards();
}

Task<Status> StripeWriter::confirm_commit(Duration stripe_timeout, TimePoint deadline) {
  if (turn_.is_superseded()) co_return absl::OkStatus();
  co_return co_await get_check().restore_redundancy(make_io_context(nullptr, deadline), stripe_timeout);
}

}  // namespace tierq
