#include "storage/store/recent_changes.h"

#include <algorithm>

namespace tierq {

void RecentChanges::add_key(MembershipInterval membership_interval, const Bytes& key) {
  Table& table = tables_[membership_interval];
  table.insert_or_assign(key, ++sequence_);
  if (table.size() < kMaxKeyCount) return;
  const std::uint64_t min_sequence = sort_entries(table, kMaxKeyCount / 2).back()->second;
  absl::erase_if(table, [&](const Table::value_type& entry) { return entry.second < min_sequence; });
}

std::vector<Bytes> RecentChanges::list_keys(MembershipInterval membership_interval, std::size_t max_count) const {
  std::vector<Bytes> keys;
  if (const auto table = tables_.find(membership_interval); table != tables_.end()) {
    for (const Table::value_type* entry : sort_entries(table->second, max_count)) keys.push_back(entry->first);
  }
  return keys;
}

std::vector<const RecentChanges::Table::value_type*> RecentChanges::sort_entries(const Table& table,
                                                                                 std::size_t max_count) {
  std::vector<const Table::value_type*> entries;
  entries.reserve(table.size());
  for (const Table::value_type& entry : table) entries.push_back(&entry);
  const std::size_t count = std::min(max_count, entries.size());
  std::ranges::partial_sort(entries, entries.begin() + static_cast<std::ptrdiff_t>(count), std::greater(),
                            [](const Table::value_type* entry) { return entry->second; });
  entries.resize(count);
  return entries;
}

}  // namespace tierq
