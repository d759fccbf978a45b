#include "storage/store/change_journal.h"

#include <algorithm>
#include <utility>

#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kHeaderSize = sizeof(std::uint64_t) + sizeof(GroupId) + sizeof(Epoch);

}  // namespace

std::vector<ChangeJournal::Entry> ChangeJournal::load_entries(Storage& storage) {
  std::vector<Entry> entries;
  const auto add_entry = [&](std::string_view /*key*/, std::string_view value) {
    if (value.size() < kHeaderSize) return true;
    entries.push_back({.sequence = consume_key_part<std::uint64_t>(value),
                       .stored_interval = {consume_key_part<GroupId>(value), consume_key_part<Epoch>(value)},
                       .key = Bytes(value)});
    return true;
  };
  const Bytes prefix = make_storage_key(KeySpace::kChangeJournal);
  storage.scan(prefix, get_prefix_end(prefix), add_entry).IgnoreError();
  std::ranges::sort(entries, {}, &Entry::sequence);
  if (!entries.empty()) next_sequence_ = entries.back().sequence + 1;
  return entries;
}

void ChangeJournal::stage_entry(WriteBatch& batch, MembershipInterval stored_interval, std::string_view key) {
  const std::uint64_t sequence = next_sequence_++;
  Bytes value;
  value.reserve(kHeaderSize + key.size());
  append_key_part(value, sequence);
  append_key_part(value, stored_interval.group);
  append_key_part(value, stored_interval.join_epoch);
  append_key_part(value, key);
  batch.put(make_storage_key(KeySpace::kChangeJournal, static_cast<std::uint32_t>(sequence % kEntryCount)),
            std::move(value));
}

}  // namespace tierq
