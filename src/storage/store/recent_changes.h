#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "storage/store/record.h"

namespace tierq {

// A log in memory of the keys whose records changed, by membership interval. It only tells a merge where to look for a
// difference, so it need be neither durable nor complete.
class RecentChanges {
 public:
  // A log is read and truncated in chunks of at most this many keys. Their records fit a table of the `RecordCache`.
  static constexpr std::size_t kChunkKeyCount = 192;

  // Truncation leaves a log this many entries, and those of `kMinAge`, which outlasts the detection of a failure.
  static constexpr std::size_t kMinKeyCount = 1024;
  static constexpr Duration kMinAge = 10s;

  struct Chunk {
    std::vector<Bytes> keys;                   // Sorted and distinct.
    std::optional<std::uint64_t> next_cursor;  // Set if there are older keys.
  };

  // Beyond `max_byte_count` in all logs together, some are truncated to `kMinKeyCount` whatever their age.
  explicit RecentChanges(std::size_t max_byte_count = 128 * kMiB) : max_byte_count_(max_byte_count) {}

  void add_key(MembershipInterval membership_interval, std::string_view key);

  // Also ends the retention.
  void clear_membership_interval(MembershipInterval membership_interval);

  // While `priority` is above 0, no entry expires. A lack of memory truncates the logs of the lowest priority first.
  void set_retention(MembershipInterval membership_interval, std::uint8_t priority);

  [[nodiscard]] bool has_retained_log() const;

  // Call a few times per second.
  void expire_entries(TimePoint now);

  // Distinct, and newest first.
  [[nodiscard]] std::vector<Bytes> list_keys(MembershipInterval membership_interval, std::size_t max_count) const;

  // Without `cursor`, the newest chunk.
  [[nodiscard]] Chunk read_chunk(MembershipInterval membership_interval, std::optional<std::uint64_t> cursor) const;

  // A key can have several entries.
  [[nodiscard]] std::size_t get_entry_count(MembershipInterval membership_interval) const;

 private:
  // Each key is followed by its size, so the newest is read first.
  struct PackedKeys {
    Bytes data;
    std::size_t count = 0;

    void append_key(std::string_view key);
    [[nodiscard]] std::vector<std::string_view> list_newest_first() const;
    void remove_duplicates();
  };

  struct SealedChunk {
    PackedKeys keys;
    std::uint64_t number = 0;
    TimePoint seal_time;
  };

  struct Log {
    PackedKeys open_chunk;
    std::deque<SealedChunk> sealed_chunks;  // Oldest first.
    std::size_t sealed_key_count = 0;
    std::uint8_t priority = 0;

    [[nodiscard]] bool has_surplus() const {
      return !sealed_chunks.empty() && sealed_key_count - sealed_chunks.front().keys.count >= kMinKeyCount;
    }
  };

  void seal_chunk(MembershipInterval membership_interval, Log& log);

  // Drops the surplus chunks that were sealed by `max_seal_time`.
  void truncate_log(MembershipInterval membership_interval, TimePoint max_seal_time);

  std::size_t max_byte_count_;
  absl::flat_hash_map<MembershipInterval, Log> logs_;
  absl::btree_set<MembershipInterval> long_logs_;  // Those with a surplus.
  std::size_t byte_count_ = 0;                     // Of the sealed chunks.
  std::uint64_t sealed_chunk_count_ = 0;
  TimePoint now_;  // Of the last `expire_entries`.
};

}  // namespace tierq
