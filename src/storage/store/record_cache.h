#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/store/record.h"

namespace tierq {

// Recently used durable records, by membership interval. Every read consults several members, so record lookups
// outnumber shard reads three to one. Each membership interval has a small table of its own, so that no rehash or
// eviction holds the event loop.
class RecordCache {
 public:
  // Returns null on a miss. The pointer is valid until the next change.
  [[nodiscard]] const Record* find_record(MembershipInterval membership_interval, std::string_view key) const {
    const auto table = tables_.find(membership_interval);
    if (table == tables_.end()) return nullptr;
    const auto entry = table->second.find(absl::string_view(key.data(), key.size()));
    return entry == table->second.end() ? nullptr : &entry->second;
  }

  void confirm_record(MembershipInterval membership_interval, const Bytes& key, Version version) {
    const auto table = tables_.find(membership_interval);
    if (table == tables_.end()) return;
    const auto entry = table->second.find(key);
    if (entry != table->second.end() && entry->second.version == version) entry->second.is_confirmed = true;
  }

  // A full table starts over. Its hot keys are back after one miss each.
  void store_record(MembershipInterval membership_interval, const Bytes& key, Record record) {
    if (key.size() + record.metadata.size() > kMaxEntrySize) {
      erase_record(membership_interval, key);
      return;
    }
    Table& table = tables_[membership_interval];
    if (table.size() >= kMaxTableSize && !table.contains(key)) table.clear();
    table.insert_or_assign(key, std::move(record));
  }

  // The next `count` records of `membership_interval` stay cached together, if they are at most `kMaxTableSize`.
  void reserve_entries(MembershipInterval membership_interval, std::size_t count) {
    const auto table = tables_.find(membership_interval);
    if (table != tables_.end() && table->second.size() + count > kMaxTableSize) tables_.erase(table);
  }

  void erase_record(MembershipInterval membership_interval, const Bytes& key) {
    const auto table = tables_.find(membership_interval);
    if (table != tables_.end() && table->second.erase(key) > 0 && table->second.empty()) tables_.erase(table);
  }

 private:
  using Table = absl::flat_hash_map<Bytes, Record>;

  static constexpr std::size_t kMaxTableSize = 220;  // Just fits 255 slots.
  static constexpr std::size_t kMaxEntrySize = 512;

  absl::flat_hash_map<MembershipInterval, Table> tables_;
};

}  // namespace tierq
