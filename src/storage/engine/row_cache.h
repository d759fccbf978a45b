#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <span>
#include <string_view>

#include "runtime/storage.h"

namespace tierq {

// The durable values, and the absence, of recently used keys of a store. Single-threaded.
//
// Rows are appended to a circular log, which overwrites the oldest, and a set-associative table holds their positions.
// So a hit touches one bucket and one row, and nothing allocates or rehashes.
//
// The store commits one group of batches at a time, and may show a batch at any moment of that commit. The cache
// therefore has no row of a key from `start_batch` until `finish_batch`.
class RowCache {
 public:
  // Of a key and its value.
  static constexpr std::size_t kMaxRowSize = kKiB;

  struct Config {
    std::string read_spaces;     // The first bytes of the keys that are cached.
    std::string written_spaces;  // Those of them whose values are also cached when they are written.
  };

  struct Row {
    std::optional<std::string_view> value;  // No value if the store lacks the key.
  };

  // Starts with the lowest capacity. Requires a `max_capacity` of at least 64 KiB.
  RowCache(const Config& config, std::size_t max_capacity);
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  ~RowCache();

  // Returns no value on a miss. The view is valid until the next call of any method.
  std::optional<Row> find_row(std::string_view key);

  // Requires that the store has returned `row` since the last call of `start_batch`, `finish_batch` or `finish_group`.
  void fill_row(std::string_view key, Row row);

  // For each group: `start_batch` for all its batches before the commit starts. After the commit has ended,
  // `finish_batch` for each in the same order, but only if it has succeeded, and in any case `finish_group`.
  void start_batch(const WriteBatch& batch);
  void finish_batch(const WriteBatch& batch);
  void finish_group();

  // Raises the capacity to at least `byte_count`, or to the maximum, which drops all rows. Call between groups.
  void reserve_capacity(std::uint64_t byte_count);

 private:
  // A slot has a row's position in the log above a byte of the key's hash. Positions start at 1 and never repeat.
  struct alignas(64) Bucket {
    std::array<std::uint64_t, 7> slots;
    std::uint64_t group_number;  // Of the last group that wrote a key of this bucket.
  };

  struct RowHeader;
  struct KeyHash {
    Bucket& bucket;
    std::uint8_t tag;
  };

  using SpaceSet = std::bitset<256>;

  [[nodiscard]] KeyHash hash_key(std::string_view key) const;
  [[nodiscard]] std::uint64_t get_min_position() const;
  [[nodiscard]] char* get_row_data(std::uint64_t position) const { return log_.data() + (position % log_.size()); }
  [[nodiscard]] Row read_row(std::uint64_t position) const;
  [[nodiscard]] std::uint64_t* find_slot(KeyHash hash, std::string_view key) const;
  void store_row(KeyHash hash, std::string_view key, Row row);
  std::uint64_t append_row(std::string_view key, Row row);
  SpaceSet erase_range(std::string_view begin, std::string_view end);

  SpaceSet read_spaces_;
  SpaceSet written_spaces_;
  SpaceSet erased_spaces_;  // By a range of the current group.
  std::span<char> memory_;  // Only the pages of `buckets_` and `log_` are resident.
  std::size_t capacity_ = 0;
  std::span<Bucket> buckets_;
  std::span<char> log_;
  std::uint64_t end_position_ = 1;
  std::uint64_t group_number_ = 1;
  std::array<std::uint64_t, 256> min_positions_{};  // By key space. An erased range drops the rows before these.
};

}  // namespace tierq
