#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "storage/store/record.h"

namespace tierq {

// The keys whose records changed last, by tenure. They only tell a merge where to look for a difference, so they need
// be neither durable nor complete.
class RecentChanges {
 public:
  // Per tenure. A full table drops its older half.
  static constexpr std::size_t kMaxKeyCount = 1024;

  void add_key(Tenure tenure, const Bytes& key);
  void clear_tenure(Tenure tenure) { tables_.erase(tenure); }

  // Newest first.
  [[nodiscard]] std::vector<Bytes> list_keys(Tenure tenure, std::size_t max_count) const;

 private:
  using Table = absl::flat_hash_map<Bytes, std::uint64_t>;  // The values are sequence numbers.

  // The `max_count` newest entries, newest first.
  static std::vector<const Table::value_type*> sort_entries(const Table& table, std::size_t max_count);

  absl::flat_hash_map<Tenure, Table> tables_;
  std::uint64_t sequence_ = 0;
};

}  // namespace tierq
