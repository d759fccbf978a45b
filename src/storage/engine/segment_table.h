#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <utility>

namespace tierq {

// Where a value is in a `ValueLog`. The encoding is stored.
struct Extent {
  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;  // CRC32C

  bool operator==(const Extent&) const = default;
};

// The encoding is stored.
struct SegmentSummary {
  std::uint64_t value_count = 0;    // Of the values that have a key, readable or not.
  std::uint64_t min_file_size = 0;  // A shorter file has lost a value that no damage report has named.
};

// What the segments of a value log must hold. A start compares it with the files, without reading any extent.
class SegmentTable {
 public:
  void load_summary(std::uint32_t segment, SegmentSummary summary) { summaries_[segment] = summary; }

  void add_value(Extent extent, bool is_intact = true) {
    SegmentSummary& summary = summaries_[extent.segment];
    ++summary.value_count;
    if (is_intact) summary.min_file_size = std::max(summary.min_file_size, std::uint64_t{extent.offset} + extent.size);
    changed_segments_.insert(extent.segment);
  }

  void remove_value(Extent extent) {
    const auto entry = summaries_.find(extent.segment);
    if (entry != summaries_.end() && --entry->second.value_count == 0) summaries_.erase(entry);
    changed_segments_.insert(extent.segment);
  }

  void remove_all_values() {
    for (const auto& [segment, summary] : std::exchange(summaries_, {})) changed_segments_.insert(segment);
  }

  // A segment without values has no summary.
  [[nodiscard]] const std::map<std::uint32_t, SegmentSummary>& get_summaries() const { return summaries_; }

  std::set<std::uint32_t> take_changed_segments() { return std::exchange(changed_segments_, {}); }

 private:
  std::map<std::uint32_t, SegmentSummary> summaries_;
  std::set<std::uint32_t> changed_segments_;
};

}  // namespace tierq
