#include "server/node/scrub/orphaned_stripes.h"

#include <algorithm>

#include "runtime/concurrent_loop.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/segment_lookup.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxConcurrency = 8;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kSegmentTimeout = 30s;  // For up to `kSegmentStripeCount` lookups in turn.

Task<Status> collect_stripe(NodeState node, RecordWriter& writer, const KeyedRecord& entry, WriteBatch& checks) {
  const auto may_be_lost = [&](const Bytes& key) {
    const Group& group = node.maps.get_map().groups[node.memberships.locate_key(key).get_group()];
    return group.abandonment_epoch > entry.record.version.epoch;
  };
  // The collector looks the head up, and waits for its readers.
  if (const std::optional<Segment> segment = find_anchored_segment(entry.key, entry.record)) {
    if (may_be_lost(segment->key)) stage_head_check(checks, *segment);
    co_return absl::OkStatus();
  }
  if (std::ranges::none_of(list_segment_keys(entry.key), may_be_lost)) co_return absl::OkStatus();
  const auto segment = co_await look_up_segment(node.maps, entry, node.runtime.now() + kSegmentTimeout);
  if (!segment.ok() || segment->has_value()) co_return segment.status();
  const Record tombstone{.version = writer.make_version(entry.record.version)};
  co_return co_await writer.commit_record(entry.key, tombstone, entry.record, node.runtime.now() + kCallTimeout);
}

}  // namespace

Task<Status> collect_orphaned_stripes(NodeState node, MembershipPtr membership, Epoch abandonment_epoch) {
  RecordWriter writer(node.maps);
  for (std::optional<Bytes> begin = Bytes(); begin; co_await sleep_for(node.runtime, kSlowStepInterval)) {
    if (!membership->is_current) co_return absl::CancelledError("the node left the group");
    Result<RecordPage> page = node.records.scan_records(membership->membership_interval, *begin, kStepSize);
    if (!page.ok()) co_return page.status();
    std::erase_if(page->records, [&](const KeyedRecord& entry) {
      return !entry.record.exists || !is_tail_stripe_key(entry.key) || entry.record.version.epoch >= abandonment_epoch;
    });
    WriteBatch checks;
    const Status status = co_await run_concurrently(
        node.runtime, page->records.size(), kMaxConcurrency,
        [&](std::size_t index) { return collect_stripe(node, writer, page->records[index], checks); });
    if (!checks.mutations.empty()) node.storage.write(std::move(checks));
    if (!status.ok()) co_return status;
    begin = page->next_key;
  }
  co_return absl::OkStatus();
}

}  // namespace tierq
