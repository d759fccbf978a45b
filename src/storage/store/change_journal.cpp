#include "storage/store/change_journal.h"

#include <algorithm>
#include <utility>

#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// The newest entry sorts first.
Bytes make_entry_key(std::uint64_t sequence) { return make_storage_key(KeySpace::kChangeJournal, ~sequence); }

Bytes make_end_key() { return get_prefix_end(make_storage_key(KeySpace::kChangeJournal)); }

}  // namespace

// A scan also steps over erased entries, so the newest entry determines where the second one ends.
std::vector<ChangeJournal::Entry> ChangeJournal::load_entries(Storage& storage) {
  const auto read_sequence = [&](std::string_view key, std::string_view /*value*/) {
    key.remove_prefix(sizeof(KeySpace));
    if (key.size() == sizeof(next_sequence_)) next_sequence_ = ~consume_key_part<std::uint64_t>(key) + 1;
    return false;
  };
  const Bytes prefix = make_storage_key(KeySpace::kChangeJournal);
  storage.scan(prefix, make_end_key(), read_sequence).IgnoreError();

  std::vector<Entry> entries;
  const auto add_entry = [&](std::string_view /*key*/, std::string_view value) {
    if (value.size() < sizeof(GroupId) + sizeof(Epoch)) return true;
    entries.push_back(
        {.stored_interval = {consume_key_part<GroupId>(value), consume_key_part<Epoch>(value)}, .key = Bytes(value)});
    return true;
  };
  storage.scan(prefix, get_successor(make_entry_key(get_first_loaded_sequence())), add_entry).IgnoreError();
  std::ranges::reverse(entries);
  return entries;
}

void ChangeJournal::stage_entry(WriteBatch& batch, MembershipInterval stored_interval, std::string_view key) {
  Bytes value;
  value.reserve(sizeof(GroupId) + sizeof(Epoch) + key.size());
  append_key_part(value, stored_interval.group);
  append_key_part(value, stored_interval.join_epoch);
  append_key_part(value, key);
  batch.put(make_entry_key(next_sequence_++), std::move(value));
}

void ChangeJournal::stage_truncation(WriteBatch& batch, bool is_retained) {
  const std::uint64_t previous_sequence =
      std::exchange(newest_sequence_, std::max<std::uint64_t>(next_sequence_, 1) - 1);
  const std::uint64_t end_sequence = std::max(is_retained ? 0 : previous_sequence, get_first_loaded_sequence());
  if (end_sequence <= first_sequence_) return;
  first_sequence_ = end_sequence;
  batch.erase_range(make_entry_key(end_sequence - 1), make_end_key());
}

}  // namespace tierq
