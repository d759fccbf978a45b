#include "server/node/gc/tail_stripe_collector.h"

#include "base/codec.h"
#include "runtime/concurrent_loop.h"
#include "runtime/range_read.h"
#include "runtime/storage_keys.h"
#include "storage/protocol/record_reader.h"

namespace tierq {
namespace {

constexpr std::size_t kPageSize = 64;
constexpr std::size_t kMaxConcurrency = 8;  // Of the checks, and of the tail stripes of each.
constexpr Duration kMinPassInterval = 250ms;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRestartDelay = 2s;  // Open readers have pinned their heads again by then.

// A tombstone under this key says that the segment has been collected.
Bytes make_marker_key(const Segment& segment) {
  return get_successor(make_tail_stripe_key(segment.key, segment.rank.version, segment.begin_stripe));
}

}  // namespace

TailStripeCollector::TailStripeCollector(NodeState node) : node_(node), writer_(node.maps), shards_(node.maps) {
  tasks_.spawn(run_passes());
}

Duration TailStripeCollector::get_pass_interval() const {
  return std::max(kMinPassInterval, node_.config.collection_delay / 4);
}

Task<TailStripeCollector::Page> TailStripeCollector::read_page(Bytes begin) const {
  ScanRange range{std::move(begin), get_prefix_end(make_storage_key(KeySpace::kSegmentCheck)), kPageSize};
  Page page;
  while (page.size() < kPageSize) {
    range.max_count = kPageSize - page.size();
    const RangeEntries rows = (co_await read_range(node_.runtime, node_.storage, range)).value_or(RangeEntries());
    for (const auto& [key, value] : rows) {
      if (std::optional<SegmentCheck> check = wire::decode<SegmentCheck>(value))
        page.emplace_back(key, std::move(*check));
    }
    if (rows.size() < range.max_count) break;
    range.begin = get_successor(rows.back().first);
  }
  co_return page;
}

// The checks of an earlier process are due in the first pass, or a node that keeps restarting would run none. A check
// is safe at any time: the head's shards and pins carry `collection_delay`.
Task<> TailStripeCollector::run_passes() {
  const Bytes prefix = make_storage_key(KeySpace::kSegmentCheck);
  bool is_overdue = !(co_await read_page(prefix)).empty();
  for (Bytes begin = prefix;;) {
    const Duration interval = is_overdue ? kRestartDelay : get_pass_interval();
    co_await sleep_for(node_.runtime, begin == prefix ? interval : kStepInterval);
    const Page page = co_await read_page(begin);
    begin = page.size() == kPageSize ? get_successor(page.back().first) : prefix;
    (co_await run_concurrently(node_.runtime, page.size(), kMaxConcurrency, [&](std::size_t index) {
      return run_check_if_due(page[index].first, page[index].second, is_overdue);
    })).IgnoreError();
    if (begin == prefix) is_overdue = false;
  }
}

// One slot suffices for an anchor, because its next member stores the anchor too. A replaced head reaches no new
// member, so all members keep its checks, and take turns.
std::optional<Duration> TailStripeCollector::get_first_delay(const SegmentCheck& check) const {
  const ClusterMap& map = node_.maps.get_map();
  const bool is_anchor = !check.anchor_key.empty();
  const KeyLocation location = node_.memberships.locate_key(is_anchor ? check.anchor_key : check.segment.key);
  const std::optional<std::size_t> slot = map.groups[location.get_group()].find_slot(node_.config.id);
  const int turn = slot ? location.get_shard_index(*slot) : static_cast<int>(kGroupSize);
  if (is_anchor && turn > 0) return std::nullopt;
  return node_.config.collection_delay + ((1 + turn) * get_pass_interval());
}

Task<Status> TailStripeCollector::run_check_if_due(const Bytes& storage_key, const SegmentCheck& check,
                                                   bool is_overdue) {
  if (const std::optional<Duration> first_delay = get_first_delay(check)) {
    const TimePoint now = node_.runtime.now();
    const TimePoint collection_time = is_overdue ? now : now + *first_delay;
    // An anchor is checked at once, because its write may be discarded.
    const Schedule first{check.anchor_key.empty() ? collection_time : now, get_pass_interval(), collection_time};
    const Schedule schedule = schedules_.try_emplace(storage_key, first).first->second;
    if (now < schedule.due_time) co_return absl::OkStatus();
    const bool is_early = now < schedule.collection_time;
    if (!(co_await run_check(check, is_early)).value_or(false)) {
      const Duration next_delay =
          is_early ? schedule.retry_delay : std::min(2 * schedule.retry_delay, node_.config.sweep_interval);
      schedules_[storage_key] = {is_early ? now : node_.runtime.now() + schedule.retry_delay, next_delay,
                                 schedule.collection_time};
      co_return absl::OkStatus();
    }
  }
  schedules_.erase(storage_key);
  WriteBatch batch;
  batch.erase(storage_key);
  node_.storage.write(std::move(batch));
  co_return absl::OkStatus();
}

Task<Result<bool>> TailStripeCollector::run_check(const SegmentCheck& check, bool is_early) {
  const Segment& segment = check.segment;
  const Result<WriteState> state = co_await find_write_state(segment);
  if (!state.ok()) co_return state.status();
  // A quorum has a current head, and each of those members adds a check when it replaces the head.
  if (*state == WriteState::kCurrent || *state == WriteState::kPending)
    co_return *state == WriteState::kCurrent && (!check.anchor_key.empty() || !holds_replacement(segment));

  if (is_early && *state != WriteState::kDiscarded) co_return false;
  const Bytes marker_key = make_marker_key(segment);
  Record marker;
  if (Status status = co_await read_record(marker_key, marker); !status.ok()) co_return status;
  if (marker.version != Version{}) co_return true;

  // A reader or writer that is still at work pins the head's shards. A discarded write has neither. A deleted
  // version counts as expired once its tombstone is purged, and may still have a reader.
  if (*state != WriteState::kDiscarded) {
    const Record head{.version = segment.rank.version, .layout = Layout::for_size(kStripeSize)};
    const ShardSurvey survey = co_await shards_.survey_shards({segment.key, head, 0});
    if (!survey.is_exhaustive || survey.is_pinned || survey.holders.size() >= kDataShardCount / 2) co_return false;
  }
  if (Status status = co_await delete_segment(segment, marker_key); !status.ok()) co_return status;
  co_return true;
}

bool TailStripeCollector::holds_replacement(const Segment& segment) const {
  const Membership* membership =
      node_.memberships.find_membership(node_.memberships.locate_key(segment.key).get_group());
  return membership != nullptr &&
         node_.records.get_latest_version(membership->membership_interval, segment.key).value_or(Version{}) !=
             segment.rank.version;
}

Task<Result<TailStripeCollector::WriteState>> TailStripeCollector::find_write_state(const Segment& segment) {
  const Version version = segment.rank.version;
  const bool is_expired = version.epoch < node_.maps.get_map().min_write_epoch;
  const Result<Lookup> lookup =
      co_await look_up_record(node_.maps, segment.key,
                              {.goal = is_expired ? LookupGoal::kAllMembers : LookupGoal::kRecord,
                               .deadline = node_.runtime.now() + kCallTimeout});
  if (!lookup.ok()) co_return lookup.status();
  if (lookup->record.version == version) co_return WriteState::kCurrent;
  // Of the conditional writes at one position, at most one is committed.
  if (lookup->record.get_rank().position >= segment.rank.position) co_return WriteState::kOutranked;
  // An import can restore a head that an abandonment has lost: for a while, or for as long as its predecessor exists.
  const ClusterMap& map = node_.maps.get_map();
  const Epoch abandonment_epoch = map.groups[node_.memberships.locate_key(segment.key).get_group()].abandonment_epoch;
  if (version.epoch < abandonment_epoch && (lookup->record.exists || map.tombstone_epoch <= abandonment_epoch))
    co_return WriteState::kPending;
  if (version.epoch < lookup->settled_epoch) co_return WriteState::kExpired;
  const Bytes marker_key = make_discard_marker_key(segment.key, version);
  Record marker;
  if (Status status = co_await read_record(marker_key, marker); !status.ok()) co_return status;
  co_return marker.version == Version{} ? WriteState::kPending : WriteState::kDiscarded;
}

// A tail stripe that does not exist gets a tombstone too, which outranks a late commit. The anchors go last, so that a
// collection that is interrupted for good is started again.
Task<Status> TailStripeCollector::delete_segment(const Segment& segment, const Bytes& marker_key) {
  const Version version = segment.rank.version;
  std::vector<KeyedRecord> tail_stripes;
  for (std::uint32_t stripe = segment.begin_stripe; stripe < segment.end_stripe; ++stripe)
    tail_stripes.push_back({make_tail_stripe_key(segment.key, version, stripe)});
  Status status = co_await run_concurrently(
      node_.runtime, tail_stripes.size(), kMaxConcurrency,
      [&](std::size_t index) { return read_record(tail_stripes[index].key, tail_stripes[index].record); });
  std::erase_if(tail_stripes,
                [&](const KeyedRecord& tail_stripe) { return tail_stripe.record.version.counter > version.counter; });
  const auto anchors = std::ranges::partition(tail_stripes, [](const KeyedRecord& tail_stripe) {
    return !find_anchored_segment(tail_stripe.key, tail_stripe.record);
  });
  for (const std::span<KeyedRecord> batch : {std::span(tail_stripes.begin(), anchors.begin()), std::span(anchors)}) {
    if (!status.ok()) co_return status;
    status = co_await run_concurrently(node_.runtime, batch.size(), kMaxConcurrency, [&](std::size_t index) {
      return delete_key(batch[index].key, batch[index].record, version);
    });
  }
  const Record no_previous;
  co_return status.ok() ? co_await delete_key(marker_key, no_previous, version) : status;
}

Task<Status> TailStripeCollector::delete_key(const Bytes& key, const Record& previous, Version version) {
  const Record tombstone{.version = writer_.make_version(version)};
  co_return co_await writer_.commit_record(key, tombstone, previous, node_.runtime.now() + kCallTimeout);
}

Task<Status> TailStripeCollector::read_record(const Bytes& key, Record& record) {
  Result<Lookup> lookup = co_await look_up_record(node_.maps, key, {.deadline = node_.runtime.now() + kCallTimeout});
  if (lookup.ok()) record = std::move(lookup->record);
  co_return lookup.status();
}

}  // namespace tierq
