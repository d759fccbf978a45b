#include "server/gateway/stripe/stripe_store.h"

#include <algorithm>
#include <utility>

#include "control/placement/price.h"

namespace tierq {
namespace {

constexpr int kLookupSmoothing = 32;

// A read of a missing key is paid for too.
Task<Status> complete_as_not_found(std::unique_ptr<Ticket> ticket, const RequestContext& context) {
  const Status status =
      co_await complete_ticket(std::move(ticket), context.deadline, context.reply_hold, /*has_effect=*/false);
  co_return status.ok() ? make_not_found_status() : status;
}

}  // namespace

StripeStore::StripeStore(Pipeline& pipeline, ShardSelection selection) : pipeline_(pipeline), selection_(selection) {}

// A lookup waits for its slowest member, so the mean member's round trip is shorter.
IoNotice StripeStore::make_io_notice(Cost write_cost) const {
  if (selection_ != ShardSelection::kLeastLoaded) return {};
  return {.lead_time = lookup_duration_ * 2 / 3, .write_cost = write_cost};
}

LookupOptions StripeStore::make_read_options(const Requester& requester, bool expects_stripe, Ticket* ticket) const {
  const RequestContext& context = requester.context;
  LookupOptions options{
      .goal = selection_ == ShardSelection::kLeastLoaded ? LookupGoal::kShardLoad : LookupGoal::kRecord,
      .deadline = context.deadline,
      .io_class = requester.io_class,
      .expect_small = !expects_stripe,
      .expect_waits = expect_waits_,
      .notice = make_io_notice(Cost{})};
  options.notice.has_priority = pipeline_.admission->expects_priority(context.tenant);
  if (ticket != nullptr && context.read_intent == ReadIntent::kFirstStripe &&
      options.notice.lead_time > Duration::zero()) {
    options.prefetch = {pipeline_.runtime.get_random().draw_bits() | 1U,
                        IoContext{requester.io_class, ticket, context.deadline}.make_tags(std::nullopt, 0, {},
                                                                                          pipeline_.runtime.now())};
  }
  return options;
}

// A stalled lookup counts as little more than the mean, since the lead time is meant for the typical request.
void StripeStore::record_lookup(const Lookup& lookup) {
  lookup_duration_ += (std::min(lookup.duration, 2 * lookup_duration_ + 100us) - lookup_duration_) / kLookupSmoothing;
  expect_waits_ = lookup.has_waits();
}

Task<Result<std::unique_ptr<StripeReader>>> StripeStore::open_stripe(Requester requester, Bytes key) {
  if (pipeline_.quorum_gate.must_wait(key, kReadQuorum)) {
    const Status status = co_await pipeline_.quorum_gate.wait_for_quorum(key, kReadQuorum, requester.context.deadline);
    if (!status.ok()) co_return status;
  }
  auto ticket = co_await pipeline_.admit_lookup(requester);
  if (!ticket.ok()) co_return ticket.status();
  const bool expects_stripe =
      predictor_.predict_stripe(requester.context.tenant, key, get_maps().get_map().nodes.size());
  auto outcome = co_await lookups_.look_up_key(key, make_read_options(requester, expects_stripe, ticket->get()));
  if (!outcome.ok()) co_return translate_shed_timeout(outcome.status(), ticket->get());
  auto& [lookup, first_stripe] = *outcome;
  record_lookup(lookup);
  predictor_.record_read(requester.context.tenant, key, !lookup.record.layout.is_small());
  if (lookup.record.exists) {
    co_return std::make_unique<StripeReader>(pipeline_, selection_, requester, std::move(key), std::move(lookup),
                                             std::move(*ticket), std::move(first_stripe));
  }
  const TimePoint deadline = requester.context.deadline;
  ticket = co_await pipeline_.admit_read(requester, {get_metadata_price(pipeline_.get_profile()), deadline},
                                         std::move(*ticket));
  co_return ticket.ok() ? co_await complete_as_not_found(std::move(*ticket), requester.context) : ticket.status();
}

Task<Result<Bytes>> StripeStore::read_tail_stripe(Requester requester, Bytes key, ByteRange slice, Cost price,
                                                  ReadOrder::Position& position, bool is_first) {
  RequestStep step{price, requester.context.deadline, kStripeSize, /*is_continuation=*/!is_first};
  requester.context.must_wait = true;
  auto ticket =
      co_await (is_first ? pipeline_.admit_request(requester, step) : pipeline_.admit_continuation(requester, step));
  if (!ticket.ok()) co_return ticket.status();
  requester.context.deadline = step.deadline;
  auto outcome =
      co_await lookups_.look_up_key(key, make_read_options(requester, /*expects_stripe=*/true, ticket->get()));
  if (!outcome.ok()) co_return outcome.status();
  auto& [lookup, first_stripe] = *outcome;
  record_lookup(lookup);
  if (!lookup.record.exists) co_return co_await complete_as_not_found(std::move(*ticket), requester.context);
  if (const Result<ByteRange> range = resolve_slice(lookup.record.layout, 0, slice); !range.ok())
    co_return range.status();
  StripeReader reader(pipeline_, selection_, requester, std::move(key), std::move(lookup), nullptr,
                      std::move(first_stripe));
  co_return co_await reader.read_admitted_slice(0, slice, std::move(*ticket), &position, step.deadline, is_first);
}

Task<Result<std::unique_ptr<StripeWriter>>> StripeStore::create_stripe(Requester requester, Bytes key, Layout layout) {
  const RequestContext& context = requester.context;
  const DiskProfile profile = pipeline_.get_profile();
  RequestStep step{get_write_price(profile, layout, 0), context.deadline, layout.size};
  step.has_more_stripes = requester.has_more_stripes;
  step.commit_time = pipeline_.get_commit_time(context.deadline - requester.start_time);
  Result<std::unique_ptr<Ticket>> ticket = nullptr;
  if (!context.is_charge_exempt) ticket = co_await pipeline_.admit_write(requester, step, key);
  if (!ticket.ok()) co_return ticket.status();
  Result<Lookup> previous =
      co_await pipeline_.read_previous(context, key,
                                       {.goal = LookupGoal::kVersion,
                                        .deadline = context.deadline,
                                        .expect_waits = expect_waits_,
                                        .notice = make_io_notice(profile.get_io_cost(layout.get_modeled_shard_size(0))),
                                        .notified_count = layout.get_shard_count()});
  if (!previous.ok()) co_return translate_shed_timeout(previous.status(), ticket->get());
  // A protocol's own values are exempt, because the deletion of a bucket needs one. A request goes on without
  // a dirty flag or collection entry that is refused here.
  if (pipeline_.record_space.may_lack_space(key, *previous) && (!context.is_quota_exempt || context.is_charge_exempt)) {
    if (Status status = co_await pipeline_.record_space.check_space(key, context.deadline); !status.ok())
      co_return status;
  }
  predictor_.record_write(key, !layout.is_small());
  Record record = pipeline_.make_record(context, *previous);
  co_return std::make_unique<StripeWriter>(pipeline_, requester, std::move(key), layout, std::move(record),
                                           std::move(previous->record), std::move(*ticket));
}

// Only one write has the key, so there is no earlier version to look up.
Task<Result<std::unique_ptr<StripeWriter>>> StripeStore::create_tail_stripe(Requester& requester, Bytes key,
                                                                            Layout layout, Version version,
                                                                            Cost price) {
  RequestStep step{price, requester.context.deadline, layout.size, /*is_continuation=*/true};
  auto ticket = co_await pipeline_.admit_write(requester, step, key);
  if (!ticket.ok()) co_return ticket.status();
  requester.context.deadline = step.deadline;
  co_return std::make_unique<StripeWriter>(pipeline_, requester, std::move(key), layout, Record{.version = version},
                                           Record{}, std::move(*ticket));
}

}  // namespace tierq
