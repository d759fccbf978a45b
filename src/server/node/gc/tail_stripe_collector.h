#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/node/node_state.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/shard_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {

// Deletes the tail stripes of writes that were replaced or abandoned. It works from the node's durable segment checks,
// so its cost follows the writes and not the stored objects.
class TailStripeCollector {
 public:
  explicit TailStripeCollector(NodeState node);

 private:
  enum class WriteState : std::uint8_t {
    kPending,  // It may yet be committed.
    kCurrent,
    // No lookup will return these three again.
    kOutranked,
    kExpired,
    kDiscarded,  // By its writer, which sent no commit.
  };

  struct Schedule {
    TimePoint due_time;
    Duration retry_delay{};
    TimePoint collection_time;  // Until then, only a discarded write is collected.
  };

  using Page = std::vector<std::pair<Bytes, SegmentCheck>>;  // With storage keys.

  Task<Page> read_page(Bytes begin) const;
  [[nodiscard]] Duration get_pass_interval() const;
  Task<> run_passes();
  Task<Status> run_check_if_due(const Bytes& storage_key, const SegmentCheck& check, bool is_overdue);

  // No value if another node is responsible for `check`.
  [[nodiscard]] std::optional<Duration> get_first_delay(const SegmentCheck& check) const;

  // Yields true if `check` is finished.
  Task<Result<bool>> run_check(const SegmentCheck& check, bool is_early);
  // False if the node has left the head's group, or has the head again because its replacement was abandoned.
  [[nodiscard]] bool holds_replacement(const Segment& segment) const;

  Task<Result<WriteState>> find_write_state(const Segment& segment);
  Task<Status> delete_segment(const Segment& segment, const Bytes& marker_key);
  Task<Status> delete_key(const Bytes& key, const Record& previous, Version version);
  Task<Status> read_record(const Bytes& key, Record& record);

  NodeState node_;
  RecordWriter writer_;
  ShardReader shards_;
  absl::flat_hash_map<Bytes, Schedule> schedules_;  // By storage key.
  TaskScope tasks_;
};

}  // namespace tierq
