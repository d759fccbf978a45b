#include "server/gateway/stripe/stripe_reader.h"

#include <fmt/core.h>

#include "control/placement/price.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/refusal_retry.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// The disks' wait estimates are stale after this many I/O times.
constexpr int kMaxEstimateAge = 4;

// A read of the data shards expects this many I/O times of waiting at every disk, so it is hedged after a fixed delay
// instead of a multiple of a hot disk's queue. journal/005-tuning-the-baselines.md has the sweep.
constexpr int kDataFirstWait = 8;

}  // namespace

Result<ByteRange> resolve_slice(const Layout& layout, std::uint32_t stripe, std::optional<ByteRange> slice) {
  if (stripe >= layout.get_stripe_count())
    return absl::InvalidArgumentError(fmt::format("the object has no stripe {}", stripe));
  const std::uint64_t stripe_size = layout.get_stripe_size(stripe);
  const ByteRange range = slice.value_or(ByteRange{0, stripe_size});
  if (range.begin > range.end || range.end > stripe_size) {
    return absl::InvalidArgumentError(
        fmt::format("the slice [{}, {}) is outside a stripe of {} bytes", range.begin, range.end, stripe_size));
  }
  return range;
}

StripeReader::StripeReader(Pipeline& pipeline, ShardSelection selection, Requester requester, Bytes key, Lookup lookup,
                           std::unique_ptr<Ticket> lookup_ticket, std::shared_ptr<SharedResult<Bytes>> first_stripe)
    : pipeline_(pipeline),
      selection_(selection),
      requester_(requester),
      key_(std::move(key)),
      lookup_(std::move(lookup)),
      lookup_time_(pipeline.runtime.now()),
      lookup_ticket_(std::move(lookup_ticket)),
      first_stripe_(std::move(first_stripe)) {
  // The lookup has been served. Only a read that uses its ticket adds to the tenant's demand.
  if (lookup_ticket_) lookup_ticket_->probe.set_price({});
}

Task<Result<Bytes>> StripeReader::read_slice(std::uint32_t stripe, std::optional<ByteRange> slice, TimePoint deadline) {
  const Layout& layout = lookup_.record.layout;
  const Result<ByteRange> range = resolve_slice(layout, stripe, slice);
  if (!range.ok()) co_return range.status();
  RequestStep step{get_slice_price(pipeline_.get_profile(), layout, stripe, *range), deadline,
                   layout.get_shard_size(stripe) * layout.find_shards(stripe, *range).count,
                   std::exchange(has_started_, true)};
  std::optional<ReadOrder::Position> position;
  if (!order_ && layout.get_stripe_count() > 1) order_.emplace();
  step.has_more_stripes = order_.has_value();
  if (order_) position.emplace(*order_, pipeline_.runtime);
  auto ticket = co_await (step.is_continuation ? pipeline_.admit_continuation(requester_, step)
                                               : pipeline_.admit_read(requester_, step, std::move(lookup_ticket_)));
  if (!ticket.ok()) co_return ticket.status();
  co_return co_await read_admitted_slice(stripe, *range, std::move(*ticket), position ? &*position : nullptr,
                                         step.deadline, !step.is_continuation);
}

Task<Result<Bytes>> StripeReader::read_admitted_slice(std::uint32_t stripe, ByteRange slice,
                                                      std::unique_ptr<Ticket> ticket, ReadOrder::Position* position,
                                                      TimePoint deadline, bool is_first) {
  IoContext context{requester_.io_class, ticket.get(), deadline, requester_.context.preload};
  const bool is_shared = stripe == 0 && slice.get_size() == lookup_.record.layout.get_stripe_size(0);
  const auto shared = is_shared ? std::exchange(first_stripe_, nullptr) : nullptr;
  if (shared) context.record_blocked();
  Result<Bytes> data =
      co_await (shared ? shared->get_or_produce(pipeline_.runtime, fetch_stripe(stripe, slice, context), deadline)
                       : fetch_stripe(stripe, slice, context));
  if (data.ok() && ticket && !has_fetched_) ticket->record_superseded();

  // A later stripe is not refused. Its repetition must keep `position`, or the stripes after it would count against the
  // limit long before they can be sent.
  while (!is_first && is_busy(data.status())) {
    context.record_blocked();
    context.deadline = get_extended_deadline(requester_.context, deadline);
    if (!co_await wait_after_refusal(pipeline_.runtime, get_retry_delay(data.status()), context.deadline))
      co_return absl::UnavailableError(data.status().message());
    if (Status status = check_client_connected(requester_.context.cancellation); !status.ok()) co_return status;
    data = co_await fetch_stripe(stripe, slice, context);
  }
  deadline = context.deadline;
  if (!data.ok()) co_return translate_shed_timeout(data.status(), is_first ? ticket.get() : nullptr);
  if (ticket) ticket->record_blocked();
  if (position != nullptr && !co_await position->wait_until_first(get_extended_deadline(requester_.context, deadline)))
    co_return absl::DeadlineExceededError("an earlier stripe was not read by the deadline");
  if (Status status = co_await complete_ticket(
          std::move(ticket), deadline, is_first ? requester_.context.reply_hold : nullptr, /*has_effect=*/!is_first);
      !status.ok())
    co_return status;
  co_return data;
}

// The lookup has already asked the members about their disks, which saves the first stripe a round trip.
ShardHolders StripeReader::get_holders_from_lookup() const {
  const ClusterMap& map = pipeline_.maps.get_map();
  const KeyLocation location(key_, map.groups.size());
  ShardHolders holders;
  for (std::uint8_t index = 0; index < lookup_.record.layout.get_shard_count(); ++index) {
    const DiskId member = location.get_member(map, index);
    const std::optional<ShardStatus>& status = lookup_.shards[index];
    // A member that has not answered is slow or cannot vote. It probably has its shard, so it is the last resort.
    // The tail of its delay is far above the mean. A late one is left out, so that substitutes are located instead.
    const Duration delay = pipeline_.maps.get_node_delays().get_delay(member.node);
    if (status ? status->present
               : check_disk_usable(pipeline_.maps, member) && !is_node_late(pipeline_.maps, member.node)) {
      holders.push_back({{index, member},
                         status ? status->wait + delay : std::max(2 * delay, get_suspect_timeout(pipeline_.maps)),
                         status && status->is_prefetched ? lookup_.prefetch_id : kNoPrefetch});
    }
  }
  return holders;
}

Task<Result<Bytes>> StripeReader::fetch_stripe(std::uint32_t stripe, ByteRange slice, IoContext context) {
  has_fetched_ = true;
  const StripeRef stripe_ref{key_, lookup_.record, stripe};
  const std::size_t required_count = lookup_.record.layout.get_required_shard_count();
  // A stripe waits for the slowest of its disks, so its reads keep the position in their queues that the lookup had.
  if (required_count > 1) context.head_start = lookup_.duration;
  const bool is_lookup_usable =
      stripe == 0 && (selection_ == ShardSelection::kDataFirst ||
                      pipeline_.runtime.now() - lookup_time_ < pipeline_.get_profile().io_time * kMaxEstimateAge);
  ShardHolders holders = is_lookup_usable ? get_holders_from_lookup() : ShardHolders();
  Backoff backoff(pipeline_.runtime, context.deadline);
  while (true) {
    const bool is_located = holders.size() < required_count;
    if (is_located)
      holders = co_await pipeline_.shard_reader.locate_shards(stripe_ref, context.io_class, context.deadline);
    Result<Bytes> data = absl::UnavailableError("");
    if (holders.size() >= required_count) {
      if (selection_ == ShardSelection::kLeastLoaded) {
        sort_by_wait(holders);
      } else {
        for (ShardHolder& holder : holders) holder.wait = kDataFirstWait * pipeline_.get_profile().io_time;
      }
      data = co_await pipeline_.shard_reader.read_slice(stripe_ref, slice, std::exchange(holders, {}), context);
      if (!absl::IsUnavailable(data.status())) co_return data;
      if (!is_located) continue;
    } else {
      data = absl::UnavailableError(
          fmt::format("only {} of the {} required shards are reachable", holders.size(), required_count));
    }

    context.record_blocked();
    const Result<Lookup> latest = co_await look_up_record(pipeline_.maps, key_, {.deadline = context.deadline});
    const bool is_overwritten = latest.ok() && latest->record.version != lookup_.record.version;
    if (is_overwritten) data = absl::AbortedError("the object was overwritten during the read");
    // The read of one stripe can start over with the new version. A longer one may have sent bytes, and its shards may
    // only be late.
    if (is_overwritten && lookup_.record.get_object_layout().get_stripe_count() == 1) co_return data;
    if (!latest.ok() || !co_await backoff.wait_for_retry()) co_return data;
  }
}

}  // namespace tierq
