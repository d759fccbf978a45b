#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "storage/store/record.h"

namespace tierq {

// The keys whose records changed last, by membership interval. They only tell a merge where to look for a difference,
// so they need be neither durable nor complete.
class RecentChanges {
 public:
  // Per membership interval. A full table drops its older half.
  static constexpr std::size_t kMaxKeyCount = 1024;

  void add_key(MembershipInterval membership_interval, const Bytes& key);
  void clear_membership_interval(MembershipInterval membership_interval) { tables_.erase(membership_interval); }

  // Newest first.
  [[nodiscard]] std::vector<Bytes> list_keys(MembershipInterval membership_interval, std::size_t max_count) const;

 private:
  using Table = absl::flat_hash_map<Bytes, std::uint64_t>;  // The values are sequence numbers.

  // The `max_count` newest entries, newest first.
  static std::vector<const Table::value_type*> sort_entries(const Table& table, std::size_t max_count);

  absl::flat_hash_map<MembershipInterval, Table> tables_;
  std::uint64_t sequence_ = 0;
};

}  // namespace tierq
