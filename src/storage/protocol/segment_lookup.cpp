#include "storage/protocol/segment_lookup.h"

#include "storage/protocol/record_reader.h"

namespace tierq {

// Only an anchor names the head. It is among the stripes of the same segment, and usually the first.
Task<Result<std::optional<Segment>>> look_up_segment(MapClient& maps, const KeyedRecord& tail_stripe,
                                                     TimePoint deadline) {
  std::optional<Segment> segment = find_anchored_segment(tail_stripe.key, tail_stripe.record);
  const std::vector<Bytes> segment_keys = list_segment_keys(tail_stripe.key);
  for (auto key = segment_keys.begin(); !segment && key != segment_keys.end(); ++key) {
    const Result<Lookup> lookup = co_await look_up_record(maps, *key, {.deadline = deadline});
    if (!lookup.ok()) co_return lookup.status();
    segment = find_anchored_segment(*key, lookup->record);
  }
  co_return segment;
}

}  // namespace tierq
