#include "storage/protocol/redundancy_check.h"

#include <fmt/core.h>

#include "runtime/concurrent_loop.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxConcurrency = 32;

// A pass counts only the groups that became suspect during the one before, so further ones mean continuous failures.
constexpr int kMaxPassCount = 32;

// A record of the format before tail stripes holds all its stripes itself.
std::uint32_t count_records(const Record& head) {
  return head.whole_layout ? head.whole_layout->get_stripe_count() : 1;
}

void append_disks(DiskList& disks, const ShardLocations& locations) {
  for (const ShardLocation& location : locations) disks.push_back(location.disk);
}

}  // namespace

RedundancyCheck::RedundancyCheck(StripeRestorer& restorer, const Bytes& key, Record& record)
    : restorer_(restorer),
      maps_(restorer.get_maps()),
      runtime_(maps_.get_client().get_runtime()),
      key_(key),
      record_(record),
      losses_(maps_, restorer.get_late_nodes()),
      group_count_(maps_.get_map().groups.size()) {}

GroupId RedundancyCheck::find_group(std::string_view key) const {
  return KeyLocation(key, maps_.get_map().groups.size()).get_group();
}

void RedundancyCheck::add_stored_shards(Epoch epoch, const ShardLocations& durable) {
  DiskList disks;
  append_disks(disks, durable);
  losses_.add_holders(find_group(key_), epoch, disks);
}

// Every member counts as a holder: it has the record, or gets it later, and then takes over a substitute's shard.
void RedundancyCheck::add_stored_tail_stripe(std::string_view tail_stripe_key, Epoch epoch,
                                             const ShardLocations& locations) {
  const GroupId group = find_group(tail_stripe_key);
  const auto& members = maps_.get_map().groups[group].disks;
  DiskList disks(members.begin(), members.end());
  append_disks(disks, locations);
  losses_.add_holders(group, epoch, disks);
}

Task<Status> RedundancyCheck::read_part(Part& part, TimePoint deadline) {
  const Result<Lookup> lookup = co_await look_up_record(maps_, part.key, {.deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  if (!lookup->record.exists) co_return absl::NotFoundError("a part of the object does not exist");
  part.version = lookup->record.version;
  part.stripe_count = count_records(lookup->record);
  co_return absl::OkStatus();
}

Task<Status> RedundancyCheck::add_parts(std::vector<Bytes> keys, Duration lookup_timeout, TimePoint deadline) {
  if (keys.empty()) co_return absl::OkStatus();
  const auto get_lookup_deadline = [&] { return std::min(deadline, runtime_.now() + lookup_timeout); };
  const std::size_t first_index = parts_.size();
  for (const Bytes& key : keys) parts_.push_back({.key = key_.substr(0, sizeof(TenantId)) + key, .stripe_count = 1});
  const Status status = co_await run_concurrently(runtime_, keys.size(), kMaxConcurrency, [&](std::size_t index) {
    return read_part(parts_[first_index + index], get_lookup_deadline());
  });
  if (absl::IsNotFound(status) && co_await check_superseded(get_lookup_deadline())) co_return absl::OkStatus();

  // Every stripe was stored with enough shards, in the epoch of its version or later. For many stripes it is cheaper
  // to show that no disk has failed since then than to count them.
  std::uint64_t stripe_count = 0;
  for (const Part& part : parts_) stripe_count += part.stripe_count;
  if (status.ok() && stripe_count > maps_.get_map().nodes.size()) {
    losses_.add_unknown_holders(std::ranges::min(parts_, {}, &Part::version).version.epoch);
  } else {
    discard_counts();
  }
  co_return status;
}

std::optional<RedundancyCheck::Stripe> RedundancyCheck::take_next_stripe(Cursor& cursor) const {
  const Part own{key_, record_.version, count_records(record_)};
  for (; cursor.object_index <= parts_.size(); cursor = {.object_index = cursor.object_index + 1}) {
    const Part& object = cursor.object_index == 0 ? own : parts_[cursor.object_index - 1];
    while (cursor.stripe < object.stripe_count) {
      const Cursor position = cursor;
      ++cursor.stripe;
      Bytes key = position.stripe == 0 ? object.key : make_tail_stripe_key(object.key, object.version, position.stripe);
      const GroupId group = find_group(key);
      if (suspect_groups_.contains(kAllGroups) || suspect_groups_.contains(group))
        return Stripe{std::move(key), make_tail_stripe_version(object.version, position.stripe), group, position};
    }
  }
  return std::nullopt;
}

// The shards and tail stripes of a superseded write are collected, and no read can return it. Of the conditional writes
// at one position, at most one is committed.
Task<bool> RedundancyCheck::check_superseded(TimePoint deadline) {
  const Result<Lookup> latest = co_await look_up_record(maps_, key_, {.deadline = deadline});
  if (latest.ok() && latest->record.version != record_.version &&
      latest->record.get_rank().position >= record_.get_rank().position) {
    is_superseded_ = true;
  }
  co_return is_superseded_;
}

Task<Status> RedundancyCheck::restore_stripe(const Stripe& stripe, IoContext context) {
  const bool is_committed = is_committed_ || stripe.position.object_index > 0 || stripe.position.stripe > 0;
  if (is_committed) context.ticket = nullptr;
  Backoff backoff(runtime_, context.deadline);
  while (true) {
    const Epoch epoch = maps_.get_map().epoch;
    const Result<DiskList> disks =
        co_await (is_committed ? restorer_.restore_committed_record(stripe.key, stripe.version, context)
                               : restorer_.restore_shards(key_, record_, context));
    if (disks.ok()) losses_.add_holders(stripe.group, epoch, *disks);
    if (disks.ok() || co_await check_superseded(context.deadline)) co_return absl::OkStatus();

    // A holder that is merely late looks like one that has lost its shard.
    const Status& status = disks.status();
    const bool is_transient = absl::IsUnavailable(status) || is_busy(status);
    context.record_blocked();
    if (is_transient && co_await backoff.wait_for_retry()) continue;
    const std::string part = stripe.position.object_index > 0 ? " of a part" : "";
    co_return Status(is_transient ? absl::StatusCode::kUnavailable : status.code(),
                     fmt::format("cannot restore the redundancy of stripe {}{}: {}", stripe.position.stripe, part,
                                 get_message(status)));
  }
}

Task<Status> RedundancyCheck::restore_stripes(Cursor& cursor, IoContext context,
                                              std::optional<Duration> stripe_timeout) {
  const TimePoint deadline = context.deadline;
  while (const std::optional<Stripe> stripe = take_next_stripe(cursor)) {
    if (stripe_timeout) context.deadline = std::min(deadline, runtime_.now() + *stripe_timeout);
    const Status status = co_await restore_stripe(*stripe, context);
    if (status.ok() && !is_superseded_) continue;
    cursor = {.object_index = parts_.size() + 1};  // Ends the other workers.
    co_return status;
  }
  co_return absl::OkStatus();
}

// A pass over many stripes outlasts its first counts, so only a check of the holders can end the loop.
Task<Status> RedundancyCheck::restore_redundancy(IoContext context, std::optional<Duration> stripe_timeout) {
  for (int pass_count = 0; !is_superseded_; ++pass_count) {
    suspect_groups_.merge(co_await losses_.take_suspect_groups(context.deadline));
    // The suspect groups may be named as before a split, or a pass may have skipped the stripes of their other halves.
    if (const std::size_t count = maps_.get_map().groups.size(); std::exchange(group_count_, count) != count)
      discard_counts();
    if (suspect_groups_.empty()) break;
    if (pass_count == kMaxPassCount)
      co_return absl::UnavailableError("nodes kept failing while the shards of the write were being counted");
    Cursor cursor;
    const Status status = co_await run_concurrently(
        runtime_, kMaxConcurrency, kMaxConcurrency,
        [&](std::size_t /*worker*/) { return restore_stripes(cursor, context, stripe_timeout); });
    if (!status.ok()) co_return status;
    suspect_groups_.clear();
  }
  co_return absl::OkStatus();
}

}  // namespace tierq
