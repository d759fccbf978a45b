#include "server/gateway/stripe_writer.h"

#include <fmt/core.h>

#include <bitset>
#include <set>

#include "server/gateway/stripe_reader.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// A gateway may have missed a map for this long. A loss that recent is like one just after the acknowledgement.
constexpr Duration kMaxMapAge = 1s;

// A writer that waits for its caller for this many I/O times stops blocking others: before its stripe it leaves
// the admission window, and before its commit it gives up its turn at the key.
constexpr int kMaxIdleIoCount = 4;

// Counts at most one shard per node. A restoration that failed may have given a substitute a second one.
std::size_t count_independent_shards(const ShardHolders& holders) {
  std::bitset<kGroupSize> present;
  std::set<NodeId> nodes;
  for (const ShardHolder& holder : holders) {
    const auto [shard_index, disk] = holder.location;
    if (!present[shard_index] && nodes.insert(disk.node).second) present.set(shard_index);
  }
  return present.count();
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
      start_time_(pipeline.runtime.now()),
      turn_(pipeline.write_combiner, key_, record_.version),
      idle_timer_(pipeline.runtime.get_timers(), [this] {
        write_ticket_ ? write_ticket_->suspend_request() : turn_.finish_write(/*is_committed=*/false);
      }) {
  record_.exists = true;
  record_.layout = layout;
  if (write_ticket_) start_idle_timer();
}

void StripeWriter::start_idle_timer() {
  idle_timer_.start_at(pipeline_.runtime.now() + (kMaxIdleIoCount * pipeline_.get_profile().get_unit_cost()));
}

Task<Status> StripeWriter::write_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) {
  const Layout& layout = record_.layout;
  if (stripe != 0 || is_started_ || data.size() != layout.size) {
    co_return absl::InvalidArgumentError(
        fmt::format("stripe {} of {} bytes is repeated or does not fit the layout", stripe, data.size()));
  }
  is_started_ = true;
  idle_timer_.cancel();
  std::unique_ptr<Ticket> ticket = std::move(write_ticket_);
  if (ticket) {
    if (Status status = co_await ticket->resume_request(deadline); !status.ok()) co_return status;
  }

  const IoContext context{requester_.io_class, ticket.get(), deadline, requester_.context.preload};
  Status status;
  if (!record_.whole_layout && ticket && !record_.position)
    status = co_await turn_.wait_for_turn(ticket->is_reserved(), deadline);
  if (status.ok() && !turn_.is_superseded()) status = co_await store_stripe(std::move(data), context);
  if (!status.ok()) co_return status;
  is_committable_ = true;
  if (record_.whole_layout) co_return co_await complete_ticket(std::move(ticket), deadline);
  commit_ticket_ = std::move(ticket);
  start_idle_timer();
  co_return absl::OkStatus();
}

Task<Status> StripeWriter::store_stripe(Bytes data, IoContext context) {
  const Layout& layout = record_.layout;
  // The connections send all shards of a pass together, which may be after this task has ended.
  const auto buffers = std::make_shared<std::pair<Bytes, Bytes>>(std::move(data), Bytes());
  auto& [content, coded] = *buffers;
  std::array<SharedView, kGroupSize> shards;
  if (layout.is_small()) {
    std::fill_n(shards.begin(), kSmallObjectCopyCount, SharedView{content, buffers});
  } else {
    std::ranges::transform(pipeline_.code.encode_stripe(content, coded), shards.begin(),
                           [&](std::string_view shard) { return SharedView{shard, buffers}; });
  }
  const auto locations = co_await pipeline_.shard_writer.write_shards(
      {key_, record_, 0}, std::span(shards).first(layout.get_shard_count()), context);
  if (!locations.ok()) co_return locations.status();
  for (const ShardLocation& location : *locations) {
    if (std::ranges::find(record_.locations, location) == record_.locations.end())
      record_.locations.push_back(location);
  }
  co_return absl::OkStatus();
}

// The epoch of the version existed before any shard was written.
bool StripeWriter::may_have_lost_shards() const {
  const ClusterMap& map = pipeline_.maps.get_map();
  const Epoch start_epoch = std::max(record_.version.epoch, counted_epoch_);
  if (map.epoch <= start_epoch) return false;
  return map.get_group_epoch(KeyLocation(key_, map.groups.size()).get_group()) > start_epoch ||
         std::ranges::any_of(record_.locations, [&](const ShardLocation& location) {
           return !map.is_disk_up(location.disk) || map.nodes[location.disk.node].boot_epoch > start_epoch;
         });
}

Task<Status> StripeWriter::restore_stripe(TimePoint deadline) {
  const Layout& layout = record_.layout;
  const StripeRef stripe_ref{key_, record_, 0};
  // A background class waits for every responsive holder.
  ShardHolders holders = co_await pipeline_.shard_reader.locate_shards(stripe_ref, IoClass::kRepair, deadline);
  if (count_independent_shards(holders) + 1 >= layout.get_shard_count()) co_return absl::OkStatus();

  const IoContext context{requester_.io_class, commit_ticket_.get(), deadline, requester_.context.preload};
  Result<Bytes> data =
      co_await pipeline_.shard_reader.read_slice(stripe_ref, {0, layout.size}, std::move(holders), context);
  if (!data.ok()) co_return data.status();
  co_return co_await store_stripe(std::move(*data), context);
}

// Repair knows only committed versions, so it has not replaced the shards that this write has lost since its start.
Task<Status> StripeWriter::restore_stripe_with_retries(TimePoint deadline) {
  Backoff backoff(pipeline_.runtime, deadline);
  while (true) {
    const Status status = co_await restore_stripe(deadline);
    if (status.ok()) co_return status;
    // The shards of a version that a concurrent write has superseded are collected, and no read can return it.
    const Result<Lookup> latest = co_await look_up_record(pipeline_.maps, key_, {.deadline = deadline});
    if (latest.ok() && latest->record.get_rank() > record_.get_rank()) co_return absl::OkStatus();

    // A holder that is merely late looks like one that has lost its shard.
    if (!absl::IsUnavailable(status) || !co_await backoff.wait_for_retry()) co_return status;
  }
}

Task<Status> StripeWriter::restore_lost_shards(TimePoint deadline) {
  if (!may_have_lost_shards()) co_return absl::OkStatus();
  MapClient& maps = pipeline_.maps;
  const GroupId group = KeyLocation(key_, maps.get_map().groups.size()).get_group();
  do {
    counted_epoch_ = maps.get_map().epoch;
    if (Status status = co_await restore_stripe_with_retries(deadline); !status.ok()) co_return status;
  } while (maps.get_map().get_group_epoch(group) > counted_epoch_);
  co_return absl::OkStatus();
}

Task<Result<std::unique_ptr<ObjectReader>>> StripeWriter::reopen_if_superseded(TimePoint deadline) {
  const Result<Lookup> latest =
      co_await look_up_record(pipeline_.maps, key_, {.goal = LookupGoal::kVersion, .deadline = deadline});
  if (!latest.ok()) co_return latest.status();
  if (latest->record.get_rank() < record_.get_rank()) co_return nullptr;
  co_return std::make_unique<StripeReader>(pipeline_, ShardSelection::kLeastLoaded, requester_, key_,
                                           Lookup{.record = record_}, nullptr);
}

Task<Status> StripeWriter::commit(Bytes metadata, TimePoint deadline) {
  if (metadata.size() > kMaxMetadataSize) {
    co_return absl::InvalidArgumentError(
        fmt::format("the metadata has {} bytes, but at most {} are allowed", metadata.size(), kMaxMetadataSize));
  }
  if (!std::exchange(is_committable_, false)) {
    co_return absl::InvalidArgumentError("the write is already committed, or not all its stripes are written");
  }
  idle_timer_.cancel();
  if (turn_.is_superseded()) {
    if (commit_ticket_) commit_ticket_->record_superseded();
    co_return co_await complete_ticket(std::move(commit_ticket_), deadline);
  }
  if (pipeline_.runtime.now() - start_time_ > kMaxMapAge) {
    // A quorum answers only in its own group epoch, so this updates the map.
    const Result<Lookup> lookup =
        co_await look_up_record(pipeline_.maps, key_, {.goal = LookupGoal::kVersion, .deadline = deadline});
    if (!lookup.ok()) co_return lookup.status();
  }
  if (Status status = co_await restore_lost_shards(deadline); !status.ok()) co_return status;
  record_.metadata = std::move(metadata);
  const ShardRestorer restore_shards = [this, deadline] { return restore_lost_shards(deadline); };
  const Status status = co_await pipeline_.commit_record(key_, record_, previous_, deadline, &restore_shards);
  turn_.finish_write(status.ok());
  if (!status.ok()) co_return status;
  co_return co_await complete_ticket(std::move(commit_ticket_), deadline);
}

}  // namespace tierq
